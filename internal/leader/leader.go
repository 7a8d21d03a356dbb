// Package leader joins a leader's ledger, dispatcher and evaluations for one term. It
// decides who hears of what, and has no I/O, clock or goroutine: package scheduler
// gives it real ones, and the simulator its own.
package leader

import (
	"maps"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
)

// TickInterval is the time that one Tick stands for.
const TickInterval = 100 * time.Millisecond

// A Ledger is the ledger as the leader of one term uses it. No method blocks.
type Ledger interface {
	// Propose has facts applied in order, unless the term ends first.
	Propose(facts ...*wire.Fact)
	// AfterConfirm calls done once all that is applied by now is safe from old disks, unless the term ends first.
	AfterConfirm(done func())
}

// A Host runs a Router.
type Host[E Evaluation] interface {
	Ledger
	Now() time.Time
	// Evaluate starts to evaluate a build. Its result goes to Finish.
	Evaluate(record *wire.Build, request evaluator.Request) E
}

// An Evaluation works out one unfinished build.
type Evaluation interface {
	Hear(news evaluator.News)
	// End says that the ledger has the build's result. The dispatcher still knows the build.
	End(record *wire.Build)
}

// A Stream is the leader's end of a builder's stream.
type Stream interface {
	Send(message *wire.LeaderMessage)
	HangUp()
}

// A Router belongs to one loop, which calls Flush after each batch of other calls.
// Only Finish, the Registrar and the Timekeeper may be used from elsewhere.
type Router[E Evaluation] struct {
	Dispatcher *dispatcher.Dispatcher
	Registrar  *Registrar
	Timekeeper *Timekeeper

	host        Host[E]
	inherited   []*wire.Build
	builds      map[string]*build[E]
	submissions map[uint64]submission // by proposal
	streams     map[dispatcher.Connection]Stream
	serial      uint64 // numbers proposals and streams
}

type build[E Evaluation] struct {
	evaluation E
	images     map[string]content.Digest // replaced, never changed
}

type submission struct {
	id      string
	settled func(state.Verdict)
}

// New takes over from the ledger's state at the start of a term. The loop's first call must be Resume.
func New[E Evaluation](host Host[E], term uint64, leaseKey []byte, retention time.Duration, ledger *state.State) *Router[E] {
	return &Router[E]{
		Dispatcher: dispatcher.New(dispatcher.Config{
			Term: term, LeaseKey: leaseKey, Hot: ledger.Hot, Images: ledger.Images(), Roster: ledger.Builders(),
		}),
		Registrar:  newRegistrar(host),
		Timekeeper: &Timekeeper{ledger: host, state: ledger, retention: retention},
		host:       host, inherited: ledger.Unfinished(),
		builds: map[string]*build[E]{}, submissions: map[uint64]submission{}, streams: map[dispatcher.Connection]Stream{},
	}
}

// Resume evaluates the builds that earlier leaders left unfinished.
func (r *Router[E]) Resume() {
	for _, record := range r.inherited {
		r.activate(record, true)
	}
	r.inherited = nil
}

// Active returns the evaluation of an unfinished build, or else E's zero value.
func (r *Router[E]) Active(id string) (evaluation E) {
	if b := r.builds[id]; b != nil {
		return b.evaluation
	}
	return evaluation
}

// IsUnderWay reports whether a build is unfinished, or on its way into the ledger.
func (r *Router[E]) IsUnderWay(id string) bool {
	for _, pending := range r.submissions {
		if pending.id == id {
			return true
		}
	}
	return r.builds[id] != nil
}

// Submit proposes a build, and calls settled with the ledger's verdict, which is not yet confirmed.
func (r *Router[E]) Submit(accepted *wire.BuildAccepted, settled func(state.Verdict)) {
	r.serial++
	r.submissions[r.serial] = submission{accepted.GetId(), settled}
	r.host.Propose(&wire.Fact{Proposal: r.serial, Kind: &wire.Fact_BuildAccepted{BuildAccepted: accepted}})
}

// Finish proposes a build's result. The first to be applied wins.
func (r *Router[E]) Finish(id string, result evaluator.Result) {
	r.host.Propose(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{
		Id: id, Time: r.host.Now().UnixMicro(), Result: result.Wire(),
	}}})
}

// Connect takes a builder's new stream, and returns the dispatcher's name for it.
func (r *Router[E]) Connect(builder string, stream Stream, hello *wire.BuilderMessage) dispatcher.Connection {
	r.serial++
	connection := dispatcher.Connection(r.serial)
	r.streams[connection] = stream
	r.Dispatcher.Connect(builder, connection, hello)
	return connection
}

// Tick lets time pass. Counting ticks leaves out the time for which the process was paused or starved.
func (r *Router[E]) Tick(cacheWritable bool) {
	r.Dispatcher.SetCacheDown(!cacheWritable)
	r.Dispatcher.Tick(TickInterval)
	r.Timekeeper.tick()
}

// Flush carries out what the dispatcher has decided.
func (r *Router[E]) Flush() {
	effects := r.Dispatcher.Flush()
	if len(effects.Facts) > 0 {
		now := r.host.Now().UnixMicro()
		for _, fact := range effects.Facts {
			if entry := fact.GetStepSucceeded().GetEntry(); entry != nil {
				entry.Recorded = now
			} else if rule := fact.GetQuarantined(); rule != nil {
				rule.Time, rule.Since = now, new(now+rule.GetSince())
			}
		}
		r.host.Propose(effects.Facts...)
	}
	if len(effects.Leased) > 0 {
		now := r.host.Now()
		for _, run := range effects.Leased {
			run.Leased = now
		}
	}
	for _, message := range effects.Messages {
		r.streams[message.Connection].Send(message.Body)
	}
	for _, connection := range effects.HangUp {
		r.streams[connection].HangUp()
		delete(r.streams, connection)
	}
	for _, delivery := range effects.Deliveries {
		r.builds[delivery.Build].evaluation.Hear(evaluator.News{Answers: delivery.Answers})
	}
}

// Applied takes the outcomes of this term's facts, in order.
func (r *Router[E]) Applied(outcomes []state.Outcome) {
	for _, outcome := range outcomes {
		switch fact := outcome.Fact.GetKind().(type) {
		case *wire.Fact_StepSucceeded:
			if outcome.Verdict == state.Stale {
				outcome.Entry = nil
			}
			r.Dispatcher.Applied(outcome.Fact, outcome.Entry)
		case *wire.Fact_BuildAccepted:
			r.settle(outcome)
		case *wire.Fact_BuildFinished:
			if outcome.Verdict == state.Recorded {
				r.retire(outcome.Build)
			}
		case *wire.Fact_PlatformImage:
			r.Dispatcher.ImageRecorded(fact.PlatformImage)
			for _, id := range outcome.Pinned {
				r.builds[id].pin(fact.PlatformImage)
			}
		case *wire.Fact_BuildRestarted:
			if outcome.Verdict == state.Recorded {
				r.builds[outcome.Build.GetId()].pin(outcome.Image)
			}
			r.Dispatcher.Restarted(fact.BuildRestarted.GetId(), outcome.Image)
		case *wire.Fact_TimePassed:
			r.Timekeeper.applied(outcome.Horizon)
		case *wire.Fact_CacheStarted:
			r.Registrar.applied(fact.CacheStarted)
		}
	}
}

func (r *Router[E]) settle(outcome state.Outcome) {
	if outcome.Verdict == state.Recorded {
		r.activate(outcome.Build, false)
	}
	if pending, ok := r.submissions[outcome.Fact.GetProposal()]; ok {
		delete(r.submissions, outcome.Fact.GetProposal())
		pending.settled(outcome.Verdict)
	}
}

func (r *Router[E]) activate(record *wire.Build, inherited bool) {
	request := evaluator.RequestOf(record)
	r.Dispatcher.AddBuild(record.GetId(), string(record.GetRequest().GetUser()), inherited)
	r.builds[record.GetId()] = &build[E]{images: request.Images, evaluation: r.host.Evaluate(record, request)}
}

func (r *Router[E]) retire(record *wire.Build) {
	r.builds[record.GetId()].evaluation.End(record)
	delete(r.builds, record.GetId())
	r.Dispatcher.DropBuild(record.GetId())
}

func (b *build[E]) pin(image *wire.PlatformImage) {
	b.images = maps.Clone(b.images)
	b.images[image.GetPlatform()] = wire.ToDigest(image.GetImage())
	b.evaluation.Hear(evaluator.News{Images: b.images})
}
