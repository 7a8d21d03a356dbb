package views

// An overlay copies an input up before its first change, and asks for its flags meanwhile. So the server can look at
// the step in that instant. See journal/bugs/mapped-inputs.md.

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// Processes are those of a view's run.
type Processes interface {
	Include(thread uint32) bool
	MayUse(matches func(inode uint64) bool) bool
}

// Copies tells of what a run's overlay has copied up. A step that asks for a file's flags itself adds to that.
type Copies struct {
	Files []Copy
	// Looks are the times at which the run waited for the server to find out what was in use.
	Looks *waits.Tally
}

// A Copy is of one input.
type Copy struct {
	Path  string
	Inode uint64
	// InUse says that it may have been open or mapped when the server looked. Such a mapping goes on showing the old
	// bytes. So does one of a descriptor that is opened after the look, but before the copy is complete.
	InUse bool
	Began waits.Instant // the look
}

// WatchCopies precedes the run.
func (v *View) WatchCopies(of Processes) {
	v.server.mu.Lock()
	defer v.server.mu.Unlock()
	v.processes, v.copies.Looks = of, new(waits.Tally)
}

// Copies follows the run.
func (v *View) Copies() Copies {
	v.server.mu.Lock()
	defer v.server.mu.Unlock()
	return v.copies
}

// Ioctl answers as other file systems do. Some kernels would pass ENOSYS on, and an overlay then fails to copy a file
// up.
func (f fileSystem) Ioctl(_ <-chan struct{}, request *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if request.Cmd == unix.FS_IOC_GETFLAGS {
		f.noteCopy(request.NodeId, request.Pid)
	}
	return fuse.Status(unix.ENOTTY)
}

func (s *Server) noteCopy(id uint64, thread uint32) {
	s.mu.Lock()
	file := s.inodes[id].identity
	watching := slices.DeleteFunc(slices.Clone(s.views), func(v *View) bool { return v.processes == nil })
	s.mu.Unlock()
	if file.isRoot || file.node == directoryNode {
		return
	}
	at := slices.IndexFunc(watching, func(v *View) bool { return v.processes.Include(thread) })
	if at < 0 {
		return
	}
	v, began := watching[at], waits.Now()
	inUse := v.mayUse(file.number())
	s.mu.Lock()
	defer s.mu.Unlock()
	v.copies.Files = append(v.copies.Files, Copy{file.path, file.number(), inUse, began})
}

// mayUse looks no more once the looks alone have made the run void. Every file then counts as in use, so the next run
// has them all from the start, and needs no look.
func (v *View) mayUse(number uint64) bool {
	looks, began := v.copies.Looks, waits.Now()
	if looks.Delay() >= waits.Limit {
		return true
	}
	found := v.processes.MayUse(func(inode uint64) bool { return inode<<spareBits == number<<spareBits })
	looks.Add(waits.Span{From: began, To: waits.Now()})
	return found || looks.Delay() >= waits.Limit
}
