package cell

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file follows the builds of the ledger, from their acceptance to their end.

// accountsLast is how long, at least, the account of an ended build waits for questions. Its owner asks at once, so
// this need only cover an owner whose copy of the ledger lags.
const accountsLast = 10 * time.Second

// A build is an unfinished build of the ledger, or an invocation.
type build struct {
	id     string
	record *wire.Build // nil for an invocation
	// Any number of owners may speak for it, since the last may not yet know that it has moved. All get its answers.
	owners []*Owner
	// unclaimed has the successes that came while it had no owner, for the next. They are at most its wants.
	unclaimed []*step.Answer
	// failed has the failures that it was given, in any epoch. If one is lost on the way, the step must not run again.
	failed   map[step.ID]*step.Answer
	observed message.Observations
	// An inherited build's wants are pending until it comes to rest. They are held back if that was for lack of room.
	wantsPending, wantsHeldBack bool
}

// A group is the builds of one user that supersede each other.
type group struct{ user, name string }

func groupOf(record *wire.Build) group {
	return group{string(record.GetRequest().GetUser()), string(record.GetRequest().GetSupersede())}
}

type builds struct {
	byID                        map[string]*build
	latest                      map[group]*build
	wantsPending, wantsHeldBack int                      // how many builds' are
	accounts                    map[string]account       // of ended builds, each for accountsLast
	deserted                    map[*build]time.Duration // invocations without an owner, and for how long
}

type account struct {
	message.BuildReply
	ended time.Duration // when its build did
}

func newBuilds() builds {
	return builds{
		byID: map[string]*build{}, latest: map[group]*build{}, accounts: map[string]account{},
		deserted: map[*build]time.Duration{},
	}
}

// inherit takes on the builds that were accepted before the epoch, the oldest first.
func (c *Cell) inherit(records []*wire.Build) {
	told := message.ToldFailures{}
	for _, record := range records {
		b := c.admit(record, true)
		b.wantsPending = true
		c.builds.wantsPending++
		for _, answer := range told.Of(record) {
			b.noteFailure(answer)
		}
	}
	c.dispatcher.SetWantsPending(c.builds.wantsPending > 0)
}

func (c *Cell) admit(record *wire.Build, inherited bool) *build {
	id, request := record.GetId(), record.GetRequest()
	if b := c.builds.byID[id]; b != nil { // it was applied while the epoch began
		return b
	}
	b := &build{id: id, record: record}
	c.builds.byID[id] = b
	c.dispatcher.AddBuild(id, string(request.GetUser()), request.GetPriority(), inherited)
	c.dispatcher.Backdate(id, state.BackdateOf(record))
	if request.GetCanary() {
		c.dispatcher.MarkCanary(id)
	}
	if g := groupOf(record); g.name != "" {
		if earlier := c.builds.latest[g]; earlier != nil { // the leader will end it
			c.dispatcher.Supersede(earlier.id, id)
		}
		c.builds.latest[g] = b
	}
	return b
}

func (c *Cell) retire(id string) {
	b := c.builds.byID[id]
	if b == nil { // it ended while the epoch began
		return
	}
	c.builds.accounts[id] = account{ended: c.now, BuildReply: message.BuildReply{
		Steps: c.dispatcher.OnBuilders(id), Timing: proto.CloneOf(c.dispatcher.Timing(id)),
		Retrying: c.dispatcher.Retrying(id), Unsure: b.wantsPending || c.mayYetLocate(id),
	}}
	if g := groupOf(b.record); c.builds.latest[g] == b {
		delete(c.builds.latest, g)
	}
	c.drop(b)
}

func (c *Cell) drop(b *build) {
	c.builds.wantsArrived(b)
	delete(c.builds.byID, b.id)
	delete(c.builds.deserted, b)
	c.dispatcher.DropBuild(b.id)
}

func (c *Cell) expireAccounts() {
	if c.now%accountsLast == 0 {
		maps.DeleteFunc(c.builds.accounts, func(_ string, a account) bool { return c.now-a.ended >= accountsLast })
	}
}

func (all *builds) wantsArrived(b *build) {
	if b.wantsPending {
		b.wantsPending = false
		all.wantsPending--
	}
	if b.wantsHeldBack {
		b.wantsHeldBack = false
		all.wantsHeldBack--
	}
}

func (c *Cell) rest(b *build, rest message.Rest) {
	if rest == message.Working {
		return
	}
	awaited := b.wantsPending || b.wantsHeldBack
	c.builds.wantsArrived(b)
	c.dispatcher.Rested(b.id)
	if rest == message.Rested {
		c.dispatcher.Stated(b.id)
	} else if awaited {
		b.wantsHeldBack = true
		c.builds.wantsHeldBack++
	}
}

func (b *build) noteFailure(answer *step.Answer) {
	if b.failed == nil {
		b.failed = map[step.ID]*step.Answer{}
	}
	b.failed[answer.ID] = b.observed.Trim(answer)
}

// keepsFailure is dispatcher.Config.KeepsFailure. The failure of a rerun for lost bytes is excused if they come back.
func (c *Cell) keepsFailure(id string, rerun bool) bool {
	b := c.builds.byID[id]
	return b != nil && b.record != nil && (!rerun || b.record.GetRequest().GetCheck())
}
