package dispatcher

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Fair shares apply to slots that come free, so steps that hang could keep everybody out. Once a user who holds no
// slot has waited for starvedAfter, that user's waiting builds are starved. A starved build takes slots from whoever
// is furthest beyond a fair share, until its user has one. It stays starved, so that it need not wait so long again
// for each step of a chain, unless a step of its own is stopped. Invariants:
//   - A fair share is an equal part of the busy slots, in all cells, among the users who hold or wait for any,
//     whatever their priorities.
//   - Whoever holds one slot is never beyond it.
//   - No step is stopped that the starved user needs, or that a build of a higher priority does.
//   - A lower priority that is within its floor loses nothing.
const (
	// starvedAfter is what the manual promises. Most waits end sooner by themselves, and a stop throws work away.
	starvedAfter = 30 * time.Second
	// Cells hear of each other's stops a second late, so those in which users are hungry take turns, in the order of
	// their numbers. Otherwise they could together take a user's every slot.
	cellsTurn, mostTurns = 2 * time.Second, 5
	longestHunger        = starvedAfter + mostTurns*cellsTurn
	// starvedAtLender is how long a step waits for another cell to make room for it. That cell looks once a second.
	starvedAtLender = 5 * time.Second
)

// A hunger is a time in which a user has had steps in line and no slot.
type hunger struct {
	since  time.Duration
	served uint64 // see queue.User.Served
}

// A claimer is a build with its next step, which is in line or has a builder kept for it.
type claimer struct {
	share *share
	kept  *builder // the builder that is reserved for that step, or nil
}

func (c claimer) next() *task {
	if c.kept == nil {
		t, _ := c.share.Front()
		return t
	}
	if r := c.kept.Work.reservation; r.share == c.share && r.task.state == reserved && !c.share.Build.dropped {
		return r.task
	}
	return nil
}

// claimersIn returns the builds that wait for a slot of p, in no order.
func claimersIn(p *pool) (all []claimer) {
	for _, b := range p.Work.reserving {
		all = append(all, claimer{b.Work.reservation.share, b})
	}
	for u := range p.Work.queue.Waiting() {
		for _, s := range u.Builds() {
			all = append(all, claimer{share: s})
		}
	}
	return slices.DeleteFunc(all, func(c claimer) bool { return c.next() == nil })
}

// patienceIn returns for how long a user must have been hungry.
func (ep *epoch) patienceIn(p *pool) time.Duration {
	turns := 0
	for _, peer := range ep.peers {
		turns += count(peer.number < ep.config.Cell && peer.holdingsOf(p).Hungry)
	}
	return starvedAfter + time.Duration(min(turns, mostTurns))*cellsTurn
}

// findStarved notes who waits without a slot. It returns the starved builds that wait, in the order of their turns.
func (as *assigner) findStarved(p *pool, h *holdings) (starved []claimer) {
	hungry, patience, elsewhere := map[*userInPool]hunger{}, as.patienceIn(p), map[string]bool{}
	for _, peer := range as.peers {
		for _, id := range peer.holdingsOf(p).Starved {
			elsewhere[id] = true
		}
	}
	for _, c := range claimersIn(p) {
		if u := c.share.User(); h.of[u.Name] == 0 {
			wait, known := p.Work.hungry[u]
			if !known || wait.served != u.Served() {
				wait = hunger{as.now, u.Served()}
			}
			if hungry[u] = wait; !c.share.Build.starved && as.now-wait.since >= patience {
				c.share.Build.starved, p.Work.starved = true, append(p.Work.starved, c.share)
			}
		}
		if c.share.Build.starved = c.share.Build.starved || elsewhere[c.share.Build.id]; c.share.Build.starved {
			starved = append(starved, c)
		}
	}
	p.Work.hungry = hungry
	slices.SortStableFunc(starved, func(a, b claimer) int {
		return cmp.Or(cmp.Compare(b.share.Priority(), a.share.Priority()),
			count(b.share.User().Before(a.share.User()))-count(a.share.User().Before(b.share.User())),
			count(b.share.Before(a.share))-count(a.share.Before(b.share)))
	})
	return starved
}

// relieveStarved comes once a second.
func (as *assigner) relieveStarved(p *pool) {
	if p.Work.queued == 0 && len(p.Work.reserving) == 0 || !as.knowsTheFarm() {
		p.Work.hungry = nil
		return
	}
	w := &sharePolicy{preemptor: as.room}
	w.count(p)
	starved := as.findStarved(p, w.holdings)
	if len(starved) == 0 {
		return
	}
	w.list(p)
	for len(starved) > 0 { // one step for each in turn
		starved = slices.DeleteFunc(starved, func(c claimer) bool { return !as.relieve(c, w) })
	}
}

// relieve reports whether it has started a starved build's next step in the place of others.
func (as *assigner) relieve(c claimer, w *sharePolicy) bool {
	t, s := c.next(), c.share
	p, user := s.Build.pool, s.User()
	if t == nil || !s.Build.starved || !p.Holds(t.need) {
		return false
	}
	as.move(t, p)
	as.describe(t)
	hasRoom := func(b *builder) bool { return t.fits(b) && !as.mustAvoid(t, b) }
	wait, hungry := p.Work.hungry[user]
	// The first step may be wider than a fair share, or it could never run.
	first := hungry && w.of[user.Name] == 0 && as.now-wait.since >= as.patienceIn(p)
	// Other cells are taking their parts of the user's share meanwhile.
	exceeds := func(h *holdings) bool { return (h.of[user.Name]+t.need.Slots)*len(w.of) > h.total }
	if slices.ContainsFunc(p.Free, hasRoom) || !first && (exceeds(w.holdings) || exceeds(w.own)) &&
		w.of[user.Name]+t.need.Slots > 1 {
		return false
	}
	w.claimer, w.first = s, first
	b := w.builderFor(t)
	if b == nil {
		if first && c.kept == nil && !t.lent {
			as.askForStarved(t, s, w.holdings)
		}
		return false
	}
	b = as.room.clear(b, t, w)
	if c.kept != nil {
		release(p, c.kept)
	}
	s.Serve()
	as.lease(t, s, b, false)
	w.count(p)
	return true
}

// askForStarved sends t to the cell with the most slots of users who are beyond a fair share, if there is one.
func (bd *board) askForStarved(t *task, s *share, farm *holdings) {
	var lender *peer
	most := 0
	for _, p := range bd.peers {
		slots := 0
		for _, held := range p.holdingsOf(t.pool).Users {
			slots += held.Slots * count(farm.isBeyondShare(farm.of[held.User]))
		}
		if slots > most && p.greeted && t.holdersIn(p) > 0 {
			lender, most = p, slots
		}
	}
	if lender != nil {
		bd.ask(t, message.ForStarved)
		bd.request(t, lender, s.Build.build)
		farm.add(s.User().Name, t.need.Slots) // so that its other builds ask for no more
	}
}

// A sharePolicy covers the steps of users who are beyond a fair share.
type sharePolicy struct {
	*preemptor
	*holdings                       // in the whole farm
	own       *holdings             // in this cell
	running   map[string][]*attempt // by user, oldest first
	claimer   *share
	first     bool // its user has waited starvedAfter for this step, which may take others below their shares
}

func (w *sharePolicy) count(p *pool) {
	w.own = holdingsIn(p)
	w.holdings = w.withPeers(w.own, p)
}

func (w *sharePolicy) list(p *pool) {
	w.running = map[string][]*attempt{}
	for _, b := range p.Members {
		for a := range occupants(b) {
			if a.share != nil && w.isBeyondShare(w.of[a.share.User().Name]) {
				w.running[a.share.User().Name] = append(w.running[a.share.User().Name], a)
			}
		}
	}
	for _, attempts := range w.running {
		slices.SortFunc(attempts, compareAttempts)
	}
}

// builderFor returns a builder on which t would find room, with the youngest step of whoever holds the most; or nil.
func (w *sharePolicy) builderFor(t *task) *builder {
	users := slices.SortedFunc(maps.Keys(w.running), func(a, b string) int {
		return cmp.Or(cmp.Compare(w.of[b], w.of[a]), cmp.Compare(a, b))
	})
	tried := map[*builder]bool{}
	for _, user := range users {
		for _, a := range slices.Backward(w.running[user]) {
			if tried[a.builder] || !w.allows(a, nil) {
				continue
			}
			if w.victimsOn(a.builder, t, w) != nil {
				return a.builder
			}
			if tried[a.builder] = true; len(tried) == maxVictimsTried {
				return nil
			}
		}
	}
	return nil
}

func (w *sharePolicy) rank(a *attempt) int {
	if a.share == nil {
		return 0
	}
	return w.of[a.share.User().Name]
}

func (w *sharePolicy) allows(a *attempt, chosen []*attempt) bool {
	if a.share == nil || !w.hasStopLeft(a) || w.mayBeClaimed(a) {
		return false
	}
	user, priority := a.share.User().Name, w.claimer.Priority()
	held, surplus := w.of[user], w.claimer.Build.pool.Work.queue.Surplus(a.share.Priority())
	for _, other := range chosen {
		held -= other.slots * count(!w.first && other.share.User().Name == user)
		surplus -= other.slots * count(other.share.Priority() == a.share.Priority())
	}
	if a.share.Priority() == wire.Batch { // as for any other stop of a batch step
		surplus -= a.slots - 1
	}
	protects := func(b *build) bool {
		return !b.dropped && (b.priority > priority || b.user == w.claimer.User().Name)
	}
	return w.isBeyondShare(held) && (a.share.Priority() == priority || a.share.Priority() < priority && surplus > 0) &&
		!a.task.hasBuild(protects)
}
