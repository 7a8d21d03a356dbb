package outputs

import (
	"cmp"
	"context"
	"errors"
	"path"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A trial seals a workspace generator's recipes in its own run, to find their faults and what they name. It lets pass
// only a path that the inputs lack, since adding that mends the build without another run.
//
// It is no seal.Lister, so it is asked for every path.
type trial struct {
	trail
	files *collector
	named map[string]bool // the directories that the recipes take whole
}

func (c *collector) trySealing(ctx context.Context, recipes []step.Output) (*trial, error) {
	t := &trial{trail: trail{view: c.view}, files: c, named: map[string]bool{}}
	sealer := c.newSealer(t)
	for _, recipe := range recipes {
		if _, _, err := sealer.Seal(ctx, recipe.Path); err != nil {
			return nil, asFailure(err)
		}
	}
	c.result.LargestRecipe = RecipeFile{} // no builder warms up for a trial
	return t, asFailure(sealer.Verify(ctx, c.Store, c.inputRecipes()...))
}

// needs reports whether the recipes lead to a path, through it, or to a directory above it.
func (t *trial) needs(at string) bool {
	for _, sight := range [...]observe.Sight{observe.Exists, observe.Node} {
		if t.seen[observe.Look{Path: at, Sight: sight}] {
			return true
		}
	}
	for !t.named[at] && at != "." {
		at = path.Dir(at)
	}
	return t.named[at]
}

// Locate implements seal.Files.
func (t *trial) Locate(ctx context.Context, path string) (string, error) {
	if p, err := t.follow(path); err == nil {
		t.seeAll(p)
	}
	return t.files.Locate(ctx, path)
}

// Read implements seal.Files.
func (t *trial) Read(ctx context.Context, name string) ([]byte, error) {
	return t.files.Read(ctx, name)
}

// Resolve implements seal.Files. An empty directory, which suits every use, stands in for what the inputs lack.
func (t *trial) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	places := make([]*place, len(paths))
	pending := batch{lenient: true} // as Changes are
	for i, path := range paths {
		p, err := t.follow(path)
		if errors.Is(err, errAbsent) && !t.endedAtRemoval() {
			places[i] = &place{node: trees.Empty.Node()}
			continue
		}
		if err == nil {
			err = t.files.gather(p, &pending)
		}
		if err != nil {
			return nil, blameRecipe(i, err)
		}
		if places[i] = p; p.node.Kind == content.KindDirectory {
			t.named[cmp.Or(p.path, ".")] = true
		}
	}
	err := t.files.hash(ctx, &pending)
	nodes := make([]content.Node, len(paths))
	for i, p := range places {
		nodes[i] = p.node
	}
	return nodes, err
}

func (t *trial) endedAtRemoval() bool {
	_, isWhiteout := t.lastDir.upper[t.lastName]
	return isWhiteout
}
