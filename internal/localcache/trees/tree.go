// Package trees keeps whole directory trees in memory. Trees share their equal
// subtrees, so loading one that resembles a known one costs only the difference.
package trees

import (
	"encoding/binary"
	"math"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Limits on a step's input tree, and on its outputs together.
const (
	MaxEntries   = 4_000_000
	MaxBytes     = 256 << 30
	MaxPathBytes = recipe.MaxPathBytes
	MaxNameBytes = 255
	MaxLinkBytes = 4095
)

// maxHeldPathBytes leaves room for the directory in which a sealer gets the files of its generator.
const maxHeldPathBytes = MaxPathBytes + len(step.SealingRemoved+"/"+step.ChangesName+"/")

// A Sketch is a MinHash of a tree's files: two trees agree at each position about
// as often as a file of either is in both.
type Sketch [8]uint32

// Agreement counts the positions at which two sketches agree.
func (s Sketch) Agreement(other Sketch) (count int) {
	for i := range s {
		if s[i] == other[i] {
			count++
		}
	}
	return count
}

// A Tree is a directory with all that is below it. It is immutable, and within the limits.
type Tree struct {
	*content.Directory
	Children []*Tree // parallel to Entries; nil for files and links
	Weight   int64   // entries at every level: the cost of putting it on a disk
	Files    int64
	Bytes    int64
	Sketch   Sketch

	longestPath int
	variant     *variant // may be nil
}

// Empty is the tree of the empty directory.
var Empty, _ = Assemble(content.NewDirectory(nil), nil)

// LongestPath bounds the length of any path in the tree.
func (t *Tree) LongestPath() int { return t.longestPath }

// Search returns where a name is among the entries, or would be.
func (t *Tree) Search(name string) (int, bool) {
	return sort.Find(len(t.Entries), func(i int) int { return strings.Compare(name, t.Entries[i].Name) })
}

// Child returns the entry of that name, and its tree if it is a directory.
func (t *Tree) Child(name string) (node content.Node, child *Tree, found bool) {
	if i, found := t.Search(name); found {
		return t.Entries[i].Node, t.Children[i], true
	}
	return content.Node{}, nil, false
}

// Find returns what is at a clean path, or a Node with no Kind. It follows no link.
func (t *Tree) Find(path string) content.Node {
	node, _ := t.Locate(path)
	return node
}

// Locate is Find that also returns a directory's tree.
func (t *Tree) Locate(path string) (node content.Node, tree *Tree) {
	for name := range strings.SplitSeq(path, "/") {
		if t == nil {
			return content.Node{}, nil
		}
		node, t, _ = t.Child(name)
	}
	return node, t
}

// Assemble joins a directory to its subtrees. Its own errors are *step.Failure.
func Assemble(directory *content.Directory, subtree func(content.Ref) (*Tree, error)) (*Tree, error) {
	t := &Tree{Directory: directory, Children: make([]*Tree, len(directory.Entries))}
	for i := range t.Sketch {
		t.Sketch[i] = math.MaxUint32
	}
	for i := range directory.Entries {
		if err := t.count(i, subtree); err != nil {
			return nil, err
		}
	}
	return t.withinLimits()
}

// count takes the entry at a place into the tree's totals.
func (t *Tree) count(i int, subtree func(content.Ref) (*Tree, error)) error {
	entry := &t.Entries[i]
	if err := checkEntry(entry); err != nil {
		return err
	}
	t.Weight++
	if entry.Kind != content.KindDirectory {
		t.Files, t.Bytes = t.Files+1, t.Bytes+entry.Size
		t.include(sketchOf(entry), len(entry.Name))
		return nil
	}
	child, err := subtree(entry.Ref)
	if err != nil {
		return err
	}
	t.Children[i] = child
	t.Weight, t.Files, t.Bytes = t.Weight+child.Weight, t.Files+child.Files, t.Bytes+child.Bytes
	t.include(child.Sketch, len(entry.Name)+1+child.longestPath)
	return nil
}

func (t *Tree) withinLimits() (*Tree, error) {
	switch {
	case t.Weight > MaxEntries:
		return nil, errPast(MaxEntries, "files and directories")
	case t.Bytes > MaxBytes:
		return nil, errPast(MaxBytes>>30, "GiB")
	case t.longestPath > maxHeldPathBytes:
		return nil, errLongPath()
	}
	return t, nil
}

// A Draft gathers a tree's entries, in any order. Its zero value has none.
type Draft struct {
	entries  []content.Entry
	subtrees map[content.Ref]*Tree
}

// Add takes a directory's tree, or else nil and a node.
func (d *Draft) Add(name string, node content.Node, tree *Tree) {
	if tree != nil {
		if d.subtrees == nil {
			d.subtrees = map[content.Ref]*Tree{}
		}
		node, d.subtrees[tree.Ref] = tree.Node(), tree
	}
	d.entries = append(d.entries, content.Entry{Name: name, Node: node})
}

// Tree is Assemble for what was added.
func (d *Draft) Tree() (*Tree, error) {
	return Assemble(content.NewDirectory(d.entries), func(ref content.Ref) (*Tree, error) { return d.subtrees[ref], nil })
}

func errPast(limit int, unit string) error {
	return step.Fail(step.LimitExceeded, "a tree of inputs or outputs has more than %d %s", limit, unit)
}

func errLongPath() error { return errPast(MaxPathBytes, "bytes in one path") }

func (t *Tree) include(sketch Sketch, pathBytes int) {
	for i := range sketch {
		t.Sketch[i] = min(t.Sketch[i], sketch[i])
	}
	t.longestPath = max(t.longestPath, pathBytes)
}

func sketchOf(entry *content.Entry) (sketch Sketch) {
	name := uint32(xxhash.Sum64String(entry.Name))
	for i := range sketch {
		const spread = 0x9e3779b1
		sketch[i] = (binary.LittleEndian.Uint32(entry.Digest[4*i:]) ^ name) * spread
	}
	return sketch
}

// checkEntry refuses what no disk can hold, lest staging it look like the builder's fault.
func checkEntry(entry *content.Entry) error {
	switch {
	case len(entry.Name) > MaxNameBytes:
		return step.Fail(step.LimitExceeded, "the input name %.64q... is longer than %d bytes", entry.Name, MaxNameBytes)
	case entry.Size < 0 || entry.Size > content.MaxBlobBytes:
		return step.Fail(step.LimitExceeded, "the input %q is larger than %d GiB", entry.Name, content.MaxBlobBytes>>30)
	case entry.Kind == content.KindLink && (entry.Target == "" || len(entry.Target) > MaxLinkBytes || strings.Contains(entry.Target, "\x00")):
		return step.Fail(step.LimitExceeded, "the input link %q needs a target of 1 to %d bytes, none of them zero", entry.Name, MaxLinkBytes)
	}
	return nil
}
