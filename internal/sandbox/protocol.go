package sandbox

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Builder and supervisor are one binary, so what passes between them has no version.
//
// On the control socket the builder sends a Config, gets a reply, and then
// sends one packet a step, with two descriptors: a new socket, and the pipe
// for the step's output. The supervisor starts an init at once, so the builder sends
// the packet ahead of need. That socket carries one request and one reply, as JSON.
// If the builder shuts it, or dies, the step is killed. The supervisor closes it
// once the step's mounts are gone.

// A request holds bytes, because JSON strings would mend invalid UTF-8.
type request struct {
	Overlay   []byte // mount options, with paths relative to Config.Dir; none without layers
	Upper     []byte
	Argv, Env [][]byte
	Nice      int
}

type reply struct {
	Exit    Exit
	Stopped bool // killed at the builder's wish
	Fault   *fault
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
	default:
		return ""
	}
}

func newRequest(dir string, spec *Spec) (*request, error) {
	r := &request{Argv: toBytes(spec.Argv), Env: toBytes(spec.Env), Nice: spec.Nice}
	var paths []string
	for i, path := range append([]string{spec.Upper, spec.Work}, spec.Layers...) {
		relative, err := below(dir, path)
		if err != nil {
			return nil, err
		}
		if i == 0 {
			r.Upper = []byte(relative)
		}
		paths = append(paths, overlayEscaper.Replace(relative))
	}
	if len(spec.Layers) == 0 {
		return r, nil
	}
	// Without volatile, each unmount would sync the whole disk.
	r.Overlay = fmt.Appendf(nil, "userxattr,volatile,uuid=off,upperdir=%s,workdir=%s,lowerdir=%s",
		paths[0], paths[1], strings.Join(paths[2:], ":"))
	if len(r.Overlay) > maxMountOptions {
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

func toBytes(texts []string) [][]byte {
	list := make([][]byte, len(texts))
	for i, text := range texts {
		list[i] = []byte(text)
	}
	return list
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
