package graph

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A build always walks its whole graph, but a large one need not want every step that it resolves:
//
//   - Once wants are many, it follows a step that other builds here already want, and is woken when one of them hears.
//     So a storm of builds that need the same cold steps sends each want a few times, not once for each build.
//   - While all builds together want too many steps, it postpones those that do not fit its window.
//     Generators, and what they need, always fit.
//
// Either way the step is set aside. If only the step that is being visited waits for it, it is skipped: its node
// is dropped, and that step tries all of its skipped inputs again later. It watches just one of them, chosen at
// random, so it makes about ln n tries for n inputs.

// demand is what all builds want.
type demand struct {
	wanted  atomic.Int64
	tooMany int64
	window  int // the wants that one build may have out beyond that
	claims  int // how many steps a build wants, although it could follow them

	mu        sync.Mutex
	followers []*inbox
}

const (
	bytesPerWant     = 9000 // of the Memo's limit, so that wants take a tenth as much
	windowsInTooMany = 128
	manyInTooMany    = 4
	// maxClaims lets a small build claim its user's fair share for each of its steps.
	maxClaims = 1024
	// enoughWanters lets one build be cancelled without its running steps being stopped.
	enoughWanters = 2
)

func (d *demand) setLimits(memoBytes int64) {
	d.tooMany = memoBytes / bytesPerWant
	d.window = int(max(d.tooMany/windowsInTooMany, 1))
	d.claims = min(d.window-1, maxClaims)
}

// currentWindow narrows once thousands of builds each fill theirs, which bounds what the leader holds and a failover restates.
func (d *demand) currentWindow() int {
	const farTooMany, narrowing = 3, 16
	if d.wanted.Load() > farTooMany*d.tooMany {
		return max(d.window/narrowing, 1)
	}
	return d.window
}

func (d *demand) isExcessive() bool { return d.wanted.Load() > d.tooMany }

// interest is that of all builds in one resolution.
type interest struct {
	wanters  atomic.Int32
	followed atomic.Bool
	failed   atomic.Bool // so each build wants it, or they would run it again two at a time

	mu      sync.Mutex
	watches []*watch
}

func (i *interest) canBeFollowed() bool { return i.wanters.Load() >= enoughWanters && !i.failed.Load() }

// A watch wakes a waiter when any build stops wanting a step. Other builds read only its inbox.
type watch struct {
	inbox  *inbox
	waiter waiter // zero once it is woken
	place  int    // in window.watches
}

// An inbox takes the watches of one graph that have fired.
type inbox struct {
	wake func()

	mu    sync.Mutex
	fired []*watch
	all   bool
}

// fire takes nil for all watches.
func (b *inbox) fire(w *watch) {
	b.mu.Lock()
	first := len(b.fired) == 0 && !b.all
	if w == nil {
		b.all = true
	} else {
		b.fired = append(b.fired, w)
	}
	if b.mu.Unlock(); first {
		b.wake()
	}
}

// window is what one build has set aside.
type window struct {
	waiting   int // identities that nodes wait for
	aside     int // steps
	claimed   int
	abandoned bool // it has stopped wanting a step that others follow, and they have not been told
	postponed []waiter
	watches   []*watch
	inbox     *inbox
}

// showInterest counts a want for r, and says whether it adds to the demand.
func (g *Graph) showInterest(r *resolution) (counted bool) {
	if !g.runsSteps() {
		return false
	}
	if r.interest.wanters.Add(1) > enoughWanters && r.result.Load() == nil && g.window.claimed < g.memo.demand.claims {
		g.window.claimed++
		return false
	}
	g.memo.demand.wanted.Add(1)
	return true
}

func (g *Graph) loseInterest(w wait, settled bool) {
	if w.resolution == nil || !g.runsSteps() {
		return
	}
	if w.counted {
		g.memo.demand.wanted.Add(-1)
	}
	i := &w.resolution.interest
	i.mu.Lock()
	i.wanters.Add(-1)
	watches := i.watches
	i.watches = nil
	i.mu.Unlock()
	for _, watch := range watches {
		watch.inbox.fire(watch)
	}
	g.window.abandoned = g.window.abandoned || !settled && i.followed.Load() && !i.canBeFollowed()
}

func (g *Graph) isWindowFull() bool {
	return g.window.waiting >= g.memo.demand.currentWindow() && g.memo.demand.isExcessive()
}

// mayFollow is false while wants are few. A want has advantages: it claims a fair share, and outlasts other builds.
func (g *Graph) mayFollow() bool {
	d := &g.memo.demand
	return g.progress.Followed || g.window.claimed >= d.claims && d.wanted.Load() > d.tooMany/manyInTooMany
}

// setAside follows or postpones n's step, and returns false if it is to be wanted.
func (g *Graph) setAside(n *node, r *resolution, unknown bool) bool {
	follows := unknown && r.interest.canBeFollowed() && g.mayFollow()
	if !g.runsSteps() || !follows && (n.urgent || !g.isWindowFull()) {
		return false
	}
	if _, wanted := g.waits[r.id]; wanted {
		return false
	}
	if g.window.aside++; follows {
		if g.progress.Followed = true; !r.interest.followed.Load() {
			r.interest.followed.Store(true)
		}
	}
	switch parent := n.parent; {
	case n.skippable && len(n.waiters) == 0:
		if !follows {
			parent.postponed = true
		} else if parent.follows == nil || r.id.Compare(parent.follows.id) < 0 {
			parent.follows = r
		}
		g.retire(n, markSkipped)
	case follows:
		n.aside = true
		g.approach(n)
		g.watch(r, waiter{node: n, reference: wholeNode})
	default:
		n.aside, g.window.postponed = true, append(g.window.postponed, waiter{node: n, reference: wholeNode})
	}
	return true
}

// awaitSkipped has n try again the inputs that it has just skipped, and says whether there are any.
func (g *Graph) awaitSkipped(n *node) bool {
	switch w := (waiter{node: n, reference: skippedInputs}); {
	case n.postponed:
		g.window.postponed = append(g.window.postponed, w)
	case n.follows != nil:
		g.watch(n.follows, w)
	default:
		return false
	}
	n.follows = nil
	return true
}

// retrySkipped says whether n is left with no skipped input. Its next visit waits for those that are now pending.
func (g *Graph) retrySkipped(n *node) bool {
	w := waiter{node: n, reference: skippedInputs}
	p := g.pageOf(w)
	if p == nil {
		return false
	}
	stalled := false
	n.postponed = false
	for _, dependency := range p.Uses(int(n.at.index)) {
		place := p.targets[dependency] - 1
		if place < 0 || n.in.steps[place].result != markSkipped {
			continue
		}
		if at := n.in.positionOf(place); g.hold(n.in, at.page) == nil {
			stalled = true
			g.needFetched(n.in.pageBlob(at.page))
		} else if g.beginStep(node{parent: n, at: at, skippable: true}); n.postponed {
			break
		}
	}
	if stalled {
		n.follows, g.stalls.waiters = nil, append(g.stalls.waiters, w)
		return false
	}
	return !g.awaitSkipped(n)
}

func (g *Graph) watch(r *resolution, w waiter) {
	own, d := &g.window, &g.memo.demand
	if own.inbox == nil {
		own.inbox = &inbox{wake: g.config.Wake}
		d.mu.Lock()
		d.followers = append(d.followers, own.inbox)
		d.mu.Unlock()
	}
	i := &r.interest
	i.mu.Lock()
	defer i.mu.Unlock()
	if !i.canBeFollowed() || r.hasResultIn(g.epoch) {
		g.agenda = append(g.agenda, w)
		return
	}
	watch := &watch{inbox: own.inbox, waiter: w, place: len(own.watches)}
	i.watches, own.watches = append(i.watches, watch), append(own.watches, watch)
}

// hasResultIn is false for another identity's entry, which a build may have to pass over.
func (r *resolution) hasResultIn(epoch uint64) bool {
	result := r.result.Load()
	return result != nil && !result.Matched && result.epoch.Load() >= epoch
}

// Refill puts on the agenda what was set aside, and may now go on.
func (g *Graph) Refill() {
	own, d := &g.window, &g.memo.demand
	if g.alertFollowers(); own.inbox != nil {
		own.inbox.mu.Lock()
		fired, all := own.inbox.fired, own.inbox.all
		own.inbox.fired, own.inbox.all = nil, false
		if own.inbox.mu.Unlock(); all {
			fired = slices.Clone(own.watches)
		}
		for _, w := range fired {
			if w.waiter.node != nil {
				last := len(own.watches) - 1
				own.watches[last].place, own.watches[w.place] = w.place, own.watches[last]
				g.agenda, w.waiter, own.watches = append(g.agenda, w.waiter), waiter{}, own.watches[:last]
			}
		}
	}
	if len(g.agenda) == 0 && (own.waiting <= d.currentWindow()/2 || !d.isExcessive()) {
		count := min(len(own.postponed), d.currentWindow())
		g.agenda, own.postponed = append(g.agenda, own.postponed[:count]...), own.postponed[count:]
		slices.Reverse(g.agenda) // the agenda is a stack
	}
}

// alertFollowers has them try all their steps again, since they watch only some of them.
func (g *Graph) alertFollowers() {
	if !g.window.abandoned {
		return
	}
	g.window.abandoned = false
	d := &g.memo.demand
	d.mu.Lock()
	followers := slices.Clone(d.followers)
	d.mu.Unlock()
	for _, follower := range followers {
		follower.fire(nil)
	}
}

func (g *Graph) stopFollowing() {
	own, d := &g.window, &g.memo.demand
	for _, w := range own.watches {
		w.waiter = waiter{}
	}
	if own.inbox != nil {
		d.mu.Lock()
		d.followers = slices.DeleteFunc(d.followers, func(b *inbox) bool { return b == own.inbox })
		d.mu.Unlock()
	}
	own.watches, own.inbox = nil, nil
	g.alertFollowers()
}

// Close tells the builds that follow this one's steps to want them themselves.
func (g *Graph) Close() {
	for _, id := range sortedIDs(g.waits) {
		g.loseInterest(g.takeWait(id), false)
	}
	g.stopFollowing()
}
