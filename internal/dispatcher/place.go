package dispatcher

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/dispatcher/likes"
	"github.com/quarrylabs/quarry/internal/dispatcher/placement"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file puts the dispatcher's questions to package placement, and carries out its answers.

func (as *assigner) describe(t *task) *placement.Step {
	if t.inputs == nil {
		t.inputs = as.placer.Describe(t.spec.Name, string(t.spec.Command), t.spec.Inputs)
		t.likeKeys = likes.Of(t.spec.Name, string(t.spec.Command))
		t.usual = as.likes.Usual(t.likeKeys)
		as.guessMemory(t)
	}
	return t.inputs
}

// place returns the builder on which t should run, or which it should reserve, or for
// which it should wait, as ahead others already do. It may also wait for none in particular.
func (as *assigner) place(t *task, s *share, ahead int) (b *builder, wait bool) {
	switch {
	case t.awaitsLastTry():
		return nil, true
	case len(t.spoilers) == 0 && t.handBacks == 0:
		b, wait = as.placeFirst(t, s, ahead)
	default:
		if b = as.mostLasting(t); b == nil && as.now < t.shyUntil {
			b = t.leastTried()
			wait = b != nil && !b.Available()
		}
	}
	if b == nil {
		b = t.soonest()
	}
	if !wait && (b == nil || !t.fits(b)) {
		b = cmp.Or(as.preempt(t, s), b)
	}
	if b != nil && t.keepsOff(b) || b == nil && t.cohort != nil && len(t.pool.Free) > 0 {
		return nil, true
	}
	return b, wait
}

// placeFirst is place for a step that has met no trouble. It returns nil if placement knows of no builder with room.
func (as *assigner) placeFirst(t *task, s *share, ahead int) (b *builder, wait bool) {
	options := as.options(t)
	if options.Ahead = ahead; t.awaited != nil {
		options.Waited = as.now - t.since
	}
	if previous := s.Build.lastBuilder; previous != nil && s.Held() == 0 {
		options.Another = &previous.Builder // all that a build waits for is likely to need its last outputs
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

func (as *assigner) options(t *task) placement.Options {
	options := placement.Options{
		Suits: func(candidate *placement.Builder) bool {
			b := as.Fleet.Named(candidate.Name)
			return b != nil && t.suits(b)
		},
		Fits:    func(candidate *placement.Builder) bool { return t.startsOn(as.Fleet.Named(candidate.Name)) },
		MeanRun: as.meanRun,
	}
	if len(t.pool.Free) > 0 {
		options.Emptiest = &t.pool.Free[0].Builder
	}
	return options
}

// Expect takes hints of steps that a build will want, and has their inputs fetched meanwhile.
func (as *assigner) Expect(buildID string, upcoming []step.Upcoming) {
	b := as.builds[buildID]
	if b == nil {
		return
	}
	if b.bookings == nil {
		b.bookings = map[string]placement.Booking{}
	}
	for _, hint := range upcoming {
		platform, _ := hint.Command.Placement()
		p := as.Fleet.Pool(platform, hint.Image)
		if len(p.Members) == 0 {
			continue
		}
		options := as.options(&task{pool: p, need: needOf(hint.Command)})
		options.Another = &p.Members[as.nextSerial()*stride%uint64(len(p.Members))].Builder // a booking leaves the emptiest as it is
		b.bookings[hint.Name] = as.placer.Anticipate(as.placer.Describe(hint.Name, string(hint.Command), hint.Inputs), b.bookings[hint.Name], options)
	}
}

// stride is a prime that spreads choices over a pool, whose neighbours may share a machine.
const stride = 7919

func (b *build) cancelBooking(name string) {
	if booking, booked := b.bookings[name]; booked {
		booking.Cancel()
		delete(b.bookings, name)
	}
}

// keepWarm has more builders fetch t's inputs, if they are a large tree that is in demand.
func (as *assigner) keepWarm(t *task) {
	if !as.describe(t).Heavy() {
		return
	}
	members := func(yield func(*placement.Builder) bool) {
		_ = slices.ContainsFunc(t.pool.Members, func(b *builder) bool { return !yield(&b.Builder) })
	}
	as.placer.KeepWarm(t.inputs, members, len(t.pool.Members), as.options(t).Suits)
}

func (as *assigner) sendPrefetches() {
	for _, prefetch := range as.placer.Due() {
		if b := as.Fleet.Named(prefetch.Builder.Name); b != nil {
			outbox := as.Fleet.Outbox(b)
			outbox.Prefetches = append(outbox.Prefetches, &wire.Prefetch{Serial: prefetch.Serial, Inputs: wire.FromMounts(prefetch.Inputs)})
		}
	}
}

// learn keeps what a run says about where later steps should go, and how long they take.
func (as *assigner) learn(a *attempt, report *wire.Report) {
	const smoothing = 64
	success := report.GetSuccess()
	timing := success.GetTiming()
	as.stores.add(time.Duration(timing.GetStore()) * time.Microsecond)
	as.meanRun += (time.Duration(timing.GetRun())*time.Microsecond - as.meanRun) / smoothing
	if a.task != nil {
		a.task.absolveFiles()
		a.task.lengthenChains(time.Duration(timing.GetRun()) * time.Microsecond)
	}
	if a.share != nil {
		a.share.Build.lastBuilder = a.builder
		a.share.Build.timing.Add(timing)
	}
	as.learnLikes(a, report)
	as.learnPlacement(a, success)
}

// learnPlacement keeps what a run says about where later steps should go.
func (as *assigner) learnPlacement(a *attempt, success *wire.Success) {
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
	as.placer.Finish(as.describe(t), &a.builder.Builder, a.placed, outcome)
	if outcome.Generator {
		as.placer.Offer(t.inputs, wire.ToMounts(success.GetSample()))
		as.keepWarm(t)
	}
}
