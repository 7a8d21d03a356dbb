package sim

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The manual's numbers are stated here again, so that a change to the dispatcher's does not change the check.
const mostStops, mostLosses, mostHandBacks = 2, 5, 20

const (
	tallyPreemptions = "preemptions"
	tallyBackups     = "backups"
	tallyNotices     = "notices"
	tallyDrained     = "ticks with a builder drained"
	tallyOutOfMemory = "runs out of memory"
)

// successor returns a later build of the same user and group that has ended or not, as asked; or nil.
func (k *checker) successor(record *wire.Build, ended bool) *wire.Build {
	own := record.GetRequest()
	for _, id := range k.buildIDs {
		other := k.builds[id]
		if asked := other.GetRequest(); other.GetAcceptedIndex() > record.GetAcceptedIndex() &&
			(other.GetResult() != nil) == ended && len(own.GetSupersede()) > 0 &&
			bytes.Equal(asked.GetUser(), own.GetUser()) && bytes.Equal(asked.GetSupersede(), own.GetSupersede()) {
			return other
		}
	}
	return nil
}

// noteProtected notes the leases that a build above batch waits for.
func (k *checker) noteProtected(c *cellLife, record *wire.Build) {
	if record.GetRequest().GetPriority() == wire.Batch {
		return
	}
	for _, running := range c.inspect(record.GetId(), message.Steps).Steps {
		name := c.cell.Inspect(message.BuildQuestion{Build: record.GetId(), Topic: message.Location, Step: running.ID}).Lease
		for _, fate := range k.leases[running.ID] {
			if fate.name == leases.NameOf(name) && (fate.loan.home == nil || fate.loan.priority > wire.Batch) {
				fate.protector = record.GetId()
			}
		}
	}
}

// checkStop takes a stop that a cell has reported, perhaps in the very turn of the lease.
func (k *checker) checkStop(fact *wire.Fact, epoch message.Epoch) {
	stop := fact.GetStepStopped()
	id := wire.ToDigest(stop.GetId())
	if stop.GetTimes() > mostStops {
		k.failf(ruleAnswer, "%s was stopped %d times", id, stop.GetTimes())
	}
	k.tally[tallyPreemptions]++
	k.stops[id] = max(k.stops[id], stop.GetTimes())
	runs := slices.DeleteFunc(slices.Clone(k.leases[id]), func(f *leaseFate) bool {
		return f.report != nil || f.aborted || f.epoch() == epoch && f.name.Serial > fact.GetProposal()
	})
	for _, f := range runs {
		f.stopping = true
	}
	if len(runs) != 1 || runs[0].epoch() != epoch { // the abort will say which it was
		return
	}
	last := runs[0]
	last.aborted, k.aborted = true, append(k.aborted, last)
	if !last.lease.GetRerun() && last.protector != "" && k.builds[last.protector].GetResult() == nil {
		k.failf(ruleAnswer, "%s was stopped, though %q waited for it", id, last.protector)
	}
}

// announced notes that a leader has heard of a builder's leaving, so that no loss on that stream may count.
func (k *checker) announced(stream *workStream) {
	for _, fate := range stream.fates {
		fate.announced = fate.announced || !stream.end.Closed() && !fate.reported
	}
}

// judgeTurn takes all that a cell has sent in one turn of its loop, since a stop and a lease may go on two streams.
// drained is as it was before that turn.
func (k *checker) judgeTurn(c *cellLife, drained map[*builder]bool) {
	for _, fact := range c.stops {
		k.checkStop(fact, c.Epoch)
	}
	c.stops = nil
	granted, aborted := k.granted, k.aborted
	k.granted, k.aborted = nil, nil
	for _, b := range k.cluster.builders {
		isLent := slices.ContainsFunc(k.lent, func(g message.Grant) bool { return g.Builder == b.Name })
		if isLent && drained[b] && c.drained[b] {
			k.failf(ruleRoom, "%s is drained, and is lent", b.Name)
		}
	}
	k.lent = nil
	for _, f := range granted {
		// A drain waits for the lease of room that was lent before it.
		if k.checkRoom(f.stream); f.loan.home == nil && drained[f.stream.builder.self] && c.drained[f.stream.builder.self] {
			k.failf(ruleRoom, "%s is drained, and is given %s", f.stream.builder.Name, f)
		}
		if k.progress != nil {
			k.checkAttempts(f)
		}
		for _, first := range k.leases[f.id()] {
			if first.epoch() == f.epoch() && first.name.Serial < f.name.Serial && first.underWay() &&
				!first.lease.GetRerun() && !f.lease.GetRerun() {
				k.checkBackup(first, f)
			}
		}
	}
	if k.quiet != nil {
		k.quiet.judge(c, granted, aborted)
	}
	for _, b := range c.by.builds {
		k.noteProtected(c, b.Record)
	}
	if t := c.by; !c.over && t.Alive() && !t.ended && len(t.events) == 0 {
		k.waitsAreAlive(t)
	}
}

// checkRoom demands that a builder has the slots and the memory that its steps have asked for.
func (k *checker) checkRoom(stream *workStream) {
	slots, memory := 0, int64(0)
	for _, f := range stream.fates {
		if f.holdsSlots() {
			slots, memory = slots+1, memory+step.EncodedCommand(f.lease.GetCommand()).Handling().Memory
		}
	}
	if has := k.cluster.shape; slots > has.slots || has.memory > 0 && memory > has.memory {
		k.failf(ruleRoom, "%s is given %d steps that ask for %d bytes", stream.builder.Name, slots, memory)
	}
}

// checkBackup takes a run that begins beside another. A leader whose timers run fast may be that much early.
func (k *checker) checkBackup(first, second *leaseFate) {
	second.backup = true
	k.tally[tallyBackups]++
	like := cmp.Or(k.quickest[string(first.lease.GetCommand())], k.quickest[first.String()])
	like = min(like, cmp.Or(k.quickest[first.String()], like))
	switch took := k.cluster.Now() - first.sent; {
	case first.backup || first.backedUp:
		k.failf(ruleOnce, "%s gets a second backup", first)
	case first.stream.builder == second.stream.builder:
		k.failf(ruleOnce, "%s runs twice at once on %s", first, first.stream.builder.Name)
	case like == 0 || float64(took) <= 2*float64(like)*k.fastestPace:
		k.failf(ruleOnce, "%s gets a backup after %v, and the quickest such step took %v", first, took, like)
	}
	first.backedUp = true
}
