package content

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Limits on one merge. Trees share subtrees, so without them a few small blobs
// could demand exponential work.
const (
	MaxMergeEntries = 4_000_000
	MaxMergeDepth   = 2048
)

// MergeBytesPerEntry estimates a merge's memory. Entries with long names or targets count as several.
const MergeBytesPerEntry = 400

// ErrMergeTooLarge reports a merge past MaxMergeEntries or MaxMergeDepth.
var ErrMergeTooLarge = fmt.Errorf("merging the inputs takes more than %d entries or %d levels", MaxMergeEntries, MaxMergeDepth)

// A ConflictError reports mounts that disagree about one path.
type ConflictError struct {
	Path          string
	First, Second Kind
}

func (e *ConflictError) Error() string {
	switch {
	case e.Path == ".":
		return fmt.Sprintf(`the input at "." is a %s, and must be a directory`, e.Second)
	case e.First == e.Second:
		return fmt.Sprintf("two inputs put different %ss at %q", e.First, e.Path)
	}
	return fmt.Sprintf("two inputs put a %s and a %s at %q", e.First, e.Second, e.Path)
}

// Directories gives the directories that are at hand, and nil for others.
type Directories func(Ref) *Directory

// Merge combines mounts into one tree. It returns the root and the directories
// that it made, children first. A recipe becomes a plain file.
//
// It opens only directories that overlap with something else. If some of those
// are not at hand, the error is a *MissingError: fetch them and call again.
// Other errors are *ConflictError and ErrMergeTooLarge.
func Merge(mounts []Mount, directories Directories) (Node, []*Directory, error) {
	return MergeWithin(MaxMergeEntries, mounts, directories)
}

// MergeWithin is Merge that gives up after so many entries, and so takes about
// MergeBytesPerEntry of memory for each at most.
func MergeWithin(entries int, mounts []Mount, directories Directories) (Node, []*Directory, error) {
	m := merger{limit: entries, directories: directories, stack: make([]claim, 0, 4*len(mounts))}
	for _, mount := range mounts {
		c := claim{rest: mount.Path, node: mount.Node}
		if c.node.Kind == KindRecipe {
			c.node.Kind = KindFile
		}
		if c.rest == "." {
			if c.rest = ""; c.node.Kind != KindDirectory {
				return Node{}, nil, &ConflictError{".", KindDirectory, mount.Node.Kind}
			}
		}
		m.stack = append(m.stack, c)
	}
	if len(mounts) == 0 {
		return Node{Ref: Empty, Kind: KindDirectory}, nil, nil
	}
	root, err := m.merge(m.stack, 0)
	if len(m.missing) > 0 && !errors.Is(err, ErrMergeTooLarge) {
		// Even beside a conflict, so that which one is reported depends on the mounts alone.
		err = &MissingError{m.missing}
	}
	if err != nil {
		return Node{}, nil, err
	}
	return root, m.made, nil
}

// A claim puts node at the path rest below the entry called name.
type claim struct {
	name, rest string
	node       Node
}

func (c *claim) kind() Kind {
	if c.rest != "" {
		return KindDirectory
	}
	return c.node.Kind
}

type merger struct {
	directories Directories
	stack       []claim // the claims of every level being merged
	made        []*Directory
	missing     []Ref
	work, limit int
}

// merge settles the claims on one path.
func (m *merger) merge(claims []claim, depth int) (Node, error) {
	first, agreed := &claims[0], true
	for i := range claims {
		c := &claims[i]
		same := c.rest == "" && c.node == first.node
		if c.kind() != first.kind() || (!same && c.kind() != KindDirectory) {
			return Node{}, &ConflictError{First: first.kind(), Second: c.kind()}
		}
		agreed = agreed && same
	}
	if agreed {
		return first.node, nil
	}

	base := len(m.stack)
	defer func() { m.stack = m.stack[:base] }()
	for i := range claims {
		if m.pushChildren(&claims[i]); m.work > m.limit || depth > MaxMergeDepth {
			return Node{}, ErrMergeTooLarge
		}
	}
	entries, err := m.mergeChildren(m.stack[base:], depth+1)
	if err != nil || len(m.missing) > 0 {
		return Node{}, err
	}
	directory := NewDirectory(entries)
	if directory.Size > MaxDirectoryBytes {
		return Node{}, ErrMergeTooLarge
	}
	m.made = append(m.made, directory)
	return directory.Node(), nil
}

func (m *merger) pushChildren(c *claim) {
	m.work++
	if c.rest != "" {
		name, rest, _ := strings.Cut(c.rest, "/")
		m.stack = append(m.stack, claim{name, rest, c.node})
		return
	}
	if c.node.Ref == Empty {
		return
	}
	directory := m.directories(c.node.Ref)
	if directory == nil {
		m.missing = append(m.missing, c.node.Ref)
		return
	}
	const plainEntryBytes = 128
	if m.work += max(len(directory.Entries), int(directory.Size/plainEntryBytes)); m.work > m.limit {
		return
	}
	m.stack = slices.Grow(m.stack, len(directory.Entries))
	for i := range directory.Entries {
		m.stack = append(m.stack, claim{name: directory.Entries[i].Name, node: directory.Entries[i].Node})
	}
}

func (m *merger) mergeChildren(children []claim, depth int) ([]Entry, error) {
	slices.SortFunc(children, func(a, b claim) int { return strings.Compare(a.name, b.name) })
	entries := make([]Entry, 0, len(children))
	for len(children) > 0 {
		name, n := children[0].name, 1
		for n < len(children) && children[n].name == name {
			n++
		}
		node, err := m.merge(children[:n], depth)
		if err != nil {
			if conflict, ok := errors.AsType[*ConflictError](err); ok {
				conflict.Path = strings.TrimSuffix(name+"/"+conflict.Path, "/")
			}
			return nil, err
		}
		entries, children = append(entries, Entry{name, node}), children[n:]
	}
	return entries, nil
}
