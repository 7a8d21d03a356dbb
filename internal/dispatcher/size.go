package dispatcher

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A step takes slots and memory. It needs the least that a waiting build asks for, and more than any builder that it
// has used up: without such a builder it is parked, and then fails. All else is a guess, so it is cut down to the
// largest builder, and can never leave a step without one.
const (
	// A peak below smallPeak is mostly pages that processes share, and nothing is set aside for it.
	smallPeak  = 64 << 20
	peakMargin = 16
	// maxDoublings is how often a step that ran out of memory gets twice as much, before it gets all of a builder's.
	maxDoublings = 3
)

func needOf(command step.EncodedCommand) fleet.Size {
	_, cpus := command.Placement()
	return fleet.Size{Slots: max(cpus, 1), Memory: command.Handling().Memory}
}

// A memoryEstimate is what is known of a step's memory.
type memoryEstimate struct {
	least, most  int64         // that its waiting builds ask for
	guess        int64         // from its own runs
	doublings    int           // of that
	learnt       int64         // a guess from its history
	proven       fleet.Size    // a little more memory or disk than some builder had, in the run that gave starvation
	starvation   *step.Failure // the failure that it gets if no builder has more
	starved      *attempt      // that run
	waitedInVain bool          // it has waited in vain for a larger builder
}

// require takes what the waiting builds ask for. The step gets the most, but needs only the least: one recipe's
// mistake must not fail another's build.
func (bd *board) require(t *task, least, most int64) {
	t.least, t.most = least, most
	need := fleet.Size{Slots: t.need.Slots, Memory: max(least, t.proven.Memory), Disk: t.proven.Disk}
	if need == t.need {
		return
	}
	t.countDemand(-1)
	t.need = need
	if t.countDemand(1); t.state == parked && (bd.settle(t) || bd.isHeldElsewhere(t)) {
		bd.enqueue(t)
	} else if t.state == queued && !bd.settle(t) {
		bd.park(t)
	}
}

// requireAnew is for a task that a build has left.
func (bd *board) requireAnew(t *task) {
	if t.least == t.most || t.needed == 0 {
		return
	}
	least, most := int64(step.MaxMemory), int64(0)
	for _, w := range t.waiters() {
		if !w.build.dropped {
			least, most = min(least, w.memory), max(most, w.memory)
		}
	}
	bd.require(t, least, most)
}

// hasOutgrown reports whether t's need comes of its runs, and not of a recipe.
func (t *task) hasOutgrown() bool { return t.proven.Memory > t.least || t.proven.Disk > 0 }

// guessMemory goes by the step's history.
func (es *estimator) guessMemory(t *task) {
	t.learnt = 0
	if peak := es.history.Peak(t.historyKey); peak >= smallPeak && t.need.Memory == 0 {
		t.learnt = peak + peak/peakMargin
	}
}

// size returns what is set aside for t.
func (t *task) size() fleet.Size {
	size := t.need
	if guess := max(t.most, t.guess, t.learnt); guess > size.Memory {
		size.Memory = max(size.Memory, min(guess, t.pool.MostMemory(t.need)))
	}
	return size
}

func (t *task) sizeOn(b *builder) fleet.Size {
	size := t.size()
	if t.isLastTry() {
		size.Slots = max(size.Slots, b.Slots)
	}
	return size
}

// roomOn leaves out what is kept for another step.
func (t *task) roomOn(b *builder) fleet.Size {
	if r := &b.Work.reservation; r.task != t {
		return b.Room().Minus(r.size)
	}
	return b.Room()
}

func (t *task) fits(b *builder) bool { return t.fitsIn(b, t.roomOn(b)) }

// fitsIn reports whether t could start in some of b's room, which may be more than b allows one step.
func (t *task) fitsIn(b *builder, room fleet.Size) bool {
	size := t.sizeOn(b)
	return room.Holds(size) && b.Size().Holds(size)
}

// spareOn returns the slots that t would leave on b, or as many as its memory is worth, if those are fewer.
func (t *task) spareOn(b *builder) float64 {
	size := t.sizeOn(b)
	left := t.roomOn(b).Minus(size)
	if size.Memory == 0 {
		return float64(left.Slots)
	}
	return min(float64(left.Slots), float64(left.Memory)/float64(b.Memory())*float64(b.Slots))
}

// giveMore takes a run that may have lacked memory, and reports whether the next can have more.
func (es *estimator) giveMore(t *task, a *attempt, report *wire.Report) bool {
	peak := min(report.GetPeakMemory(), step.MaxMemory)
	if !report.GetOutOfMemory() {
		if report.GetKilled() && peak >= smallPeak { // perhaps by the kernel
			t.guess = max(t.guess, 2*peak)
		}
		return false
	}
	if t.guess, t.doublings = 2*max(peak, a.memory, smallPeak), t.doublings+1; t.doublings > maxDoublings {
		t.guess = step.MaxMemory
	}
	if t.spec == nil {
		return true
	}
	es.describe(t)
	es.history.Add(t.historyKey, a.builder.Name, 0, peak)
	if a.memory < a.builder.Size().Memory {
		return true
	}
	return es.outgrow(t, a, report, fleet.Size{Memory: a.memory + 1})
}

// seekDisk takes a failure, and reports whether a builder with a larger disk may not have it.
func (bd *board) seekDisk(t *task, a *attempt, report *wire.Report) bool {
	disk := min(report.GetSmallDisk(), math.MaxInt64-1)
	if disk <= 0 {
		return false
	}
	if !a.isBorrowed() {
		bd.Fleet.NoteSmallDisk(a.builder, disk)
	}
	return t.spec == nil || bd.outgrow(t, a, report, fleet.Size{Disk: disk + 1})
}

// outgrow raises t's need, unless it reports that no builder could meet that.
func (bd *board) outgrow(t *task, a *attempt, report *wire.Report, least fleet.Size) bool {
	more := fleet.Size{Memory: max(least.Memory, t.proven.Memory), Disk: max(least.Disk, t.proven.Disk)}
	need := fleet.Size{Slots: t.need.Slots, Memory: max(t.least, more.Memory), Disk: more.Disk}
	if platform := t.pool.Platform; !bd.Fleet.MayHold(platform, need) || t.waitedInVain && platform.Holding(need) == nil {
		return false
	}
	t.proven, t.starved, t.starvation = more, a, wire.ToFailure(report.GetFailure())
	bd.require(t, t.least, t.most)
	return true
}

// failStarved is for a parked step that has outgrown the builders, if no larger one has come. Its last run then counts
// as one failed attempt.
func (bd *board) failStarved(t *task) {
	t.waitedInVain = true
	bd.setState(t, running)
	bd.fail(t, t.starved, t.starvation)
}

// describeLack says why no builder of a platform that has some holds t.
func (t *task) describeLack() string {
	platform := t.pool.Platform
	wide := platform.Holding(fleet.Size{Slots: t.need.Slots})
	if wide == nil {
		return fmt.Sprintf("needs %d cpus, and the largest builder of platform %q has %d slots",
			t.need.Slots, platform.Name, platform.Holding(fleet.Size{}).FarmWidest())
	}
	if t.hasOutgrown() {
		return fmt.Sprintf("has outgrown a builder's memory or disk, and no larger one of platform %q is working",
			platform.Name)
	}
	return fmt.Sprintf("needs %s of memory, and no builder of platform %q with enough slots has over %s",
		bytesText(t.need.Memory), platform.Name, bytesText(wide.FarmMostMemory(fleet.Size{Slots: t.need.Slots})))
}

func bytesText(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
