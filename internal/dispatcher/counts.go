package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A runCounts says how many of a step's runs have come to nothing.
type runCounts struct {
	route                    route.Key
	stops, failed, handBacks int
	failedOn                 []string
	latest                   []step.FailedAttempt // the last, if it was in this epoch. The ledger has the others
}

func (t runCounts) isZero() bool { return t.stops+t.failed+t.handBacks == 0 }

// counts are those that the ledger keeps, so that no failover starts one again.
type counts struct {
	of         map[step.ID]runCounts // as last proposed
	unrecorded map[uint64]*attempt   // that were stopped or have failed, by proposal
	recorded   []*attempt            // see settleFailures
	telling    map[uint64]step.ID    // the FailuresTold facts that are not applied, by proposal
	untold     map[step.ID]int       // how many of those each step has
	inherited  []step.ID             // until it is known which of them builds still want
}

// inheritCounts takes the rows of this cell's steps.
func inheritCounts(config Config) counts {
	c := counts{
		of: map[step.ID]runCounts{}, unrecorded: map[uint64]*attempt{},
		telling: map[uint64]step.ID{}, untold: map[step.ID]int{},
	}
	for _, row := range config.Stops {
		id, key := wire.ToDigest(row.GetId()), route.Key(row.GetRoute())
		if config.Routes.CellOf(key, id) != config.Cell {
			continue
		}
		c.of[id] = runCounts{
			route: key, stops: int(row.GetTimes()), failed: int(row.GetFailedRuns()), handBacks: int(row.GetHandBacks()),
			failedOn: row.GetFailedOn(),
		}
		c.inherited = append(c.inherited, id)
	}
	return c
}

// noteCounts takes a task's failed runs and hand-backs, and some more stops. proposeCounts must follow.
func (bd *board) noteCounts(t *task, stops int) {
	bd.counts.of[t.id] = runCounts{
		bd.routeOf(t), bd.counts.of[t.id].stops + stops, t.failed, t.handBacks, t.failedOn, t.latestFailedAttempt(),
	}
	if t.spec == nil {
		bd.counts.inherited = append(bd.counts.inherited, t.id)
	}
}

func (t *task) latestFailedAttempt() []step.FailedAttempt {
	if t.run == nil || len(t.run.Failed) == 0 || t.run.Failed[len(t.run.Failed)-1].Number != t.failed {
		return nil
	}
	return t.run.Failed[len(t.run.Failed)-1:]
}

// Retrying returns the unfinished steps of a build that have had a failed attempt. It is for a build that is ending.
func (bd *board) Retrying(buildID string) (steps []step.ID) {
	if b := bd.builds[buildID]; b != nil && len(bd.counts.of) > 0 {
		for _, t := range b.allTasks() {
			if t.state != ended && t.failed > 0 {
				steps = append(steps, t.id)
			}
		}
	}
	return steps
}

func (bd *board) proposeCounts(id step.ID) (proposal uint64) {
	c := bd.counts.of[id]
	if late := bd.takeover.failures[taskKey{id: id}]; late.Failure != nil && c.isZero() {
		c.latest = []step.FailedAttempt{late.AsAttempt()} // an inherited build may yet ask for another attempt
	}
	row := &wire.StepStopped{
		Id: id[:], Times: uint32(c.stops), FailedRuns: uint32(c.failed), HandBacks: uint32(c.handBacks),
		FailedOn: c.failedOn, Route: uint64(c.route),
		FailedAttempts: wire.FromFailedAttempts(c.latest),
	}
	bd.propose(&wire.Fact{Proposal: bd.nextSerial(), Kind: &wire.Fact_StepStopped{StepStopped: row}})
	return bd.serial
}

// StopRecorded tells of an applied StepStopped fact.
func (bd *board) StopRecorded(fact *wire.Fact) {
	a := bd.counts.unrecorded[fact.GetProposal()]
	delete(bd.counts.unrecorded, fact.GetProposal())
	switch {
	case a == nil:
	case a.stopping:
		if a.stopping = false; a.builder.Work.attempts[a.name] == a {
			bd.abort(a)
		}
	default:
		bd.counts.recorded = append(bd.counts.recorded, a)
		bd.settleFailures()
	}
}

func (bd *board) forgetCounts(id step.ID) {
	if _, kept := bd.counts.of[id]; kept {
		delete(bd.counts.of, id)
		bd.proposeCounts(id)
	}
}

// forgetUnwantedCounts is for when every inherited build has stated its wants.
func (bd *board) forgetUnwantedCounts() {
	if len(bd.counts.inherited) == 0 {
		return
	}
	wanted := map[step.ID]bool{}
	for key := range bd.tasks.others {
		wanted[key.id] = true
	}
	for _, id := range bd.counts.inherited {
		wanted[id] = wanted[id] || bd.tasks.get(taskKey{id: id}) != nil
	}
	for _, id := range slices.DeleteFunc(bd.counts.inherited, func(id step.ID) bool { return wanted[id] }) {
		bd.forgetCounts(id)
	}
	bd.counts.inherited = nil
}
