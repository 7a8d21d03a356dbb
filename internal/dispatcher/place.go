package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/history"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file puts the dispatcher's questions to package placement, and carries out its answers.

// An estimator learns from runs what later steps will take, and where their inputs are.
type estimator struct {
	*board

	placer  *placement.Placer
	history *history.Table
	stores  storeTimes
	meanRun time.Duration // of all steps' processes, smoothed
	drawn   uint64        // builders, as candidates
}

func (es *estimator) describe(t *task) *placement.Step {
	if t.inputs == nil {
		name := step.FullName(t.spec.Route, t.spec.Name)
		t.inputs = es.placer.Describe(name, string(t.spec.Command), t.spec.Inputs)
		t.historyKey = history.Of(name, string(t.spec.Command))
		t.usual = es.history.Usual(t.historyKey)
		es.guessMemory(t)
	}
	return t.inputs
}

// place returns the builder on which t should run, or which it should reserve, or for
// which it should wait, as ahead others already do. It may also wait for none in particular.
func (as *assigner) place(t *task, s *share, u urgency, ahead int) (b *builder, wait bool) {
	switch {
	case t.awaitsLastTry():
		return nil, true
	case len(t.lostOn) == 0 && t.handBacks == 0:
		b, wait = as.placeFirst(t, s, u, ahead)
	default:
		if b = as.mostLasting(t); b == nil && as.now < t.avoidUntil {
			b = t.leastTried()
			wait = b != nil && !b.Available()
		}
	}
	if b == nil {
		b = t.soonest()
	}
	if !wait && (b == nil || !t.fits(b)) {
		b = cmp.Or(as.room.preempt(t, s), b)
	}
	if b != nil && t.keepsOff(b) || b == nil && (t.cohort != nil || t.failedOn != nil) && len(t.pool.Free) > 0 {
		return nil, true
	}
	return b, wait
}

// placeFirst is place for a step that has met no trouble. It returns nil if placement knows of no builder with room.
func (as *assigner) placeFirst(t *task, s *share, u urgency, ahead int) (b *builder, wait bool) {
	options := as.options(t)
	if options.Ahead, options.Booked = ahead, t.booked; t.awaited != nil {
		options.Waited = as.now - t.since
	}
	if previous := s.Build.lastBuilder; previous != nil && s.Held() == 0 {
		options.Another = &previous.Builder // all that a build waits for is likely to need its last outputs
	}
	if u.stake > 0 {
		options.Exposed = exposure(t.usual)
		as.weighRisk(&options, t.pool, u.stake, max(s.Build.added, as.now-proofLasts))
	}
	chosen, wait := as.placer.Choose(as.describe(t), options)
	if chosen == nil {
		return nil, false
	}
	b = as.Fleet.Named(chosen.Name)
	if t.usual >= longStep {
		if senior := as.mostLasting(t); senior != nil && t.suits(senior) && as.seniority(senior) > as.seniority(b) {
			return senior, false
		}
	}
	return b, wait
}

func (es *estimator) options(t *task) placement.Options {
	options := placement.Options{
		Suits: func(candidate *placement.Builder) bool {
			b := es.Fleet.Named(candidate.Name)
			return b != nil && t.suits(b)
		},
		Fits:    func(candidate *placement.Builder) bool { return t.startsOn(es.Fleet.Named(candidate.Name)) },
		MeanRun: es.meanRun,
	}
	if members := t.pool.Members; len(members) > 0 {
		options.Any = func() *placement.Builder {
			es.drawn++
			return &members[es.drawn*stride%uint64(len(members))].Builder
		}
	}
	if len(t.pool.Free) > 0 {
		options.Emptiest = &t.pool.Free[0].Builder
	}
	return options
}

// Expect takes hints of steps that a build will want, and has their inputs fetched meanwhile.
func (es *estimator) Expect(buildID string, upcoming []step.Upcoming) {
	b := es.builds[buildID]
	if b == nil {
		return
	}
	if b.bookings == nil {
		b.bookings = map[string]*placement.Booking{}
	}
	usual := make([]time.Duration, len(upcoming))
	for i, hint := range upcoming {
		usual[i] = es.history.Usual(history.Of(step.FullName(hint.Route, hint.Name), string(hint.Command)))
		b.longestHint = max(b.longestHint, usual[i])
	}
	for i, hint := range upcoming {
		platform, _ := hint.Command.Placement()
		p := es.Fleet.Pool(platform, hint.Image)
		if len(p.Members) == 0 {
			continue
		}
		options := es.options(&task{pool: p, need: needOf(hint.Command)})
		options.Another = options.Any() // a booking leaves the emptiest as it is
		name := step.FullName(hint.Route, hint.Name)
		options.Exposed, options.Shorter = exposure(usual[i]), b.longestHint-usual[i]
		b.bookings[name] = es.placer.Anticipate(es.placer.Describe(name, string(hint.Command), hint.Inputs), b.bookings[name], options)
	}
}

// stride is a prime that spreads choices over a pool, whose neighbours may share a machine.
const stride = 7919

// fulfilBooking ends the build's booking for a step that it now wants, and returns that, or nil.
func (b *build) fulfilBooking(wanted *step.Task) *placement.Booking {
	if len(b.bookings) == 0 {
		return nil
	}
	name := step.FullName(wanted.Route, wanted.Name)
	booking := b.bookings[name]
	booking.Fulfil()
	delete(b.bookings, name)
	return booking
}

// keepWarm has more builders fetch t's inputs, if they are a large tree that is in demand.
func (es *estimator) keepWarm(t *task) {
	if !es.describe(t).Heavy() {
		return
	}
	members := func(yield func(*placement.Builder) bool) {
		_ = slices.ContainsFunc(t.pool.Members, func(b *builder) bool { return !yield(&b.Builder) })
	}
	es.placer.KeepWarm(t.inputs, members, len(t.pool.Members), es.options(t).Suits)
}

func (es *estimator) sendPrefetches() {
	for _, prefetch := range es.placer.Due() {
		if b := es.Fleet.Named(prefetch.Builder.Name); b != nil {
			advice := &wire.Prefetch{Serial: prefetch.Serial, Inputs: wire.FromMounts(prefetch.Inputs)}
			if prefetch.Sample != nil { // a builder of 0.10 then fetches nothing
				advice.Inputs, advice.Skimmed, advice.Sample = nil, advice.GetInputs(), wire.FromMounts(prefetch.Sample)
			}
			outbox := es.Fleet.Outbox(b)
			outbox.Prefetches = append(outbox.Prefetches, advice)
		}
	}
}

// learn keeps what a run says about where later steps should go, and how long they take.
func (es *estimator) learn(a *attempt, report *wire.Report, result *wire.StepSucceeded) {
	const smoothing = 64
	success := report.GetSuccess()
	timing := success.GetTiming()
	es.stores.add(time.Duration(timing.GetStore()) * time.Microsecond)
	es.meanRun += (time.Duration(timing.GetRun())*time.Microsecond - es.meanRun) / smoothing
	if a.task != nil {
		es.forgetFileDelays(a.task)
	}
	if a.share != nil {
		a.share.Build.timing.Add(timing)
	}
	es.recordRun(a, report, result)
	if !a.isBorrowed() {
		es.learnPlacement(a, success)
	}
}

// learnPlacement keeps what a run says about where later steps should go.
func (es *estimator) learnPlacement(a *attempt, success *wire.Success) {
	if a.share != nil {
		a.share.Build.lastBuilder = a.builder
	}
	t := a.task
	// A workspace step's tree is large, but all steps of its build share most of it, whatever their names.
	if t == nil || t.spec == nil || len(a.families) > 0 {
		return
	}
	outcome := placement.Outcome{
		Files: success.GetInputFiles(), Bytes: success.GetInputBytes(),
		Staging: time.Duration(success.GetTiming().GetStage()) * time.Microsecond,
		Running: time.Duration(success.GetTiming().GetRun()+success.GetTiming().GetSeal()) * time.Microsecond,
	}
	for _, output := range wire.ToOutputs(success.GetOutputs()) {
		outcome.Outputs, outcome.Generator = append(outcome.Outputs, output.Ref), outcome.Generator || output.Kind == content.KindRecipe
	}
	es.placer.Finish(es.describe(t), &a.builder.Builder, a.placed, outcome)
	if outcome.Generator {
		es.placer.Offer(t.inputs, wire.ToMounts(success.GetSample()))
		es.keepWarm(t)
	}
}
