package dispatcher

import (
	"fmt"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A board holds the tasks, and the builds that wait for each. It takes wants and gives answers.
// It chooses no builder, and hears nothing of the ledger.
type board struct {
	epoch

	tasks            taskTable            // all that have not ended
	bySpec           map[*step.Task]*task // a quicker way to the tasks that several builds want
	waiting, running int                  // of the tasks
	storing          []*task              // all whose runs have left their slots, and some that had by the last tick
	orphans          []*task              // adopted from an earlier leader, oldest first
	retries          []*task              // all that stand in line for a next attempt, and some that did a second ago
	toDecline        []*task              // of loans, that are parked

	builds         map[string]*build // the unfinished ones, by id
	aboveBatch     int               // those of them whose priority is above batch
	buildSerial    uint64            // of the latest
	toAnswer       []*build          // that have answers for the next Flush
	toAnswerAtTick []*build          // that may have some for the next tick
	active         []*build          // all whose activity has changed since the last tick, and some more
	restartedAny   bool              // some build has started again on another image; until then none has delays

	borrowings   borrowings
	servers      map[server]*serverLine // at which fetches have places, or wait for one
	patient      []*task                // the fetches whose patience with rivals has begun, and not ended
	unstoppables unstoppables
	takeover     takeover
	counts       counts
}

// AddBuild admits a build's wants. An inherited build was accepted under an
// earlier leader, so what builders finished meanwhile was done for it.
func (bd *board) AddBuild(id, user string, priority wire.Priority, inherited bool) {
	bd.builds[id] = bd.newBuild(id, user, inherited)
	bd.builds[id].priority = priority
	bd.aboveBatch += count(priority > wire.Batch)
}

// Backdate has the steps that are leased for a build stamp their outputs with a period, unless that is 0.
func (bd *board) Backdate(id string, period content.Period) { bd.builds[id].backdate = period }

func (bd *board) newBuild(id, user string, inherited bool) *build {
	bd.buildSerial++
	return &build{serial: bd.buildSerial, id: id, user: user, inherited: inherited, added: bd.now,
		timing: &wire.Timing{}}
}

// DropBuild withdraws a build's wants, and stops the steps that no other needs.
func (bd *board) DropBuild(id string) {
	b := bd.builds[id]
	if b == nil {
		return
	}
	delete(bd.builds, id)
	bd.aboveBatch -= count(b.priority > wire.Batch)
	b.dropped = true
	for _, booking := range b.bookings {
		booking.Cancel()
	}
	for _, s := range b.shares {
		s.Close()
	}
	for _, t := range b.allTasks() {
		t.countWaiter(b, -1)
		bd.release(b, t)
	}
	bd.releaseHandedOver(b)
	b.tasks, b.shares, b.started, b.parked, b.bookings, b.wanted = nil, nil, nil, nil, nil, taskSet{}
}

// Want asks for steps on behalf of a build. It passes over those for which the build is waiting already.
func (bd *board) Want(buildID string, wants []step.Want) {
	b := bd.builds[buildID]
	if b == nil {
		return
	}
	known := bd.recognize(wants)
	settled := bd.lookAgain(wants, known)
	for i, want := range wants {
		booking := b.fulfilBooking(want.Task)
		if len(bd.takeover.failures) > 0 && bd.resumes(b) && bd.answerLate(b, want) {
			continue
		}
		if t := known[i]; t != nil {
			if b.wanted.add(t) {
				bd.addWaiter(t, b, want)
			}
			continue
		}
		if answer := settled[i]; answer != nil {
			if bd.resumes(b) { // it may have waited for what follows
				b.resumesUntil = 0
			}
			bd.answer(b, answer)
			continue
		}
		key := keyOf(want)
		t := bd.tasks.get(key)
		if t != nil && t.isWantedBy(b) || slices.ContainsFunc(bd.tasks.rivals(key), b.wanted.has) {
			continue
		}
		if failure := bd.refusal(b, want); failure != nil {
			failure.ID = want.ID
			bd.answer(b, &step.Answer{ID: want.ID, Failure: failure})
			continue
		}
		if t == nil {
			t = bd.newTask(key)
			t.booked = booking.Builder()
		}
		b.wanted.add(t)
		bd.join(t, b, want)
	}
	b.stakeClaims()
}

// stakeClaims puts in line the steps that b has just come to wait for.
func (b *build) stakeClaims() {
	for _, s := range b.shares {
		s.SetLeft(b.workLeft())
		s.Add(append([]claim(nil), s.Build.claims...))
		s.Build.claims = s.Build.claims[:0]
	}
}

// lookAgain returns, by their places, answers for the wants whose steps have been recorded since the evaluator looked.
// If the trace cannot be read, those that would become tasks get an empty answer, after which they are wanted again.
func (bd *board) lookAgain(wants []step.Want, known []*task) map[int]*step.Answer {
	var places []int
	var ids []step.ID
	absentAt := uint64(math.MaxUint64)
	for i, want := range wants {
		if known[i] == nil && !want.Rerun && bd.tasks.get(keyOf(want)) == nil {
			places, ids, absentAt = append(places, i), append(ids, want.ID), min(absentAt, want.AbsentAt)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	answers := map[int]*step.Answer{}
	entries, err := bd.config.Recorded(ids, absentAt)
	for i, place := range places {
		if err != nil {
			answers[place] = &step.Answer{ID: ids[i]}
		} else if entries[i] != nil {
			answers[place] = &step.Answer{ID: ids[i], Entry: entries[i]}
		}
	}
	return answers
}

// refusal returns a failure that is b's alone, whoever else wants the same step.
func (bd *board) refusal(b *build, want step.Want) *step.Failure {
	if bd.refusesPlatform(b, want) {
		return step.Fail(step.LimitExceeded,
			"the build's steps name more than %d platforms that no builder has", MaxUnknownPlatforms)
	}
	if fetch := want.Command.Fetch(); fetch != nil && len(bd.config.FetchFrom()) == 0 {
		return fetch.Failure(slices.Repeat([]string{step.NotAllowed}, len(fetch.URLs)))
	}
	return want.Command.CheckHandling()
}

func (bd *board) newTask(key taskKey) *task {
	t := &task{taskKey: key, created: bd.now}
	bd.tasks.put(t)
	return t
}

func (bd *board) join(t *task, b *build, want step.Want) {
	if t.spec == nil {
		platform, _ := want.Command.Placement()
		t.spec, t.pool = want.Task, bd.Fleet.Pool(platform, want.Image)
		t.roams, t.need, t.fetch = step.Roams(want.Command, want.Inputs), needOf(want.Command), fetchingOf(want.Command)
		t.pool.Work.tasks++
		bd.takeover.handOver(t, bd.resumes(b) || t.isUnderWay())
		bd.noteStops(t)
	}
	bd.addWaiter(t, b, want)
	bd.noteSpec(t, want.Task)
}

func (bd *board) addWaiter(t *task, b *build, want step.Want) {
	remaining, joiner := want.Remaining, waiterFor(b, want)
	if t.groups != nil && joiner.memory != t.most {
		t.waiters()
	}
	if t.needed == 0 {
		t.least, t.most, t.speculative = joiner.memory, joiner.memory, false
	}
	bd.require(t, min(t.least, joiner.memory), max(t.most, joiner.memory))
	bd.noteFetch(t, b)
	if t.remaining = max(t.remaining, remaining); t.state == idle {
		bd.enqueue(t)
	}
	if joiner.missed = int8(t.failed); bd.resumes(b) {
		joiner.missed, joiner.attempts = 0, max(joiner.attempts-int8(t.uncounted), 1)
	}
	t.listed = append(t.listed, joiner)
	b.inLine.waiting += count(t.state.waiting())
	t.countWaiter(b, 1)
	b.tasks = append(b.tasks, t)
	for _, a := range t.attempts {
		if t.needed == 1 { // adopted or handed over, and so far nobody's
			a.charge(b.shareIn(t.pool))
		}
		if t.needed == 1 || a.owner == nil || b.priority > a.owner.priority {
			bd.tellOwner(a, b)
		}
		bd.tellJoiners(a, a.origin)
	}
	switch t.state {
	case queued:
		stake := func(p *pool) {
			in := b.shareIn(p).Build
			in.claims = append(in.claims, claim{Step: t, Remaining: remaining})
		}
		stake(t.pool) // which will park it if it has no builder left
		for p := range t.hosts {
			if p != t.pool {
				stake(p)
			}
		}
	case running:
		bd.addRunning(b, 1)
		b.noteStarted(t)
	case parked:
		b.noteParked(t)
	default:
	}
}

func (t *task) countWaiter(b *build, change int) {
	switch t.needed += change; {
	case b.priority == wire.Batch:
	case min(t.aboveBatch, t.aboveBatch+change) > 0:
		t.aboveBatch += change
	default:
		t.countDemand(-1)
		t.aboveBatch += change
		t.countDemand(1)
	}
}

// setState keeps the counts that depend on a task's state.
func (bd *board) setState(t *task, state taskState) {
	if t.borrowing != nil && state != t.state {
		t.endBorrowing()
	}
	waits, runs := count(state.waiting())-count(t.state.waiting()), count(state == running)-count(t.state == running)
	bd.waiting, bd.running = bd.waiting+waits*count(!t.lent), bd.running+runs
	t.clockRun(bd.now)
	if t.state == queued && t.isLastTry() && !slices.Contains(t.pool.Work.lastTries, t) {
		t.pool.Work.lastTries = append(t.pool.Work.lastTries, t)
	}
	bd.countQueued(t.pool, count(state == queued)-count(t.state == queued))
	if runs != 0 {
		if t.due = 0; runs > 0 && t.usual > 0 && len(t.attempts) > 0 {
			t.due = t.attempts[0].started + t.usual
		}
	}
	if waits != 0 || runs != 0 {
		bd.countInBuilds(t, waits, runs)
	}
	t.countDemand(-1)
	t.state = state
	if t.countDemand(1); state == running && t.urls != 0 {
		bd.holdRivals(t)
	}
}

// countInBuilds takes by how much t comes to wait, and to run.
func (bd *board) countInBuilds(t *task, waits, runs int) {
	for b := range t.builds {
		b.inLine.waiting += waits
		if bd.addRunning(b, runs); runs > 0 {
			b.noteStarted(t)
		} else if runs < 0 && waits > 0 {
			b.inLine.first, b.inLine.firstGroup = 0, 0 // it is back in line
		}
	}
}

func (ep *epoch) countQueued(p *pool, change int) {
	if change == 0 {
		return
	}
	if p.Work.queued == 0 {
		p.Work.line = line{since: ep.now}
	}
	p.Work.queued, p.Work.grown = p.Work.queued+change, p.Work.grown || change > 0
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (bd *board) enqueue(t *task) {
	if t.awaitsAdmission() {
		bd.setState(t, held)
		return
	} else if bd.holdsBackFetch(t) {
		return
	} else if !bd.settle(t) {
		bd.park(t)
		return
	}
	if t.state != reserved && t.state != asking {
		t.enqueued = bd.now
	}
	bd.setState(t, queued)
	bd.listRetry(t)
	for p := range t.hosts {
		for b := range t.builds {
			if !b.dropped {
				b.shareIn(p).Add([]claim{{Step: t, Remaining: t.remaining}})
			}
		}
	}
}

// retryIfIdle queues a task again if it has no attempt left that counts.
func (bd *board) retryIfIdle(t *task) {
	switch {
	case t.state != running || len(t.attempts) > 0:
	case t.needed == 0:
		bd.end(t)
	case t.heldFailure != nil:
		t.heldFailure()
	case t.losses >= MaxLosses:
		bd.conclude(t, step.Answer{Failure: step.Fail(step.BuilderLost, "%d builders in turn were lost while they ran this step", t.losses)})
	case bd.retryElsewhere(t):
	default:
		bd.enqueue(t)
	}
}

// conclude gives every waiter the same answer.
func (bd *board) conclude(t *task, answer step.Answer) {
	if answer.ID, answer.Run = t.id, t.run; t.tentative {
		answer.Failure = nil
	}
	if answer.Failure != nil {
		answer.Failure.ID = t.id
		if t.run != nil {
			answer.Failure.Builder = t.run.Builder
		}
	}
	bd.answerAll(t, &answer)
	t.tellGuesses(answer.Entry)
	bd.forget(t)
}

// end is for a task that no build waits for. If one does, that is a bug, and it gets an empty answer, after which it
// wants the step again.
func (bd *board) end(t *task) {
	if !t.lent && t.hasBuild(func(b *build) bool { return !b.dropped }) {
		bd.config.Broken(fmt.Errorf("the task of step %s has ended while a build waits for it", t.id))
		bd.conclude(t, step.Answer{})
		return
	}
	t.tellGuesses(nil)
	bd.forget(t)
}

// forget aborts what is left of a task's attempts. A build that wants the step afterwards starts a new task.
func (bd *board) forget(t *task) {
	bd.setState(t, ended)
	bd.leaveServer(t)
	bd.unstoppables.due = bd.unstoppables.due || t.unstoppable != nil
	bd.tasks.remove(t.taskKey)
	bd.forgetSpecs(t)
	for _, a := range slices.Clone(t.attempts) {
		bd.abort(a)
	}
	if t.spec != nil {
		if t.pool.Work.tasks--; !t.lent && len(bd.tasks.rivals(t.taskKey)) == 0 {
			bd.forgetCounts(t.id)
		}
	}
	t.leaveGroups()
	t.spec, t.inputs, t.listed, t.fetch = nil, nil, nil, nil
}
