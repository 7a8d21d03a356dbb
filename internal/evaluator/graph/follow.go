package graph

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
)

// The first build to meet a rebuild identifies and wants each of its steps, which costs ten times what a later build
// pays for the fans and the groups. A build that comes a moment too early for those would do all of that again. So the
// first leaves a trail: it drops a breadcrumb at a sample of the steps that it has yet to identify. Another that finds
// several of those lets it finish, and then walks on. That is only advice, and changes no result. See
// journal/following.md.
const (
	stepsPerCrumb = 64
	// crumbsToFollow stand for some hundred steps, which take about as long to identify as the shortest wait.
	crumbsToFollow = 4
	crumbPlaces    = 4096
)

// A Trail lasts while one graph has steps to identify and to want.
type Trail struct{ ended atomic.Bool }

// Ended is safe for concurrent use.
func (t *Trail) Ended() bool { return t.ended.Load() }

// A crumb says that a trail leads to the step with that memoKey.
type crumb struct {
	key   content.Digest
	trail *Trail
}

type crumbs [crumbPlaces]atomic.Pointer[crumb]

// following is a graph's part in that.
type following struct {
	own, met *Trail
	crumbs   int // that it has found of met
}

// noteUnidentified takes a step that is about to get in line for its identity. A lead waits for nobody.
func (d *identifier) noteUnidentified(n *node, page *Page, inputs []*content.Node) {
	if !d.runsSteps() || n.in.hashOf(n.name)%stepsPerCrumb != 0 || d.isLead(n.in, n.name) || d.isEdited(n) {
		return
	}
	f, index := &d.following, int(n.at.index)
	key := memoKey(page.Command(index), d.turn.image, d.mount(page, index, inputs))
	place := &d.memo.crumbs[binary.BigEndian.Uint64(key[:])%crumbPlaces]
	found := place.Load()
	if found == nil || found.key != key || found.trail.Ended() {
		if f.own == nil {
			f.own = new(Trail)
		}
		place.Store(&crumb{key, f.own})
		return
	}
	if found.trail == f.own {
		return
	}
	if found.trail != f.met {
		f.met, f.crumbs = found.trail, 0
	}
	if f.crumbs++; f.crumbs == crumbsToFollow {
		d.Ahead, d.turn.budget = f.met, 0
	}
}

// EndTrail lets the graphs that follow this one go on. Call it before any wait for builders, or for another trail.
func (g *ground) EndTrail() {
	if f := &g.following; f.own != nil {
		f.own.ended.Store(true)
		f.own = nil
	}
}
