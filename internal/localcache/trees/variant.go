package trees

import (
	"slices"
	"weak"

	"github.com/quarrylabs/quarry/internal/content"
)

// Thousands of steps may each add a file to one large directory. Their trees are variants of that one, and are
// counted and compared by what they change.

// A variant says that a directory is like another but for some names. It does not keep that alive.
type variant struct {
	of       content.Ref
	names    []string           // sorted
	extended weak.Pointer[Tree] // that one, if it has none of the names
}

// vary is Assemble for a directory that is t's with changes.
func (t *Tree) vary(
	directory *content.Directory, changes []content.Entry, subtree func(content.Ref) (*Tree, error),
) (varied *Tree, err error) {
	v, replaces := &variant{of: t.Ref}, false
	for _, change := range changes {
		if node, _, found := t.Child(change.Name); node != change.Node {
			v.names, replaces = append(v.names, change.Name), replaces || found
		}
	}
	if replaces { // nothing can be taken out of a sketch
		varied, err = Assemble(directory, subtree)
	} else {
		v.extended = weak.Make(t)
		varied, err = t.extend(directory, v.names, subtree)
	}
	if err == nil {
		varied.variant = v
	}
	return varied, err
}

// extend is Assemble for a directory that is t's with more names.
func (t *Tree) extend(
	directory *content.Directory, names []string, subtree func(content.Ref) (*Tree, error),
) (*Tree, error) {
	wider, copied := *t, 0
	wider.Directory, wider.Children = directory, make([]*Tree, len(directory.Entries))
	for added, name := range names {
		at, _ := t.Search(name)
		copied += copy(wider.Children[copied+added:], t.Children[copied:at])
		if err := wider.count(at+added, subtree); err != nil {
			return nil, err
		}
	}
	copy(wider.Children[copied+len(names):], t.Children[copied:])
	return wider.withinLimits()
}

// Parts returns a large tree and a small one whose entries are together t's, or nil if it knows of none.
func (t *Tree) Parts() (base, added *Tree) {
	if t.variant == nil {
		return nil, nil
	}
	if base = t.variant.extended.Value(); base == nil {
		return nil, nil
	}
	var draft Draft
	for _, name := range t.variant.names {
		node, child, _ := t.Child(name)
		draft.Add(name, node, child)
	}
	added, _ = draft.Tree() // which is within the limits, as t is
	return base, added
}

// namesThatMayDiffer knows them, in order, if both trees are variants of one, or one is that.
func namesThatMayDiffer(a, b *Tree) (names []string, known bool) {
	switch va, vb := a.variant, b.variant; {
	case va != nil && va.of == b.Ref:
		return va.names, true
	case vb != nil && vb.of == a.Ref:
		return vb.names, true
	case va != nil && vb != nil && va.of == vb.of:
		names = slices.Concat(va.names, vb.names)
		slices.Sort(names)
		return slices.Compact(names), true
	}
	return nil, false
}
