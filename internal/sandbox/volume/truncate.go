package volume

// A tmpfs moves a file's time at each truncation, but for one by name that leaves a file without blocks as it is.
// With the write cache the kernel keeps the times itself, and none by name moves them unless the size changes.

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// ErrCached ends a Volume that has met a call which only an Uncached one answers as a tmpfs does.
var ErrCached = errors.New("a file was truncated to its own size, whose time the write cache would not move")

func (f *files) truncate(n *node, in *fuse.SetAttrIn) {
	idle := in.Size == n.Size && in.Valid&(fuse.FATTR_MTIME|fuse.FATTR_FH) == 0
	if idle && !f.Uncached && n.Size > 0 && !n.isBeingCopiedUp(in.Caller) {
		endOn(ErrCached)
	} else if !idle || len(n.extents) > 0 {
		f.resize(n, in.Size)
	}
}

// isBeingCopiedUp knows an overlay's copy by its lack of a name, or of rights. Its times are set afterwards.
func (n *node) isBeingCopiedUp(by fuse.Caller) bool {
	return by.Uid == 0 && (n.Nlink == 0 || n.Mode&0o777 == 0)
}

// Open serves only O_TRUNC, which without the write cache would come in the guise of a truncation by name.
func (f *files) Open(_ cancel, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	const killPrivileges = 1 // FUSE_OPEN_KILL_SUIDGID, in the field that the library calls Mode
	if !f.Uncached {
		return fuse.ENOSYS
	}
	defer f.lock().Unlock()
	if n := f.nodes[in.NodeId]; in.Flags&unix.O_TRUNC != 0 {
		if f.resize(n, 0); in.Mode&killPrivileges != 0 {
			n.dropPrivileges()
		}
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE
	return fuse.OK
}
