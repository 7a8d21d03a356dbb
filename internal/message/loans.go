package message

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Loans go from one cell to another, so that a step can run on a builder that is not its home cell's. Two cells have
// one stream, on which each is both a home and a lender. The parts take effect in the order of the fields.
//
// The lender gives only room on a builder, and passes messages on. The home cell writes the lease, and keeps the step's
// waiters, its counts and its result. A loan has the name of that lease from the start.
type Loans struct {
	// RollCall comes once on each stream: a builder has reached this cell, so those of the others have had their chance.
	RollCall bool
	Census   *Census // nil if it is as before. The first comes with the greeting

	Holdings *Holdings // nil if they are as before
	Lateness *Lateness // once a second, even if no run is late

	// From a home cell:
	Requests   []LoanRequest
	Returned   []*wire.LeaseName // no lease will follow for these, even if they were granted
	ToBuilders []ToBuilder
	// Claims say anew what a granted loan is for: after it was restated, and when it has come to run for another build.
	Claims  []LoanRequest
	Refuted []string // builders on which a step has failed that has then passed on another
	// Audits are for the other cell to run as its own, since no builder here could check the entry's maker.
	Audits []Audits

	// From a lender:
	Offers       *Offers           // nil if they are as before
	Queued       []*wire.LeaseName // these wait in its line
	Declined     []*wire.LeaseName
	Grants       []Grant
	FromBuilders []FromBuilder
	Overdue      []OnBuilder // these should get a backup
	Stopped      []OnBuilder // their room has gone to other steps, so the home cell must stop them
	Lost         []LostLoan
	// Greeted comes once on each stream: by now its builders have restated all the leases that they have of this home.
	Greeted bool
}

// Lateness lists a cell's runs that have taken over twice their usual time. The other cells need it in order to tell a
// slow builder from a command that has become slow everywhere.
type Lateness struct {
	Runs    []LateRun     // for each command, the latest run on each builder
	Overrun time.Duration // the most that a run has lately lost while its builder's processors were full
}

// A LateRun has yet to end.
type LateRun struct {
	Key  uint64 // of its step's name and command, as the dispatcher's table of past runs has it
	Took time.Duration
}

// Holdings say who has a cell's slots, so that fair shares can be judged for the whole farm.
type Holdings struct {
	Pools       []PoolHoldings
	Unstoppable []UnstoppableHolding
}

// An UnstoppableHolding is a step that has had all its stops, and whose home is this cell.
type UnstoppableHolding struct {
	Platform string
	Image    content.Digest
	User     string // against whose allowance it counts
	Slots    int
	Ticket   uint64 // higher than all of which its cell had heard
	Priority wire.Priority
	Raised   bool // a lower priority has waited for it too
	Placed   bool // it runs, or has left the line for some builder
}

// PoolHoldings are those of one pool.
type PoolHoldings struct {
	Platform string
	Image    content.Digest
	Users    []Holding // also those who only wait
	Hungry   bool      // some user waits here, and holds no slot in any cell
	Starved  []string  // the builds that may take slots from those beyond a fair share
}

// A Holding is one user's busy slots.
type Holding struct {
	User  string
	Slots int
}

// A LoanRequest asks for a place in the lender's line, as if the build had wanted the step there.
type LoanRequest struct {
	Name        *wire.LeaseName
	Task        *step.Task // nil only in a claim for a step that no build has asked for yet
	Remaining   time.Duration
	Build, User string
	Priority    wire.Priority
	Terms       LoanTerms
	Stops       int  // that the step has had
	NoBackup    bool // it has had its one, or gets none

	Memory, Disk int64    // that it needs
	Guess        int64    // of its memory, to be set aside as far as a builder has that
	Alone        bool     // it is to have a builder to itself
	Avoid        []string // builders that have lost an attempt, once for each
	FailedOn     []string // builders on which it has failed
}

// LoanTerms say when a request is to be declined, besides when no builder is large enough.
type LoanTerms uint8

const (
	// InLine never is.
	InLine LoanTerms = iota
	// ForShare is declined if its user has steps of the lender's own in line, and so gets a fair share there anyway.
	ForShare
	// ForRetry is declined unless the step has yet to be tried on one of the builders.
	ForRetry
	// ForBackup is declined unless such a builder is sound, and has room at once.
	ForBackup
	// ForStarved never is. Its user has long waited without a slot, so steps beyond a fair share are stopped for it.
	ForStarved
)

// OnBuilder names a lease.
type OnBuilder struct {
	Name    *wire.LeaseName
	Builder string
}

// A Grant is room on a builder. It is kept until the lease has ended, or the loan is returned.
type Grant struct {
	Name    *wire.LeaseName
	Builder string
	State   *wire.BuilderState
	Slots   int
	Memory  int64
}

// ToBuilder is a home cell's message about its leases on one builder.
type ToBuilder struct {
	Builder string
	Message *wire.LeaderMessage
}

// FromBuilder is the part of a builder's message that is about a home cell's leases.
type FromBuilder struct {
	Builder string
	Message *wire.BuilderMessage
	Hello   bool // it was the first of the builder's stream
	Doubted bool // the builder was starved under these runs, so a failure may be the farm's
}

// A LostLoan is one that its builder will not see through.
type LostLoan struct {
	OnBuilder
	Counts bool // the builder had the lease, or has died
}
