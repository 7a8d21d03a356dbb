package sandbox

// Waking an idle thread costs more than all else in a message. So a call that cannot block is made raw, which leaves
// the runtime's monitor asleep, and Go's poller does not get the socket, where each read by the peer would wake it.

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A channel carries values or single bytes, with descriptors. A value with descriptors must be the only one under way.
type channel struct {
	socket   *os.File
	readable *os.File // an epoll instance, which takes the deadline
	encoder  *gob.Encoder
	decoder  *gob.Decoder

	outgoing, incoming []int // with the value that is being sent or received
}

// newChannel returns one end, and the socket from which openChannel makes the other.
func newChannel() (*channel, int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, os.NewSyscallError("socketpair", err)
	}
	ours, err := openChannel(pair[0])
	if err != nil {
		closeDescriptors(pair[1])
	}
	return ours, pair[1], err
}

// openChannel takes the socket over.
func openChannel(socket int) (*channel, error) {
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = cmp.Or(err, unix.SetNonblock(poll, true),
		unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN}))
	if err != nil {
		closeDescriptors(socket, poll)
		return nil, os.NewSyscallError("poll a socket", err)
	}
	c := &channel{socket: os.NewFile(uintptr(socket), "channel"), readable: os.NewFile(uintptr(poll), "channel")}
	c.encoder, c.decoder = gob.NewEncoder(c), gob.NewDecoder(bufio.NewReader(c))
	return c, nil
}

func (c *channel) Close() error { return errors.Join(c.readable.Close(), c.socket.Close()) }

func (c *channel) send(value any, fds ...int) error {
	c.outgoing = fds
	return c.encoder.Encode(value)
}

// receive reads a single byte if value is a *byte.
func (c *channel) receive(value any) (fds []int, err error) {
	if mark, single := value.(*byte); single {
		_, err = c.Read(unsafe.Slice(mark, 1))
	} else {
		err = c.decoder.Decode(value)
	}
	if fds, c.incoming = c.incoming, nil; err != nil {
		closeDescriptors(fds...)
		return nil, err
	}
	return fds, nil
}

func (c *channel) reply() (r reply, files []*os.File, err error) {
	fds, err := c.receive(&r)
	if err != nil {
		return reply{}, nil, fmt.Errorf("no answer from the sandbox's supervisor: %w", err)
	} else if r.Fault != nil {
		return reply{}, nil, r.Fault
	}
	for _, fd := range fds {
		files = append(files, os.NewFile(uintptr(fd), "received"))
	}
	return r, files, nil
}

// hand sends a single byte. Unlike the rest, it is safe for concurrent use.
func (c *channel) hand(fds ...int) error { return c.write([]byte{0}, fds) }

// hangUp ends what this side sends. It can still receive.
func (c *channel) hangUp() {
	if raw, err := c.socket.SyscallConn(); err == nil { // or else it is closed
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
	}
}

// hasHungUp is of the other side.
func (c *channel) hasHungUp() bool { return hasEvent(c.socket, unix.POLLRDHUP) }

func (c *channel) Write(data []byte) (int, error) {
	fds := c.outgoing
	c.outgoing = nil
	return len(data), c.write(data, fds)
}

func (c *channel) write(data []byte, fds []int) error {
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	for wait := false; len(data) > 0; wait = true {
		if n, _, err := c.transfer(unix.SYS_SENDMSG, data, rights, unix.MSG_NOSIGNAL, wait); err == nil {
			data, rights = data[n:], nil
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("sendmsg", err)
		}
	}
	return nil
}

// Read gives EMFILE if descriptors were lost.
func (c *channel) Read(data []byte) (n int, err error) {
	const mostDescriptors = 3
	rights, message := make([]byte, unix.CmsgSpace(mostDescriptors*4)), unix.Msghdr{}
	raw, _ := c.readable.SyscallConn() // it fails only for nil
	waitErr := raw.Read(func(uintptr) bool {
		n, message, err = c.transfer(unix.SYS_RECVMSG, data, rights, unix.MSG_CMSG_CLOEXEC, false)
		return !errors.Is(err, unix.EAGAIN)
	})
	if n == 0 {
		return 0, cmp.Or(waitErr, err, io.EOF)
	}
	parts, _ := unix.ParseSocketControlMessage(rights[:message.Controllen]) // the kernel wrote them
	for _, part := range parts {
		fds, _ := unix.ParseUnixRights(&part)
		c.incoming = append(c.incoming, fds...)
	}
	if message.Flags&unix.MSG_CTRUNC != 0 {
		return 0, os.NewSyscallError("receive a descriptor", unix.EMFILE)
	}
	return n, nil
}

func (c *channel) transfer(call uintptr, data, rights []byte, flags uintptr, wait bool) (int, unix.Msghdr, error) {
	message := &unix.Msghdr{
		Iov: &unix.Iovec{Base: &data[0], Len: uint64(len(data))}, Iovlen: 1,
		Control: unsafe.SliceData(rights), Controllen: uint64(len(rights)),
	}
	var n uintptr
	var errno unix.Errno
	raw, _ := c.socket.SyscallConn() // it fails only for nil
	err := raw.Control(func(fd uintptr) {
		if wait {
			n, _, errno = unix.Syscall(call, fd, uintptr(unsafe.Pointer(message)), flags)
		} else {
			n, _, errno = unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(message)), flags|unix.MSG_DONTWAIT)
		}
	})
	if errno != 0 {
		n, err = 0, errno
	}
	return int(n), *message, err
}

// pipe returns a read end for Go's poller, and a write end that blocks, as other programs expect.
func pipe() (read *os.File, write int, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, 0, os.NewSyscallError("pipe", err)
	}
	_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETFL, unix.O_NONBLOCK) // or else reading takes a thread
	return os.NewFile(uintptr(ends[0]), "pipe"), ends[1], nil
}

// descriptorOf leaves the file's mode alone, unlike File.Fd. It returns -1 for a closed file.
func descriptorOf(file syscall.Conn) int {
	number := -1
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { number = int(fd) })
	}
	return number
}

func closeDescriptors(fds ...int) {
	for _, fd := range fds {
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
	}
}
