package dispatcher

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
)

// A step that has had all its stops keeps its slots until it ends, and it may hang. So it is held out of the line until
// it is admitted, and then counts against a user's allowance until it ends, on whichever cell's builder it runs.
//   - A user's allowance is half of the slots that other users' admitted steps leave of the pool, in the whole farm.
//   - A user who has none admitted gets one, whatever its size. So nobody's hung steps hold back another's.
//   - Cells tell each other what they have admitted, and what waits. A step waits until that news has gone round, and
//     then comes after those of the cells with lower numbers. So two cells do not both give out one allowance.

// An unstoppable is a task whose step has had all its stops.
type unstoppable struct {
	task     *task
	admitted bool
	user     string        // for whom it is admitted
	since    time.Duration // from which the other cells have been told that it waits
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
		t.unstoppable = &unstoppable{task: t, since: bd.now}
		bd.unstoppables.all, bd.unstoppables.due = append(bd.unstoppables.all, t.unstoppable), true
	}
}

func (t *task) awaitsAdmission() bool { return t.unstoppable != nil && !t.unstoppable.admitted }

// An allowanceKey names a user in a pool, or with no user the whole pool.
type allowanceKey struct {
	platform string
	image    content.Digest
	user     string
}

// allowances count slots, for one review.
type allowances struct {
	own      map[allowanceKey]message.UnstoppableHolding // of this cell
	taken    map[allowanceKey]int                        // in all cells, with what waits in those of lower numbers
	inAll    map[allowanceKey]int                        // the same for all users together
	slotSize map[*pool]int64                             // the memory that a pool has for each slot
}

func allowanceOf(p *pool, user string) allowanceKey {
	return allowanceKey{p.Platform.Name, p.Image, user}
}

// weigh returns t's slots, or as many as its memory would leave idle.
func (al *allowances) weigh(t *task) int {
	size, known := al.slotSize[t.pool]
	if !known {
		for _, b := range t.pool.Members {
			size += b.Memory()
		}
		size /= int64(max(t.pool.Slots, 1))
		al.slotSize[t.pool] = size
	}
	if size == 0 {
		return t.need.Slots
	}
	return max(t.need.Slots, int(t.size().Memory/size))
}

func (al *allowances) take(key allowanceKey, slots int) {
	al.taken[key] += slots
	al.inAll[allowanceKey{platform: key.platform, image: key.image}] += slots
}

// count notes a step of this cell.
func (al *allowances) count(u *unstoppable) {
	key, slots := allowanceOf(u.task.pool, u.user), al.weigh(u.task)
	own := al.own[key]
	if own.Platform, own.Image, own.User = key.platform, key.image, key.user; u.admitted {
		own.Admitted += slots
		al.take(key, slots)
	} else {
		own.Waiting += slots
	}
	al.own[key] = own
}

func (al *allowances) allows(t *task, user string) bool {
	taken := al.taken[allowanceOf(t.pool, user)]
	others := al.inAll[allowanceOf(t.pool, "")] - taken
	return taken == 0 || 2*(taken+al.weigh(t)) <= t.pool.FarmSlots()-others
}

// reviewUnstoppables admits those for which there is room. It comes once a second, and when it is due.
func (bd *board) reviewUnstoppables() {
	us := &bd.unstoppables
	if len(us.all) == 0 {
		return
	}
	us.due, us.all = false, slices.DeleteFunc(us.all, func(u *unstoppable) bool { return u.task.state == ended })
	al := bd.allowancesElsewhere()
	var waiting []*unstoppable
	for _, u := range us.all {
		if top := u.task.topBuild(); !u.admitted && top != nil {
			u.user, u.admitted = top.user, u.task.state != held // it has been adopted, or has another run
		}
		if u.admitted {
			al.count(u)
		} else if u.task.state == held {
			waiting = append(waiting, u)
		}
	}
	// After a failover, those that run count only once their builds have asked for them.
	blind := !bd.knowsTheFarm() || bd.takeover.wantsPending && bd.now < orphanWait
	for _, u := range waiting {
		if blind {
			u.since = bd.now
		} else if len(bd.peers) == 0 || bd.now-u.since >= cellsTurn {
			bd.admit(u, al)
		}
		al.count(u)
	}
	us.told = slices.SortedFunc(maps.Values(al.own), func(a, b message.UnstoppableHolding) int {
		return cmp.Or(cmp.Compare(a.Platform, b.Platform), slices.Compare(a.Image[:], b.Image[:]),
			cmp.Compare(a.User, b.User))
	})
}

func (ep *epoch) allowancesElsewhere() *allowances {
	al := &allowances{
		own: map[allowanceKey]message.UnstoppableHolding{}, taken: map[allowanceKey]int{}, inAll: map[allowanceKey]int{},
		slotSize: map[*pool]int64{},
	}
	for _, p := range ep.peers {
		for i := 0; p.holdings != nil && i < len(p.holdings.Unstoppable); i++ {
			h := p.holdings.Unstoppable[i]
			al.take(allowanceKey{h.Platform, h.Image, h.User}, h.Admitted+h.Waiting*count(p.number < ep.config.Cell))
		}
	}
	return al
}

// admit puts a step in line, if the allowance of some user who waits for it has room.
func (bd *board) admit(u *unstoppable, al *allowances) {
	for b := range u.task.builds {
		if !b.dropped && al.allows(u.task, b.user) {
			u.admitted, u.user = true, b.user
			break
		}
	}
	if u.admitted && !bd.retryElsewhere(u.task) {
		bd.enqueue(u.task)
	}
}
