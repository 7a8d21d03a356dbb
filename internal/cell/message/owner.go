package message

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Requests go from an owner to a cell. Their parts take effect in the order of the fields.
//
// A new stream begins with nothing, so the owner states again all that it still waits for.
type Requests struct {
	Seen
	Builds      []BuildUpdate
	Invocations []InvocationUpdate
	Guesses     []GuessUpdate
	Audits      []Audits
	Questions   []Numbered[BuildQuestion]
}

// A BuildUpdate is the news of a build in the ledger. From the first on, the stream gets that build's answers.
type BuildUpdate struct {
	Build string
	// Restating says that the build may repeat wants from now on, since it is evaluated anew.
	Restating bool
	Wants     []step.Want
	Upcoming  []step.Upcoming
	Rest      Rest
}

// Rest says whether a build has more to state. A cell spares the steps that it has found running, or that a superseded
// build has left, until the builds that may want them have come to rest.
type Rest uint8

const (
	// Working says nothing.
	Working Rest = iota
	// HeldBack means that the build has long lacked the room to state more, and is not to be waited for.
	HeldBack
	// Rested means that it has asked for all that it waits for.
	Rested
)

// An InvocationUpdate is the news of one run of a tool such as Bazel, of which the ledger knows nothing.
// The cell knows it from its first update until it has ended, or the stream has.
type InvocationUpdate struct {
	ID         string // unlike that of any build
	User, Name string
	Want       *step.Task // or nil
	Resumed    bool       // an earlier epoch may have had that want
	Withdrawn  []step.ID  // those of them that still wait get an empty answer
	Ended      bool
}

// A GuessUpdate is the news of a guess at a generator's recipe. It too ends with the stream.
type GuessUpdate struct {
	Guess uint64 // the owner's number for it
	User  string
	Wants []step.Want
	Ended bool
}

// Audits are reruns for spare slots, which no build waits for.
type Audits struct {
	Offered []step.Audit
	Expires content.Period
}

// Answers go from a cell to an owner. Their parts take effect in the order of the fields.
type Answers struct {
	Seen
	Deliveries []Delivery
	Guessed    []GuessDelivery
	Replies    []Numbered[BuildReply]
}

// A Delivery answers some wants of a build or an invocation. Builds share the answers, but the slice is the owner's.
type Delivery struct {
	Build   string
	Answers []*step.Answer
}

// A GuessDelivery answers some wants of a guess.
type GuessDelivery struct {
	Guess   uint64
	Answers []*step.Answer
}

// A BuildQuestion asks a cell about its part of a build.
type BuildQuestion struct {
	Build string
	Topic BuildTopic
	Step  step.ID // for Location

	// For Excerpt:
	Builder string
	Lease   *wire.LeaseName
	Offset  int64
}

// A BuildTopic says which fields of a BuildReply are asked for.
type BuildTopic uint8

const (
	// Nothing is answered, like any topic, once the cell has dealt with all that came before it.
	Nothing BuildTopic = iota
	// Counts asks for Running and Storing.
	Counts
	// Steps asks for those and Steps.
	Steps
	// Obstacles asks for those and Obstacles.
	Obstacles
	// Account asks, once, for the Steps, Timing and Chain with which a build has just ended.
	Account
	// Location asks for the Builder and Lease of a step that is running.
	Location
	// Excerpt has the cell ask a builder what a step has printed. Without an answer in time, the reply is empty.
	Excerpt
)

// A BuildReply answers a BuildQuestion. That of a cell which knows nothing of the build is empty.
type BuildReply struct {
	Running   int       // steps on builders
	Storing   int       // those of them that have left their slots
	Steps     []Running // those steps; each cell's oldest first
	Obstacles []*wire.Wait

	Timing *wire.Timing  // where builders spent their time on the steps that ran at its turn
	Chain  time.Duration // the longest sum of run times over steps of which each was wanted after the last had ended

	Builder string
	Lease   *wire.LeaseName
	Excerpt *wire.LogExcerpt
}

// Add takes in another cell's reply to the same question. A chain that crosses cells counts only in part.
func (r *BuildReply) Add(other BuildReply) {
	r.Running, r.Storing = r.Running+other.Running, r.Storing+other.Storing
	r.Steps, r.Obstacles = append(r.Steps, other.Steps...), append(r.Obstacles, other.Obstacles...)
	if r.Chain = max(r.Chain, other.Chain); r.Timing == nil {
		r.Timing = other.Timing
	} else if other.Timing != nil {
		r.Timing.Add(other.Timing)
	}
	if other.Lease != nil {
		r.Builder, r.Lease = other.Builder, other.Lease
	}
	if other.Excerpt != nil {
		r.Excerpt = other.Excerpt
	}
}

// A Running step is on a builder.
type Running struct {
	ID      step.ID
	Name    string // in the first build that wanted it
	Run     step.Run
	Storing bool
	Overdue string // the builder of its first run, while that has a backup
}
