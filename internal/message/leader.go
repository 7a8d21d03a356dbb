package message

import (
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Orders go from the leader to a cell.
type Orders struct {
	Seen
	Posts     []Post // as in a Map, or nil if they are as before. They are for the cell's host
	Questions []Numbered[FarmQuestion]
	// Moves ask the cell to give builders to others. It may give another builder of the same size, or none.
	Moves []*wire.BuilderMove
}

// A Report goes from a cell to the leader. Its parts take effect in the order of the fields.
type Report struct {
	// Facts are to be proposed, in order. The leader adds their times. The cell hears of each from the ledger.
	Facts []*wire.Fact
	// Summary, unless it is nil, replaces the last. The first Report has one.
	Summary *Summary
	Replies []Numbered[FarmReply]
}

// A Summary is what the leader needs of a cell in order to admit builds, which therefore never waits for a cell.
// One comes at each tick, and whenever its word on images may have changed.
type Summary struct {
	Queues
	Running int // steps on builders
	// Ready says that the roll call has ended, in all cells.
	Ready bool
	Hot   []route.Key // the commands that have lately filled much of the cell

	// How well its host serves it:
	Applied   uint64   // the index of the last fact that it has heard of
	Peers     int      // the cells to which it has a stream
	Unheard   []string // the schedulers that do not answer its host
	CacheDown bool

	// ImagesSettled is false while a build that was accepted now would be tied to an image that is about to go.
	ImagesSettled bool
	// CanaryImages are those for a build that is to try a new release.
	CanaryImages []*wire.PlatformImage
}

// A FarmQuestion asks a cell about its builders or its queues.
type FarmQuestion struct {
	Topic          FarmTopic
	Change         *wire.ChangeRequest // for Change
	Builder, Group string              // for Name
}

// A FarmTopic says which fields of a FarmReply are asked for.
type FarmTopic uint8

const (
	// Builders asks for Builders.
	Builders FarmTopic = iota
	// Snapshot asks for Snapshot and Loads.
	Snapshot
	// Change has the cell make the next move in draining, undraining or removing a builder, and asks for Change.
	Change
	// Name asks for NameTaken.
	Name
)

// A FarmReply answers a FarmQuestion.
type FarmReply struct {
	Builders []*wire.NodeStatus    // that have not long been away
	Snapshot *wire.ClusterSnapshot // without its status
	Loads    []PlatformLoad        // from which SumReplies makes the Snapshot's platforms
	Change   BuilderChange
	// NameTaken says that a member of the group may not have that name, since a builder outside the group has it.
	NameTaken bool
}

// A BuilderChange says how far a change of a builder has come.
type BuilderChange struct {
	Known      bool   // the cell has a builder of that name
	Last       bool   // it is the last working one of its platform, so nothing was done
	WaitingFor string // or "" if the cell has done its part
}
