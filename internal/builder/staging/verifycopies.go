package staging

// Nothing tells which copies a step opened, so all are verified after each run. Opening and reading
// hundreds of small files costs more than the rest of staging, so copies that serve again stay mapped.

import (
	"errors"
	"io"
	"maps"
	"math/bits"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// mappedReuses is when copies are mapped, which with unmapping costs as much as reading them that often.
	mappedReuses = 4
	// maxMappings is half of what Linux allows a process by default.
	maxMappings = 32 << 10
	// minMappedBytes lets a mapping outlast the overwriting of its file with a longer one.
	minMappedBytes = 64 << 10

	readCopy = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_NOATIME | unix.O_CLOEXEC
)

var mappingCount atomic.Int32

// verifyCopies reads the copies that no step has touched. The others are the step's own files.
func (st *Stage) verifyCopies() error {
	s, b := st.stager, st.workDir
	defer s.turns.Take(st.ctx).End()
	began := time.Now()
	if b.reuses >= mappedReuses && b.mappings.allRight(b.upper(), b.copies, &b.snapshot) {
		b.verified = began
		return nil
	}
	wrong, err := findWrongCopy(unix.AT_FDCWD, b.upper(), b.copies, &b.snapshot)
	switch {
	case err != nil:
		return err
	case wrong == "":
		b.verified = began
		return nil
	case s.exactTimes && b.visits == s.visits.count():
		return s.guard.ReportRot(wrong, b.verified)
	}
	return ErrCopyChanged // or else the step wrote through a mapping, which not every file system times
}

// findWrongCopy returns the path of a copy that has other bytes and its old signature. It follows no link.
func findWrongCopy(parent int, name string, tree *trees.Tree, r *snapshot) (string, error) {
	if tree.Files == 0 {
		return "", nil
	}
	dir, err := unix.Openat(parent, name, unix.O_PATH|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", unlessTouched(parent, name, r, err)
	}
	defer func() { _ = unix.Close(dir) }()
	for i := range tree.Entries {
		var wrong string
		switch entry := &tree.Entries[i]; entry.Kind {
		case content.KindDirectory:
			wrong, err = findWrongCopy(dir, entry.Name, tree.Children[i], &r.below[i])
		case content.KindFile:
			if err = unlessTouched(dir, entry.Name, &r.below[i], compareCopy(dir, entry, r.below[i].sum)); errors.Is(err, blobs.ErrMismatch) {
				wrong, err = entry.Name, nil
			}
		default:
		}
		if wrong != "" || err != nil {
			return name + "/" + wrong, err
		}
	}
	return "", nil
}

func compareCopy(dir int, entry *content.Entry, sum blobs.Checksum) error {
	fd, err := unix.Openat(dir, entry.Name, readCopy, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(fd) }()
	return sum.Compare(fd, entry.Size, io.Discard)
}

// unlessTouched drops an error that the step may have caused.
func unlessTouched(dir int, name string, r *snapshot, err error) error {
	if err == nil || errors.Is(err, unix.EACCES) {
		return nil
	}
	if now, gone := signatureAt(dir, name); gone != nil || now != r.signature {
		return nil
	}
	return err
}

// mappings are a work directory's mapped copies, by inode. A mapping keeps its inode from being reused.
type mappings struct {
	byInode map[uint64]*mapping
	pass    int
}

type mapping struct {
	bytes []byte // may reach beyond the end of the file
	pass  int    // the last that found it among the copies
}

// allRight reports whether each copy has its bytes. If not, reading tells why. It lets go of the copies that have gone.
func (m *mappings) allRight(dir string, tree *trees.Tree, r *snapshot) (right bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if _, isFault := cause.(interface{ Addr() uintptr }); !isFault { // as from a file that was cut short
				panic(cause)
			}
		}
		m.sweep()
	}()
	if m.byInode == nil {
		m.byInode = map[uint64]*mapping{}
	}
	return m.compare(dir, tree, r)
}

func (m *mappings) compare(dir string, tree *trees.Tree, r *snapshot) bool {
	for i := range tree.Entries {
		entry, copied := &tree.Entries[i], &r.below[i]
		if child := tree.Children[i]; child != nil && !m.compare(dir+"/"+entry.Name, child, copied) {
			return false
		} else if entry.Kind != content.KindFile {
			continue
		}
		view := m.byInode[copied.signature.inode]
		if view == nil || int64(len(view.bytes)) < entry.Size {
			view.unmap()
			delete(m.byInode, copied.signature.inode)
			if view = mapFile(dir+"/"+entry.Name, copied.signature); view == nil {
				return false
			}
			m.byInode[copied.signature.inode] = view
		}
		view.pass = m.pass
		var sum blobs.Checksum
		if _, _ = sum.Write(view.bytes[:entry.Size]); sum != copied.sum {
			return false
		}
	}
	return true
}

// mapFile returns nil unless path still has that signature.
func mapFile(path string, was signature) *mapping {
	if now, err := signatureOf(path); err != nil || now != was || mappingCount.Load() >= maxMappings {
		return nil
	}
	fd, err := unix.Open(path, readCopy, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	bytes, err := unix.Mmap(fd, 0, max(minMappedBytes, 1<<bits.Len64(was.size)), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	mappingCount.Add(1)
	return &mapping{bytes: bytes}
}

func (v *mapping) unmap() {
	if v != nil && unix.Munmap(v.bytes) == nil {
		mappingCount.Add(-1)
	}
}

// sweep unmaps what has not been compared since the last sweep.
func (m *mappings) sweep() {
	maps.DeleteFunc(m.byInode, func(_ uint64, view *mapping) bool {
		if view.pass != m.pass {
			view.unmap()
		}
		return view.pass != m.pass
	})
	m.pass++
}
