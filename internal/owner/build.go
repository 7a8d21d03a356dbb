package owner

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cell/message"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// maxKeptFailureBytes bounds the messages of a build that the leader ends, or its result could be too large.
const maxKeptFailureBytes = 16 << 20

// A Build is what an Owner has of one build. Only its Recording may be used off the loop.
type Build struct {
	Recording *timeline.Recording

	owner    *Owner
	id       string
	deliver  func([]*step.Answer)
	wants    int // in its Recording
	observed message.Observations
	failures []*step.Answer // for each new evaluator, or the step would run again

	lacksRoom bool
	heldBack  time.Duration // in all, for lack of room, since a cell last had to hear of it

	account     *message.BuildReply // nil until it has ended, and the cells have told of that
	wantAccount []func(message.BuildReply)
}

// Begin takes on a build, with the failures that it has had so far. Its further answers go to deliver.
func (o *Owner) Begin(record *wire.Build, failures []*step.Answer, deliver func([]*step.Answer)) *Build {
	b := &Build{
		Recording: timeline.NewRecording(time.UnixMicro(record.GetAccepted())),
		owner:     o, id: record.GetId(), deliver: deliver, failures: failures,
	}
	o.builds[b.id] = b
	return b
}

// End says that the ledger has the build's end. The cells hear of that from the ledger. Answers that they had sent by
// then are still recorded.
func (b *Build) End() {
	o := b.owner
	o.recorded, b.lacksRoom = o.recorded-b.wants, false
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

// Account replies once the build has ended, with what the cells had of it then.
func (b *Build) Account(reply func(message.BuildReply)) {
	if b.account != nil {
		reply(*b.account)
	} else {
		b.wantAccount = append(b.wantAccount, reply)
	}
}

// Failures returns the answers by which its steps have failed so far. They may be read off the loop.
func (b *Build) Failures() []*step.Answer { return slices.Clip(b.failures) }

// NameFailures takes what Failures returned. It may be used off the loop.
func (b *Build) NameFailures(answers []*step.Answer) (failures []*step.Failure) {
	names := map[step.ID][]byte{}
	for _, span := range b.Recording.Spans(nil) {
		if span.GetState() == wire.SpanFailed {
			names[wire.ToDigest(span.GetId())] = span.GetName()
		}
	}
	listed, bytes := map[step.ID]bool{}, 0
	for _, answer := range answers {
		if listed[answer.ID] {
			continue
		}
		failure := *answer.Failure // other builds may share it
		failure.ID, failure.Chain, failure.Observed = answer.ID, nil, nil
		if name, seen := names[answer.ID]; seen { // or else it failed under an earlier leader
			failure.Step = string(name)
		}
		failure.Message = step.Shorten(failure.Message, graph.MaxFailureText)
		if bytes += len(failure.Message); bytes > maxKeptFailureBytes || len(failures)+1 >= graph.MaxFailures {
			break
		}
		failures, listed[answer.ID] = append(failures, &failure), true
	}
	return failures
}
