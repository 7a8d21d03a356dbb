package graph

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/step"
)

// assumedDuration stands for a step whose name is new.
const assumedDuration = time.Second

// durations holds how long the last step of each full name took. A name outlasts the edits that change a step's identity
// and its page. Of names that share a place the slower keeps it: to start a short step early costs little.
// A place has the milliseconds, and below them a few more bits of the name's hash.
type durations []atomic.Uint32

const tagBits = 8

// hashOf stands for the step.FullName of one of the recipe's steps.
func (in *instance) hashOf(name string) uint64 { return in.routeHash ^ xxhash.Sum64String(name) }

func (d durations) of(hash uint64) (place *atomic.Uint32, tag uint8) {
	return &d[hash>>tagBits%uint64(len(d))], uint8(hash)
}

func (d durations) record(n *node, entry *step.Entry) {
	place, tag := d.of(n.in.hashOf(n.name))
	took := uint32(min(max(entry.Recorded.Sub(entry.Started).Milliseconds(), 1), math.MaxUint32>>tagBits))
	if last := place.Load(); uint8(last) == tag || took > last>>tagBits {
		place.Store(took<<tagBits | uint32(tag))
	}
}

// last returns 0 for a name that is new.
func (d durations) last(in *instance, name string) time.Duration {
	place, _ := d.of(in.hashOf(name))
	return time.Duration(place.Load()>>tagBits) * time.Millisecond
}

// What a generator will add is unknown, and nothing of it can start before the generator ends.
const assumedGeneratedPath = time.Minute

// generatedPath orders generators so that a build past a limit meets it after few runs. The first at each
// depth leads the way down. The others go breadth first, since each run then counts all the generators that it names.
// Once one has passed DeepNesting, the limits on depth are nearer, and all go depth first.
func (ns *nodes) generatedPath(n *node) time.Duration {
	const usualNesting = 3
	levels := max(0, n.in.depth-usualNesting)
	if n.leading || ns.limits.deepRecipes > 0 {
		return assumedGeneratedPath * time.Duration(1+levels)
	}
	return assumedGeneratedPath - time.Duration(levels)*assumedGeneratedPath/DeepNesting
}

// pathToEnd estimates the time from n's start to the build's end, along the
// nodes that first needed it.
func (ns *nodes) pathToEnd(n *node) time.Duration {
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
			remaining += cmp.Or(ns.memo.durations.last(n.in, n.name), assumedDuration)
		}
		if n.generator {
			remaining += ns.generatedPath(n)
		}
		n.remaining = remaining
	}
	return remaining
}
