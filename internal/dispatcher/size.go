package dispatcher

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A step takes slots and memory. What its recipe asks for, it needs: without such a builder it fails. What has been learnt
// is a guess, so it is cut down to the largest builder, and can never leave a step without one.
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

// require takes what one more build asks for. The step gets the most, but needs only the least: one recipe's
// mistake must not fail another's build.
func (bd *board) require(t *task, need fleet.Size) {
	if t.guess = max(t.guess, need.Memory); t.need.Slots > 0 && need.Holds(t.need) {
		return
	}
	t.countDemand(-1)
	t.need = need
	if t.countDemand(1); t.state == parked && bd.settle(t) {
		bd.enqueue(t)
	}
}

// guessMemory goes by the step's likes.
func (es *estimator) guessMemory(t *task) {
	t.learnt = 0
	if peak := es.likes.Peak(t.likeKey); peak >= smallPeak && t.need.Memory == 0 {
		t.learnt = peak + peak/peakMargin
	}
}

// size returns what is set aside for t.
func (t *task) size() fleet.Size {
	size := t.need
	if guess := max(t.guess, t.learnt); guess > size.Memory {
		size.Memory = max(size.Memory, min(guess, t.pool.MostMemory(size.Slots)))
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

func (t *task) fits(b *builder) bool { return t.roomOn(b).Holds(t.sizeOn(b)) }

// spareOn returns the slots that t would leave on b, or as many as its memory is worth, if those are fewer.
func (t *task) spareOn(b *builder) float64 {
	size := t.sizeOn(b)
	left := t.roomOn(b).Minus(size)
	if size.Memory == 0 {
		return float64(left.Slots)
	}
	return min(float64(left.Slots), float64(left.Memory)/float64(b.Size().Memory)*float64(b.Slots))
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
	es.likes.Add(t.likeKey, a.builder.Name, 0, peak)
	return a.memory < max(t.pool.MostMemory(t.need.Slots), a.builder.Size().Memory)
}

// describeLack says why no builder of a platform that has some holds t.
func (t *task) describeLack() string {
	platform := t.pool.Platform
	wide := platform.Holding(fleet.Size{Slots: t.need.Slots})
	if wide == nil {
		return fmt.Sprintf("needs %d cpus, and the largest builder of platform %q has %d slots",
			t.need.Slots, platform.Name, platform.Holding(fleet.Size{}).Widest)
	}
	return fmt.Sprintf("needs %s of memory, and no builder of platform %q with enough slots has over %s",
		bytesText(t.need.Memory), platform.Name, bytesText(wide.MostMemory(t.need.Slots)))
}

func bytesText(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
