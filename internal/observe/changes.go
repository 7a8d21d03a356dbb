package observe

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/content"
)

// An Outline is a set of sights of paths, four bytes each, sorted. If the Outline of a Record does
// not meet that of the changes between two trees, the Record has the same Fingerprint in both.
// Two sights may share a number, so outlines that meet prove nothing.
type Outline []uint32

func hashSight(path string, sight Sight) uint32 {
	return uint32(xxhash.Sum64String(path)) + uint32(sight)
}

func newOutline(hashes []uint32) Outline {
	slices.Sort(hashes)
	return slices.Clone(slices.Compact(hashes))
}

// Outline returns all that r's looks rest on. That includes the parents of each path being
// directories, so a change that removes a whole subtree need name only its top.
func (r *Record) Outline() Outline {
	hashes := append(make([]uint32, 0, 2*len(r.Looks)), hashSight(".", Exists))
	previous := ""
	for _, look := range r.Looks {
		if hashes = append(hashes, hashSight(look.Path, look.Sight)); look.Sight == Names || look.Sight == Whole {
			hashes = append(hashes, hashSight(look.Path, Node))
		}
		for end := strings.LastIndexByte(look.Path, '/'); end > 0 && !strings.HasPrefix(previous, look.Path[:end+1]); {
			hashes = append(hashes, hashSight(look.Path[:end], Exists))
			end = strings.LastIndexByte(look.Path[:end], '/')
		}
		previous = look.Path
	}
	for _, path := range r.Temporary {
		hashes = append(hashes, hashSight(path, shaped))
		for end := strings.LastIndexByte(path, '/'); end > 0; end = strings.LastIndexByte(path[:end], '/') {
			hashes = append(hashes, hashSight(path[:end], Exists))
		}
	}
	return newOutline(hashes)
}

// Meets reports whether two outlines have a member in common.
func (o Outline) Meets(other Outline) bool {
	if len(o) > len(other) {
		o, other = other, o
	}
	return slices.ContainsFunc(o, func(hash uint32) bool {
		_, found := slices.BinarySearch(other, hash)
		return found
	})
}

// Trees share subtrees, so without limits a few small blobs could demand exponential work.
const (
	maxComparedEntries = 1 << 18
	maxComparedDepth   = 128
)

// A Comparison is how two trees differ.
type Comparison struct {
	Changes Outline
	// Missing lists directories that were not at hand. All below them counts as changed.
	Missing []content.Ref
	// Entries is how many were compared.
	Entries int

	directories content.Directories
}

// Compare finds the sights that differ between two trees. It opens only directories that differ.
func Compare(before, after content.Ref, directories content.Directories) *Comparison {
	c := &Comparison{directories: directories}
	if before != after {
		c.compare(".", 0, before, after)
	}
	c.Changes, c.directories = newOutline(c.Changes), nil
	return c
}

func (c *Comparison) note(path string, sight Sight) {
	c.Changes = append(c.Changes, hashSight(path, sight))
}

// noteAll notes a change that any look at a path, or below it, may find.
func (c *Comparison) noteAll(path string) {
	c.Changes = append(c.Changes, hashSight(path, Exists), hashSight(path, Sized), hashSight(path, Node))
}

func (c *Comparison) open(ref content.Ref) (entries []content.Entry, found bool) {
	if ref == content.Empty {
		return nil, true
	}
	directory := c.directories(ref)
	if directory == nil {
		c.Missing = append(c.Missing, ref)
		return nil, false
	}
	return directory.Entries, true
}

// compare takes two directories that differ.
func (c *Comparison) compare(path string, depth int, before, after content.Ref) {
	if c.Entries > maxComparedEntries || depth > maxComparedDepth {
		c.noteAll(path)
		return
	}
	was, foundBefore := c.open(before)
	now, foundAfter := c.open(after)
	if !foundBefore || !foundAfter {
		c.noteAll(path)
		return
	}
	c.note(path, Whole)
	c.Entries += len(was) + len(now)
	prefix := path + "/"
	if depth == 0 {
		prefix = ""
	}
	for len(was) > 0 || len(now) > 0 {
		switch {
		case len(now) == 0 || len(was) > 0 && was[0].Name < now[0].Name:
			c.note(path, Names)
			c.noteAll(prefix + was[0].Name)
			c.note(Shape(prefix+was[0].Name), shaped)
			was = was[1:]
			continue
		case len(was) == 0 || was[0].Name != now[0].Name:
			c.note(path, Names)
			c.noteAll(prefix + now[0].Name)
			c.note(Shape(prefix+now[0].Name), shaped)
			now = now[1:]
			continue
		case was[0].Node == now[0].Node:
		case was[0].Kind != now[0].Kind:
			c.note(path, Names)
			c.noteAll(prefix + now[0].Name)
		case now[0].Kind == content.KindDirectory:
			c.compare(prefix+now[0].Name, depth+1, was[0].Ref, now[0].Ref)
		default:
			for _, sight := range [...]Sight{Exists, Sized, Node} {
				if sight.Tells(was[0].Node, now[0].Node) {
					c.note(prefix+now[0].Name, sight)
				}
			}
		}
		was, now = was[1:], now[1:]
	}
}
