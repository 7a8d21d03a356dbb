// Package volume makes file systems on a disk that is not trusted, and that other programs can reach.
// Their bytes are in a file with no name, behind a FUSE server (blocks.go). That is a file system
// of its own (files.go), since none of the kernel's on a disk looks to a step as a tmpfs does.
//
// Invariant: each block that the kernel reads is the one that it wrote, and each write is kept, or else the server has
// ended before answering. So while Err is nil, nothing has happened to the files but through the mount.
//
// The server is a process of its own, since one that waits in the kernel for itself cannot be killed. It goes with
// the last descriptor of the mount.
package volume

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Volume is an empty file system at first. It takes room on the disk only for what is written to it.
type Volume struct {
	// Mount is detached. Its statfs waits behind the server's reads and writes.
	Mount *os.File
	// Server is the id of the process that serves it.
	Server int

	ended  chan struct{}
	reason error // read only after ended
}

// Options describe a Volume.
type Options struct {
	Bytes    int64
	AsRoot   bool
	Uncached bool // each write waits for the server, which is slow. See ErrCached
	Overlaid bool // it holds the upper layer of an overlay. See ErrOverlaid
}

// New makes a Volume on the disk of dir.
func New(dir string, o Options) (*Volume, error) {
	v := &Volume{ended: make(chan struct{})}
	if err := v.serve(dir, o); err != nil {
		return nil, err
	}
	return v, nil
}

func (v *Volume) serve(dir string, o Options) error {
	backing, err := os.CreateTemp(dir, "volume") // not every file system has O_TMPFILE
	if err != nil {
		return err
	}
	defer backing.Close()
	if err := errors.Join(os.Remove(backing.Name()), backing.Truncate(o.Bytes/blockBytes*blockBytes)); err != nil {
		return err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	defer func() { _ = unix.Close(pair[0]) }()
	said, theirs, attributes := new(bytes.Buffer), os.NewFile(uintptr(pair[1]), "socket"), new(syscall.SysProcAttr)
	options, _ := json.Marshal(o) // it has only numbers and flags
	server := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{serverName, string(options)},
		ExtraFiles: []*os.File{theirs, backing},
		Env:        []string{"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0"}, Stderr: said, SysProcAttr: attributes,
	}
	if attributes.Setpgid = true; !o.AsRoot {
		attributes.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := errors.Join(server.Start(), theirs.Close()); err != nil {
		return err
	}
	v.Server = server.Process.Pid
	go func() {
		v.reason = errors.Join(server.Wait(), errors.New(strings.TrimSpace(said.String())))
		for _, known := range []error{ErrCached, ErrOverlaid} {
			if strings.HasPrefix(said.String(), known.Error()) {
				v.reason = known
			}
		}
		close(v.ended)
	}()
	rights := make([]byte, unix.CmsgSpace(4))
	_, length, _, _, _ := unix.Recvmsg(pair[0], make([]byte, 1), rights, unix.MSG_CMSG_CLOEXEC)
	if messages, _ := unix.ParseSocketControlMessage(rights[:length]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			v.Mount = os.NewFile(uintptr(fds[0]), "a volume")
			return nil
		}
	}
	_ = server.Process.Kill() // it has probably ended
	<-v.ended
	return fmt.Errorf("start a volume: %w", v.reason)
}

// Mount returns the root of a new file system that is mounted nowhere yet. Reading leaves no mark on its files.
func Mount(kind, options string) (*os.File, error) {
	fd, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open "+kind, err)
	}
	defer func() { _ = unix.Close(fd) }()
	for option := range strings.SplitSeq(options, ",") {
		if name, value, valued := strings.Cut(option, "="); valued {
			err = unix.FsconfigSetString(fd, name, value)
		} else {
			err = unix.FsconfigSetFlag(fd, name)
		}
		if err != nil {
			return nil, os.NewSyscallError("configure "+kind, err)
		}
	}
	if err = unix.FsconfigCreate(fd); err == nil {
		const attributes = unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOATIME
		var root int
		if root, err = unix.Fsmount(fd, unix.FSMOUNT_CLOEXEC, attributes); err == nil {
			return os.NewFile(uintptr(root), kind), nil
		}
	}
	return nil, os.NewSyscallError("mount "+kind, err)
}

func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// Done is closed when the server has ended. Err has the last word.
func (v *Volume) Done() <-chan struct{} { return v.ended }

// Err fails if a read or a write may have failed by now. All that came of the files is then void.
func (v *Volume) Err() error {
	err := unix.Fstatfs(int(v.Mount.Fd()), new(unix.Statfs_t)) // which only a living server answers
	if errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) {
		<-v.ended
		err = v.reason
	}
	if err != nil {
		return fmt.Errorf("the builder's disk did not keep the step's files: %w", err)
	}
	return nil
}

// Close lets the server end with the mount. Err may not follow it.
func (v *Volume) Close() { _ = v.Mount.Close() }
