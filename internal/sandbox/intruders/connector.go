package intruders

import (
	"encoding/binary"
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A connector is a socket on which the kernel tells of each fork, new name and exit of the machine.
// It needs Linux 6.6 and the machine's first namespaces. Some kernels ask for CAP_NET_ADMIN too.
type connector int

// The kernel's PROC_EVENT_FORK, PROC_EVENT_COMM and PROC_EVENT_EXIT, and CN_IDX_PROC, which is also CN_VAL_PROC.
const forkEvent, nameEvent, exitEvent, processEvents = 1, 0x200, 0x80000000, 1

const messageHeader = unix.SizeofNlMsghdr + 20 // and a struct cn_msg

func openConnector() (connector, error) {
	for name, first := range map[string]uint64{"pid": 0xeffffffc, "user": 0xeffffffd} { // elsewhere the kernel ignores the request
		var namespace unix.Stat_t
		if unix.Stat("/proc/self/ns/"+name, &namespace) != nil || namespace.Ino != first {
			return -1, errors.New("the kernel tells a container of no exits")
		}
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return -1, os.NewSyscallError("open the proc connector", err)
	}
	const listen, inputBytes = 1, 8
	var request []byte
	for _, word := range []uint32{
		messageHeader + inputBytes, unix.NLMSG_DONE, 0, 0, processEvents, processEvents, 0, 0, inputBytes,
		listen, forkEvent | nameEvent | exitEvent, // a struct proc_input
	} {
		request = binary.LittleEndian.AppendUint32(request, word)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<20) // net.core.rmem_max bounds it
	if err = unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processEvents}); err == nil {
		err = unix.Sendto(fd, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
	}
	if err != nil {
		_ = unix.Close(fd)
		return -1, os.NewSyscallError("listen to the proc connector", err)
	}
	return connector(fd), nil
}

func (c connector) read(events []event) []event {
	const dataAt = messageHeader + 16 // in a struct proc_event
	var message [256]byte
	word := func(at int) int32 { return int32(binary.NativeEndian.Uint32(message[at:])) }
	for {
		switch _, err := unix.Read(int(c), message[:]); {
		case errors.Is(err, unix.ENOBUFS):
			events = append(events, event{kind: lost})
			continue
		case err != nil:
			return events
		}
		switch uint32(word(messageHeader)) {
		case forkEvent: // it names the new thread's parent, which belongs to the same step as its maker
			events = append(events, event{kind: forked, thread: word(dataAt), other: word(dataAt + 8)})
		case nameEvent:
			events = append(events, event{kind: renamed, thread: word(dataAt), name: string(message[dataAt+8:][:NameBytes])})
		case exitEvent: // by the id of its process, since an exec can change a thread's
			const signalBits = 0x7f
			events = append(events, event{kind: exited, thread: word(dataAt + 4), signal: syscall.Signal(word(dataAt+8) & signalBits)})
		}
	}
}
