package shard

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A host runs no evaluation: the test speaks for each.
type host struct {
	*Shard
	t       testing.TB
	ledger  *state.State
	term    uint64
	stream  *stream
	started []*Evaluation
}

type stream struct{ hungUp bool }

func (*stream) Notify()   {}
func (s *stream) HangUp() { s.hungUp = true }

type idleTask struct{}

func (idleTask) Wake() {}
func (idleTask) Stop() {}

func (*host) Now() time.Time { return time.Time{} }

func (h *host) Start(e *Evaluation) Task {
	h.started = append(h.started, e)
	return idleTask{}
}

func newHost(t testing.TB) *host {
	h := &host{t: t, ledger: statetest.New(t)}
	h.Shard = New(Config{Ledger: h.ledger, Processors: 1, MemoBytes: 1 << 20, BuildsBytes: 1 << 30, MaxBuildBytes: 1 << 30}, h)
	h.elect()
	return h
}

// elect connects the leader of the next term, and returns the first Report.
func (h *host) elect() *Report {
	h.term++
	h.stream = &stream{}
	h.Connect(h.stream, h.term, h.ledger.Position().Facts)
	if h.Next(h.stream) != nil {
		h.t.Fatal("it spoke to a leader of whose term it has no entry")
	}
	statetest.Apply(h.t, h.ledger, h.term)
	return h.Next(h.stream)
}

func (h *host) accept(id string) *wire.Build {
	fact := &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: id, Request: &wire.BuildRequest{}}}}
	return statetest.Apply(h.t, h.ledger, h.term, fact)[0].Build
}

// begin starts a build that wants so many steps, of which the last is the most urgent.
func (h *host) begin(id string, steps int) (record *wire.Build, wants []step.Want) {
	record = h.accept(id)
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	for i := range steps {
		name := id + strconv.Itoa(i)
		wants = append(wants, step.Want{Task: &step.Task{ID: content.Sum([]byte(name)), Name: name}, Remaining: time.Duration(i) * time.Second})
	}
	(&world{e: h.started[len(h.started)-1]}).Want(slices.Clone(wants))
	return record, wants
}

// wanted takes all Reports, and returns the names of their wants.
func (h *host) wanted() (names []string) {
	for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
		for _, update := range report.Updates {
			for _, want := range update.Wants {
				names = append(names, want.Name)
			}
		}
	}
	return names
}

func TestABuildStartsOnlyOnceTheCopyHasItsAcceptance(t *testing.T) {
	h := newHost(t)
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{{Id: "early", AcceptedIndex: h.ledger.Position().Facts + 1}}})
	if len(h.started) != 0 {
		t.Fatal("it has started")
	}
	h.accept("early")
	if h.Applied(); len(h.started) != 1 {
		t.Fatal("it has not started")
	}
}

func TestANewLeaderHearsOfAllThatIsUnanswered(t *testing.T) {
	h := newHost(t)
	record, wants := h.begin("a", 3)
	h.wanted()
	h.Receive(h.stream, &Orders{Deliveries: []Delivery{{record.GetAcceptedIndex(), []*step.Answer{{ID: wants[1].ID, Failure: step.Fail(step.StepFailed, "no")}}}}})

	old := h.stream
	if holding := h.elect().Holding; !slices.Equal(holding, []Handle{record.GetAcceptedIndex()}) || !old.hungUp {
		t.Fatalf("it holds %v, and hung up is %v", holding, old.hungUp)
	}
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	if got := h.wanted(); !slices.Equal(got, []string{"a2", "a0"}) || len(h.started) != 1 {
		t.Errorf("it wants %v after %d evaluations", got, len(h.started))
	}
}

func TestOnlyTheChosenWantsAreStatedAgain(t *testing.T) {
	h := newHost(t)
	h.begin("a", 3)
	h.wanted()
	h.begin("unsent", 2)
	h.Receive(h.stream, &Orders{Restate: func(task *step.Task) bool { return strings.HasSuffix(task.Name, "1") }})
	if got := slices.Sorted(slices.Values(h.wanted())); !slices.Equal(got, []string{"a1", "unsent0", "unsent1"}) {
		t.Errorf("it wants %v", got)
	}
}

func TestANewLeaderHearsOfAResultAgain(t *testing.T) {
	h := newHost(t)
	record, _ := h.begin("a", 0)
	h.started[0].Finish(evaluator.Result{}, nil)
	for range 2 {
		if report := h.Next(h.stream); report == nil || len(report.Updates) != 1 || report.Updates[0].Result == nil {
			t.Fatalf("term %d heard %+v", h.term, report)
		}
		h.elect()
		h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	}
}

func TestADeposedLeaderIsNotHeeded(t *testing.T) {
	h := newHost(t)
	h.elect()
	deposed := &stream{}
	h.Connect(deposed, h.term-1, 0)
	h.Receive(deposed, &Orders{Assigned: []*wire.Build{h.accept("a")}})
	if !deposed.hungUp || h.stream.hungUp || len(h.started) != 0 {
		t.Errorf("hung up: %v and %v; %d builds started", deposed.hungUp, h.stream.hungUp, len(h.started))
	}
}

func TestReportsCountTheOrdersOfTheirStream(t *testing.T) {
	h := newHost(t)
	h.Receive(h.stream, &Orders{})
	h.Receive(h.stream, &Orders{})
	h.Tick(0)
	report, err := new(Decoder).Decode(new(Encoder).Encode(h.Next(h.stream)))
	if next := h.elect(); err != nil || report.Load.Orders != 2 || next.Load.Orders != 0 {
		t.Errorf("got %+v and then %+v: %v", report, next, err)
	}
}

func TestASmallBuildDoesNotWaitForALargeOnesWants(t *testing.T) {
	h := newHost(t)
	h.begin("large", 20*WantsPerReport)
	h.Next(h.stream)
	h.begin("small", 1)
	if got := h.wanted(); len(got) == 0 || got[0] != "small0" {
		t.Errorf("it came after %d others", slices.Index(got, "small0"))
	}
}

func TestTheBlackBoxHearsThatAnAccusedBuildIsAtWork(t *testing.T) {
	for _, accuses := range []bool{false, true} {
		h := newHost(t)
		var noted []Mark
		h.config.AtWork = func(mark Mark) { noted = append(noted, mark) }
		record := h.accept("a")
		orders := &Orders{Assigned: []*wire.Build{record}}
		if accuses {
			orders.Accused = MarkOf(record)
		}
		if h.Receive(h.stream, ToOrders(orders.Wire())); !slices.Contains(noted, MarkOf(record)) || slices.Contains(noted, InTurn) != accuses {
			t.Errorf("accused is %v, and it noted %v", accuses, noted)
		}
	}
}

func TestTheLeaderHearsThatAnEvaluationGaveUp(t *testing.T) {
	h := newHost(t)
	h.begin("a", 0)
	h.started[0].Finish(evaluator.Result{Failure: step.Fail(step.CacheUnavailable, "no progress"), GaveUp: true}, nil)
	if report, err := new(Decoder).Decode(new(Encoder).Encode(h.Next(h.stream))); err != nil || !report.Updates[0].GaveUp {
		t.Errorf("got %+v: %v", report, err)
	}
}

func TestAFailedStepIsNotWantedAgainAfterAnEviction(t *testing.T) {
	h := newHost(t)
	record, wants := h.begin("a", 1)
	h.wanted()
	failed := &step.Answer{ID: wants[0].ID, Failure: step.Fail(step.StepFailed, "no")}
	h.Receive(h.stream, &Orders{Deliveries: []Delivery{{record.GetAcceptedIndex(), []*step.Answer{failed}}}})
	for i := range 3 {
		if news, _ := h.takeNews(h.started[i], evaluator.Progress{}, true); !slices.Equal(news.Answers, []*step.Answer{failed}) {
			t.Fatalf("evaluation %d heard %v", i, news.Answers)
		}
		h.started[i].Finish(evaluator.Result{}, errNoRoom)
		if (&world{e: h.started[i+1]}).Want(slices.Clone(wants)); len(h.wanted()) > 0 {
			t.Fatalf("evaluation %d wants the step again", i+1)
		}
	}
}
