package owner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cell"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

var image = step.StampImage(content.Digest{})

// A farm joins real owners to real cells, each of which has one builder. Its ledger takes every fact at once.
type farm struct {
	t        *testing.T
	ledger   *state.State
	routes   route.Table
	epochs   uint64
	cells    []*hostedCell
	owners   []*hostedOwner
	inFlight []func()
}

// A lag keeps the ledger's facts from a cell or an owner.
type lag struct {
	lags    bool
	unheard []state.Outcome
}

func (l *lag) due() (outcomes []state.Outcome) {
	if !l.lags {
		outcomes, l.unheard = l.unheard, nil
	}
	return outcomes
}

type hostedCell struct {
	*cell.Cell
	lag
	builder *builder
}

type hostedOwner struct {
	*owner.Owner
	lag
	deaf    bool // the cells' messages to it are lost
	streams []*cell.Owner
	answers []*step.Answer
}

type builder struct {
	name             string
	connection       cell.Connection
	running, started []*wire.Lease
	aborts           int
	questions        []*wire.LogExcerpt
}

func (b *builder) HangUp() {}

func (b *builder) Send(message *wire.LeaderMessage) {
	b.running, b.started = append(b.running, message.GetLeases()...), append(b.started, message.GetLeases()...)
	b.aborts, b.questions = b.aborts+len(message.GetAborts()), append(b.questions, message.GetLogs()...)
}

func (b *builder) says() *wire.BuilderMessage {
	return &wire.BuilderMessage{State: &wire.BuilderState{Platform: step.DefaultPlatform, Image: image[:], Slots: 100}}
}

type stream[M any] struct {
	farm    *farm
	deliver func(M)
}

func (s *stream[M]) Send(message M) {
	s.farm.inFlight = append(s.farm.inFlight, func() { s.deliver(message) })
}

type soundCaches struct{}

func (soundCaches) Writable() bool { return true }
func (soundCaches) InDoubt() bool  { return false }

func newFarm(t *testing.T, cells int) *farm {
	f := &farm{t: t, ledger: statetest.New(t), routes: route.Even(cells)}
	for i := range cells {
		f.cells = append(f.cells, &hostedCell{builder: &builder{name: fmt.Sprint("builder-", i)}})
		f.startCell(i)
	}
	f.settle()
	return f
}

// startCell begins an epoch, to which the cell's builder and all owners connect.
func (f *farm) startCell(number int) {
	c, b := f.cells[number], f.cells[number].builder
	config := cell.Config{
		Epoch: message.Epoch{Term: 1, Number: f.epochs}, Ledger: f.ledger, Caches: soundCaches{}, Now: time.Now,
	}
	c.Cell = cell.New(config, &stream[*message.Report]{f, func(report *message.Report) { f.apply(report.Facts...) }})
	f.epochs++
	hello := b.says()
	hello.Running = b.running
	var err error
	if b.connection, err = c.ConnectBuilder(b.name, "", b, hello); err != nil {
		f.t.Fatal(err)
	}
	for _, o := range f.owners {
		f.connect(o, number)
	}
}

func (f *farm) addOwner() *hostedOwner {
	config := owner.Config{Routes: f.routes, Applied: f.ledger.Position().Facts, ActionsBytes: 1 << 30, Now: time.Now}
	o := &hostedOwner{Owner: owner.New(config), streams: make([]*cell.Owner, len(f.cells))}
	f.owners = append(f.owners, o)
	for number := range f.cells {
		f.connect(o, number)
	}
	return o
}

func (f *farm) connect(o *hostedOwner, number int) {
	requests := &stream[*message.Requests]{farm: f}
	o.streams[number] = f.cells[number].ConnectOwner(&stream[*message.Answers]{f, func(answers *message.Answers) {
		if !o.deaf {
			o.Hear(requests, answers)
		}
	}})
	requests.deliver = o.streams[number].Hear
	o.Connect(number, requests)
}

func (f *farm) kill(o *hostedOwner) {
	f.owners = slices.DeleteFunc(f.owners, func(other *hostedOwner) bool { return other == o })
	for number, c := range f.cells {
		c.DisconnectOwner(o.streams[number])
	}
	f.settle()
}

func (f *farm) apply(facts ...*wire.Fact) (outcomes []state.Outcome) {
	if len(facts) == 0 {
		return nil
	}
	outcomes = statetest.Apply(f.t, f.ledger, 1, facts...)
	for _, c := range f.cells {
		c.unheard = append(c.unheard, outcomes...)
	}
	for _, o := range f.owners {
		o.unheard = append(o.unheard, outcomes...)
	}
	return outcomes
}

// settle goes on until no message is on its way.
func (f *farm) settle() {
	for more := true; more; {
		more = false
		for _, o := range f.owners {
			if outcomes := o.due(); outcomes != nil {
				o.Applied(outcomes[len(outcomes)-1].Index)
			}
			o.Flush()
		}
		for _, c := range f.cells {
			c.Applied(c.due())
			more = c.Flush() || more
		}
		messages := f.inFlight
		f.inFlight, more = nil, more || len(messages) > 0
		for _, deliver := range messages {
			deliver()
		}
	}
}

func (f *farm) pass(duration time.Duration) {
	for range duration / cell.TickInterval {
		for _, c := range f.cells {
			c.HearBuilder(c.builder.connection, c.builder.says())
			c.Tick()
		}
		for _, o := range f.owners {
			o.Tick()
		}
		f.settle()
	}
}

func (f *farm) accept(id string) *wire.Build {
	accepted := &wire.BuildAccepted{Id: id, Request: &wire.BuildRequest{User: []byte("ada")}}
	return f.apply(&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: accepted}})[0].Build
}

func (o *hostedOwner) begin(record *wire.Build) *owner.Build {
	return o.Begin(record, func(answers []*step.Answer) { o.answers = append(o.answers, answers...) })
}

func (f *farm) want(b *owner.Build, steps int) {
	news := owner.News{Rested: true}
	for i := range steps {
		news.Wants = append(news.Wants, step.Want{Task: task(i)})
	}
	b.Update(news)
	f.settle()
}

func task(number int) *step.Task {
	run := []string{fmt.Sprint(number)}
	command := step.Command{Platform: step.DefaultPlatform, CPUs: 1, Timeout: time.Hour, Run: run}
	return &step.Task{ID: content.Sum(fmt.Append(nil, number)), Command: command.Encode(), Image: image}
}

// finish has each builder report on all that it runs.
func (f *farm) finish(failure *step.Failure) {
	for _, c := range f.cells {
		said := c.builder.says()
		for _, lease := range c.builder.running {
			report := &wire.Report{Lease: lease, Outcome: &wire.Report_Success{Success: new(wire.Success)}}
			if failure != nil {
				report.Outcome = &wire.Report_Failure{Failure: wire.FromFailure(failure)}
			}
			said.Reports = append(said.Reports, report)
		}
		c.builder.running = nil
		c.HearBuilder(c.builder.connection, said)
	}
	f.settle()
}

func (f *farm) wantStarts(want int) {
	f.t.Helper()
	starts := 0
	for _, c := range f.cells {
		starts += len(c.builder.started)
	}
	if starts != want {
		f.t.Fatalf("%d steps have started, want %d", starts, want)
	}
}

func (f *farm) wantAnswers(o *hostedOwner, entries, failures int) {
	f.t.Helper()
	for _, answer := range o.answers {
		if answer.Entry != nil {
			entries--
		} else {
			failures--
		}
	}
	if entries != 0 || failures != 0 {
		f.t.Fatalf("of the owner's %d answers, %d entries and %d others are missing", len(o.answers), entries, failures)
	}
}

func TestEachStepRunsOnceInItsCellAndQuestionsAreGathered(t *testing.T) {
	const steps = 60
	f := newFarm(t, 3)
	first, second := f.addOwner(), f.addOwner()
	b := first.begin(f.accept("first"))
	f.want(b, steps)
	f.want(second.begin(f.accept("second")), steps)
	f.wantStarts(steps)
	for number, c := range f.cells {
		for _, lease := range c.builder.started {
			if home := f.routes.Cell(&step.Task{Command: step.EncodedCommand(lease.GetCommand())}); home != number {
				t.Errorf("a step of cell %d runs in cell %d", home, number)
			}
		}
	}
	var replies []message.BuildReply
	b.Ask(message.Steps, func(reply message.BuildReply) { replies = append(replies, reply) })
	if f.settle(); len(replies) != 1 || replies[0].Running != steps || len(replies[0].Steps) != steps {
		t.Errorf("the question got the replies %+v", replies)
	}
	f.finish(nil)
	f.wantAnswers(first, steps, 0)
	f.wantAnswers(second, steps, 0)
}

func TestAWantWaitsForACellWhoseLedgerLacksItsBuild(t *testing.T) {
	f := newFarm(t, 1)
	o := f.addOwner()
	f.cells[0].lags = true
	f.want(o.begin(f.accept("build")), 1)
	f.cells[0].lags = false
	f.settle()
	f.wantStarts(1)
}

func TestAnAnswerWaitsForAnOwnerWhoseLedgerLacksItsEntry(t *testing.T) {
	f := newFarm(t, 1)
	o := f.addOwner()
	f.want(o.begin(f.accept("build")), 1)
	o.lags = true
	f.finish(nil)
	f.wantAnswers(o, 0, 0)
	o.lags = false
	f.settle()
	f.wantAnswers(o, 1, 0)
}

func TestABuildMovesToAnotherOwnerWhileItsStepsRunOn(t *testing.T) {
	for _, dies := range []bool{true, false} {
		f := newFarm(t, 1)
		old, next, record := f.addOwner(), f.addOwner(), f.accept("build")
		if f.want(old.begin(record), 3); dies {
			f.kill(old)
		}
		f.want(next.begin(record), 3)
		f.finish(nil)
		f.wantStarts(3)
		f.wantAnswers(next, 3, 0)
	}
}

func TestTheNextOwnerGetsWhatEndedMeanwhileBeforeItStatesAnyWant(t *testing.T) {
	f := newFarm(t, 2)
	old, record := f.addOwner(), f.accept("build")
	f.want(old.begin(record), 4)
	f.kill(old)
	f.finish(nil)
	next := f.addOwner()
	next.begin(record).Restate()
	f.settle()
	f.wantAnswers(next, 4, 0)
}

func TestAFailureThatNoOwnerHeardOfIsNotTriedAgain(t *testing.T) {
	for _, cellDiesToo := range []bool{false, true} {
		f := newFarm(t, 1)
		old, record := f.addOwner(), f.accept("build")
		f.want(old.begin(record), 1)
		f.kill(old)
		if f.finish(step.Fail(step.StepFailed, "exit 1")); cellDiesToo {
			f.startCell(0)
		}
		next := f.addOwner()
		f.want(next.begin(record), 1)
		f.wantStarts(1)
		f.wantAnswers(next, 0, 1)
	}
}

func TestActionsAndQuestionsOutlastAnEpoch(t *testing.T) {
	f := newFarm(t, 1)
	o, replied := f.addOwner(), false
	reply := func(answer *step.Answer) { o.answers = append(o.answers, answer) }
	o.WantAction(&owner.ActionCall{User: "ada", Invocation: "bazel", Task: task(0), Reply: reply})
	o.deaf = true
	o.WhenTaken(func() { replied = true })
	f.settle()
	o.deaf = false
	f.startCell(0)
	f.pass(time.Minute) // in which a step that nobody has claimed would be stopped
	f.finish(nil)
	f.wantStarts(1)
	if f.wantAnswers(o, 1, 0); !replied {
		t.Error("the question got no reply")
	}
}

// A builder may send on a new stream the answer to a question from the last.
func TestAnExcerptForAnEarlierEpochAnswersNoQuestion(t *testing.T) {
	f := newFarm(t, 1)
	o, b := f.addOwner(), f.cells[0].builder
	var printed []string
	ask := func() {
		o.Ask(message.BuildQuestion{Topic: message.Excerpt, Builder: b.name}, func(reply message.BuildReply) {
			printed = append(printed, string(reply.Excerpt.GetData()))
		})
		f.settle()
	}
	ask()
	f.pass(3 * time.Second) // so it gets no answer in time
	f.startCell(0)
	ask()
	for i, text := range []string{"old", "new"} {
		said := b.says()
		said.Logs = []*wire.LogExcerpt{{Question: b.questions[i].GetQuestion(), Data: []byte(text)}}
		f.cells[0].HearBuilder(b.connection, said)
	}
	if f.settle(); !slices.Equal(printed, []string{"", "new"}) {
		t.Errorf("the replies were %q", printed)
	}
}

func TestActionsEndWithTheirOwner(t *testing.T) {
	f := newFarm(t, 1)
	o := f.addOwner()
	o.WantAction(&owner.ActionCall{User: "ada", Invocation: "bazel", Task: task(0), Reply: func(*step.Answer) {}})
	o.NewGuess("ada", func([]*step.Answer) {}).Want([]step.Want{{Task: task(1)}})
	f.settle()
	f.wantStarts(2)
	if f.kill(o); f.cells[0].builder.aborts != 2 {
		t.Errorf("%d steps were stopped, want an action and a guess", f.cells[0].builder.aborts)
	}
}

func TestAnEndedBuildsAccountHasTheStepsThatItCutShort(t *testing.T) {
	f := newFarm(t, 2)
	b := f.addOwner().begin(f.accept("build"))
	f.want(b, 10)
	finished := &wire.BuildFinished{Id: "build", Result: new(wire.BuildResult)}
	f.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: finished}})
	b.End()
	cutShort := 0
	b.Account(func(account message.BuildReply) { cutShort = len(account.Steps) })
	if f.settle(); cutShort != 10 {
		t.Errorf("the account has %d steps, want 10", cutShort)
	}
}

func TestAStormOfWantsTakesSeveralTurnsOfTheCell(t *testing.T) {
	f := newFarm(t, 1)
	o := f.addOwner()
	b := o.begin(f.accept("build"))
	f.settle()
	for i := range 5000 {
		b.Update(owner.News{Wants: []step.Want{{Task: task(i)}}})
		o.Flush()
	}
	for _, deliver := range f.inFlight {
		deliver()
	}
	turns, c := 1, f.cells[0]
	for c.Flush() {
		turns++
	}
	if wants := c.TakeCounts().Wants; turns != 3 || wants != 5000 {
		t.Errorf("it took %d wants in %d turns", wants, turns)
	}
}

func TestCellsTellWhatABuildHasOnBuildersWithoutBeingAsked(t *testing.T) {
	const steps = 30
	f := newFarm(t, 3)
	b := f.addOwner().begin(f.accept("build"))
	f.want(b, steps)
	b.Follow()
	follower := b.Recording.Follow()
	expect := func(events int, counts owner.Counts) {
		t.Helper()
		f.pass(3 * cell.TickInterval)
		if got, _ := follower.Next(); len(got) != events || b.Counts() != counts {
			t.Fatalf("got %d events and %+v, want %d and %+v", len(got), b.Counts(), events, counts)
		}
	}
	expect(steps, owner.Counts{Running: steps})
	c := f.cells[1]
	said := c.builder.says()
	said.Storing = []*wire.LeaseName{c.builder.running[0].GetName()}
	c.HearBuilder(c.builder.connection, said)
	expect(0, owner.Counts{Running: steps, Storing: 1})
	b.Update(owner.News{Wants: []step.Want{{Task: task(steps)}}})
	expect(1, owner.Counts{Running: steps + 1, Storing: 1})
	f.finish(nil)
	expect(steps+1, owner.Counts{})
}

func TestACellHearsOfARestedBuildOnlyWhenSomethingHasChanged(t *testing.T) {
	f := newFarm(t, 2)
	o := f.addOwner()
	b, updates := o.begin(f.accept("build")), 0
	connect := func() {
		o.Connect(0, &stream[*message.Requests]{f, func(sent *message.Requests) { updates += len(sent.Builds) }})
	}
	rest := func(why string, left, want int) {
		t.Helper()
		updates = 0
		b.Update(owner.News{Rested: true, Left: left})
		if f.settle(); updates != want {
			t.Errorf("%s, the cell got %d updates", why, updates)
		}
	}
	connect()
	rest("at first", 1000, 1)
	rest("after one more answer", 999, 0)
	rest("after a hundred", 900, 1)
	connect()
	rest("on a new stream", 900, 1)
	b.Restate()
	f.settle()
	rest("for a new evaluation", 900, 1)
}
