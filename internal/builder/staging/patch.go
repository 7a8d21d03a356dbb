package staging

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/builder/trees"
	"github.com/quarrylabs/quarry/internal/content"
)

// A change is one entry of a layer. With no Kind it is a whiteout.
type change struct {
	content.Entry
	below []change   // in a directory
	file  *inputFile // once a file is written
}

// A differ computes the layer that turns a stack of trees into a wanted tree.
type differ struct {
	budget int64 // changes left; the result is void once it is negative
}

// diff compares one directory. stack holds the directories that an overlay
// would merge at its path, top first.
func (d *differ) diff(want *trees.Tree, stack []*trees.Tree) []change {
	if len(stack) == 1 && stack[0].Ref == want.Ref {
		return nil
	}
	var changes []change
	var merged []*trees.Tree
	cursors := make([]int, len(stack))
	var extra []string
	for i := range want.Entries {
		if d.budget < 0 {
			return nil
		}
		entry := &want.Entries[i]
		var top content.Node
		merged = merged[:0]
		merging := true
		for level, tree := range stack {
			at := cursors[level]
			for ; at < len(tree.Entries) && tree.Entries[at].Name < entry.Name; at++ {
				extra = append(extra, tree.Entries[at].Name)
			}
			if at < len(tree.Entries) && tree.Entries[at].Name == entry.Name {
				if top.Kind == 0 {
					top = tree.Entries[at].Node
				}
				// Anything but a directory hides all that lies under it.
				if merging = merging && tree.Children[at] != nil; merging {
					merged = append(merged, tree.Children[at])
				}
				at++
			}
			cursors[level] = at
		}
		var below []change
		present := top == entry.Node
		if entry.Kind == content.KindDirectory {
			below = d.diff(want.Children[i], merged)
			present = len(merged) > 0 && len(below) == 0
		}
		if !present {
			changes = append(changes, change{Entry: *entry, below: below})
			d.budget--
		}
	}
	for level, tree := range stack {
		for _, entry := range tree.Entries[cursors[level]:] {
			extra = append(extra, entry.Name)
		}
	}
	slices.Sort(extra)
	for _, name := range slices.Compact(extra) {
		changes = append(changes, change{Entry: content.Entry{Name: name}})
		d.budget--
	}
	return changes
}

// patch returns the changes that make stack show want.
func patch(want *trees.Tree, stack []*trees.Tree) []change {
	d := differ{budget: 1 << 62}
	return d.diff(want, stack)
}

// distance counts the changes from base to want, and gives up past limit.
func distance(want, base *trees.Tree, limit int64) (changes int64, within bool) {
	d := differ{budget: limit}
	d.diff(want, []*trees.Tree{base})
	return limit - d.budget, d.budget >= 0
}

func appendFiles(keys []blobs.Key, changes []change) []blobs.Key {
	for i := range changes {
		if changes[i].Kind == content.KindFile {
			keys = append(keys, blobs.KeyOf(changes[i].Node))
		}
		keys = appendFiles(keys, changes[i].below)
	}
	return keys
}
