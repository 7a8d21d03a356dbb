package trees

import (
	"iter"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Difference is what two directories have under one name. A Node has no Kind if there is nothing.
type Difference struct {
	OldNode, NewNode content.Node
	Old, New         *Tree // of directories
}

// Differences yields the names under which two directories differ, in order. It does not descend.
func Differences(old, now *Tree) iter.Seq2[string, Difference] {
	return func(yield func(string, Difference) bool) {
		if names, known := namesThatMayDiffer(old, now); known {
			for _, name := range names {
				var d Difference
				d.OldNode, d.Old, _ = old.Child(name)
				if d.NewNode, d.New, _ = now.Child(name); d.OldNode != d.NewNode && !yield(name, d) {
					return
				}
			}
			return
		}
		for i, j := 0, 0; i < len(old.Entries) || j < len(now.Entries); {
			inOld := j == len(now.Entries) || i < len(old.Entries) && old.Entries[i].Name <= now.Entries[j].Name
			inNew := i == len(old.Entries) || j < len(now.Entries) && now.Entries[j].Name <= old.Entries[i].Name
			var name string
			var d Difference
			if inOld {
				name, d.OldNode, d.Old = old.Entries[i].Name, old.Entries[i].Node, old.Children[i]
				i++
			}
			if inNew {
				name, d.NewNode, d.New = now.Entries[j].Name, now.Entries[j].Node, now.Children[j]
				j++
			}
			if d.OldNode != d.NewNode && !yield(name, d) {
				return
			}
		}
	}
}
