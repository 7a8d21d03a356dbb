package content

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
)

// Limits on one merge. Trees share subtrees, so without them a few small blobs
// could demand exponential work.
const (
	MaxMergeEntries = 4_000_000
	MaxMergeDepth   = 2048
)

// MergeBytesPerEntry estimates a merge's memory. Entries with long names or targets count as several.
const MergeBytesPerEntry = 400

// ErrMergeTooLarge reports a merge with too many entries. A MergeShapeError matches it too.
var ErrMergeTooLarge = fmt.Errorf("merging the inputs takes more than %d entries", MaxMergeEntries)

// A MergeShapeError reports a merge past MaxMergeDepth or MaxDirectoryBytes, for which more memory is no cure.
type MergeShapeError string

func (e MergeShapeError) Error() string { return "merging the inputs " + string(e) }

// Is serves errors.Is.
func (MergeShapeError) Is(target error) bool { return target == ErrMergeTooLarge }

// A ConflictError reports mounts that disagree about one path.
type ConflictError struct {
	Path          string
	First, Second Kind
}

func (e *ConflictError) Error() string {
	switch {
	case e.Path == LayerPath:
		return fmt.Sprintf("a layer is a %s, and must be a directory", e.Second)
	case e.Path == ImagePath:
		return fmt.Sprintf("the image is a %s, and must be a directory", e.Second)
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
// that it made, children first. A recipe becomes a plain file. Layers (see LayerPath)
// never conflict: directories merge, and otherwise the later replaces the earlier.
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
	m := merger{limit: entries, directories: directories, keeps: true}
	root, err := m.mergeMounts(mounts)
	if err != nil {
		return Node{}, nil, err
	}
	return root, m.made, nil
}

// A Splice says that a directory was made of a far larger one, by laying some entries over those of the same names.
type Splice struct {
	Base    *Directory
	Changes []Entry // sorted by name; some may be as in Base
}

// MergeSplicing is Merge that also says how it came to those of the directories that it made by a Splice.
func MergeSplicing(mounts []Mount, directories Directories) (Node, []*Directory, map[*Directory]Splice, error) {
	m := merger{limit: MaxMergeEntries, directories: directories, keeps: true, splices: map[*Directory]Splice{}}
	root, err := m.mergeMounts(mounts)
	if err != nil {
		return Node{}, nil, nil, err
	}
	return root, m.made, m.splices, nil
}

// MergeRoot is MergeWithin for those who need only the root. In place of the
// directories it returns their size in all, and as a rule it allocates nothing.
func MergeRoot(entries int, mounts []Mount, directories Directories) (root Node, madeBytes int64, err error) {
	m := merger{limit: entries, directories: directories}
	root, err = m.mergeMounts(mounts)
	return root, m.madeBytes, err
}

type merger struct {
	*workspace
	directories Directories
	keeps       bool // what it makes
	made        []*Directory
	splices     map[*Directory]Splice // nil if nobody asks
	madeBytes   int64
	missing     []Ref
	work, limit int
	layers      int
}

// A workspace is memory that serves one merge after another.
type workspace struct {
	stack    []claim // the claims of every level being merged
	entries  []Entry // those that are settled, of every level
	encoded  []byte
	listings [keptListings]*listing // the last used first
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (m *merger) mergeMounts(mounts []Mount) (Node, error) {
	m.workspace = workspaces.Get().(*workspace)
	defer func() {
		const pooledClaims = 16 << 10 // a larger workspace is not worth keeping alive
		if m.stack, m.entries = m.stack[:0], m.entries[:0]; cap(m.stack) <= pooledClaims {
			workspaces.Put(m.workspace)
		}
	}()
	m.stack = slices.Grow(m.stack, 4*len(mounts))
	for i := range mounts {
		c := claim{rest: mounts[i].Path, node: &mounts[i].Node}
		if c.rest == LayerPath {
			m.layers++
			c.layer = m.layers
		}
		if c.rest == "." || c.rest == ImagePath || c.layer > 0 {
			if c.rest = ""; c.node.Kind != KindDirectory {
				return Node{}, &ConflictError{mounts[i].Path, KindDirectory, c.node.Kind}
			}
		}
		if mounts[i].Path == ImagePath {
			continue
		}
		if c.node.Kind == KindRecipe {
			c.node = new(*c.node)
			c.node.Kind = KindFile
		}
		m.stack = append(m.stack, c)
	}
	if len(m.stack) == 0 {
		return Node{Ref: Empty, Kind: KindDirectory}, nil
	}
	root, err := m.merge(m.stack, 0)
	if len(m.missing) > 0 && !errors.Is(err, ErrMergeTooLarge) {
		// Even beside a conflict, so that which one is reported depends on the mounts alone.
		return Node{}, &MissingError{m.missing}
	}
	return root, err
}

// A claim puts node at the path rest below the entry called name.
type claim struct {
	name, rest string
	node       *Node
	layer      int // from 1 up; 0 for other mounts
}

func (c *claim) kind() Kind {
	if c.rest != "" {
		return KindDirectory
	}
	return c.node.Kind
}

// merge settles the claims on one path.
func (m *merger) merge(claims []claim, depth int) (Node, error) {
	if m.layers > 0 {
		var err error
		if claims, err = m.uncovered(claims, depth); err != nil {
			return Node{}, err
		}
	}
	first, agreed := &claims[0], true
	for i := range claims {
		c := &claims[i]
		same := c.rest == "" && *c.node == *first.node
		if c.kind() != first.kind() || (!same && c.kind() != KindDirectory) {
			return Node{}, &ConflictError{First: first.kind(), Second: c.kind()}
		}
		agreed = agreed && same
	}
	if agreed {
		return *first.node, nil
	}

	claimsBefore, entriesBefore := len(m.stack), len(m.entries)
	defer func() { m.stack, m.entries = m.stack[:claimsBefore], m.entries[:entriesBefore] }()
	dominant, base := m.dominant(claims)
	for i := range claims {
		if m.work++; &claims[i] == dominant {
			m.work += weight(base)
		} else {
			m.pushChildren(&claims[i])
		}
		if depth > MaxMergeDepth {
			return Node{}, MergeShapeError(fmt.Sprintf("takes more than %d levels", MaxMergeDepth))
		}
		if m.work > m.limit {
			return Node{}, ErrMergeTooLarge
		}
	}
	if dominant != nil {
		m.pushContested(dominant, base, claimsBefore)
	}
	if err := m.mergeChildren(m.stack[claimsBefore:], depth+1); err != nil || len(m.missing) > 0 {
		return Node{}, err
	}
	return m.makeDirectory(base, m.entries[entriesBefore:])
}

// makeDirectory lays entries over those of base, which may be nil.
func (m *merger) makeDirectory(base *Directory, entries []Entry) (Node, error) {
	var ref Ref
	if base != nil {
		ref = m.listingOf(base).refWith(entries)
	} else {
		m.encoded = appendEntries(m.encoded[:0], entries)
		ref = RefOf(m.encoded)
	}
	if ref.Size > MaxDirectoryBytes {
		return Node{}, MergeShapeError(fmt.Sprintf("makes a listing of more than %d MiB", MaxDirectoryBytes>>20))
	}
	if m.madeBytes += ref.Size; m.keeps && base == nil {
		m.made = append(m.made, &Directory{ref, slices.Clone(entries)})
	} else if m.keeps {
		made := &Directory{ref, entriesWith(base.Entries, entries)}
		if m.made = append(m.made, made); m.splices != nil {
			m.splices[made] = Splice{base, slices.Clone(entries)}
		}
	}
	return Node{Ref: ref, Kind: KindDirectory}, nil
}

const plainEntryBytes = 128

// weight counts an entry with a long name or target as several.
func weight(directory *Directory) int {
	return max(len(directory.Entries), int(directory.Size/plainEntryBytes))
}

func (m *merger) pushChildren(c *claim) {
	if c.rest != "" {
		name, rest, _ := strings.Cut(c.rest, "/")
		m.stack = append(m.stack, claim{name: name, rest: rest, node: c.node})
		if rest == "" {
			m.work += len(c.node.Target) / plainEntryBytes
		}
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
	if m.work += weight(directory); m.work > m.limit {
		return
	}
	m.stack = slices.Grow(m.stack, len(directory.Entries))
	for i := range directory.Entries {
		m.stack = append(m.stack, claim{name: directory.Entries[i].Name, node: &directory.Entries[i].Node, layer: c.layer})
	}
}

// mergeChildren adds an entry for each name among children.
func (m *merger) mergeChildren(children []claim, depth int) error {
	sortClaims(children)
	for len(children) > 0 {
		first, n := &children[0], 1
		for n < len(children) && children[n].name == first.name {
			n++
		}
		node := *first.node
		if n > 1 || first.rest != "" {
			var err error
			if node, err = m.merge(children[:n], depth); err != nil {
				if conflict, ok := errors.AsType[*ConflictError](err); ok {
					conflict.Path = strings.TrimSuffix(first.name+"/"+conflict.Path, "/")
				}
				return err
			}
		}
		m.entries, children = append(m.entries, Entry{first.name, node}), children[n:]
	}
	return nil
}

// sortClaims is quickest with what is usual: sorted claims, and after them a few others.
func sortClaims(claims []claim) {
	const few = 8
	compare := func(a, b claim) int { return strings.Compare(a.name, b.name) }
	sorted := 1
	for sorted < len(claims) && claims[sorted-1].name <= claims[sorted].name {
		sorted++
	}
	if len(claims)-sorted > few {
		slices.SortFunc(claims, compare)
		return
	}
	for ; sorted < len(claims); sorted++ {
		c := claims[sorted]
		at := sort.Search(sorted, func(i int) bool { return claims[i].name > c.name })
		copy(claims[at+1:], claims[at:sorted])
		claims[at] = c
	}
}
