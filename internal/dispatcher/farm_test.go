package dispatcher_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/dispatcher/fleet"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const tick = 100 * time.Millisecond

var image = content.Sum([]byte("image"))

// A farm plays the builders, the ledger and the evaluators around one dispatcher.
type farm struct {
	*dispatcher.Dispatcher
	t          testing.TB
	term       uint64
	builders   []*builder
	perMachine int // builders, in a herd; 0 if they do not say
	streams    fleet.Connection
	trace      map[step.ID]*step.Entry
	unreadable error // of the trace
	roster     []*wire.BuilderSeen
	stops      []*wire.StepStopped
	told       []string        // the builds of each recorded failure
	sample     []content.Mount // that generators offer
	follower   *history.Table
	results    []*wire.Fact // proposed, not yet applied
	answers    map[string][]*step.Answer
	started    []string // step names, in the order of their leases
}

type builder struct {
	name          string
	state         *wire.BuilderState
	connection    fleet.Connection
	silent        bool
	measure, sent int // of the padding that it was asked for
	running       []*wire.Lease
	aborted       []*wire.LeaseName
	recalled      []*wire.LeaseName
	prefetches    []*wire.Prefetch
	acks          []*wire.Acknowledgement
}

func newFarm(t testing.TB) *farm {
	t.Helper()
	f := &farm{t: t, trace: map[step.ID]*step.Entry{}}
	f.elect()
	return f
}

// elect replaces the leader.
func (f *farm) elect() {
	f.term++
	f.results, f.answers = nil, map[string][]*step.Answer{}
	for _, b := range f.builders {
		b.connection = 0
	}
	f.Dispatcher = dispatcher.New(dispatcher.Config{
		Epoch: message.Epoch{Term: f.term}, LeaseKey: []byte("key"), Recorded: f.recorded,
		FetchFrom: anyServer, Roster: f.seen, Broken: func(err error) { f.t.Error(err) },
		Stops: f.stops, History: f.follower, KeepsFailure: func(string, bool) bool { return true },
	})
	f.follower = new(history.Table)
}

func (f *farm) recorded(ids []step.ID, absentAt uint64) (entries []*step.Entry, err error) {
	for _, id := range ids {
		entry := f.trace[id]
		if entry != nil && absentAt > entry.Index {
			f.t.Errorf("the entry at index %d is said to have been absent at %d", entry.Index, absentAt)
		}
		entries = append(entries, entry)
	}
	return entries, f.unreadable
}

func (f *farm) seen() []*wire.BuilderSeen { return f.roster }

func (f *farm) flush() { f.carryOut(f.Flush()) }

func (f *farm) carryOut(effects dispatcher.Effects) {
	for _, message := range effects.Messages {
		b := f.builders[slices.IndexFunc(f.builders, func(b *builder) bool { return b.connection == message.Connection })]
		for _, lease := range message.Body.GetLeases() {
			b.running, f.started = append(b.running, lease), append(f.started, string(lease.GetStepName()))
		}
		for _, joiners := range message.Body.GetJoiners() {
			for _, lease := range b.running {
				if proto.Equal(lease.GetName(), joiners.GetName()) && !lease.GetRerun() {
					proto.Merge(lease, &wire.Lease{Origin: &wire.Origin{Builds: joiners.GetBuilds()}})
				}
			}
		}
		b.measure += int(message.Body.GetMeasure())
		b.recalled = append(b.recalled, message.Body.GetRecalls()...)
		b.prefetches = append(b.prefetches, message.Body.GetPrefetches()...)
		b.aborted, b.acks = append(b.aborted, message.Body.GetAborts()...), append(b.acks, message.Body.GetAcknowledgements()...)
	}
	for _, fact := range effects.Facts {
		if seen := fact.GetBuilderSeen(); seen != nil {
			f.roster = append(slices.DeleteFunc(f.roster, func(old *wire.BuilderSeen) bool { return old.GetName() == seen.GetName() }), seen)
		} else if name := fact.GetBuilderRemoved(); name != "" {
			f.roster = slices.DeleteFunc(f.roster, func(old *wire.BuilderSeen) bool { return old.GetName() == name })
		} else if stop := fact.GetStepStopped(); stop != nil {
			f.stops = slices.DeleteFunc(append(f.stops, stop), func(old *wire.StepStopped) bool {
				return old.GetTimes()+old.GetFailedRuns()+old.GetHandBacks() == 0 ||
					old != stop && slices.Equal(old.GetId(), stop.GetId())
			})
			f.StopRecorded(fact)
		} else if told := fact.GetFailuresTold(); told != nil {
			f.told = append(f.told, told.GetBuild()+strings.Join(told.GetMoreBuilds(), ""))
			f.FailureRecorded(fact)
		} else if image := fact.GetPlatformImage(); image != nil {
			f.Fleet.ImageRecorded(image)
		} else {
			f.results = append(f.results, fact)
		}
	}
	for _, delivery := range effects.Deliveries {
		f.answers[delivery.Build] = append(f.answers[delivery.Build], delivery.Answers...)
	}
	if slices.ContainsFunc(effects.Facts, func(fact *wire.Fact) bool {
		return fact.GetStepStopped() != nil || fact.GetFailuresTold() != nil
	}) {
		f.flush()
	}
}

// commit applies the proposed results.
func (f *farm) commit() {
	for _, fact := range f.results {
		entry := wire.ToEntry(fact.GetStepSucceeded().GetEntry())
		if f.trace[entry.ID] == nil {
			f.trace[entry.ID] = entry
		}
		f.follower.AddRecorded(fact.GetStepSucceeded())
		f.Applied(fact, f.trace[entry.ID])
	}
	f.results = nil
	f.flush()
}

func (f *farm) pass(duration time.Duration) {
	for range duration / tick {
		for _, b := range f.builders {
			if !b.silent {
				f.Receive(b.connection, &wire.BuilderMessage{State: b.state})
			}
		}
		f.Tick(tick)
		f.flush()
	}
}

func (f *farm) addBuilder(name string, slots int32) *builder {
	b := &builder{name: name, state: &wire.BuilderState{Platform: step.DefaultPlatform, Image: image[:], Slots: slots}}
	f.builders = append(f.builders, b)
	f.connect(b)
	return b
}

func (f *farm) connect(b *builder, reports ...*wire.Report) {
	f.streams++
	b.connection, b.silent = f.streams, false
	f.Connect(b.name, b.connection, &wire.BuilderMessage{State: b.state, Running: b.running, Reports: reports})
	f.flush()
}

func (f *farm) kill(b *builder) {
	f.Fleet.Disconnect(b.connection)
	b.connection, b.running = 0, nil
	f.pass(time.Second)
}

// take removes the oldest lease from a builder.
func (f *farm) take(b *builder) *wire.Lease {
	f.t.Helper()
	if len(b.running) == 0 {
		f.t.Fatalf("%s runs nothing", b.name)
	}
	lease := b.running[0]
	b.running = b.running[1:]
	return lease
}

func (f *farm) send(b *builder, report *wire.Report) {
	f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Reports: []*wire.Report{report}})
	f.flush()
}

func (f *farm) succeed(b *builder) {
	f.t.Helper()
	f.send(b, success(f.take(b), "x"))
	f.commit()
}

func (f *farm) submit(id, user string, wants ...step.Want) {
	f.AddBuild(id, user, wire.Normal, f.term > 1)
	f.Want(id, wants)
	f.flush()
}

func (f *farm) wantStarted(names ...string) {
	f.t.Helper()
	if !slices.Equal(f.started, names) {
		f.t.Fatalf("started %q, want %q", f.started, names)
	}
}

// wantAnswers takes a build's answers. Each is "entry", "missing" or a failure's name.
func (f *farm) wantAnswers(build string, want ...step.FailureName) {
	f.t.Helper()
	var got []step.FailureName
	for _, answer := range f.answers[build] {
		switch {
		case answer.Entry != nil:
			got = append(got, "entry")
		case answer.Failure != nil:
			got = append(got, answer.Failure.Name)
		default:
			got = append(got, "missing")
		}
	}
	if delete(f.answers, build); !slices.Equal(got, want) {
		f.t.Fatalf("build %s got %q, want %q", build, got, want)
	}
}

func wide(name string, cpus int) step.Want {
	command := step.Command{Platform: step.DefaultPlatform, CPUs: cpus, Timeout: time.Minute, Run: []string{name}}
	return step.Want{Task: &step.Task{ID: content.Sum([]byte(name)), Name: name, Command: command.Encode(), Image: image}}
}

func wants(names ...string) []step.Want {
	all := make([]step.Want, len(names))
	for i, name := range names {
		all[i] = wide(name, 1)
	}
	return all
}

func success(lease *wire.Lease, text string) *wire.Report {
	outputs := []content.Entry{{Name: "out", Node: content.File(content.RefOf([]byte(text)), false)}}
	return &wire.Report{Lease: lease, Outcome: &wire.Report_Success{Success: &wire.Success{Outputs: wire.FromOutputs(outputs)}}}
}

func failure(lease *wire.Lease) *wire.Report {
	return &wire.Report{Lease: lease, Outcome: &wire.Report_Failure{Failure: &wire.Failure{Name: string(step.StepFailed)}}}
}

func fault(lease *wire.Lease, cause wire.Fault_Cause) *wire.Report {
	return &wire.Report{Lease: lease, Outcome: &wire.Report_Fault{Fault: &wire.Fault{Cause: cause}}}
}
