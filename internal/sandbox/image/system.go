package image

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// ErrChanged reports a file of the host that is no longer what was imported. A new import follows.
var ErrChanged = errors.New("a system file has changed")

// A System is the host's files as they were at one import. It is immutable.
type System struct {
	Tree *trees.Tree // of "/", with nothing but Paths and the directories above them

	// A sandbox that binds the host's own files needs these.
	Paths  []string
	Hidden []string // what lies below Paths and is not in Tree

	index  index
	root   string
	wire   *tripwire
	shared *os.File // the index, in memory. Its time is that of the last look at the files, by any holder
	live   liveness
}

// An index is an import, in the form that other processes are handed.
type index struct {
	Directories   [][]byte // encoded, each after those in it, and the root last
	Digests       []byte   // of the files, sorted
	Starts        []int    // parallel to Digests: where each file's are among Sums
	Sums          blobs.Sums
	Paths, Hidden []string
	Newest        string // the path that had changed last
	Stamps        uint64 // the sum of the changeStamps of Paths and all below them
}

// latestTree lends its directories to the next import. A tree that was served stays in memory for as long as the kernel
// remembers it, so each should cost only what has changed.
var latestTree atomic.Pointer[trees.Tree]

func remember(known map[content.Ref]*trees.Tree, tree *trees.Tree) {
	if tree != nil && known[tree.Ref] == nil {
		known[tree.Ref] = tree
		for _, child := range tree.Children {
			remember(known, child)
		}
	}
}

func (s *System) read(r io.Reader) error {
	if err := gob.NewDecoder(r).Decode(&s.index); err != nil {
		return err
	}
	known := map[content.Ref]*trees.Tree{}
	remember(known, latestTree.Load())
	for _, encoded := range s.index.Directories {
		if s.Tree = known[content.RefOf(encoded)]; s.Tree != nil {
			continue
		}
		directory, err := content.DecodeDirectory(encoded)
		if err == nil {
			s.Tree, err = trees.Assemble(directory, func(ref content.Ref) (*trees.Tree, error) {
				return known[ref], nil
			})
		}
		if err != nil {
			return err
		}
		known[s.Tree.Ref] = s.Tree
	}
	latestTree.Store(s.Tree)
	s.Paths, s.Hidden, s.index.Directories = s.index.Paths, s.index.Hidden, nil
	return nil
}

// Unchanged reports whether no change has been heard of since the import, not even one that was undone. It takes two
// system calls. Writes through a mapping, another name or another machine are not heard, and nor is rot.
func (s *System) Unchanged() bool { return s.wire.intact() }

// Holds reports whether the system has that file at a path below its root.
func (s *System) Holds(path string, ref content.Ref) bool {
	node := s.Tree.Find(path)
	return node.Kind == content.KindFile && node.Ref == ref
}

// ReadAt fills p from a file that the system holds, with the bytes that were imported, or fails.
func (s *System) ReadAt(path string, ref content.Ref, p []byte, offset int64) error {
	const size = len(content.Digest{})
	i, _ := sort.Find(len(s.index.Starts), func(i int) int {
		return bytes.Compare(ref.Digest[:], s.index.Digests[i*size:][:size])
	})
	path = s.root + "/" + path
	file, err := openFile(path)
	if err == nil {
		defer release(file)
		err = s.index.Sums[s.index.Starts[i]:].ReadAt(mend(file, sourceOf(path)), ref.Size, p, offset)
	}
	if err == nil || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		return err
	}
	if s.wire.intact() {
		s.wire.refute()
	}
	return fmt.Errorf("%w: %s: %w", ErrChanged, path, err)
}

// Copy writes such a file to w. An error may follow some of it.
func (s *System) Copy(path string, ref content.Ref, w io.Writer) (err error) {
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	for offset := int64(0); offset < ref.Size && err == nil; offset += int64(len(buffer)) {
		part := buffer[:min(int64(len(buffer)), ref.Size-offset)]
		if err = s.ReadAt(path, ref, part, offset); err == nil {
			_, err = w.Write(part)
		}
	}
	return err
}

// openFile does not wait, since the file may have become a pipe after it was examined.
func openFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
}
