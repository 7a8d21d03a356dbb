package trees

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/step"
)

// memoryBytes bounds a Cache.
const memoryBytes = 256 << 20

// A Cache is a bounded cache of trees in front of a store. It is safe for concurrent use.
type Cache struct {
	store content.Store
	known *memo.Table[*Tree]

	mu       sync.Mutex
	fetching map[content.Ref]*fetch
}

// A fetch is one batch of directories, shared by the loads that overlap it.
type fetch struct {
	done        chan struct{}
	directories map[content.Ref]*content.Directory // read only after done
}

// NewCache returns an empty Cache.
func NewCache(store content.Store) *Cache {
	const ownBytes, childBytes = 200, 8
	known := memo.NewLinked(memoryBytes, func(tree *Tree) int64 {
		return ownBytes + tree.Footprint() + childBytes*int64(len(tree.Children))
	})
	return &Cache{store: store, known: known, fetching: map[content.Ref]*fetch{}}
}

// Inputs are a step's mounts, with every directory among them loaded.
type Inputs struct {
	Mounts []content.Mount
	Root   *Tree                // all mounts, merged
	Merged []*content.Directory // those of Root's directories that no store holds

	load *load
}

// Load fetches what mounts refer to, one batch a level, and merges them. If the
// mounts are to blame, the error is a *step.Failure.
func (c *Cache) Load(ctx context.Context, mounts []content.Mount) (*Inputs, error) {
	l := c.newLoad()
	defer l.end()
	var level []content.Ref
	for i := range mounts {
		if mounts[i].Node.Kind == content.KindDirectory {
			level = append(level, mounts[i].Node.Ref)
		}
	}
	if err := l.gather(ctx, level); err != nil {
		return nil, err
	}
	for _, ref := range level {
		if _, err := l.tree(ref, 0); err != nil {
			return nil, err
		}
	}
	inputs := &Inputs{Mounts: mounts, load: l}
	var err error
	if inputs.Root, inputs.Merged, err = inputs.merge(mounts); err == nil && inputs.hasLongPath() {
		return nil, errLongPath()
	}
	return inputs, err
}

// hasLongPath reports whether the step would see one of more than MaxPathBytes.
func (in *Inputs) hasLongPath() bool {
	for i, child := range in.Root.Children {
		name := in.Root.Entries[i].Name
		if child != nil && name != step.SealingDir && len(name)+1+child.longestPath > MaxPathBytes {
			return true
		}
	}
	return slices.ContainsFunc(in.Mounts, func(mount content.Mount) bool {
		tree := in.Tree(mount.Node)
		return mount.Path == content.ImagePath && tree != nil && tree.longestPath > MaxPathBytes
	})
}

// Tree returns the tree of a mounted directory, and nil for other nodes.
func (in *Inputs) Tree(node content.Node) *Tree {
	if node.Kind != content.KindDirectory {
		return nil
	}
	return in.load.trees[node.Ref]
}

// Merge returns the tree that some of the mounts make on their own.
func (in *Inputs) Merge(mounts []content.Mount) (*Tree, error) {
	tree, _, err := in.merge(mounts)
	return tree, err
}

// Directory serves as content.Directories for whatever opens a directory of the inputs before any below it.
func (in *Inputs) Directory(ref content.Ref) *content.Directory {
	tree := in.load.trees[ref]
	for _, child := range tree.Children {
		if child != nil {
			in.load.trees[child.Ref] = child
		}
	}
	return tree.Directory
}

func (in *Inputs) merge(mounts []content.Mount) (*Tree, []*content.Directory, error) {
	known := in.load.trees
	root, merged, splices, err := content.MergeSplicing(mounts, in.Directory)
	if errors.Is(err, content.ErrMergeTooLarge) {
		return nil, nil, step.Fail(step.LimitExceeded, "%v", err)
	} else if err != nil {
		return nil, nil, step.Fail(step.InputConflict, "%v", err)
	}
	subtree := func(ref content.Ref) (*Tree, error) { return known[ref], nil }
	for _, directory := range merged {
		var tree *Tree
		if splice, spliced := splices[directory]; spliced {
			tree, err = known[splice.Base.Ref].vary(directory, splice.Changes, subtree)
		} else {
			tree, err = Assemble(directory, subtree)
		}
		if err != nil {
			return nil, nil, err
		}
		known[tree.Ref] = tree
	}
	return known[root.Ref], merged, nil
}

// Remember returns the tree, or an equal one that it knew before.
func (c *Cache) Remember(tree *Tree) *Tree { return c.known.Add(tree.Digest, tree) }
