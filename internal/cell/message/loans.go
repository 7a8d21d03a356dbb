package message

import (
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Loans go from one cell to another, so that a step can run on a builder that is not its home cell's. Two cells have
// one stream, on which each is both a home and a lender. The parts take effect in the order of the fields.
//
// The lender gives only room on a builder, and passes messages on. The home cell writes the lease, and keeps the step's
// waiters, its counts and its result. A loan has the name of that lease from the start.
type Loans struct {
	// From a home cell:
	Requests   []LoanRequest
	Returned   []*wire.LeaseName // no lease will follow for these, even if they were granted
	ToBuilders []ToBuilder

	// From a lender:
	Queued       []*wire.LeaseName // these wait in its line
	Declined     []*wire.LeaseName // it has no builder for these, or has none any longer
	Grants       []Grant
	FromBuilders []FromBuilder
	Lost         []LostLoan
	// Greeted comes once on each stream: by now its builders have restated all the leases that they have of this home.
	Greeted bool
}

// A LoanRequest asks for a place in the lender's line, as if the build had wanted the step there.
type LoanRequest struct {
	Name        *wire.LeaseName
	Task        *step.Task
	Remaining   time.Duration
	Build, User string
	Priority    wire.Priority

	Memory, Disk int64    // that it needs
	Guess        int64    // of its memory, to be set aside as far as a builder has that
	Alone        bool     // it is to have a builder to itself
	Avoid        []string // builders that have spoiled an attempt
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
}

// A LostLoan is one that its builder will not see through.
type LostLoan struct {
	Name    *wire.LeaseName
	Builder string
	Counts  bool // the builder had the lease, or has died
}
