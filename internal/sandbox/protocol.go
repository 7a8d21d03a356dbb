package sandbox

// Builder and supervisor are one binary, so what passes between them has no version.
//
// On the control socket the builder sends its settings, and gets a reply with the shelf and the FUSE connection.
// From then on it sends one new socket for each cell. On that the supervisor replies with the cell's descriptors.
// Each request, which comes with the step's output, then gets one reply when the step has ended, and another when
// the cell is as new. If it will not be, the supervisor closes the socket instead, once the step's mounts are gone.
// If the builder shuts the socket, or dies, the cell is killed.
// A volume may come with a cell's socket, to take the place of its tmpfs. Three descriptors are a ping, which the
// supervisor answers by closing them.

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

// settings are a Config with its defaults filled in, and Dir without links.
type settings struct {
	Config
	Kernel    bpf.Layout // if guarded
	CgroupDir string
}

// A request has its paths as a cell's init sees them.
type request struct {
	Lower, Root                 string
	Places                      []Place
	Dir                         string
	Argv, Env                   []string
	Nice                        int
	Upper                       uint64 // if it binds one: a number that no other of the cell has had
	SetAside                    int64
	Observed, Hindered, Console bool
	ObserveRoot, Redirects      bool
	OnDisk                      bool // the Space is a volume, and holds /tmp too
	Announced                   bool // a byte goes before the output, when the sandbox is set up
}

func (r *request) limits(usual Limits) Limits {
	usual.MemoryBytes = max(usual.MemoryBytes, r.SetAside)
	return usual
}

// binds reports whether /build is just the cell's Upper. It then stays mounted for the next such step.
func (r *request) binds() bool { return r.Lower == "" && !r.OnDisk }

// top returns what the step has as /.
func (r *request) top() string {
	if len(r.Places) > 0 {
		return sceneRoot
	}
	return stepRoot
}

type reply struct {
	Exit      Exit
	Stopped   bool // killed at the builder's wish
	Hindered  bool // see ErrHindered
	Fault     *fault
	Observed  *tracer.Report // if the step was observed, and got so far
	Namespace uint32         // of the process ids of the new supervisor or cell
}

// flaw says why no kernel could start the step, or is "".
func (s *Spec) flaw() string {
	hasNUL := func(text string) bool { return strings.Contains(text, "\x00") }
	switch {
	case len(s.Argv) == 0 || s.Argv[0] == "":
		return "it names no program"
	case slices.ContainsFunc(s.Argv, hasNUL) || slices.ContainsFunc(s.Env, hasNUL):
		return "an argument or a variable holds a NUL byte"
	case s.Dir != "" && !filepath.IsAbs(s.Dir) || hasNUL(s.Dir):
		return fmt.Sprintf("the working directory %q is no absolute path", s.Dir)
	default:
		return placesFlaw(s.Places)
	}
}

func newRequest(spec *Spec) (*request, error) {
	if spec.Space.line == nil || spec.Space.line.called {
		return nil, errors.New("the space has served a run already")
	}
	r := &request{
		Lower: spec.Lower.path(), Root: cmp.Or(spec.Root.path(), systemDir),
		Places: spec.Places, Dir: cmp.Or(spec.Dir, WorkingDirectory), Argv: spec.Argv, Env: spec.Env, Nice: spec.Nice,
		Observed: spec.Observe != nil, Hindered: spec.Hindered || spec.Console != nil, Console: spec.Console != nil,
		Announced: spec.Started != nil && spec.Console == nil, OnDisk: spec.Space.OnDisk(),
		ObserveRoot: spec.ObserveRoot, Redirects: spec.Redirects, SetAside: spec.SetAside,
	}
	return r, nil
}

func (d Dir) path() string {
	switch {
	case d.Name == "":
		return ""
	case d.Shelf:
		return shelfDir + "/" + d.Name
	}
	return servedDir + "/" + d.Name
}

// A channel carries messages, each of which is one byte with its descriptors, and then a value.
type channel struct {
	*net.UnixConn
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// newChannel returns one end, and the socket from which openChannel makes the other.
func newChannel() (*channel, *os.File, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	ours, err := openChannel(os.NewFile(uintptr(pair[0]), "channel"))
	if err != nil {
		closeDescriptors(pair[1])
		return nil, nil, err
	}
	return ours, os.NewFile(uintptr(pair[1]), "channel"), nil
}

// openChannel closes socket.
func openChannel(socket *os.File) (*channel, error) {
	defer release(socket)
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	return &channel{conn.(*net.UnixConn), gob.NewEncoder(conn), gob.NewDecoder(unbuffered{conn})}, nil
}

// unbuffered keeps a decoder from reading into the next message, and losing its descriptors, as it would
// without a ReadByte.
type unbuffered struct{ io.Reader }

func (u unbuffered) ReadByte() (byte, error) {
	var b [1]byte
	_, err := io.ReadFull(u.Reader, b[:])
	return b[0], err
}

func (c *channel) send(value any, files ...*os.File) error {
	if err := sendFiles(c.UnixConn, files...); err != nil {
		return err
	}
	return c.encoder.Encode(value)
}

func (c *channel) receive(value any) ([]*os.File, error) {
	_, files, err := receiveFiles(c.UnixConn)
	if err == nil {
		err = c.decoder.Decode(value)
	}
	if err != nil {
		releaseAll(files)
		return nil, err
	}
	return files, nil
}

func (c *channel) reply() (r reply, files []*os.File, err error) {
	if files, err = c.receive(&r); err != nil {
		return reply{}, nil, fmt.Errorf("no answer from the sandbox's supervisor: %w", err)
	} else if r.Fault != nil {
		return reply{}, nil, r.Fault
	}
	return r, files, nil
}

func sendFiles(conn *net.UnixConn, files ...*os.File) error {
	var fds []int
	for _, file := range files {
		fds = append(fds, descriptorOf(file))
	}
	_, _, err := conn.WriteMsgUnix([]byte{0}, unix.UnixRights(fds...), nil)
	return err
}

// receiveFiles reads one byte. Its error is EMFILE if descriptors were lost.
func receiveFiles(conn *net.UnixConn) (mark byte, files []*os.File, err error) {
	const mostFiles = 3
	data, rights := make([]byte, 1), make([]byte, unix.CmsgSpace(mostFiles*4))
	n, length, flags, _, err := conn.ReadMsgUnix(data, rights)
	if err != nil || n == 0 {
		return 0, nil, cmp.Or(err, io.EOF)
	}
	messages, _ := unix.ParseSocketControlMessage(rights[:length]) // the kernel wrote them
	for _, message := range messages {
		fds, _ := unix.ParseUnixRights(&message)
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "received"))
		}
	}
	if flags&unix.MSG_CTRUNC != 0 {
		releaseAll(files)
		return 0, nil, os.NewSyscallError("receive a descriptor", unix.EMFILE)
	}
	return data[0], files, nil
}

// pipe returns a read end for Go's poller, and a write end that blocks, as other programs expect.
func pipe() (read, write *os.File, err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, nil, os.NewSyscallError("pipe", err)
	}
	_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETFL, unix.O_NONBLOCK) // or else reading takes a thread
	return os.NewFile(uintptr(ends[0]), "pipe"), os.NewFile(uintptr(ends[1]), "pipe"), nil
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
		_ = unix.Close(fd)
	}
}

func releaseAll(files []*os.File) {
	for _, file := range files {
		release(file)
	}
}
