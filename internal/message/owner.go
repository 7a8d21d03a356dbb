package message

import (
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
	Followed    []string // builds whose Activity is to have their starts, for as long as they and the stream last
	Questions   []Numbered[BuildQuestion]
	// Released has tasks that no build wants any longer. Only an Encoder needs it.
	Released       []*step.Task
	ReleasedGroups []*step.Group // those that no build wants any longer
}

// A BuildUpdate is the news of a build in the ledger. From the first on, the stream gets that build's answers.
type BuildUpdate struct {
	Build string
	// Restating says that the build is evaluated anew. Only the cells of protocol 10 need that, to take repeated wants.
	Restating bool
	Wants     []step.Want
	Groups    []step.GroupWant
	Upcoming  []step.Upcoming
	Rest      Rest
	// Left, unless it is 0, is how many steps the build has yet to finish, in all cells.
	Left int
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
	Priority   wire.Priority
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
	Previews   []Preview
	Deliveries []Delivery
	Guessed    []GuessDelivery
	Activities []Activity
	Replies    []Numbered[BuildReply]
}

// A Preview is for a build that waits for its step.
type Preview struct {
	Build string
	step.Preview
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
