package sandbox

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Builder and supervisor are one binary, so what passes between them has no version.
//
// On the control socket the builder sends a Config, gets a reply, and then
// sends one packet a step, with two descriptors: a new socket, and the pipe
// for the step's output. The builder sends
// the packet ahead of need. That socket carries one request and one reply.
// If the builder shuts it, or dies, the step is killed. The supervisor closes it
// once the step's mounts are gone.

// A request travels as its length, and then its fields with a NUL between them.
type request struct {
	overlay   string // mount options, with paths relative to Config.Dir; none without layers
	name      string // which init takes: see intruders
	upper     string
	given     int64
	lasting   bool
	nice      int
	observed  bool
	unheld    bool
	console   bool
	announced bool // a byte goes before the output, when the sandbox is set up
	dir       string
	places    []Place
	bare      bool
	argv, env []string
}

// root is where the supervisor has the step's root.
func (r *request) root() string {
	if len(r.places) > 0 {
		return sceneRoot
	}
	return stepRoot
}

func (r *request) send(socket io.Writer) error {
	head := []string{r.overlay, r.upper, strconv.FormatBool(r.lasting), strconv.Itoa(r.nice), strconv.FormatBool(r.observed), r.dir,
		strconv.Itoa(len(r.places)), strconv.Itoa(len(r.argv)), strconv.FormatBool(r.console), strconv.FormatBool(r.bare), strconv.FormatBool(r.announced),
		strconv.FormatInt(r.given, 10), strconv.FormatBool(r.unheld), r.name}
	for _, place := range r.places {
		head = append(head, place.Name, place.Path, place.Link, strconv.FormatBool(place.File))
	}
	fields := strings.Join(slices.Concat(head, r.argv, r.env), "\x00")
	_, err := socket.Write(framed(fields))
	return err
}

// framed puts data after its length.
func framed[T string | []byte](data T) []byte {
	return append(binary.NativeEndian.AppendUint64(nil, uint64(len(data))), data...)
}

func readFramed(socket io.Reader) ([]byte, error) {
	var length [8]byte
	if _, err := io.ReadFull(socket, length[:]); err != nil {
		return nil, err
	}
	data := make([]byte, binary.NativeEndian.Uint64(length[:]))
	_, err := io.ReadFull(socket, data)
	return data, err
}

func readRequest(socket io.Reader) (*request, error) {
	data, err := readFramed(socket)
	if err != nil {
		return nil, err
	}
	fields := strings.Split(string(data), "\x00")
	nice, niceErr := strconv.Atoi(fields[3])
	places, placesErr := strconv.Atoi(fields[6])
	arguments, argumentsErr := strconv.Atoi(fields[7])
	given, givenErr := strconv.ParseInt(fields[11], 10, 64)
	r := &request{given: given, overlay: fields[0], upper: fields[1], lasting: fields[2] == "true", nice: nice, observed: fields[4] == "true", dir: fields[5]}
	r.console, r.bare, r.announced = fields[8] == "true", fields[9] == "true", fields[10] == "true"
	r.unheld, r.name = fields[12] == "true", fields[13]
	for fields = fields[14:]; len(r.places) < places; fields = fields[4:] {
		r.places = append(r.places, Place{Name: fields[0], Path: fields[1], Link: fields[2], File: fields[3] == "true"})
	}
	r.argv, r.env = fields[:arguments], fields[arguments:]
	return r, errors.Join(niceErr, placesErr, argumentsErr, givenErr)
}

// A reply travels as JSON, but that of a plain success, for which others wait, as a tag and what it wrote.
type reply struct {
	Exit     Exit
	Stopped  bool   // killed at the builder's wish
	Hindered bool   // see ErrHindered
	Ended    uint64 // see intruders.Run
	Fault    *fault
	Observed []byte `json:"-"` // an encoded tracer.Report, if the step was observed and got a cell
}

// An observation goes before either, as its tag, its length and its bytes.
const successTag, observedTag = '+', 'o'

func (r reply) send(socket io.Writer) error {
	if r.Observed != nil {
		if _, err := socket.Write(append([]byte{observedTag}, framed(r.Observed)...)); err != nil {
			return err
		}
	}
	if r.Exit == (Exit{Ending: Exited, Written: r.Exit.Written, Forks: r.Exit.Forks}) {
		_, err := socket.Write(binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint([]byte{successTag}, r.Exit.Written), r.Exit.Forks), r.Ended))
		return err
	}
	return json.NewEncoder(socket).Encode(r)
}

func readReply(socket io.Reader) (r reply, err error) {
	// A packet must be read whole, so reads are never smaller than a start-up reply.
	buffered := bufio.NewReader(socket)
	first, err := buffered.Peek(1)
	if err == nil && first[0] == observedTag {
		_, _ = buffered.Discard(1) // it has been peeked at
		if r.Observed, err = readFramed(buffered); err == nil {
			first, err = buffered.Peek(1)
		}
	}
	if err == nil && first[0] == successTag {
		_, _ = buffered.Discard(1)
		r.Exit.Ending = Exited
		if r.Exit.Written, err = binary.ReadVarint(buffered); err == nil {
			r.Exit.Forks, err = binary.ReadVarint(buffered)
		}
		if err == nil {
			r.Ended, err = binary.ReadUvarint(buffered)
		}
	} else if err == nil {
		err = json.NewDecoder(buffered).Decode(&r)
	}
	if err != nil {
		return reply{}, fmt.Errorf("no answer from the sandbox's supervisor: %w", err)
	}
	if r.Fault != nil {
		return reply{}, r.Fault
	}
	return r, nil
}

// maxMountOptions is the smallest page. The kernel silently cuts what is longer.
const maxMountOptions = 4095

var overlayEscaper = strings.NewReplacer(`\`, `\\`, `:`, `\:`, `,`, `\,`)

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
		return placesFlaw(s.Places, s.Bare)
	}
}

func newRequest(dir string, spec *Spec) (*request, error) {
	r := &request{given: spec.Given, argv: spec.Argv, env: spec.Env, nice: spec.Nice, lasting: spec.Lasting && len(spec.Layers) == 0, console: spec.Console != nil}
	r.observed, r.dir, r.places, r.bare = spec.Observe != nil, cmp.Or(spec.Dir, WorkingDirectory), spec.Places, spec.Bare
	r.unheld = spec.Unheld || spec.Console != nil
	r.announced = spec.Started != nil && !r.console
	var paths []string
	for i, path := range append([]string{spec.Upper, spec.Work}, spec.Layers...) {
		relative, err := below(dir, path)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			r.upper = relative
		}
		paths = append(paths, overlayEscaper.Replace(relative))
	}
	if len(spec.Layers) == 0 {
		return r, nil
	}
	// Without volatile, each unmount would sync the whole disk.
	r.overlay = fmt.Sprintf("userxattr,volatile,uuid=off,upperdir=%s,workdir=%s,lowerdir=%s",
		paths[0], paths[1], strings.Join(paths[2:], ":"))
	if len(r.overlay) > maxMountOptions {
		return nil, fmt.Errorf("the paths of %d layers take more than %d bytes", len(spec.Layers), maxMountOptions)
	}
	return r, nil
}

// below returns path relative to dir, which is absolute and must hold it.
func below(dir, path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	relative, err := filepath.Rel(dir, absolute)
	if err != nil || !filepath.IsLocal(relative) {
		return "", fmt.Errorf("%q is outside %q", path, dir)
	}
	return relative, nil
}

// socketPair returns two connected sockets that Go's poller can wait for.
func socketPair(kind int) ([2]int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	return pair, os.NewSyscallError("socketpair", err)
}

// pipe returns a read end for Go's poller, and a write end that blocks, as other programs expect.
func pipe() (*os.File, int, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, 0, os.NewSyscallError("pipe", err)
	}
	return pollFirst(ends)
}

// channel is like pipe, but works both ways.
func channel() (*os.File, int, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, 0, os.NewSyscallError("socketpair", err)
	}
	return pollFirst(ends)
}

func pollFirst(ends [2]int) (*os.File, int, error) {
	if err := unix.SetNonblock(ends[0], true); err != nil {
		closeDescriptors(ends[:]...)
		return nil, 0, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(ends[0]), "pipe"), ends[1], nil
}

func unixConn(socket *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(socket)
	if err != nil {
		return nil, err
	}
	local, ok := conn.(*net.UnixConn)
	if !ok {
		release(conn)
		return nil, fmt.Errorf("%s is not a Unix socket", socket.Name())
	}
	return local, nil
}

func closeDescriptors(fds ...int) {
	for _, fd := range fds {
		_ = unix.Close(fd)
	}
}
