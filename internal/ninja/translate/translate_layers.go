package translate

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/ninja/offline"
)

// maxInlineLayers is how many layers a step has before they get a step of their own.
const maxInlineLayers = 3

// A layering lays the outputs of a step's ancestors over each other, each once, and after all that it needs.
type layering struct {
	steps  []*Step
	layer  func(*Step) string // "" if it has none
	index  map[*Step]int
	views  []*view          // of each step so far
	shared map[string]*view // by needs
	recipe map[string]*stepJSON
}

// A view is what lies under the steps that have the same needs.
type view struct {
	ancestors big.Int // a bit for each
	count     int
	layers    []string
}

func newLayering(steps []*Step, recipe map[string]*stepJSON, layer func(*Step) string) *layering {
	l := &layering{
		steps: steps, layer: layer, index: make(map[*Step]int, len(steps)), shared: map[string]*view{"[]": {}},
		recipe: recipe,
	}
	for i, s := range steps {
		l.index[s] = i
	}
	return l
}

// before returns the layers of each step in turn.
func (l *layering) before(i int) []string {
	var needs []int
	for _, need := range l.steps[i].Needs {
		needs = append(needs, l.index[need])
	}
	slices.Sort(needs)
	key := fmt.Sprint(needs)
	if l.shared[key] == nil {
		l.shared[key] = l.newView(needs)
	}
	l.views = append(l.views, l.shared[key])
	return l.views[i].layers
}

// newView builds on the largest view among the needs. No other can be used whole: it would bring back the older state of a file.
func (l *layering) newView(needs []int) *view {
	largest := l.views[slices.MaxFunc(needs, func(a, b int) int { return l.views[a].count - l.views[b].count })]
	v := &view{count: largest.count, layers: slices.Clone(largest.layers)}
	v.ancestors.Set(&largest.ancestors)
	var added []int
	for pending := slices.Clone(needs); len(pending) > 0; pending = pending[1:] {
		if i := pending[0]; v.ancestors.Bit(i) == 0 {
			v.ancestors.SetBit(&v.ancestors, i, 1)
			added = append(added, i)
			for _, need := range l.steps[i].Needs {
				pending = append(pending, l.index[need])
			}
		}
	}
	slices.Sort(added)
	for _, i := range added {
		v.count++
		if layer := l.layer(l.steps[i]); layer != "" {
			v.layers = append(v.layers, layer)
		}
	}
	v.layers = l.stack(v.layers)
	return v
}

// meanGroup is about how many layers one step merges.
const meanGroup = 32

func (l *layering) stack(layers []string) []string {
	return Stack(layers, func(name string, group []string) { l.recipe[name] = &stepJSON{Layers: group} })
}

// Stack returns a few layers that stand for many. Their merges are then remembered whatever the base is, and
// form a tree, so that one new layer costs a few small merges. Groups end at places that depend on the names alone.
// add is given each step that merges a group.
func Stack(layers []string, add func(name string, group []string)) []string {
	for len(layers) > maxInlineLayers {
		var groups []string
		for start, end := 0, 1; end <= len(layers); end++ {
			if end < len(layers) && (end-start < 2 || xxhash.Sum64String(layers[end-1])%meanGroup != 0) {
				continue
			}
			name := layersPrefix + offline.Key(strings.Join(layers[start:end], "\x00"))
			add(name, layers[start:end:end])
			groups, start = append(groups, output(name)), end
		}
		layers = groups
	}
	return layers
}
