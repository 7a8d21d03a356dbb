package shard

import (
	"hash/fnv"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Handle names a build on a stream. It is the ledger index of the build's acceptance.
type Handle = uint64

// A Mark names a build in a scheduler's record of its deaths, which may outlast the ledger's history.
type Mark = uint64

// MarkOf returns a build's.
func MarkOf(record *wire.Build) Mark {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(record.GetId()))
	return hash.Sum64() ^ record.GetAcceptedIndex()<<32
}

// InTurn is noted beside the mark of a build that is at work while it is accused.
const InTurn Mark = 0

// NoteAtWork tells atWork, which may be nil, of a build.
func NoteAtWork(atWork func(Mark), mark, accused Mark) {
	if atWork == nil {
		return
	}
	if atWork(mark); mark == accused {
		atWork(InTurn)
	}
}

// Orders go from the leader to a Shard, through the owner of its builds, which adds orders of its own.
// Their parts take effect in the order of the fields.
type Orders struct {
	// Cells and Ended are for the owner. Cells, unless it is nil, says where those are from now on.
	Cells *wire.CellMap
	Ended []Handle
	// Reset says that the Shard has relied on a receipt that no longer counted.
	Reset bool
	// Verified is the serial of a Report whose receipts were sound.
	Verified uint64
	// Taken counts the wants in the Reports that the cells have dealt with since the owner last said so.
	Taken int
	// Allowance, unless it is 0, is how much of the cells' memory the Shard's wants may take from now on.
	Allowance int64
	// Accused, in all Orders, is the build that has just had its turn in a trial, or 0.
	Accused Mark
	// Applied is a ledger index by which all that the Deliveries tell of had been applied. The leader's is that of
	// the last fact that it has acted on.
	Applied uint64
	Dropped []Handle
	// Assigned holds builds to evaluate. One that the Shard has already may have other images now.
	Assigned   []*wire.Build
	Deliveries []Delivery
	Previews   []Preview // never encoded, like Restate
	// Restate, if set, has all builds state again those of their wants that it chooses. It is never encoded, since
	// a Shard is in the same process as its owner.
	Restate func(*step.Task) bool
}

// A Preview is for one build.
type Preview struct {
	Build Handle
	step.Preview
}

// A Delivery answers some wants of one build.
type Delivery struct {
	Build   Handle
	Answers []*step.Answer
}

// A Report goes from a Shard to its owner, whenever there is news and at every tick. The owner's go on to the leader.
type Report struct {
	Serial  uint64
	Holding []Handle // in a stream's first: the builds that it has from earlier streams
	Deaths  [][]Mark // in a stream's first: see Config
	Load    Load
	// Receipts are all that evaluations have relied on since the last that were verified. They come with every result.
	Receipts []content.Receipt
	// Stamped has the highest tally that they have ever relied on, of each cache node. It comes with them.
	Stamped []content.Receipt
	// Released has the tasks that all builds stopped wanting at some time since the last Report. Only encoders need it.
	Released       []*step.Task
	ReleasedGroups []*step.Group // likewise
	Updates        []Update
}

// Load is what the leader needs in order to choose among evaluators.
type Load struct {
	Applied    uint64 // the last fact in its copy of the ledger
	Orders     uint64 // how many it has received on this stream
	Processors int
	Busy       int     // builds that wait neither for a builder nor for each other
	Queued     int     // those of them that wait for a processor; only a leader of protocol 10 asks
	Stalled    int     // see Status
	Memory     float64 // the part of its budget that it could not free
	DeadCaches int     // cache nodes that do not answer it
	StepsBytes int64   // the memory that its scheduler has for waiting steps, should it host cells; 0 from protocol 10
	// CellWait is how long the slowest cell has kept the owner waiting for a reply.
	// CellSilence is for how much of that some cell has sent it nothing at all.
	CellWait, CellSilence time.Duration
}

// An Update is the news of one build.
type Update struct {
	Build    Handle
	Status   Status
	Wants    []step.Want
	Groups   []step.GroupWant   // an Encoder turns them into Wants
	Upcoming []step.Upcoming    // never restated
	Moves    []*wire.RecordMove // likewise
	Result   *wire.BuildResult
	GaveUp   bool      // see evaluator.Result
	Lapsed   []step.ID // likewise; then there is no Result
	Audits   []step.Audit
	Error    string // why this scheduler could come to no result
	// Failed has the failures that the owner has passed on, each with the name that the build has for its step.
	Failed []*step.Failure
	// Ran has the steps that a success counts as having run, if ListsRan is set. They are never encoded.
	Ran      []step.Ran
	ListsRan bool
	// RanElsewhere has some of those before the end: see evaluator.Build. They are never encoded either.
	RanElsewhere []step.Ran
}

// CountWants includes the members of groups.
func (u *Update) CountWants() int { return len(u.Wants) + step.CountMembers(u.Groups) }

// Status is where an evaluation stands.
type Status struct {
	Progress   evaluator.Progress
	Activity   Activity
	Evaluating time.Duration // for which it has waited for no builder
	// Rested: it has gone as far as it would without a builder, at least once, and the leader has all its wants.
	Rested bool
	// Stalled: for a second, it has done little but wait for this scheduler's resources.
	Stalled bool
	// The owner adds how many Wants it has had, and the steps on builders, of which those that are Storing have left
	// their slots.
	Wants, Running, Storing int
}

// LacksRoom reports whether the build has more to state, and is waiting for memory on its evaluator or in a cell.
func (s Status) LacksRoom() bool {
	return !s.Rested && (s.Activity == Resting || s.Activity == AwaitingMemory || s.Activity == BehindOthers)
}

// An Activity is what an evaluation is doing.
type Activity uint32

// The activities. Those from AwaitingLedger on can stall a build.
const (
	Evaluating Activity = iota
	Resting             // it waits for builders
	Finished
	PausedForCache
	AwaitingLedger
	AwaitingMemory
	AwaitingProcessor
	ReadingCache
	WritingCache
	CheckingCache
	// BehindOthers is AwaitingMemory where only builders can make room. It is no sign of overload, and no stall.
	BehindOthers
)
