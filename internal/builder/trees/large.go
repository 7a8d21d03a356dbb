package trees

import "github.com/quarrylabs/quarry/internal/content"

// Large returns a tree for each file of at least size bytes, which holds only that file at its path. It gives up past most.
func (t *Tree) Large(size int64, most int) (found []*Tree, within bool) {
	for i := 0; i < len(t.Entries) && t.Bytes >= size; i++ {
		entry := t.Entries[i]
		if child := t.Children[i]; child != nil {
			below, within := child.Large(size, most-len(found))
			if !within {
				return nil, false
			}
			for _, tree := range below {
				entry.Node = tree.Node()
				found = append(found, part([]content.Entry{entry}, tree))
			}
		} else if entry.Kind == content.KindFile && entry.Size >= size {
			if found = append(found, part([]content.Entry{entry})); len(found) > most {
				return nil, false
			}
		}
	}
	return found, true
}

// Without returns t without its files of at least size bytes.
func (t *Tree) Without(size int64) *Tree {
	if _, none := t.Large(size, 0); none {
		return t
	}
	var entries []content.Entry
	var subtrees []*Tree
	for i, entry := range t.Entries {
		if child := t.Children[i]; child != nil {
			child = child.Without(size)
			entry.Node, subtrees = child.Node(), append(subtrees, child)
		} else if entry.Kind == content.KindFile && entry.Size >= size {
			continue
		}
		entries = append(entries, entry)
	}
	return part(entries, subtrees...)
}

// part assembles some of a tree's sorted entries, with their subtrees in order.
func part(entries []content.Entry, subtrees ...*Tree) *Tree {
	t, _ := Assemble(content.NewDirectory(entries), func(content.Ref) (next *Tree, _ error) { // a part is within the limits
		next, subtrees = subtrees[0], subtrees[1:]
		return next, nil
	})
	return t
}
