// Package views shows Merkle trees to steps, as the top-level directories of one read-only FUSE mount.
//
// A round trip costs far more than a system call, so the kernel may cache entries, misses, listings, attributes and
// bytes for ever. That is right because:
//   - A file's inode stands for one path, content, mode and owner, so nothing about it ever changes.
//   - A directory's inode belongs to one view. A view changes only while no run holds it, and the kernel is then told
//     of each name that differs (change.go).
//   - A read gives checked bytes, or fails once every run that could have made it is void (read.go).
//
// The server has only the connection. The mount is in the sandbox's namespace, so this process has no path by which to
// wait for itself, and its death leaves no mount behind.
package views

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// maxBackground lets reads that wait for the cache pile up without holding up the others.
const maxBackground = 1024

// An Owner has its ids as the mount's user namespace sees them.
type Owner struct{ UID, GID uint32 }

// A Server is safe for concurrent use. It ends with its mount.
type Server struct {
	cache        *blobs.Cache
	device       *os.File
	kernel       *fuse.Server
	step, system Owner

	mostListedInFull int64 // entries of a view: see listing.go
	longestWait      time.Duration

	mu        sync.Mutex
	inodes    map[uint64]*inode // all that the kernel knows
	files     map[identity]*inode
	lastID    uint64
	tops      map[string]*top
	inputs    []*top   // those of tops that may change, least recently taken first
	roots     []string // the names of those that the kernel may know, in the same order
	views     []*View  // those that are held; replaced and never changed, so that it can be read without the lock
	fetchings map[*inode]int
	reads     *reads // those that have begun since the last pulse
	exposed   sync.Once
}

// Serve takes over the connection of a FUSE mount that is read-only and has default_permissions.
func Serve(device *os.File, cache *blobs.Cache, step, system Owner) (*Server, error) {
	fd, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 3) // for the library, which closes it
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	s := &Server{
		cache: cache, device: device, step: step, system: system, mostListedInFull: mostCounted, longestWait: waits.Limit,
		inodes: map[uint64]*inode{}, files: map[identity]*inode{}, lastID: fuse.FUSE_ROOT_ID,
		tops: map[string]*top{}, fetchings: map[*inode]int{}, reads: newReads(),
	}
	s.inodes[fuse.FUSE_ROOT_ID] = newMountRoot(system)
	files := fileSystem{fuse.NewDefaultRawFileSystem(), s}
	s.kernel, err = fuse.NewServer(files, fmt.Sprintf("/dev/fd/%d", fd), &fuse.MountOptions{
		MaxBackground: maxBackground, DisableSplice: true,
		EnableSymlinkCaching: true, ExplicitDataCacheControl: true,
		ExtraCapabilities:    fuse.CAP_EXPORT_SUPPORT, // root's overlay finds files by their handles
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,    // which would use up a level of stacking
		Logger:               slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// The library would answer with EIO, which a step could pass over.
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("serve files: %w", err), device.Close())
	}
	go func() {
		s.kernel.Serve()
		_ = device.Close()
	}()
	return s, nil
}

// ErrDisconnected reports that the connection has ended, after which the kernel fails requests by itself.
var ErrDisconnected = errors.New("the builder's file system has lost its connection to the kernel")

// connected asks the kernel, since a step can end before the server has heard of that.
func (s *Server) connected() (ok bool) {
	if raw, err := s.device.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			poll := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}} // always ready, so never interrupted
			_, err := unix.Poll(poll, 0)
			ok = err == nil && poll[0].Revents&unix.POLLERR == 0
		})
	}
	return ok
}
