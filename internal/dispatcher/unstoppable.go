package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A step that has had all its stops keeps its slots until it ends, and it may hang. So it stands in line only while it
// is admitted, and counts against a user's allowance, on whichever cell's builder it runs.
//   - Such steps have one order in the whole farm: those that have been placed, then by priority, then by ticket. So
//     that no priority starves, a user's oldest of each goes ahead if the user has none of that priority placed.
//   - Cells tell each other theirs, and admit a step only once that news has gone round.
//   - A step is admitted while it fits the allowance together with all of its user's that come before it, but for
//     those of a lower priority that do not fit. So none is overtaken by its like.
//   - A user's first always fits, so nobody's hung steps hold back another's.
//   - The allowance is half of the slots that other users' admitted steps leave of the pool, in the whole farm. For a
//     step that was stopped at a lower priority than it has now, it is all of those but one.

// An unstoppable is a task whose step has had all its stops.
type unstoppable struct {
	message.UnstoppableHolding
	cell    int
	leading bool // it is the first of its user and priority in its pool

	// These are only for a step of this cell.
	task     *task
	admitted bool
	lowest   wire.Priority // of the builds that have waited for it
	since    time.Duration // from which the other cells have been told of its place in the order
}

// unstoppables are those of one cell.
type unstoppables struct {
	all  []*unstoppable               // oldest first; some may have ended
	due  bool                         // one has come or ended since the last review
	told []message.UnstoppableHolding // as of that review
}

// noteStops follows the first want of t, and each stop of its step.
func (bd *board) noteStops(t *task) {
	if t.unstoppable == nil && t.spec != nil && !t.lent && bd.stopsOf(t) >= MaxPreemptions {
		t.unstoppable = &unstoppable{cell: bd.config.Cell, task: t, lowest: wire.Urgent, since: bd.now}
		bd.unstoppables.all, bd.unstoppables.due = append(bd.unstoppables.all, t.unstoppable), true
	}
}

func (t *task) awaitsAdmission() bool { return t.unstoppable != nil && !t.unstoppable.admitted }

// allowances count one pool's slots, for one review.
type allowances struct {
	slots    int            // in all cells
	slotSize int64          // the memory that the pool has for each
	admitted map[string]int // by user, of the steps so far that fit
	inAll    int            // the sum of that
	waiting  map[rank]int   // of those that do not
}

type rank struct {
	user     string
	priority wire.Priority
}

// ahead returns the slots that come before a user's next step.
func (al *allowances) ahead(user string, priority wire.Priority) int {
	slots := al.admitted[user]
	for ; priority <= wire.Urgent; priority++ {
		slots += al.waiting[rank{user, priority}]
	}
	return slots
}

func allowancesIn(p *pool) *allowances {
	al := &allowances{slots: p.FarmSlots(), admitted: map[string]int{}, waiting: map[rank]int{}}
	for _, b := range p.Members {
		al.slotSize += b.Memory()
	}
	al.slotSize /= int64(max(p.Slots, 1))
	return al
}

// weigh returns t's slots, or as many as its memory would leave idle.
func (al *allowances) weigh(t *task) int {
	if al.slotSize == 0 {
		return t.need.Slots
	}
	return max(t.need.Slots, int(t.size().Memory/al.slotSize))
}

func (al *allowances) allows(u *unstoppable, user string) bool {
	left, ahead := al.slots-al.inAll+al.admitted[user], al.ahead(user, u.Priority)
	return u.Placed || ahead == 0 || 2*(ahead+u.Slots) <= left || u.Raised && ahead+u.Slots < left
}

// take counts the next step in the order, and reports whether it fits. Any user who waits for it may pay.
func (al *allowances) take(u *unstoppable) bool {
	if u.task != nil {
		for b := range u.task.builds {
			if !b.dropped && !al.allows(u, u.User) && al.allows(u, b.user) {
				u.User = b.user
			}
		}
	}
	fits := al.allows(u, u.User)
	al.waiting[rank{u.User, u.Priority}] += u.Slots * count(!fits)
	al.admitted[u.User] += u.Slots * count(fits)
	al.inAll += u.Slots * count(fits)
	return fits
}

// refresh notes who waits for a step of this cell, and how far it has come.
func (u *unstoppable) refresh(now time.Duration) {
	t, was := u.task, u.Priority
	u.Platform, u.Image, u.Placed = t.pool.Platform.Name, t.pool.Image, t.state != held && t.state != queued
	for b := range t.builds {
		u.lowest = min(u.lowest, b.priority)
	}
	if top := t.topBuild(); top != nil {
		u.Priority, u.Raised = top.priority, top.priority > u.lowest
		if !u.admitted || !u.Placed {
			u.User = top.user
		}
	}
	if u.Priority != was {
		u.since = now
	}
}

// orderUnstoppables returns those of all cells, and gives tickets to the new ones of this cell.
func (bd *board) orderUnstoppables() (order []*unstoppable) {
	for _, p := range bd.peers {
		for i := 0; p.holdings != nil && i < len(p.holdings.Unstoppable); i++ {
			order = append(order, &unstoppable{UnstoppableHolding: p.holdings.Unstoppable[i], cell: p.number})
		}
	}
	order = append(order, bd.unstoppables.all...)
	var latest uint64
	for _, u := range order {
		u.Ticket = cmp.Or(u.Ticket, latest+1)
		latest = max(latest, u.Ticket)
	}
	slices.SortFunc(order, func(a, b *unstoppable) int {
		return cmp.Or(count(b.Placed)-count(a.Placed), cmp.Compare(b.Priority, a.Priority),
			cmp.Compare(a.Ticket, b.Ticket), cmp.Compare(a.cell, b.cell))
	})
	seen := map[message.UnstoppableHolding]bool{}
	for _, u := range order {
		kind := message.UnstoppableHolding{Platform: u.Platform, Image: u.Image, User: u.User, Priority: u.Priority}
		u.leading, seen[kind] = !seen[kind], true
	}
	slices.SortStableFunc(order, func(a, b *unstoppable) int {
		return count(b.Placed || b.leading) - count(a.Placed || a.leading)
	})
	return order
}

// reviewUnstoppables admits those that fit, and no others. It comes once a second, and when it is due.
func (bd *board) reviewUnstoppables() {
	us := &bd.unstoppables
	if len(us.all) == 0 {
		return
	}
	us.due, us.told = false, nil
	us.all = slices.DeleteFunc(us.all, func(u *unstoppable) bool { return u.task.state == ended })
	type poolName struct {
		platform string
		image    content.Digest
	}
	pools := map[poolName]*allowances{}
	for _, u := range us.all {
		u.refresh(bd.now)
		name := poolName{u.Platform, u.Image}
		if pools[name] == nil {
			pools[name] = allowancesIn(u.task.pool)
		}
		u.Slots = pools[name].weigh(u.task)
	}
	// After a failover, those that run count only once their builds have asked for them.
	blind := !bd.knowsTheFarm() || bd.takeover.wantsPending && bd.now < orphanWait
	for _, u := range bd.orderUnstoppables() {
		al := pools[poolName{u.Platform, u.Image}]
		if al == nil {
			continue
		}
		fits := al.take(u)
		if u.task == nil {
			continue
		}
		// Behind a whole pool's worth of its user's, a step decides nothing in other cells.
		matters := fits || al.ahead(u.User, u.Priority)-u.Slots < al.slots
		if matters {
			us.told = append(us.told, u.UnstoppableHolding)
		}
		if blind || !matters {
			u.since = bd.now
		}
		known := !blind && (len(bd.peers) == 0 || bd.now-u.since >= cellsTurn)
		bd.admit(u, fits && (u.Placed || u.admitted || known))
	}
}

// admit puts a step in line, or takes it out.
func (bd *board) admit(u *unstoppable, admitted bool) {
	changed := u.admitted != admitted || !admitted && u.task.state == queued
	if u.admitted = admitted; changed && !u.Placed && !bd.retryElsewhere(u.task) {
		bd.enqueue(u.task)
	}
}
