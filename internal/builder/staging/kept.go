package staging

// Steps that follow each other mostly share a tool and many headers, and reading a copy costs a third of making and
// removing one. So a jail keeps the copies of its last step in its stash.
//
// Invariant: a step has had all that is in a stash. An entry comes down only if that step is known to have left it
// untouched (untouched.go), or if it has just been found equal to a new copy, in each byte and in all else but its
// inode number and its times of change and birth. No process of that step is left to change it afterwards.

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/memo"
)

const (
	// leastKeptBytes spares a stash from inputs that are as quickly written again.
	leastKeptBytes = 64 << 10
	// mostKeptBytes bounds a stash, with what its step wrote among the inputs.
	mostKeptBytes = 2 * mostCopiedBytes
	modelBytes    = 24 << 20
)

func newModels() *memo.Table[[]byte] {
	const overhead = 128
	return memo.New(modelBytes, func(data []byte) int64 { return overhead + int64(len(data)) })
}

// likeness ranks stashes by their labels, which say what they should hold.
func likeness(tree *trees.Tree) func(label any) int {
	return func(label any) int {
		if kept, ok := label.(copied); ok {
			return 1 + kept.tree.Sketch.Agreement(tree.Sketch)
		}
		return 0
	}
}

func (st *Stage) stash() copied {
	_, label := st.Space.Stash()
	kept, _ := (*label).(copied)
	kept.tree = cmp.Or(kept.tree, trees.Empty)
	return kept
}

// keep moves the inputs to the stash. A failure costs only a new copy.
func (st *Stage) keep() {
	inputs := st.kept
	if st.kept = nil; inputs == nil {
		return
	}
	dir, label := st.Space.Stash()
	discard(dir)
	*label = nil
	var space unix.Statfs_t
	err := unix.Statfs(st.Upper, &space)
	used := int64(space.Blocks-space.Bfree)*space.Bsize + int64(space.Files-space.Ffree)*entryBytes
	if err != nil || used > mostKeptBytes || os.Mkdir(dir, 0o700) != nil {
		return
	}
	kept := copied{dir, inputs, allInDoubt}
	if st.seams != nil && !st.seams.MayHaveChangedUnstamped() {
		kept.doubts = st.mark.doubts(st.Upper, inputs)
	}
	*label = kept
	from, _ := open(unix.AT_FDCWD, st.Upper, inputs)
	to, _ := open(unix.AT_FDCWD, dir, inputs)
	for _, entry := range inputs.Entries {
		_ = unix.Renameat(from.fd, entry.Name, to.fd, entry.Name)
	}
	descriptor(from.fd).close()
	descriptor(to.fd).close()
}

type buffer [64 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// isAsNew reports whether parent holds that entry just as write would make it. A directory has its tree.
func (w writer) isAsNew(ctx context.Context, parent int, entry content.Entry, tree *trees.Tree, d *doubts) bool {
	if d == nil {
		return true
	}
	flags := unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	if tree == nil {
		flags |= unix.O_RDWR
	}
	if entry.Executable { // as in writeFile
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	fd, err := unix.Openat(parent, entry.Name, flags, 0)
	if err != nil { // as for any link, which is soon made again
		return false
	}
	defer descriptor(fd).close()
	if entry.Kind == content.KindLink || !hasNewAttributes(fd, entry.Node) {
		return false
	} else if tree == nil {
		return w.hasBytes(ctx, fd, entry.Ref) && clearsTail(fd, entry.Size)
	} else if !lists(fd, tree.Entries) {
		return false
	}
	for i, below := range tree.Entries {
		if !w.isAsNew(ctx, fd, below, tree.Children[i], d.of(below.Name)) {
			return false
		}
	}
	return true
}

// hasNewAttributes leaves out the owner, since a step has no second user or group to give a file to.
func hasNewAttributes(fd int, node content.Node) bool {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) != nil || !hasNewStat(&stat, node) {
		return false
	}
	// An older tmpfs has no flags or extended attributes.
	flags, _ := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	names, _ := unix.Flistxattr(fd, nil)
	var hint uint64
	_, _, _ = unix.RawSyscall(unix.SYS_FCNTL, uintptr(fd), unix.F_GET_RW_HINT, uintptr(unsafe.Pointer(&hint)))
	return flags == 0 && names <= 0 && hint == 0
}

// hasNewStat takes no link.
func hasNewStat(stat *unix.Stat_t, node content.Node) bool {
	const sectorBytes = 512
	if stat.Mode != modeOf(node) || stat.Atim != fixedTimes[0] || stat.Mtim != stat.Atim {
		return false
	}
	page := int64(os.Getpagesize())
	return node.Kind == content.KindDirectory ||
		stat.Nlink == 1 && stat.Size == node.Size && stat.Blocks*sectorBytes == (node.Size+page-1)/page*page
}

// clearsTail zeroes the rest of a file's last page, which no read shows, though a mapping can write and read it.
// It fails for a file with a hole, which a page that was only reserved is too.
func clearsTail(fd int, size int64) bool {
	hole, _ := unix.Seek(fd, 0, unix.SEEK_HOLE) // an empty file gives -1
	return max(hole, 0) == size && unix.Ftruncate(fd, size) == nil &&
		unix.UtimesNanoAt(fd, "", fixedTimes, unix.AT_EMPTY_PATH) == nil
}

// lists demands the order of the names too. On a kernel that lists the oldest first, directories are always made anew.
func lists(fd int, entries []content.Entry) bool {
	b := buffers.Get().(*buffer)
	defer buffers.Put(b)
	names := make([]string, 0, len(entries))
	for len(names) <= len(entries) {
		n, err := unix.ReadDirent(fd, b[:])
		if err != nil {
			return false
		} else if n == 0 {
			break
		}
		_, _, names = unix.ParseDirent(b[:n], -1, names)
	}
	return slices.EqualFunc(names, entries, func(name string, entry content.Entry) bool { return name == entry.Name })
}

func (w writer) hasBytes(ctx context.Context, fd int, ref content.Ref) bool {
	model, known := w.models.Get(ref.Digest)
	if !known {
		data, err := w.Blobs.Read(ctx, ref)
		if err != nil { // which a new copy meets too
			return false
		}
		model = w.models.Add(ref.Digest, data)
	}
	b := buffers.Get().(*buffer)
	defer buffers.Put(b)
	for rest := model; len(rest) > 0; {
		n, _ := unix.Read(fd, b[:])
		if n <= 0 || !bytes.HasPrefix(rest, b[:n]) {
			return false
		}
		rest = rest[n:]
	}
	return int64(len(model)) == ref.Size
}
