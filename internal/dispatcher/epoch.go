package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An epoch is what all parts of a dispatcher share: the time, the builders, and the way out.
type epoch struct {
	Fleet *fleet.Fleet[builderWork, poolWork]

	config  Config
	peers   []*peer             // the other cells, beginning with the next number
	guests  map[string]*builder // that stand for their builders, by name; at most maxGuests
	now     time.Duration       // since the epoch began; it moves only at ticks
	serial  uint64              // numbers leases, proposals and turns
	effects Effects             // since the last Flush
	totals  struct{ backups, stops, guessed int64 }

	leaderless bool // no fact can be recorded for now
}

// SetLeaderless says that no fact can be recorded for now. No step is stopped then, since its builder would not hear.
func (ep *epoch) SetLeaderless(leaderless bool) { ep.leaderless = leaderless }

func (ep *epoch) nextSerial() uint64 {
	ep.serial++
	return ep.serial
}

func (ep *epoch) nextLeaseName() leaseName { return leaseName{ep.config.Epoch.Term, ep.nextSerial()} }

// propose gives the fact a number, unless it has one, by which the cell knows when it is applied.
func (ep *epoch) propose(fact *wire.Fact) {
	if fact.GetProposal() == 0 {
		fact.Proposal = ep.nextSerial()
	}
	ep.effects.Facts = append(ep.effects.Facts, fact)
}

// mayBeRecorded is false if the trace is known to have no entry for a step.
func (ep *epoch) mayBeRecorded(id step.ID) bool {
	entries, err := ep.config.Recorded([]step.ID{id}, 0)
	return err != nil || entries[0] != nil
}
