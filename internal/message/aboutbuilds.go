package message

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An Activity is what a build has on one cell's builders. Its owners get one at each tick at which that has changed.
type Activity struct {
	Build            string
	Running, Storing int // as in a BuildReply
	// Starts are those of a followed build's running steps that no earlier Activity has had. Builds share them.
	Starts []*step.Start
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
	// Steps asks for Running, Storing and Steps.
	Steps
	// Obstacles asks for those and Obstacles.
	Obstacles
	// Account asks for the Steps, Retrying, Unsure and Timing with which a build has just ended.
	Account
	// Location asks for the Builder and Lease of a step that is running.
	Location
	// Excerpt has the cell ask a builder what a step has printed. Without an answer in time, the reply is empty.
	// With a Step in place of a Lease, it asks for the end of that, even if the step has just been stopped.
	// With neither, it asks for which steps the builder has such an answer.
	Excerpt
)

// A BuildReply answers a BuildQuestion. That of a cell which knows nothing of the build is empty.
type BuildReply struct {
	Running   int       // steps on builders
	Storing   int       // those of them that have left their slots
	Steps     []Running // those steps; each cell's oldest first
	Obstacles []*wire.Wait

	Timing   *wire.Timing // where builders spent their time on the steps that ran at its turn
	Retrying []step.ID    // the unfinished steps that have had a failed attempt
	Unsure   bool         // the epoch is too new, or the build's end too long ago, for Steps and Retrying to have them all

	Builder string
	Lease   *wire.LeaseName
	Excerpt *wire.LogExcerpt
}

// Add takes in another cell's reply to the same question.
func (r *BuildReply) Add(other BuildReply) {
	r.Running, r.Storing = r.Running+other.Running, r.Storing+other.Storing
	r.Steps, r.Obstacles = append(r.Steps, other.Steps...), append(r.Obstacles, other.Obstacles...)
	r.Retrying, r.Unsure = append(r.Retrying, other.Retrying...), r.Unsure || other.Unsure
	if other.Timing != nil { // which the cell may give to others too
		r.Timing = cmp.Or(r.Timing, new(wire.Timing))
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
