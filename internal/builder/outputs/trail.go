package outputs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
)

// A trail notes what the builder looks at for a workspace step, which no tracer sees.
type trail struct {
	view *view
	seen map[observe.Look]bool

	// The latest look-up.
	lastDir  *place
	lastName string
}

// follow resolves a path, with its last link.
func (t *trail) follow(path string) (*place, error) { return t.view.resolve(path, true, t.child) }

func (t *trail) child(dir *place, name string) (*place, error) {
	t.lastDir, t.lastName = dir, name
	if input, _, _ := dir.lower.Child(name); input.Kind == content.KindFile {
		t.see(dir.join(name), observe.Exists)
	} else {
		t.see(dir.join(name), observe.Node)
	}
	return t.view.child(dir, name)
}

// seeAll notes that a file was read, or all below a directory.
func (t *trail) seeAll(p *place) {
	if p.path == "" || p.node.Kind == content.KindDirectory && t.view.root.lower.Find(p.path).Kind == p.node.Kind {
		t.see(cmp.Or(p.path, "."), observe.Whole)
	} else {
		t.see(p.path, observe.Node)
	}
}

func (t *trail) see(path string, sight observe.Sight) {
	if t.seen == nil {
		t.seen = map[observe.Look]bool{}
	}
	t.seen[observe.Look{Path: path, Sight: sight}] = true
}

func (t *trail) looks() []observe.Look { return slices.Collect(maps.Keys(t.seen)) }
