//go:build !portable

package filetree

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const noAccessTime = unix.O_NOATIME

// ownDescriptorTable gives the calling goroutine a thread with a copy of the
// process's descriptors, which ends with it. Threads that share a table spend more
// time on its lock than on small files. If the kernel refuses, that is the only cost.
func ownDescriptorTable() {
	startPoller()
	runtime.LockOSThread()
	// The main thread never ends, so its copy would keep connections open. The range to close is empty.
	const beyondAll = 1<<32 - 1
	if unix.Gettid() == unix.Getpid() || unix.CloseRange(beyondAll, beyondAll, unix.CLOSE_RANGE_UNSHARE) != nil {
		runtime.UnlockOSThread()
		return
	}
	// Each open file counts itself in its opener's credentials. Setting this flag as it is gives the thread a copy.
	_ = unix.Prctl(unix.PR_SET_KEEPCAPS, 0, 0, 0, 0)
}

// startPoller has the runtime open the descriptors that it uses from any thread,
// as it does for its first timer, so that they are in every copy.
var startPoller = sync.OnceFunc(func() { time.AfterFunc(time.Hour, func() {}).Stop() })

// readFromMemory returns nil only if a read into a longer buffer gave exactly size bytes. It leaves the file's offset.
func readFromMemory(fd int, buffer []byte, size int64) error {
	switch n, err := unix.Preadv2(fd, [][]byte{buffer}, 0, unix.RWF_NOWAIT); {
	case err == nil && int64(n) == size:
		return nil
	case err != nil && !errors.Is(err, unix.EAGAIN):
		return err
	}
	_ = unix.Fadvise(fd, 0, size, unix.FADV_WILLNEED) // or else the next read asks for them
	return errOnItsWay
}

// Where the fields are in a record of getdents64.
const (
	direntLength = unsafe.Offsetof(unix.Dirent{}.Reclen)
	direntType   = unsafe.Offsetof(unix.Dirent{}.Type)
	direntName   = unsafe.Offsetof(unix.Dirent{}.Name)
)

// eachMember visits the members of an open directory. It makes no
// os.File, whose finalizer would close that number in another thread's table.
func eachMember(fd int, buffer []byte, visit func(name string, listedAs byte) error) error {
	for {
		n, err := uninterrupted(func() (int, error) { return unix.Getdents(fd, buffer) })
		if err != nil || n == 0 {
			return err
		}
		for rest := buffer[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[direntLength:]):] {
			name, _, _ := bytes.Cut(rest[direntName:], []byte{0})
			if err := visit(string(name), rest[direntType]); err != nil {
				return err
			}
		}
	}
}

// openOnSameMount opens a directory. If anything is mounted at name, the error is EXDEV.
func openOnSameMount(parent int, name string) (int, error) {
	return unix.Openat2(parent, name, &unix.OpenHow{
		Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_NO_XDEV,
	})
}

func mayChange(parent int, name string) error {
	return unix.Faccessat2(parent, name, unix.W_OK|unix.X_OK, unix.AT_EACCESS)
}

func syncFile(fd int) error {
	_, err := uninterrupted(func() (int, error) { return 0, unix.Fsync(fd) })
	return err
}

// removeAll removes a tree that holds no mount. A pool first unlinks what it can, in parallel.
// RemoveAll then takes the directories and the rest, and reports any failure.
func removeAll(root *os.Root, name string) error {
	if top, err := root.Open("."); err == nil {
		runJobs(context.Background(), nil, []job{unlinkFiles(int(top.Fd()), location{name})})
		_ = top.Close()
	}
	return root.RemoveAll(name)
}

func unlinkFiles(top int, at location) job {
	return func(r *reader) {
		fd, err := unix.Openat2(top, at.path, &unix.OpenHow{
			Flags:   unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC,
			Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS,
		})
		if err != nil {
			return
		}
		defer closeRead(fd)
		members, _, _ := r.list(fd, at, false)
		for _, m := range members {
			if m.Kind == content.KindDirectory {
				r.pool.add(unlinkFiles(top, at.child(m.Name)))
			} else {
				_ = unix.Unlinkat(fd, m.Name, 0)
			}
		}
	}
}

func renameToFreeAtOnce(from, to spot) error { return renameWith(from, to, unix.RENAME_NOREPLACE) }
func exchangeAtOnce(a, b spot) error         { return renameWith(a, b, unix.RENAME_EXCHANGE) }

func renameWith(from, to spot, flags uint) error {
	_, err := uninterrupted(func() (int, error) {
		return 0, unix.Renameat2(int(from.dir.Fd()), from.name, int(to.dir.Fd()), to.name, flags)
	})
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}
