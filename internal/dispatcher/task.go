package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rerun is other work than a first run, and answers only those who asked for it.
type taskKey struct {
	id        step.ID
	rerun     bool
	against   step.ID // see step.Task
	audit     bool
	tentative bool
}

type taskState uint8

const (
	idle     taskState = iota // between the others
	queued                    // waits for a slot
	parked                    // waits for a builder that could run it at all
	reserved                  // waits for one builder to free enough slots
	running                   // has an attempt that is not aborted
	ended
)

type task struct {
	taskKey
	spec      *step.Task // nil until a build wants it
	pool      *pool
	roams     bool // see roaming.go
	cpus      int
	remaining time.Duration // the longest that a build has given
	created   time.Duration

	state    taskState
	since    time.Duration   // when it was parked, set aside or adopted
	enqueued time.Duration   // when it last began to wait for a slot
	excused  time.Duration   // when it last waited for a builder that was reading its system
	inputs   *placement.Step // see describe
	awaited  *builder        // for whose slot it was set aside, since that one has its inputs
	waiters  []waiter        // dropped builds stay in the list
	needed   int             // waiters that are not dropped
	attempts []*attempt
	losses   int // attempts that their builder did not see through
	recalls  int // attempts that their builder gave back
	kills    int // attempts that SIGKILL ended
	hearsay  int // those of them of which only the log tells
	stalls   int // attempts that waited in vain for the cache
	blame
	discarded map[*builder]int // runs under which the system changed
	delays    delays           // since the first of those, while its image stayed or came back
	failure   *step.Failure    // reported before any build had asked again
	run       *step.Run        // of its latest attempt
}

type waiter struct {
	build *build
	after time.Duration // the build's chain when it asked
}

type build struct {
	id, user         string
	inherited        bool // accepted under an earlier leader
	dropped          bool
	restating        bool           // see Restate
	restarting       bool           // a BuildRestarted is on its way into the ledger
	restarts         map[string]int // by platform, under this leader
	stranded         delays         // of the wait that it ends
	delays           delays         // before its new starts
	shares           []*share
	tasks            []*task
	running          int
	started          []*task         // all that are running, and some that were
	parked           []*task         // see noteParked
	unknownPlatforms map[string]bool // see refusesPlatform
	added            time.Duration
	inLine           inLine
	chain            time.Duration                // see Chain
	slackEnds        time.Duration                // see patience
	longest          *task                        // whose path gave slackEnds
	bookings         map[string]placement.Booking // by step name
	answers          []*step.Answer
	timing           *wire.Timing // of the steps that were run at its turn
}

// AddBuild admits a build's wants. An inherited build was accepted under an
// earlier leader, so what builders finished meanwhile was done for it.
func (d *Dispatcher) AddBuild(id, user string, inherited bool) {
	d.builds[id] = d.newBuild(id, user, inherited)
}

func (d *Dispatcher) newBuild(id, user string, inherited bool) *build {
	return &build{id: id, user: user, inherited: inherited, added: d.now, timing: &wire.Timing{}}
}

// DropBuild withdraws a build's wants, and stops the steps that no other needs.
func (d *Dispatcher) DropBuild(id string) {
	b := d.builds[id]
	if b == nil {
		return
	}
	delete(d.builds, id)
	delete(d.largeBuilds, id)
	b.dropped = true
	for name := range b.bookings {
		b.cancelBooking(name)
	}
	for _, s := range b.shares {
		s.Close()
	}
	for _, t := range b.tasks {
		if t.needed--; t.needed == 0 && t.state != ended && !d.keepForUnheard(t) {
			d.end(t)
		}
	}
	b.tasks, b.shares, b.started, b.parked = nil, nil, nil, nil
}

// Want asks for steps on behalf of a build, which must not be waiting for them already, but see Restate.
func (d *Dispatcher) Want(buildID string, wants []step.Want) {
	b := d.builds[buildID]
	if b == nil {
		return
	}
	known := len(b.tasks)
	for _, want := range wants {
		b.cancelBooking(want.Name)
		key := taskKey{id: want.ID, rerun: want.Rerun, against: want.Against, tentative: want.Tentative}
		t := d.tasks[key]
		if t == nil && !want.Rerun {
			// It may have been recorded since the evaluator looked.
			if entry := d.config.Hot(want.ID); entry != nil {
				d.answer(b, &step.Answer{ID: want.ID, Entry: entry})
				continue
			}
		}
		if d.refusesPlatform(b, want) {
			failure := step.Fail(step.LimitExceeded, "the build's steps name more than %d platforms that no builder has", MaxUnknownPlatforms)
			failure.ID = want.ID
			d.answer(b, &step.Answer{ID: want.ID, Failure: failure})
			continue
		}
		if t == nil {
			t = d.newTask(key)
		}
		if b.restating && slices.ContainsFunc(t.waiters, func(w waiter) bool { return w.build == b }) {
			continue
		}
		if t.failure != nil && b.inherited && !t.tentative {
			d.answer(b, &step.Answer{ID: want.ID, Failure: t.failure})
			continue
		}
		d.join(t, b, want)
	}
	b.notePaths(b.tasks[known:])
	if len(b.tasks) > minClaimsToPace {
		d.largeBuilds[buildID] = true
	}
	for _, s := range b.shares {
		s.Add(s.Build.claims)
		s.Build.claims = nil
	}
}

func (d *Dispatcher) newTask(key taskKey) *task {
	t := &task{taskKey: key, created: d.now}
	d.tasks[key] = t
	return t
}

func (d *Dispatcher) join(t *task, b *build, want step.Want) {
	if t.spec == nil {
		platform, cpus := want.Command.Placement()
		t.spec, t.pool, t.cpus = want.Task, d.Fleet.Pool(platform, want.Image), max(cpus, 1)
		t.roams = step.OwnImage(want.Inputs) != nil
		t.pool.Work.tasks++
		for _, a := range t.attempts { // adopted, and so far nobody's
			a.share = b.shareIn(t.pool)
			a.share.Hold(a.slots)
		}
	}
	if t.remaining = max(t.remaining, want.Remaining); t.state == idle {
		d.enqueue(t)
	}
	t.waiters = append(t.waiters, waiter{build: b, after: b.chain})
	b.inLine.waiting += count(t.state.waiting())
	t.needed++
	t.failure = nil
	b.tasks = append(b.tasks, t)
	for _, a := range t.attempts {
		d.tellJoiners(a, a.origin)
	}
	switch t.state {
	case queued:
		stake := func(p *pool) {
			in := b.shareIn(p).Build
			in.claims = append(in.claims, claim{Step: t, Remaining: want.Remaining})
		}
		stake(t.pool) // which will park it if it has no builder left
		for p := range t.hosts {
			if p != t.pool {
				stake(p)
			}
		}
	case running:
		b.running++
		b.noteStarted(t)
	case parked:
		b.noteParked(t)
	default:
	}
}

// setState keeps the counts that depend on a task's state.
func (d *Dispatcher) setState(t *task, state taskState) {
	d.countWaiting(t, state)
	d.countQueued(t.pool, count(state == queued)-count(t.state == queued))
	if change := count(state == running) - count(t.state == running); change != 0 {
		for _, w := range t.waiters {
			if w.build.running += change; change > 0 {
				w.build.noteStarted(t)
			}
		}
	}
	t.state = state
}

func (d *Dispatcher) countQueued(p *pool, change int) {
	if change == 0 {
		return
	}
	if p.Work.queued == 0 {
		p.Work.line = line{since: d.now}
	}
	p.Work.queued += change
	p.Work.line.longest = max(p.Work.line.longest, p.Work.queued)
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (d *Dispatcher) enqueue(t *task) {
	if !d.settle(t) {
		d.park(t)
		return
	}
	if t.state != reserved {
		t.enqueued = d.now
	}
	d.setState(t, queued)
	for p := range t.hosts {
		for _, w := range t.waiters {
			if !w.build.dropped {
				w.build.shareIn(p).Add([]claim{{Step: t, Remaining: t.remaining}})
			}
		}
	}
}

// retryIfIdle queues a task again if it has no attempt left that counts.
func (d *Dispatcher) retryIfIdle(t *task) {
	switch {
	case t.state != running || len(t.attempts) > 0:
	case t.needed == 0:
		d.end(t)
	case t.losses >= MaxLosses:
		d.conclude(t, step.Answer{Failure: step.Fail(step.BuilderLost, "%d builders in turn were lost while they ran this step", t.losses)})
	default:
		d.enqueue(t)
	}
}

// conclude gives every waiter the same answer.
func (d *Dispatcher) conclude(t *task, answer step.Answer) {
	if answer.ID, answer.Run = t.id, t.run; t.tentative {
		answer.Failure = nil
	}
	if answer.Failure != nil {
		answer.Failure.ID = t.id
		if t.run != nil {
			answer.Failure.Builder = t.run.Builder
		}
	}
	for _, w := range t.waiters {
		d.answer(w.build, &answer)
	}
	d.end(t)
}

func (d *Dispatcher) answer(b *build, answer *step.Answer) {
	if b.dropped {
		return
	}
	if b.answers == nil {
		d.toAnswer = append(d.toAnswer, b)
	}
	b.answers = append(b.answers, answer)
}

// end forgets a task, and aborts what is left of its attempts. A build that
// wants the step afterwards starts a new task.
func (d *Dispatcher) end(t *task) {
	d.setState(t, ended)
	delete(d.tasks, t.taskKey)
	for _, a := range slices.Clone(t.attempts) {
		d.abort(a)
	}
	if t.spec != nil {
		t.pool.Work.tasks--
	}
	t.spec, t.inputs, t.waiters = nil, nil, nil
}

// Timing returns where builders spent their time on a build's steps. It changes until the build is dropped.
func (d *Dispatcher) Timing(buildID string) *wire.Timing { return d.builds[buildID].timing }

// Running returns how many of the steps that a build waits for are on builders.
func (d *Dispatcher) Running(buildID string) int {
	if b := d.builds[buildID]; b != nil {
		return b.running
	}
	return 0
}
