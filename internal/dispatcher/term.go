package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A term is what all parts of a dispatcher share: the time, the builders, and the way out.
type term struct {
	Fleet *fleet.Fleet[builderWork, poolWork]

	config  Config
	peers   []*peer             // the other cells, beginning with the next number
	guests  map[string]*builder // that stand for their builders, by name; at most maxGuests
	now     time.Duration       // since the epoch began; it moves only at ticks
	serial  uint64              // numbers leases, proposals and turns
	effects Effects             // since the last Flush
	totals  struct{ backups, stops, guessed int64 }

	namesRoutes bool // the cluster's protocol lets tokens and facts carry routes
	routed      bool // every lease carries its route, so the farm may be divided
	leaderless  bool // no fact can be recorded for now
}

// SetLeaderless says that no fact can be recorded for now. No step is stopped then, since its builder would not hear.
func (tm *term) SetLeaderless(leaderless bool) { tm.leaderless = leaderless }

func (tm *term) nextSerial() uint64 {
	tm.serial++
	return tm.serial
}

func (tm *term) nextLeaseName() leaseName { return leaseName{tm.config.Epoch.Term, tm.nextSerial()} }

// propose gives the fact a number, unless it has one, by which the cell knows when it is applied.
func (tm *term) propose(fact *wire.Fact) {
	if fact.GetProposal() == 0 {
		fact.Proposal = tm.nextSerial()
	}
	tm.effects.Facts = append(tm.effects.Facts, fact)
}

// mayBeRecorded is false if the trace is known to have no entry for a step.
func (tm *term) mayBeRecorded(id step.ID) bool {
	entries, err := tm.config.Recorded([]step.ID{id}, 0)
	return err != nil || entries[0] != nil
}
