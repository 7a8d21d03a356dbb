package dispatcher_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A region is several cells, whose builders have the real table of leases. Each stream keeps its order, and has its
// own delays.
type region struct {
	t       testing.TB
	random  *rand.Rand
	now     time.Duration
	serial  uint64 // numbers epochs and connections
	cells   []*regionCell
	hands   []*hand
	pipes   []*pipe
	between map[[2]int]*pipe // from one cell to another
	trace   map[step.ID]*step.Entry
	images  []*wire.PlatformImage

	stops       bool // are expected, so a builder may hear of a lease just before it hears whose slot that takes
	runTime     time.Duration
	fails       func(name string, run int) bool                           // or nil
	takes       func(name string) time.Duration                           // in place of runTime, or nil
	carries     func(from *regionCell, to int, loans *message.Loans) bool // or nil if streams carry all
	smallMemory *hand                                                     // on which every step runs out of memory, or nil
	smallDisk   *hand                                                     // on which no step fits, or nil
	starts      map[string]int
	startsOn    []string // "step on builder", in order
}

// A regionCell has its own part of the ledger, and plays the owner of the builds that it is the home of.
type regionCell struct {
	*dispatcher.Dispatcher
	number   int
	roster   map[string]*wire.BuilderSeen
	stops    map[string]*wire.StepStopped
	ledger   *pipe
	builds   []*regionBuild
	restarts int // of builds, on another image
}

type regionBuild struct {
	id, user string
	priority wire.Priority
	wants    []step.Want // not yet answered
	answers  []*step.Answer
}

// A hand is a builder.
type hand struct {
	name        string
	slots       int
	cell        *regionCell
	table       *leases.Table
	dead        bool
	slowUploads bool
	awayUntil   time.Duration // it opens no stream before
	measure     int32         // the padding that it has been asked for
	connection  fleet.Connection
	up, down    *pipe // nil between streams
	running     map[leases.Name]*handRun
}

type handRun struct {
	lease *wire.Lease
	ends  time.Duration
}

type pipe struct{ queue []func() }

func (p *pipe) send(deliver func()) { p.queue = append(p.queue, deliver) }

// newRegion takes the slots of each cell's builders.
func newRegion(t testing.TB, seed uint64, slots ...[]int) *region {
	r := &region{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), between: map[[2]int]*pipe{}, trace: map[step.ID]*step.Entry{},
		runTime: 2 * time.Second, starts: map[string]int{},
	}
	for number, sizes := range slots {
		c := &regionCell{number: number, roster: map[string]*wire.BuilderSeen{}, stops: map[string]*wire.StepStopped{}}
		c.ledger, r.cells = r.newPipe(), append(r.cells, c)
		for _, size := range sizes {
			r.addHand(c, size)
		}
	}
	for _, c := range r.cells {
		r.begin(c)
	}
	r.pass(time.Second)
	return r
}

func (r *region) addHand(c *regionCell, slots int) *hand {
	h := &hand{name: fmt.Sprint("builder-", len(r.hands)), slots: slots, cell: c, running: map[leases.Name]*handRun{}}
	h.table = leases.NewTable(step.DefaultPlatform, slots, slots)
	h.table.SetImage(image[:])
	r.hands = append(r.hands, h)
	return h
}

func (r *region) newPipe() *pipe {
	r.pipes = append(r.pipes, new(pipe))
	return r.pipes[len(r.pipes)-1]
}

// cut loses all that is on its way.
func (r *region) cut(pipes ...*pipe) {
	r.pipes = slices.DeleteFunc(r.pipes, func(p *pipe) bool { return slices.Contains(pipes, p) })
}

// begin starts a cell's next epoch, once the ledger has the facts of the last.
func (r *region) begin(c *regionCell) {
	for len(c.ledger.queue) > 0 {
		r.deliver(c.ledger)
	}
	r.serial++
	c.Dispatcher = dispatcher.New(dispatcher.Config{
		Epoch: message.Epoch{Term: 1, Number: r.serial}, Cell: c.number, Routes: route.Even(len(r.cells)),
		LeaseKey: []byte("key"), FetchFrom: anyServer, Broken: func(err error) { r.t.Error(err) },
		Images: r.images, Roster: r.roster, Stops: slices.Collect(maps.Values(c.stops)),
		KeepsFailure: func(string, bool) bool { return false },
		Recorded: func(ids []step.ID, _ uint64) (entries []*step.Entry, _ error) {
			for _, id := range ids {
				entries = append(entries, r.trace[id])
			}
			return entries, nil
		},
	})
	for _, b := range c.builds {
		c.AddBuild(b.id, b.user, b.priority, true)
		c.Want(b.id, b.wants)
	}
	for _, h := range r.hands {
		if h.cell == c {
			r.hangUp(h)
		}
	}
	for _, other := range r.cells {
		if other != c && other.Dispatcher != nil {
			r.reconnect(c, other)
		}
	}
}

func (r *region) roster() (all []*wire.BuilderSeen) {
	for _, c := range r.cells {
		all = slices.AppendSeq(all, maps.Values(c.roster))
	}
	return all
}

func (r *region) reconnect(a, b *regionCell) {
	for _, ends := range [][2]*regionCell{{a, b}, {b, a}} {
		way := [2]int{ends[0].number, ends[1].number}
		r.cut(r.between[way])
		r.between[way] = r.newPipe()
		ends[0].ConnectPeer(ends[1].number)
	}
}

func (r *region) hangUp(h *hand) {
	r.cut(h.up, h.down)
	h.up, h.down = nil, nil
}

func (r *region) kill(h *hand) {
	h.cell.Fleet.Disconnect(h.connection)
	r.hangUp(h)
	h.dead, h.running = true, nil
}

func (r *region) submit(c *regionCell, id, user string, priority wire.Priority, wants ...step.Want) *regionBuild {
	b := &regionBuild{id: id, user: user, priority: priority, wants: slices.Clone(wants)}
	for i := range b.wants {
		b.wants[i] = r.homed(b.wants[i], c)
	}
	c.builds = append(c.builds, b)
	c.AddBuild(id, user, priority, false)
	c.Want(id, slices.Clone(b.wants))
	return b
}

// homed changes a step's command so that the step belongs to a cell.
func (r *region) homed(want step.Want, c *regionCell) step.Want {
	task := step.Task{ID: want.ID, Name: want.Name, Command: want.Command, Image: want.Image, Inputs: want.Inputs}
	command, _ := task.Command.Decode()
	for route.Even(len(r.cells)).Cell(&task) != c.number {
		command.Run = append(command.Run, "x")
		task.Command = command.Encode()
	}
	want.Task = &task
	return want
}

func (r *region) deliver(p *pipe) {
	deliver := p.queue[0]
	p.queue = p.queue[1:]
	deliver()
}

// pass gives each stream several chances in each tick, so most messages arrive within one.
func (r *region) pass(duration time.Duration) {
	for range duration / tick {
		r.now += tick
		for _, h := range r.hands {
			if !h.dead {
				r.work(h)
			}
		}
		for _, c := range r.cells {
			c.Tick(tick)
		}
		for range 4 {
			for _, p := range slices.Clone(r.pipes) {
				for len(p.queue) > 0 && slices.Contains(r.pipes, p) && r.random.IntN(3) > 0 {
					r.deliver(p)
				}
			}
			for _, c := range r.cells {
				r.flush(c)
			}
		}
	}
}

func (r *region) work(h *hand) {
	for _, name := range slices.SortedFunc(maps.Keys(h.running), func(a, b leases.Name) int {
		return int(a.Serial - b.Serial)
	}) {
		if run := h.running[name]; r.now >= run.ends {
			report, stepName := success(nil, "x"), string(run.lease.GetStepName())
			if r.fails != nil && r.fails(stepName, r.starts[stepName]) {
				report = failure(nil)
			}
			if h == r.smallMemory {
				report = failure(nil)
				report.OutOfMemory, report.PeakMemory = true, h.table.Memory
			}
			if h == r.smallDisk {
				report = failure(nil)
				report.SmallDisk = 1 << 20
			}
			h.table.Finish(name, report)
			delete(h.running, name)
		}
	}
	if h.up != nil {
		said := proto.CloneOf(h.table.Next())
		if h.slowUploads {
			said.State.Impairment, said.State.SlowUploads, said.State.Traffic = "slow", true, 1<<16
		}
		said.Padding, h.measure = make([]byte, h.measure), 0
		h.up.send(func() { h.cell.Receive(h.connection, said) })
		return
	} else if r.now < h.awayUntil {
		return
	}
	r.serial++
	h.up, h.down, h.connection = r.newPipe(), r.newPipe(), fleet.Connection(r.serial)
	h.table.Connect()
	h.cell.Connect(h.name, h.connection, proto.CloneOf(h.table.Next()))
}

func (r *region) obey(h *hand, orders *wire.LeaderMessage) {
	effects, used := h.table.Receive(orders), 0
	h.measure += orders.GetMeasure()
	for _, lease := range effects.Start {
		name := string(lease.GetStepName())
		r.starts[name]++
		r.startsOn = append(r.startsOn, name+" on "+h.name)
		takes := r.runTime
		if r.takes != nil {
			takes = r.takes(name)
		}
		h.running[leases.NameOf(lease.GetName())] = &handRun{lease, r.now + takes}
	}
	for _, name := range effects.Stop {
		h.table.Finish(name, leases.Fault(wire.Fault_CAUSE_ABORTED, ""))
		delete(h.running, name)
	}
	for _, run := range h.running {
		used += int(run.lease.GetSlots())
	}
	if used > h.slots && !r.stops {
		r.t.Fatalf("%s has %d slots, and steps for %d", h.name, h.slots, used)
	}
}

func (r *region) flush(c *regionCell) {
	effects := c.Flush()
	for _, h := range r.hands {
		for _, orders := range effects.Messages {
			if h.down != nil && orders.Connection == h.connection {
				h.down.send(func() { r.obey(h, orders.Body) })
			}
		}
		if slices.Contains(effects.HangUp, h.connection) {
			r.hangUp(h)
		}
	}
	for _, to := range effects.Loans {
		if r.carries != nil && !r.carries(c, to.Cell, to.Loans) {
			continue
		}
		r.between[[2]int{c.number, to.Cell}].send(func() { r.cells[to.Cell].HearPeer(c.number, to.Loans) })
	}
	for _, fact := range effects.Facts {
		c.ledger.send(func() { r.apply(c, fact) })
	}
	for _, delivery := range effects.Deliveries {
		b := c.builds[slices.IndexFunc(c.builds, func(b *regionBuild) bool { return b.id == delivery.Build })]
		for _, answer := range delivery.Answers {
			b.answers = append(b.answers, answer)
			b.wants = slices.DeleteFunc(b.wants, func(w step.Want) bool { return w.ID == answer.ID })
		}
	}
}

func (r *region) apply(c *regionCell, fact *wire.Fact) {
	switch kind := fact.GetKind().(type) {
	case *wire.Fact_BuilderSeen:
		c.roster[kind.BuilderSeen.GetName()] = kind.BuilderSeen
	case *wire.Fact_PlatformImage:
		r.images = []*wire.PlatformImage{kind.PlatformImage}
		for _, each := range r.cells {
			each.Fleet.ImageRecorded(kind.PlatformImage)
		}
	case *wire.Fact_StepStopped:
		c.stops[string(kind.StepStopped.GetId())] = kind.StepStopped
		c.StopRecorded(fact)
	case *wire.Fact_BuildRestarted:
		c.restarts++
	case *wire.Fact_StepSucceeded:
		entry := wire.ToEntry(kind.StepSucceeded.GetEntry())
		if r.trace[entry.ID] == nil {
			r.trace[entry.ID] = entry
		}
		c.Applied(fact, r.trace[entry.ID])
	}
}

// finish waits for all answers, and demands that no builder is left with a lease, or with room that is kept.
func (r *region) finish() {
	r.t.Helper()
	for deadline := r.now + 10*time.Minute; slices.ContainsFunc(r.cells, func(c *regionCell) bool {
		return slices.ContainsFunc(c.builds, func(b *regionBuild) bool { return len(b.wants) > 0 })
	}); r.pass(time.Second) {
		if r.now > deadline {
			r.t.Fatal("some step has no answer")
		}
	}
	r.pass(2 * time.Second)
	for _, h := range r.hands {
		if b := h.cell.Fleet.Named(h.name); !h.dead && (!h.table.Empty() || b.Used > 0) {
			r.t.Fatalf("%s has %d slots in use; its table is empty: %t", h.name, b.Used, h.table.Empty())
		}
	}
}

func (r *region) wantOutcome(b *regionBuild, want step.FailureName) {
	r.t.Helper()
	for _, answer := range b.answers {
		if got := answer.Failure; got == nil && (want != "" || answer.Entry == nil) || got != nil && got.Name != want {
			r.t.Fatalf("build %s got %+v, want %q", b.id, answer, want)
		}
	}
}

func (r *region) wantStarts(want ...string) {
	if r.t.Helper(); !slices.Equal(r.startsOn, want) {
		r.t.Fatalf("started %q, want %q", r.startsOn, want)
	}
}

func TestAStepThatFitsNoBuilderOfItsCellRunsOnAnothers(t *testing.T) {
	r := newRegion(t, 0, []int{1}, []int{2}, []int{4})
	b := r.submit(r.cells[0], "build", "ada", wire.Normal, wide("link", 4))
	r.finish()
	r.wantOutcome(b, "")
	r.wantStarts("link on builder-2")
	if answer := b.answers[0]; answer.Entry.Builder != "builder-2" || answer.Run.Builder != "builder-2" {
		t.Errorf("the result is of %q, and its run of %q", answer.Entry.Builder, answer.Run.Builder)
	}
	if len(r.cells[0].roster) != 1 {
		t.Errorf("the home cell has recorded the builders %v", r.cells[0].roster)
	}
}

func TestAStepLacksABuilderOnlyIfNoCellHasOne(t *testing.T) {
	r := newRegion(t, 0, nil, []int{2}, []int{1})
	r.runTime = 2 * dispatcher.NoBuilderAfter
	r.submit(r.cells[1], "own", "ada", wire.Normal, wide("own", 2))
	r.pass(time.Second)
	patient := r.submit(r.cells[0], "patient", "ada", wire.Normal, wide("fits", 2))
	hopeless := r.submit(r.cells[0], "hopeless", "ada", wire.Normal, wide("too wide", 3))
	r.finish()
	r.wantOutcome(patient, "")
	r.wantOutcome(hopeless, step.NoBuilder)
}

func TestNoBuildStartsAgainForAnImageThatAnotherCellHas(t *testing.T) {
	r := newRegion(t, 0, []int{1}, []int{1})
	r.hands[0].table.SetImage(append([]byte{1}, image[1:]...))
	r.runTime = 10 * time.Second
	r.submit(r.cells[1], "own", "bob", wire.Normal, wide("own", 1))
	r.pass(time.Second)
	r.submit(r.cells[0], "build", "ada", wire.Normal, wide("old", 1))
	if r.finish(); r.cells[0].restarts > 0 {
		t.Error("the build was to start again")
	}
}

func TestALoanTakesItsTurnAtTheLender(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1})
	r.submit(r.cells[1], "large", "bob", wire.Normal, wants("b1", "b2", "b3")...)
	r.pass(time.Second / 2)
	r.submit(r.cells[0], "small", "ada", wire.Normal, wants("a1", "a2")...)
	r.finish()
	r.wantStarts("b1 on builder-0", "a1 on builder-0", "b2 on builder-0", "a2 on builder-0", "b3 on builder-0")
}

func TestTheHomeCellCountsTheAttemptsOfABorrowedStep(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1}, []int{1})
	r.fails = func(string, int) bool { return true }
	flaky := wide("flaky", 1)
	command, _ := flaky.Command.Decode()
	command.Retries = 2
	flaky.Command = command.Encode()
	b := r.submit(r.cells[0], "build", "ada", wire.Normal, flaky)
	r.finish()
	if r.wantOutcome(b, step.StepFailed); r.starts["flaky"] != 3 || len(r.cells[1].stops)+len(r.cells[2].stops) > 0 {
		t.Errorf("it ran %d times, and the lenders recorded %v and %v", r.starts["flaky"], r.cells[1].stops, r.cells[2].stops)
	}
}

func TestABorrowedStepGoesOnElsewhereWhenItsBuilderDies(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1}, []int{1})
	b := r.submit(r.cells[0], "build", "ada", wire.Normal, wide("step", 1))
	r.pass(time.Second)
	r.kill(r.hands[0])
	r.finish()
	r.wantOutcome(b, "")
	r.wantStarts("step on builder-0", "step on builder-1")
}

func TestLoansEndWithTheirBuild(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1})
	r.runTime = time.Hour
	r.submit(r.cells[0], "build", "ada", wire.Normal, wants("running", "in line")...)
	r.pass(time.Second)
	if waitingFor := r.cells[1].Fleet.Drain("builder-0"); waitingFor == "" {
		t.Error("a builder with a borrowed step counts as drained")
	}
	r.cells[1].Fleet.Undrain("builder-0")
	r.cells[0].DropBuild("build")
	r.cells[0].builds = nil
	r.finish()
	r.wantStarts("running on builder-0")
}

func TestARequestIsWithdrawnWhenTheHomeCellGetsABuilder(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1})
	r.submit(r.cells[1], "own", "bob", wire.Normal, wide("own", 1))
	r.pass(time.Second / 2)
	r.submit(r.cells[0], "build", "ada", wire.Normal, wide("step", 1))
	r.pass(time.Second / 2)
	r.addHand(r.cells[0], 1)
	r.finish()
	r.wantStarts("own on builder-0", "step on builder-1")
}

func TestALoanMovesUpWhenAHigherPriorityWantsItsStep(t *testing.T) {
	r := newRegion(t, 0, nil, []int{1})
	r.submit(r.cells[1], "own", "bob", wire.Normal, wants("first", "second")...)
	r.pass(time.Second / 2)
	r.submit(r.cells[0], "batch", "ci", wire.Batch, wide("shared", 1))
	r.pass(time.Second / 2)
	r.submit(r.cells[0], "urgent", "ada", wire.Urgent, wide("shared", 1))
	r.finish()
	r.wantStarts("first on builder-0", "shared on builder-0", "second on builder-0")
}

// The step's builder takes seconds to come back, while another cell has one that is free.
func TestANewEpochBorrowsNothingForAStepThatMayBeRunning(t *testing.T) {
	for name, test := range map[string]struct{ runsIn, ends int }{
		"at home":                   {runsIn: 0, ends: 0},
		"borrowed; the home dies":   {runsIn: 1, ends: 0},
		"borrowed; the lender dies": {runsIn: 1, ends: 1},
	} {
		t.Run(name, func(t *testing.T) {
			slots := [][]int{{1}, {1}, {2}}
			slots[test.runsIn][0] = 2
			r := newRegion(t, 0, slots...)
			r.runTime = 5 * time.Second
			r.submit(r.cells[0], "build", "ada", wire.Normal, wide("step", 2))
			r.pass(time.Second)
			r.hands[test.runsIn].awayUntil = r.now + 3*time.Second
			if test.runsIn != test.ends {
				r.cells[test.runsIn].Fleet.Calling = func(string) bool { return true }
			}
			r.begin(r.cells[test.ends])
			r.finish()
			r.wantStarts(fmt.Sprint("step on builder-", test.runsIn))
		})
	}
}

// Cells begin new epochs, and all kinds of stream break, at any point of many loans.
func TestNoBorrowedStepStartsAgainInAStormOfEpochs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		r := newRegion(t, seed, []int{1}, []int{2, 2}, []int{4})
		r.runTime = tick << r.random.IntN(7)
		var builds []*regionBuild
		for round := range 12 {
			c, id := r.cells[r.random.IntN(len(r.cells))], fmt.Sprint(round)
			var all []step.Want
			for i := range 1 + r.random.IntN(4) {
				all = append(all, wide(fmt.Sprint(id, "-", i), 1+r.random.IntN(4)))
			}
			builds = append(builds, r.submit(c, id, fmt.Sprint("user-", round%3), wire.Normal, all...))
			r.pass(tick * time.Duration(r.random.IntN(8)))
			switch c := r.cells[r.random.IntN(len(r.cells))]; r.random.IntN(4) {
			case 0, 1:
				r.begin(c)
			case 2:
				r.reconnect(c, r.cells[(c.number+1)%len(r.cells)])
			default:
				r.hangUp(r.hands[r.random.IntN(len(r.hands))])
			}
		}
		r.finish()
		for _, b := range builds {
			r.wantOutcome(b, "")
		}
		for name, starts := range r.starts {
			if starts != 1 {
				t.Fatalf("seed %d: %s started %d times: %q", seed, name, starts, r.startsOn)
			}
		}
	}
}

// The small builder's report reaches a new epoch, which hears nothing of the other cell for a while.
func TestAStepOutgrowsItsBuilderBeforeTheOtherCellsHaveSpoken(t *testing.T) {
	for _, silence := range []time.Duration{3 * time.Second, 20 * time.Second} {
		r := newRegion(t, 0, []int{1}, []int{1})
		r.smallMemory, r.hands[0].table.Memory, r.hands[1].table.Memory = r.hands[0], gib, 4*gib
		r.pass(time.Second)
		b := r.submit(r.cells[0], "build", "ada", wire.Normal, hungry("link", 1, gib)...)
		r.pass(time.Second)
		r.begin(r.cells[0])
		r.cut(r.between[[2]int{0, 1}], r.between[[2]int{1, 0}])
		r.cells[0].DisconnectPeer(1)
		r.cells[1].DisconnectPeer(0)
		r.pass(silence)
		r.reconnect(r.cells[0], r.cells[1])
		r.finish()
		r.wantOutcome(b, "")
		if len(r.startsOn) != 2 || r.startsOn[0] == r.startsOn[1] {
			t.Errorf("started %q", r.startsOn)
		}
	}
}
