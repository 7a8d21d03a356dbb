package staging

// An overlay moves a directory of its lower layer by noting the old path, and refuses with EXDEV if that is too long.
// So such deep directories are copied to the upper layer beforehand, where they hide the lower ones.

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

// longestRedirect is the kernel's default bound on that path.
const longestRedirect = 256

// withDeep adds the deep directories of inputs to a part of them, and lists the outermost.
// Both trees lie at dir, which is empty or starts with a slash.
func withDeep(inputs, part *trees.Tree, dir string) (_ *trees.Tree, deep []string) {
	if len(dir) > longestRedirect {
		return inputs, []string{dir}
	} else if len(dir+"/")+inputs.LongestPath() <= longestRedirect {
		return part, nil
	}
	var draft trees.Draft
	for i, entry := range inputs.Entries {
		node, below, wanted := part.Child(entry.Name)
		if child := inputs.Children[i]; child != nil {
			var found []string
			below, found = withDeep(child, cmp.Or(below, trees.Empty), dir+"/"+entry.Name)
			deep, wanted = append(deep, found...), wanted || len(found) > 0
		}
		if wanted {
			draft.Add(entry.Name, node, below)
		}
	}
	tree, _ := draft.Tree() // a part of a tree is within the limits
	return tree, deep
}
