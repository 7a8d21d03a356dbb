package dispatcher

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An inspector answers questions. Only refreshParked walks the steps that wait in line.
type inspector struct {
	*board
	pace *pacer
}

// noteStarted keeps b.started within a few times the steps that are running.
func (b *build) noteStarted(t *task) {
	if b.dropped {
		return
	}
	if b.pace.noteRunning(t); b.followed {
		b.unreported = append(b.unreported, t)
	}
	const slack = 16
	if len(b.started) > 2*b.running+slack {
		b.started = slices.DeleteFunc(b.started, func(t *task) bool { return t.state != running })
	}
	if !t.retried || !slices.Contains(b.started, t) {
		b.started = append(b.started, t)
	}
}

// noteParked keeps one parked step for each pool.
func (b *build) noteParked(t *task) {
	b.parked = slices.DeleteFunc(b.parked, func(t *task) bool { return t.state != parked })
	if !slices.ContainsFunc(b.parked, func(other *task) bool { return other.pool == t.pool }) {
		b.parked = append(b.parked, t)
	}
}

// refreshParked looks for other parked steps once one that stood for its pool is no longer parked.
func (b *build) refreshParked() {
	if !slices.ContainsFunc(b.parked, func(t *task) bool { return t.state != parked }) {
		return
	}
	b.parked = nil
	for _, t := range b.tasks {
		if t.state == parked {
			b.noteParked(t)
		}
	}
}

// clockRun comes before each change of t's state.
func (t *task) clockRun(now time.Duration) {
	if t.state == running {
		t.tried += now - t.clocked
	}
	t.clocked = now
}

// beginRun notes that t has a new attempt.
func (t *task) beginRun(b *builder, now time.Duration) *step.Run {
	t.clockRun(now)
	run := &step.Run{Builder: b.Name, Attempts: 1, Earlier: t.tried}
	if t.run != nil {
		run.Attempts, t.retried = run.Attempts+t.run.Attempts, t.run.Attempts > 0
		run.Failed = t.run.Failed
	}
	t.run = run
	return run
}

// endRun takes the times from a report. It makes a new Run, since answers share them.
func (t *task) endRun(b *builder, timing *wire.Timing) {
	run := *t.run
	run.Builder = b.Name
	run.Stage, run.Run = time.Duration(timing.GetStage())*time.Microsecond, time.Duration(timing.GetRun())*time.Microsecond
	run.Seal, run.Store = time.Duration(timing.GetSeal())*time.Microsecond, time.Duration(timing.GetStore())*time.Microsecond
	t.run = &run
}

// noteFailedRun makes a new Run too.
func (t *task) noteFailedRun(failure *step.Failure) {
	run := *t.run
	run.Failed = append(slices.Clip(run.Failed), failure.AsAttempt())
	t.run = &run
}

// OnBuilders returns the running steps that a build waits for, oldest first.
func (in *inspector) OnBuilders(buildID string) (steps []message.Running) {
	for t := range in.runningFor(buildID) {
		steps = append(steps, message.Running{ID: t.id, Name: t.spec.Name, Run: *t.run, Storing: t.attempts[0].slots == 0})
		if t.backedUp && len(t.attempts) > 1 {
			steps[len(steps)-1].Overdue = t.attempts[0].builder.Name
		}
	}
	return steps
}

func (in *inspector) runningFor(buildID string) iter.Seq[*task] {
	return func(yield func(*task) bool) {
		if b := in.builds[buildID]; b != nil {
			for _, t := range b.started {
				if t.state == running && len(t.attempts) > 0 && !yield(t) {
					return
				}
			}
		}
	}
}

// Locate returns the builder and the lease under which a step of a build runs, or "" and nil.
func (in *inspector) Locate(buildID string, id step.ID) (string, *wire.LeaseName) {
	for t := range in.runningFor(buildID) {
		if t.id == id || t.against == id {
			a := t.attempts[len(t.attempts)-1]
			return a.builder.Name, a.name.wire()
		}
	}
	return "", nil
}

// AskForLog passes a question to a builder. It is lost if the builder is not connected.
func (ep *epoch) AskForLog(builder string, question *wire.LogExcerpt) {
	if b := ep.Fleet.Named(builder); b != nil {
		ep.Fleet.Outbox(b).Logs = append(ep.Fleet.Outbox(b).Logs, question)
	}
}

// Obstacles says what keeps a build's steps off the builders, naming the next step for each cause.
func (in *inspector) Obstacles(buildID string) (waits []*wire.Wait) {
	b := in.builds[buildID]
	if b == nil {
		return nil
	}
	b.refreshParked()
	for _, t := range b.parked {
		left := (in.config.NoBuilderAfter - (in.now - max(t.since, t.excused))).Round(time.Second)
		wait := t.wait(wire.WaitNoBuilder, "%s; the build fails in %s unless one joins", t.lack(), left)
		if platform := t.pool.Platform; t.excused == in.now && platform.Rereading(t.need) {
			wait = t.wait(wire.WaitNoBuilder, "the builders of platform %q are reading their system, after a change to %s", platform.Name, cmp.Or(platform.LastChange, "a system directory"))
		}
		wait.Waited = (in.now - t.since).Microseconds()
		waits = append(waits, wait)
	}
	for _, p := range in.Fleet.Staffed {
		for _, holder := range p.Work.reserving {
			if r := holder.Work.reservation; r.task.state == reserved && r.task.isWantedBy(b) {
				needs, free := fmt.Sprint(r.size.Slots, " slots at once"), fmt.Sprint(holder.Free())
				if holder.Free() >= r.size.Slots {
					needs, free = bytesText(r.size.Memory)+" of memory", bytesText(holder.Room().Memory)
				}
				wait := r.task.wait(wire.WaitWideStep, "it needs %s; %s is kept for it, and has %s free%s",
					needs, holder.Name, free, sparing(p))
				if failedOn := r.task.failedOn; failedOn != nil && r.size.Slots == 1 && holder.Free() == 0 {
					wait = r.task.wait(wire.WaitSlot, "it has failed on %s, so its next attempt waits for a slot on %s",
						failedOn[len(failedOn)-1], holder.Name)
				}
				wait.Builder = holder.Name
				waits = append(waits, wait)
			}
		}
	}
	if wait := in.whyHeld(b); wait != nil {
		waits = append(waits, wait)
	}
	if wait := in.whyAsking(b); wait != nil {
		waits = append(waits, wait)
	}
	for _, share := range b.shares {
		if t, found := share.Front(); found {
			waits = append(waits, in.whyQueued(t, share))
		}
	}
	return waits
}

// whyHeld returns nil if none of b's steps is kept out of the line.
func (in *inspector) whyHeld(b *build) *wire.Wait {
	if len(in.servers)+len(in.patient)+len(in.unstoppables.all) == 0 {
		return nil
	}
	at := slices.IndexFunc(b.tasks, func(t *task) bool { return t.state == held })
	if at < 0 {
		return nil
	}
	t := b.tasks[at]
	switch rival := in.runningRival(t); {
	case t.awaitsAdmission():
		return t.wait(wire.WaitPaced,
			"it cannot be stopped again to make room, and such steps must leave slots for other users")
	case rival != nil && in.now < t.fetch.patience:
		return t.wait(wire.WaitPaced, "%s is fetching the same file from other URLs, which get %s",
			rival.builder.Name, FetchPatience)
	default:
		return t.wait(wire.WaitPaced, "%d other fetches are asking its server", MaxFetchesPerServer)
	}
}

func (t *task) wait(reason, format string, args ...any) *wire.Wait {
	return &wire.Wait{
		Reason: reason, Message: fmt.Appendf(nil, format, args...),
		Step: []byte(t.spec.Name), Id: t.spec.ID[:], Platform: []byte(t.pool.Platform.Name),
	}
}

func (t *task) lack() string {
	p := t.pool
	switch name := p.Platform.Name; {
	case p.Platform.Slots() > 0 && p.Platform.Holding(t.need) == nil:
		return "it " + t.describeLack()
	case p.Platform.Slots() > 0:
		return fmt.Sprintf("no builder of platform %q has the system image that this build began with", name)
	default:
		return fmt.Sprintf("platform %q has no working builder", name)
	}
}

func (in *inspector) whyQueued(t *task, share *share) *wire.Wait {
	p := t.pool
	if in.Fleet.Expected() > 0 {
		return t.wait(wire.WaitTakeover, "a new leader waits for %d builders to say what they run", in.Fleet.Expected())
	}
	if (t.cohort != nil || t.isLastTry()) && len(p.Free) > 0 {
		return t.wait(wire.WaitSlot, "after %d runs that were lost or killed, it waits to run apart from other such steps",
			t.losses+t.kills)
	}
	if t.failedOn != nil && len(p.Free) > 0 && t.avoids(p.Free[0]) {
		return t.wait(wire.WaitSlot, "it has failed on %s, so its next attempt waits for another builder", p.Free[0].Name)
	}
	if t.awaited != nil && len(p.Free) > 0 {
		wait := t.wait(wire.WaitWarmBuilder, "its input is large, so it waits for a slot on a builder that has most of it")
		wait.Builder, wait.Waited = t.awaited.Name, (in.now - t.since).Microseconds()
		return wait
	}
	switch u := in.pace.urgencyOf(t, share); {
	case len(p.Free) == 0:
	case in.pace.results.credit.isSpent() || u.bulky && in.pace.results.credit.short:
		return t.wait(wire.WaitPaced, "the schedulers are behind in recording results")
	case u.bulky && p.Work.starts.closed:
		return t.wait(wire.WaitPaced, "the builders have more slots than processors, and are starting earlier steps")
	case !in.pace.mustWait(t, share, u):
	case in.pace.lingers(t, share):
		return t.wait(wire.WaitPaced, "the last free slots are kept for the next steps of other builds")
	default:
		return t.wait(wire.WaitPaced, "it can wait %s without holding up the build, whose steps start evenly to spare others",
			u.slack.Round(time.Second/10))
	}
	place := share.Place()
	var where string
	if len(in.peers) > 0 {
		where = fmt.Sprintf("in cell %d of %d, ", in.config.Cell+1, len(in.peers)+1)
	}
	wait := t.wait(wire.WaitSlot, "%s%s%s. This build is number %d in line for platform %q%s",
		where, occupancy(p), sparing(p), place, p.Platform.Name, at(share.Priority()))
	if memory := t.size().Memory; memory > 0 {
		wait.Message = fmt.Appendf(wait.Message, ". The step needs %s of memory", bytesText(memory))
	}
	if in.counts.of[t.id].stops > 0 {
		wait.Message = append(wait.Message, ". The step was stopped to make room for another"...)
	}
	wait.Place = int64(place)
	return wait
}

// at names a priority, unless it is the usual one.
func at(priority wire.Priority) string {
	if priority == wire.Normal {
		return ""
	}
	return " (" + priority.Word() + ")"
}

// sparing names the builders whose free slots are left unused, as a sentence to append.
func sparing(p *pool) string {
	const why = "no new steps for now, after a stall for want of processor time"
	switch names := p.Spared(); len(names) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf(". Builder %s gets %s", names[0], why)
	default:
		return fmt.Sprintf(". Builder %s and %d more get %s", names[0], len(names)-1, why)
	}
}

// occupancy says how many of the pool's slots are busy, and who holds the most.
func occupancy(p *pool) string {
	const named, nameBytes = 3, 100
	var holders []*userInPool
	for user := range p.Work.queue.Users() {
		if user.Busy() > 0 {
			holders = append(holders, user)
		}
	}
	slices.SortFunc(holders, func(a, b *userInPool) int {
		return cmp.Or(cmp.Compare(b.Busy(), a.Busy()), cmp.Compare(a.Name, b.Name))
	})
	var held int
	var shares []string
	for i, user := range holders {
		if held += user.Busy(); i < named {
			shares = append(shares, fmt.Sprintf("%.*s holds %d%s", nameBytes, user.Name, user.Busy(), at(user.Priority)))
		}
	}
	if others := len(holders) - named; others > 0 {
		shares = append(shares, fmt.Sprintf("and %d more users hold the rest", others))
	}
	busy := fmt.Sprintf("all %d slots are busy", p.Slots)
	if held < p.Slots {
		busy = fmt.Sprintf("%d of %d slots are busy, and no other can take this step yet", held, p.Slots)
	} else if p.Slots == 1 {
		busy = "the only slot is busy"
	}
	if kept := len(p.Work.reserving); kept == 1 {
		busy += "; one builder is kept for a wide step"
	} else if kept > 1 {
		busy += fmt.Sprintf("; %d builders are kept for wide steps", kept)
	}
	if slices.ContainsFunc(p.Work.lastTries, func(t *task) bool { return t.state == running }) {
		shares = append(shares, "counting whole builders for steps on their last try")
	}
	if len(shares) == 0 {
		return busy
	}
	return busy + "; " + strings.Join(shares, ", ")
}
