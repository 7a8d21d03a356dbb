package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/evaluator/shard"
)

// This file takes builds from an evaluator whose stream is open. A build that moves is evaluated again, on a colder
// memo cache, and states all its wants again. Under overload that makes the next evaluator slow, and then the cells.
// So only death takes many builds at once. From one that lives, each goes to a scheduler that has time, or stays.
// See journal/moving-builds.md.

const (
	// fewBuilds are too few to overload the schedulers that take them.
	fewBuilds = 16
	// maxStandstill is how long one may get nowhere before it counts as dead, though its process speaks. It is far above
	// any stall of a full one, and leaves its builds most of the minute in which they must go on.
	maxStandstill = 20 * time.Second
)

// rescue is for an evaluator whose trouble has used up its patience. It reports whether it has dismissed it.
func (l *Leader) rescue(e *Evaluator) (dismissed bool) {
	if len(e.builds) == 0 || l.isOnlyLate(e) {
		return false
	}
	dead := e.silentFor >= e.patience()-troubleAfter || l.standstill(e) >= maxStandstill
	if !dead && !l.budget.spend(e.name, l.now) {
		return false
	}
	if e.leaving = !dead && len(e.builds) > fewBuilds; e.leaving {
		return false
	}
	if e.probation > 0 {
		e.relapses = min(e.relapses+1, maxRelapses)
	}
	e.trouble, e.probation = maxTrouble, probation
	l.dismiss(e)
	return true
}

// evacuate passes on the builds of an evaluator that is leaving, as fast as others get through them.
func (l *Leader) evacuate() {
	takes := func(e *Evaluator) bool { return e.hasRoom() && e.starting < e.load.Processors }
	for _, e := range l.evaluators {
		if e.serves() && e.leaving {
			l.passOn(e, fewBuilds, (*Build).movesCheaply, takes)
			l.passOn(e, fewBuilds, func(*Build) bool { return true }, takes) // or the others would keep it from being dismissed
		}
	}
}

// hasRoom holds for one on probation too, which choose takes last.
func (e *Evaluator) hasRoom() bool {
	return e.trouble == 0 && e.load.Memory < 0.5 && len(e.line.Overdue) == 0
}

// movesCheaply is false for a check, whose reruns would be repeated, and for a build that has left a follower before,
// since the cause may be its own.
func (b *Build) movesCheaply() bool { return !b.moved && !b.isCheck() }

func (b *Build) isCheck() bool { return b.Record.GetRequest().GetCheck() }

// shed passes on what the leader took in a rush, or had as a follower.
func (l *Leader) shed(own *Evaluator) {
	rests := func(b *Build) bool { return b.Status.Rested && b.Status.Activity == shard.Resting && !b.isCheck() }
	// Half of the processors stay free for new builds.
	l.passOn(own, ownBuilds, rests, func(e *Evaluator) bool { return e.hasTime() && 2*e.starting < e.load.Processors })
}

// passOn moves some builds for as long as others take them, until so many are left.
// The youngest go first: they have longest to run.
func (l *Leader) passOn(from *Evaluator, left int, may func(*Build) bool, takes func(*Evaluator) bool) {
	anyTakes := slices.ContainsFunc(l.evaluators, func(e *Evaluator) bool {
		return e != from && e.serves() && !l.isSpared(e) && takes(e)
	})
	if len(from.builds) <= left || len(l.unassigned) > 0 || !anyTakes {
		return
	}
	for _, b := range slices.Backward(from.sorted()) {
		if !may(b) || b.homeOnly || b.finishing {
			continue
		}
		// An evaluator that has given up on this build may still take the next.
		if len(from.builds) <= left || !l.move(b, takes) && b.gaveUp.by == nil {
			return
		}
	}
}

// relieve moves a build that is stalled at the ledger or the cache to an evaluator that has time for it.
func (l *Leader) relieve(b *Build) {
	if (b.Status.Activity == shard.AwaitingLedger || b.movesCheaply()) && !l.budget.explains(l.now-time.Second, l.now) {
		l.move(b, (*Evaluator).hasTime)
	}
}

// move gives a build to the best other evaluator that takes it. It reports whether there is one.
func (l *Leader) move(b *Build, takes func(*Evaluator) bool) bool {
	e := l.choose(b, func(e *Evaluator) bool { return e != b.evaluator && b.gaveUp.by[e] == 0 && takes(e) })
	if e != nil {
		b.moved = b.moved || !b.evaluator.own
		b.release()
		l.assign(b, e)
	}
	return e != nil
}
