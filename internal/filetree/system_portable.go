//go:build !linux || portable

package filetree

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

const noAccessTime = 0

// ownDescriptorTable does nothing: all threads share one table, so any of them may make an os.File.
func ownDescriptorTable() {}

func readFromMemory(int, []byte, int64) error { return errors.ErrUnsupported }

// withFile lends a descriptor to the standard library, which knows each system's calls.
func withFile(fd int, use func(*os.File) error) error {
	copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(copied), "")
	defer file.Close()
	err = use(file)
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return errno // the caller knows the path
	}
	return err
}

func eachMember(fd int, _ []byte, visit func(name string, listedAs byte) error) error {
	var names []string
	err := withFile(fd, func(dir *os.File) (err error) {
		names, err = dir.Readdirnames(0)
		return err
	})
	for _, name := range names {
		if err == nil {
			err = visit(name, unix.DT_UNKNOWN)
		}
	}
	return err
}

// openOnSameMount goes by the device, since macOS has no bind mounts.
func openOnSameMount(parent int, name string) (int, error) {
	var above unix.Stat_t
	if err := unix.Fstat(parent, &above); err != nil {
		return 0, err
	}
	if stat, err := statMember(parent, name); err != nil {
		return 0, err
	} else if stat.Dev != above.Dev && stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return 0, unix.EXDEV
	}
	return openAt(parent, name, unix.O_DIRECTORY|unix.O_NOFOLLOW)
}

func mayChange(parent int, name string) error {
	return unix.Faccessat(parent, name, unix.W_OK|unix.X_OK, unix.AT_EACCESS)
}

// syncFile uses F_FULLFSYNC on macOS, whose fsync leaves the bytes in the drive's cache.
func syncFile(fd int) error { return withFile(fd, (*os.File).Sync) }

func removeAll(root *os.Root, name string) error { return root.RemoveAll(name) }

func renameToFreeAtOnce(_, _ spot) error { return errors.ErrUnsupported }
func exchangeAtOnce(_, _ spot) error     { return errors.ErrUnsupported }

// A StatCache remembers nothing here: only Linux can tell that no process has a file mapped for writing.
type StatCache struct{}

// OpenStatCache returns nil.
func OpenStatCache(_, _ string) *StatCache { return nil }

// Save has nothing to keep.
func (*StatCache) Save() error { return nil }

func (*StatCache) recall(int, string, int) (content.Node, mark, bool) {
	return content.Node{}, 0, false
}
func (*reader) remember(int, *unix.Stat_t, content.Digest) {}
func (*reader) handOver()                                  {}
func (*reader) mayRemember(int, *unix.Stat_t) bool         { return false }
