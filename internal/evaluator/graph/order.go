package graph

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// assumedDuration stands for a step whose name is new.
const assumedDuration = time.Second

// durations holds how long the last step of each name took, in milliseconds. A name
// outlasts the edits that change a step's identity and its page. Names that
// share a place overwrite each other, which can only make the order of work worse.
type durations []atomic.Uint32

func (d durations) of(name string) *atomic.Uint32 {
	return &d[xxhash.Sum64String(name)%uint64(len(d))]
}

func (d durations) record(name string, entry *step.Entry) {
	d.of(name).Store(uint32(min(max(entry.Recorded.Sub(entry.Started).Milliseconds(), 1), math.MaxUint32)))
}

func (d durations) expect(name string) time.Duration {
	if took := d.of(name).Load(); took > 0 {
		return time.Duration(took) * time.Millisecond
	}
	return assumedDuration
}

// What a generator will add is unknown, and nothing of it can start before the generator ends.
const assumedGeneratedPath = time.Minute

// generatedPath orders generators so that a build past a limit meets it after few runs. The first at each
// depth leads the way down. The others go breadth first, since each run then counts all the generators that it names.
// Once one has passed DeepNesting, the limits on depth are nearer, and all go depth first.
func (g *Graph) generatedPath(n *node) time.Duration {
	const usualNesting = 3
	levels := max(0, n.in.depth-usualNesting)
	if n.leading || g.usage.deepRecipes > 0 {
		return assumedGeneratedPath * time.Duration(1+levels)
	}
	return assumedGeneratedPath - time.Duration(levels)*assumedGeneratedPath/DeepNesting
}

// pathToEnd estimates the time from n's start to the build's end, along the
// nodes that first needed it.
func (g *Graph) pathToEnd(n *node) time.Duration {
	path := make([]*node, 0, 8)
	for ; n != nil && n.remaining == 0; n = n.parent {
		path = append(path, n)
	}
	remaining := time.Nanosecond
	if n != nil {
		remaining = n.remaining
	}
	for _, n := range slices.Backward(path) {
		if n.kind == commandNode {
			remaining += g.memo.durations.expect(n.name)
		}
		if n.generator {
			remaining += g.generatedPath(n)
		}
		n.remaining = remaining
	}
	return remaining
}
