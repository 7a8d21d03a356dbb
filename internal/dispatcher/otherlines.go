package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/queue"
	"github.com/quarrylabs/quarry/internal/message"
)

// When no cell has a slot to spare, a step that has waited may stand in another cell's line as well as in its own.
// Whichever gives it room first has it. That is for two cases:
//   - A user whose steps all fall into some cells is to have a fair share of the others too.
//   - Long steps may hold all slots of one cell, while the lines of others move.
const (
	// otherLineAfter is how long a step has waited before that. Most find a slot sooner, and cost no request.
	otherLineAfter = 500 * time.Millisecond
	// declinedFor is how long a user's steps keep away from a cell in whose line the user has steps anyway.
	// It is short against the 10 s over which shares must be fair.
	declinedFor = 2 * time.Second
	// triesPerTick bounds the requests of one pool that are likely to be of no use.
	triesPerTick = 8
	// A run that ends adds turnoverOfRun, and a part turnoverKept stays at each tick. So one counts for 14 s.
	turnoverOfRun, turnoverKept = 16, 0.98
)

func (ep *epoch) noteEnded(p *pool) {
	p.Work.line.noteEnded(ep.now)
	p.Work.full.noteEnded(ep.now)
	p.Work.turnover += turnoverOfRun
}

// turnoverFor returns that of the cell's pool for t, or 0.
func (p *peer) turnoverFor(t *task) int {
	for _, offer := range p.offers {
		if offer.Platform == t.pool.Platform.Name && t.runsOn(offer.Image) && t.holdersIn(p) > 0 {
			return offer.Turnover
		}
	}
	return 0
}

// quickerLender returns the cell whose line moves fastest, if that is over twice as fast as some turnover; or nil.
func (ep *epoch) quickerLender(t *task, turnover int) (best *peer) {
	most := 2 * turnover
	for _, p := range ep.peers {
		if theirs := p.turnoverFor(t); theirs > most && (t.isUntroubled() || ep.untriedIn(t, p) > 0) {
			best, most = p, theirs
		}
	}
	return best
}

// standInOtherLines comes at each tick.
func (d *Dispatcher) standInOtherLines() {
	for key, q := range d.quotas {
		if q.open > 0 {
			q.used = d.now
		} else if d.now > max(q.used, q.pausedUntil)+declinedFor {
			delete(d.quotas, key)
		}
	}
	for _, p := range d.Fleet.Staffed {
		if p.Work.turnover *= turnoverKept; p.Work.queued+len(p.Work.reserving) > 0 && len(p.Elsewhere) > 0 {
			d.bypassSlowLine(p)
			d.claimShares(p)
		}
	}
}

// mayStandElsewhere passes over the steps that wait here for a reason, and those that are another cell's.
func (ep *epoch) mayStandElsewhere(t *task) bool {
	return !t.lent && t.borrowing == nil && t.awaited == nil && t.needed > 0 && ep.now-t.enqueued >= otherLineAfter
}

func (d *Dispatcher) standAt(lender *peer, t *task, s *share, terms message.LoanTerms) {
	d.borrowings.begin(t, terms, d.now)
	d.request(t, lender, s.Build.build)
}

// bypassSlowLine takes the next step of each build, in the order of priorities.
func (d *Dispatcher) bypassSlowLine(p *pool) {
	tries := triesPerTick
	for _, c := range claimersIn(p) {
		if t := c.next(); t != nil && tries > 0 && d.mayStandElsewhere(t) {
			if lender := d.quickerLender(t, int(p.Work.turnover)); lender != nil {
				d.standAt(lender, t, c.share, message.InLine)
				tries--
			}
		}
	}
}

// A quota is the steps that one user keeps in the line of one other cell: one at first, and once that cell has taken
// it, enough for half of its slots.
type quota struct {
	open        int  // requests that the lender has now
	taken       bool // the lender has put one in its line, or granted it
	pausedUntil time.Duration
	used        time.Duration // when it last had a step in line
}

type quotaKey struct {
	user   *userInPool
	lender *peer
}

func (q *quota) decline(now time.Duration) { q.taken, q.pausedUntil = false, now+declinedFor }

func (d *Dispatcher) claimShares(p *pool) {
	if hasSpare(p) {
		return
	}
	tries := triesPerTick
	for _, user := range slices.Collect(p.Work.queue.Waiting()) {
		for _, lender := range d.peers {
			q := d.quotas[quotaKey{user, lender}]
			isNew := q == nil || !q.taken
			if lender.greeted && (!isNew || tries > 0) && d.fillQuota(p, user, lender) {
				tries -= count(isNew)
			}
		}
	}
}

// fillQuota reports whether it has asked for anything.
func (d *Dispatcher) fillQuota(p *pool, user *userInPool, lender *peer) (asked bool) {
	key := quotaKey{user, lender}
	q := d.quotas[key]
	if q == nil {
		q = &quota{}
	} else if d.now < q.pausedUntil {
		return false
	}
	most := 1 + count(q.taken)*p.SlotsIn(lender.number)/2
	var passed []queue.SetAside[*task, *buildInPool]
	for _, s := range slices.Clone(user.Builds()) {
		for t, found := s.Front(); found && !t.lent && q.open < most; t, found = s.Front() {
			if d.mayStandElsewhere(t) && t.isUntroubled() && t.holdersIn(lender) > 0 {
				d.standAt(lender, t, s, message.ForShare)
				t.borrowing.quota, q.open, asked = q, q.open+1, true
			} else if t.borrowing == nil {
				break
			}
			passed = append(passed, s.TakeFront())
		}
	}
	for _, claim := range passed {
		claim.PutBack()
	}
	if asked {
		q.used, d.quotas[key] = d.now, q
	}
	return asked
}
