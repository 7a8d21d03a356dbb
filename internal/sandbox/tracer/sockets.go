package tracer

// An address lies in the caller's memory, and can change once it has been read. So a watcher that must keep a command
// from some sockets has to judge by registers alone. Only two kinds of call lead to a socket by its path: connect, and
// any send on a local socket for datagrams. This file tells it of each connect, and of the making of each such socket.

import "golang.org/x/sys/unix"

// watchVerdict is verdict, but also holds the calls that make local sockets.
func watchVerdict(number uint32) []unix.SockFilter {
	if makesSocket(number) {
		return []unix.SockFilter{load(low(1)), {Code: equal, K: unix.AF_UNIX, Jf: 1}, hold, allow}
	}
	return verdict(number)
}

func makesSocket(number uint32) bool {
	return number == unix.SYS_SOCKET || number == unix.SYS_SOCKETPAIR
}

// tellOfSockets follows the examination of a held call, of which the watcher may have been told already.
func (t *trace) tellOfSockets(c *call) {
	const kindBits = 0xf // SOCK_TYPE_MASK
	native, kind := t.now.architecture == nativeArchitecture, t.argument(2)&kindBits
	if native && t.now.number == unix.SYS_CONNECT && !t.told ||
		native && makesSocket(t.now.number) && kind != unix.SOCK_STREAM && kind != unix.SOCK_SEQPACKET ||
		!native && c.form == obscure {
		t.use = AnySocket
		t.record(Access{Kind: Look, Path: "/"})
	}
}
