package owner

import (
	"time"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Build is what an Owner has of one build. Only its Recording may be used off the loop.
type Build struct {
	Recording *timeline.Recording

	owner    *Owner
	id       string
	deliver  func([]*step.Answer) // takes its answers to its evaluation
	preview  func(step.Preview)   // likewise, if set
	wants    int                  // in its Recording
	observed message.Observations
	over     bool // it has ended

	inCells  []Counts // by their numbers
	changed  func()   // if set, follows each change of those
	followed bool     // the cells are to tell of each of its steps that starts

	restedIn  []rested      // by the cells' numbers; nil when any may have missed something
	lacksRoom bool          // as in its last News
	heldBack  time.Duration // in all, for lack of room, since a cell last had to hear of it

	account     *message.BuildReply        // nil until it has ended, and the cells have told of that
	wantAccount []func(message.BuildReply) // those who wait for that account
}

// Begin takes on a build. Its answers go to deliver.
func (o *Owner) Begin(record *wire.Build, deliver func([]*step.Answer)) *Build {
	b := &Build{
		Recording: timeline.NewRecording(time.UnixMicro(record.GetAccepted())),
		owner:     o, id: record.GetId(), deliver: deliver,
	}
	b.Recording.ExcusesReruns = !record.GetRequest().GetCheck()
	o.builds[b.id] = b
	return b
}

// End says that the ledger has the build's end. The cells hear of that from the ledger. Answers that they had sent by
// then are still recorded.
func (b *Build) End() {
	o := b.owner
	o.recorded, b.lacksRoom, b.over = o.recorded-b.wants, false, true
	b.Ask(message.Account, func(account message.BuildReply) {
		if o.builds[b.id] == b {
			delete(o.builds, b.id)
		}
		for _, reply := range b.wantAccount {
			reply(account)
		}
		b.account, b.wantAccount = &account, nil
	})
}

// Ask is Owner.Ask for a topic that needs only the build.
func (b *Build) Ask(topic message.BuildTopic, reply func(message.BuildReply)) {
	b.owner.Ask(message.BuildQuestion{Build: b.id, Topic: topic}, reply)
}

// AskForLog asks a builder for the end of what a step has printed, even if that has just been stopped.
func (b *Build) AskForLog(builder string, id step.ID, reply func(message.BuildReply)) {
	b.owner.Ask(message.BuildQuestion{Topic: message.Excerpt, Builder: builder, Step: id}, reply)
}

// Account replies once the build has ended, with what the cells had of it then.
func (b *Build) Account(reply func(message.BuildReply)) {
	if b.account != nil {
		reply(*b.account)
	} else {
		b.wantAccount = append(b.wantAccount, reply)
	}
}

// HasEnded reports whether End has been called.
func (b *Build) HasEnded() bool { return b.over }
