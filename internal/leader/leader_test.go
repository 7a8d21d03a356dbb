package leader_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const processors = 8

// A term hosts a Leader and its cell. Its ledger commits at once, and its barriers pass when the test says so.
type term struct {
	*leader.Leader
	t        *testing.T
	ledger   *state.State
	wall     time.Time
	proposed []*wire.Fact
	barriers map[leader.Assurance][]func()
	peers    []*peer
	members  cluster.Members
	caches   *leader.CacheWatch
	elapsed  time.Duration
	pulses   bool // the other schedulers' processes speak
	begun    []leader.Appointment
	starting func() // if set, hears of each epoch
	cell     *cell.Cell
	inFlight []func() // messages between the cell and the leader
}

func newTerm(t *testing.T, ledger *state.State) *term {
	h := &term{t: t, ledger: ledger, barriers: map[leader.Assurance][]func(){}}
	h.caches = leader.NewCacheWatch(func() cluster.Members { return h.members }, func() {})
	h.Leader = leader.New(leader.Config{
		Name: "own", Term: 1, Ledger: ledger, StepsBytes: 1 << 30,
		Caches: h.caches, IsSilent: func(string) bool { return !h.pulses },
	}, h)
	h.Resume()
	h.Appoint(h.startCell)
	return h
}

func (h *term) Now() time.Time              { return h.wall }
func (h *term) Stopwatch() time.Duration    { return h.elapsed }
func (*term) Backlog() time.Duration        { return 0 }
func (*term) Began(*leader.Build)           {}
func (*term) Ended(*leader.Build)           {}
func (h *term) Propose(facts ...*wire.Fact) { h.proposed = append(h.proposed, facts...) }

func (h *term) Confirm(assurance leader.Assurance, done func()) {
	h.barriers[assurance] = append(h.barriers[assurance], done)
}

func (h *term) pass(assurance leader.Assurance) {
	waiting := h.barriers[assurance]
	delete(h.barriers, assurance)
	for _, done := range waiting {
		done()
	}
}

type stream[M any] struct {
	term    *term
	deliver func(M)
}

func (s *stream[M]) Send(message M) {
	s.term.inFlight = append(s.term.inFlight, func() { s.deliver(message) })
}

func (*stream[M]) HangUp() {}

func (h *term) startCell(appointment leader.Appointment) (leader.CellStream, owner.Stream) {
	epoch := appointment.Epoch
	if h.begun = append(h.begun, appointment); h.starting != nil {
		h.starting()
	}
	config := cell.Config{Epoch: epoch, Ledger: h.ledger, Caches: h.caches, Now: h.Now}
	reports := &stream[*message.Report]{h, func(report *message.Report) {
		h.Record(epoch, report.Facts)
		h.HearCell(epoch, report)
	}}
	c := cell.New(config, reports)
	requests := &stream[*message.Requests]{term: h}
	answers := &stream[*message.Answers]{h, func(answers *message.Answers) { h.Owner.Hear(requests, answers) }}
	requests.deliver = c.ConnectOwner(answers).Hear
	h.cell = c
	return &stream[*message.Orders]{h, func(orders *message.Orders) { c.HearLeader(reports, orders) }}, requests
}

// settle goes on until no message and no fact is on its way.
func (h *term) settle() {
	for more := true; more; {
		h.Flush()
		for _, p := range h.peers {
			p.owner.Flush()
		}
		more = h.cell.Flush() || len(h.inFlight)+len(h.proposed) > 0
		messages := h.inFlight
		h.inFlight = nil
		for _, deliver := range messages {
			deliver()
		}
		if facts := h.proposed; len(facts) > 0 {
			h.proposed = nil
			outcomes := statetest.Apply(h.t, h.ledger, 1, facts...)
			h.cell.Applied(outcomes)
			h.Applied(outcomes)
		}
	}
}

func (h *term) connectBuilder(name string, builder cell.BuilderStream, hello *wire.BuilderMessage) cell.Connection {
	connection, err := h.cell.ConnectBuilder(name, "", builder, hello)
	if err != nil {
		h.t.Fatal(err)
	}
	return connection
}

// wait lets time pass, in which every peer reports at each tick.
func (h *term) wait(duration time.Duration) {
	for range duration / leader.TickInterval {
		for _, p := range h.peers {
			p.owner.Tick()
			p.report(shard.Report{})
		}
		h.elapsed += leader.TickInterval
		h.Tick()
		h.cell.Tick()
		h.settle()
	}
}

func acceptance(id string) *wire.BuildAccepted {
	return &wire.BuildAccepted{Id: id, Request: &wire.BuildRequest{User: []byte("ada")}}
}

func (h *term) submit(id string) *leader.Build {
	h.Submit(acceptance(id), admission.Terms{}, func(leader.Submitted) {})
	h.settle()
	return h.Active(id)
}

// busy returns a term in which the leader has all the builds that it takes by choice, and one follower.
func busy(t *testing.T) (*term, *peer) {
	h := newTerm(t, statetest.New(t))
	h.connect("own")
	follower := h.connect("follower")
	h.expectAt(h.submit("first"), "own")
	h.expectAt(h.submit("second"), "own")
	return h, follower
}

func (h *term) expectAt(b *leader.Build, evaluator string) {
	if h.t.Helper(); b.Evaluator() != evaluator {
		h.t.Fatalf("build %s is with %q, want %q", b.Record.GetId(), b.Evaluator(), evaluator)
	}
}

// A peer is a scheduler's shard, which does only what the test says, behind a real owner.
type peer struct {
	term      *term
	evaluator *leader.Evaluator
	owner     *owner.ShardOwner
	orders    []*shard.Orders
	cut       bool   // from the cell
	lag       uint64 // of its ledger, in facts
	deaf      bool
	hungUp    bool
	fullness  float64 // its Load.Memory
	memory    int64   // for waiting steps
	dead      int     // cache nodes that it does not reach
}

func (h *term) connect(name string, holding ...shard.Handle) *peer {
	p := h.dial(name)
	p.report(shard.Report{Holding: holding})
	return p
}

// dial returns a peer that has yet to report.
func (h *term) dial(name string) *peer {
	p := &peer{term: h}
	p.owner = owner.NewShardOwner(owner.ShardConfig{
		ToLeader: func(report *shard.Report) { h.Report(p.evaluator, p, report) },
		ToShard:  func(orders *shard.Orders) { p.orders = append(p.orders, orders) },
		Now:      h.Now, Dial: p.dialCell,
	})
	p.evaluator, _ = h.ConnectEvaluator(name, p)
	h.peers = append(h.peers, p)
	return p
}

func (p *peer) dialCell(int, message.Post) owner.CellStream {
	requests := &stream[*message.Requests]{term: p.term}
	requests.deliver = p.term.cell.ConnectOwner(&stream[*message.Answers]{p.term, func(answers *message.Answers) {
		if !p.cut {
			p.owner.HearCell(requests, answers)
		}
	}}).Hear
	return requests
}

func (p *peer) HangUp() { p.hungUp = true }

func (p *peer) Send(orders *shard.Orders) {
	if !p.deaf {
		p.owner.HearLeader(orders)
	}
}

func (p *peer) report(report shard.Report) {
	report.Load = shard.Load{
		Applied: p.term.ledger.Position().Facts - p.lag, Orders: uint64(len(p.orders)),
		Processors: processors, DeadCaches: p.dead, StepsBytes: p.memory, Memory: p.fullness,
	}
	p.owner.HearShard(&report)
}

func (p *peer) tell(b *leader.Build, update shard.Update) {
	update.Build = b.Record.GetAcceptedIndex()
	p.report(shard.Report{Updates: []shard.Update{update}})
	p.term.settle()
}

func TestAnEvaluatorThatReportsButDoesNotHearLosesItsBuilds(t *testing.T) {
	for deaf, want := range map[bool]string{false: "follower", true: "own"} {
		h, follower := busy(t)
		follower.deaf = deaf
		b := h.submit("third")
		h.expectAt(b, "follower")
		h.wait(1500 * time.Millisecond)
		if h.expectAt(b, want); follower.hungUp != deaf {
			t.Errorf("deaf is %v, and hung up is %v", deaf, follower.hungUp)
		}
	}
}

func TestAnEvaluatorKeepsManyWantsForLonger(t *testing.T) {
	h, follower := busy(t)
	b, wants := h.submit("third"), make([]step.Want, 1_000_000)
	task := &step.Task{Command: (&step.Command{Run: []string{"true"}}).Encode()}
	for i := range wants {
		wants[i].Task = task
	}
	follower.tell(b, shard.Update{Wants: wants})
	follower.deaf = true
	h.submit("fourth")
	h.wait(2 * time.Second)
	h.expectAt(b, "follower")
	h.wait(2 * time.Second)
	h.expectAt(b, "own")
}

func TestAnEvaluatorThatLostItsBuildsIsTheLastChoiceForAWhile(t *testing.T) {
	h, follower := busy(t)
	follower.deaf = true
	h.submit("third")
	h.wait(1500 * time.Millisecond)
	h.connect("follower")
	h.wait(10 * time.Second)
	h.expectAt(h.submit("soon"), "own")
	h.wait(time.Minute)
	h.expectAt(h.submit("later"), "follower")
}

func TestAnEvaluatorThatLosesBuildsOnProbationGetsMoreTime(t *testing.T) {
	h, follower := busy(t)
	for round, patience := range []int{700, 700, 1400, 2800} {
		follower.deaf = true
		for i, at := 0, ""; at != "follower"; i++ { // it gets one once the leader has a line
			at = h.submit(fmt.Sprint(round, "/", i)).Evaluator()
		}
		h.wait(time.Duration(patience) * time.Millisecond)
		early := follower.hungUp
		if h.wait(time.Second); early || !follower.hungUp {
			t.Fatalf("round %d: dismissed after %d ms: %v; a second later: %v", round, patience, early, follower.hungUp)
		}
		follower = h.connect("follower")
		h.wait(3 * time.Second)
	}
}

func TestANewLeaderLeavesEachBuildWithOneThatHasIt(t *testing.T) {
	old, _ := busy(t)
	kept, ended := old.submit("kept").Record.GetAcceptedIndex(), old.submit("ended").Record.GetAcceptedIndex()
	old.Cancel("ended", "ada")
	old.settle()

	h := newTerm(t, old.ledger)
	h.connect("own")
	follower, late := h.connect("follower", kept, ended), h.connect("late", kept)
	h.settle()
	h.expectAt(h.Active("kept"), "follower")
	if got, want := fmt.Sprint(follower.orders[0].Dropped, late.orders[0].Dropped), fmt.Sprint([]uint64{ended}, []uint64{kept}); got != want {
		t.Errorf("dropped %s, want %s", got, want)
	}
	if h.Active("first").Evaluator() == "" {
		t.Error("a build of the last leader's own has no evaluator")
	}
}

func TestALeaderPassesOnALargeShard(t *testing.T) {
	h := newTerm(t, statetest.New(t))
	own := h.connect("own")
	resting := shard.Update{Status: shard.Status{Rested: true, Activity: shard.Resting}}
	var builds []*leader.Build
	for i := range 200 {
		builds = append(builds, h.submit(fmt.Sprint(i)))
		own.tell(builds[i], resting)
	}
	moved := func() []*leader.Build {
		return slices.DeleteFunc(slices.Clone(builds), func(b *leader.Build) bool { return b.Evaluator() != "follower" })
	}
	follower := h.connect("follower")
	if h.wait(time.Second); len(moved()) == 0 || len(moved()) >= processors {
		t.Fatalf("a follower with %d processors has %d builds to start", processors, len(moved()))
	}
	for range builds {
		for _, b := range moved() {
			follower.tell(b, resting)
		}
		h.wait(leader.TickInterval)
	}
	if len(moved()) < len(builds)/2 {
		t.Errorf("only %d builds have moved", len(moved()))
	}
	h.expectAt(builds[0], "own")
}

func TestABuildThatAFollowerCannotEvaluateFailsOnlyIfTheLeaderCannot(t *testing.T) {
	h, follower := busy(t)
	b, trouble := h.submit("third"), shard.Update{Error: errors.ErrUnsupported.Error()}
	follower.tell(b, trouble)
	h.expectAt(b, "own")
	if h.peers[0].tell(b, trouble); b.Record.GetResult().GetFailure() == nil {
		t.Error("the build has not failed")
	}
}

func TestAClientHearsOnlyOfWhatABarrierCovers(t *testing.T) {
	h, follower := busy(t)
	var told []string
	expect := func(want string) {
		if t.Helper(); fmt.Sprint(told) != want {
			t.Fatalf("told %v, want %s", told, want)
		}
	}
	h.Submit(acceptance("third"), admission.Terms{}, func(leader.Submitted) { told = append(told, "accepted") })
	h.settle()
	h.pass(leader.Durable)
	expect("[]")
	h.pass(leader.Witnessed)
	expect("[accepted]")

	h.Watch("third", func(leader.Ending) { told = append(told, "ended") })
	follower.tell(h.Active("third"), shard.Update{Result: &wire.BuildResult{}})
	h.pass(leader.Led)
	expect("[accepted]")
	h.pass(leader.Durable)
	expect("[accepted ended]")
}
