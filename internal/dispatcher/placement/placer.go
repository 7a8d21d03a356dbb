// Package placement chooses a step's builder, and has inputs fetched before they are needed. One
// estimate decides both: how long the step would be held up on a builder, by the wait for a slot,
// by the bytes that the builder lacks, and by the other steps there.
//
// All that it knows is a guess. A wrong one costs time, and never a result.
package placement

import (
	"time"

	"github.com/quarrylabs/quarry/internal/memo"
)

const (
	// maxParts is how many files, sets of directories and lineages are remembered.
	maxParts = 1 << 18
	// partBytes is about what each takes in the largest farm.
	partBytes = 512
	// maxCandidates bounds the builders that are considered for holding single files.
	maxCandidates = 32
	// coldCandidates is how many are drawn for a step that seeks a calm machine, or one with few bulky steps.
	coldCandidates = 8
	// maxLine bounds the steps that wait for one builder or another while slots are free elsewhere.
	maxLine = 256
	// fullCost is what a step is thought to lose on a builder whose other slots are all busy.
	// It is small, so that it decides only between builders that have the same inputs.
	fullCost = 40 * time.Millisecond
	// meetingOdds is against two steps on one builder needing its processors at the same time.
	meetingOdds = 4
	// lightCrowding is what a step with small inputs loses on a core that a bulky one has.
	// It is about what fetching a link's inputs takes, so such a step leaves unless it has more.
	lightCrowding = 200 * time.Millisecond
	// readingShare says how much cheaper reading large files is than fetching them. It was measured as 2.4 for files
	// that had just come, and as 7.5 for those that had been read ahead.
	readingShare = 3
	// warmShare says how much cheaper a step's own staging and sealing are than fetching its inputs.
	warmShare = 16
)

// A Placer is not safe for concurrent use.
type Placer struct {
	// Elsewhere is how many builders the other cells have. The caller keeps it current.
	Elsewhere int

	now      time.Duration      // since the epoch began
	parts    *memo.Table[*part] // at most maxParts
	builders int                // all that were ever registered
	machines map[uint64]*machine
	rate     float64 // of a builder that has not been measured
	serial   uint64  // numbers choices and prefetches

	fetchers, inLine []*Builder // at a heavy prefetch, and waiting for their turn
	due              []Prefetch // to send at the next call of Due
}

// New returns a Placer that knows of no builder.
func New() *Placer {
	parts := memo.New(maxParts*partBytes, func(*part) int64 { return partBytes })
	return &Placer{parts: parts, machines: map[uint64]*machine{}, rate: firstRate}
}

// Tick lets time pass.
func (p *Placer) Tick(elapsed time.Duration) { p.now += elapsed }

// Options are what the dispatcher knows of a step's situation.
type Options struct {
	// Suits reports whether the step should run on a builder at all, and Fits whether it can start there now.
	Suits, Fits func(*Builder) bool
	// Emptiest is the builder with the most free slots, and Another is one more to consider. Each may be nil.
	Emptiest, Another *Builder
	// Booked, if set, has fetched for the step.
	Booked *Builder
	// Any, if set, returns some builder, and another at each call. A bulky step considers several, and so does one
	// that is exposed while another drags.
	Any func() *Builder
	// Risk, if set, is what the step is expected to lose in case a builder is slow. Proven are more to consider.
	Risk   func(*Builder) time.Duration
	Proven []*Builder
	// Exposed is how much of the step's time would hold up its build if a builder dragged; 0 if it has slack.
	Exposed time.Duration
	// Shorter is by how much a step to be booked is, than the longest that its build has announced.
	Shorter time.Duration
	// Waited is how long the step has waited for a better builder, and Ahead how many others do so before it.
	Waited time.Duration
	Ahead  int
	// MeanRun is how long a step holds a slot.
	MeanRun time.Duration
}

func (o *Options) lossToDrag(b *Builder) time.Duration {
	return time.Duration(b.Drag * float64(o.Exposed))
}

// Choose returns the builder on which s would be held up least, or nil if none of those that it
// knows fits. If that builder has no room yet, wait is true.
func (p *Placer) Choose(s *Step, o Options) (best *Builder, wait bool) {
	var full *Builder
	var bestCost, fullBestCost time.Duration
	fullSlots := 0
	p.candidates(s, o, func(b *Builder) {
		risk := o.lossToDrag(b)
		// Another builder may have dropped what it is thought to hold, and has no view of it. Or it is booked for a
		// step that has come in the same instant, and that would then have to leave too.
		if o.Booked != nil && b != o.Booked {
			risk += p.timeToFetch(b, min(s.large, heavyWeight))
		}
		if o.Risk != nil {
			risk += o.Risk(b)
		}
		switch fits := o.Fits(b); {
		case fits:
			if cost := p.estimate(s, b) + risk; best == nil || cost < bestCost {
				best, bestCost = b, cost
			}
		case s.Heavy():
			fullSlots += b.Slots
			if cost := p.estimate(s, b) + risk; full == nil || cost < fullBestCost {
				full, fullBestCost = b, cost
			}
		}
	})
	if full == nil || best == nil || o.Ahead >= maxLine {
		return best, false
	}
	// Time already spent counts, so that a wrong guess at the slots at most doubles the loss.
	forSlot := o.Waited + o.MeanRun*time.Duration(o.Ahead+1)/time.Duration(fullSlots)
	if fullBestCost+forSlot < bestCost {
		return full, true
	}
	return best, false
}

// candidates visits, once each, the builders that suit s and may be its best. Ties go to the first.
func (p *Placer) candidates(s *Step, o Options, visit func(*Builder)) {
	p.serial++
	offered, drags := 0, false
	offer := func(b *Builder) {
		if b != nil && b.offered != p.serial {
			if b.offered, offered = p.serial, offered+1; o.Suits(b) {
				drags = drags || o.lossToDrag(b) > 0
				visit(b)
			}
		}
	}
	offer(o.Booked)
	offer(s.lineage.last)
	if set := s.lineage.warm; set != nil {
		for _, member := range set.members {
			offer(member.builder)
		}
	}
	for i := 0; !s.bulky() && i < min(len(s.lineage.bookings), maxCandidates); i++ { // of its variants
		offer(s.lineage.bookings[i].builder)
	}
	if s.directories != nil {
		for _, b := range s.directories.recent {
			offer(b)
		}
		offer(s.directories.last)
	}
	offer(o.Another)
	for i := 0; o.Any != nil && s.bulky() && i < coldCandidates; i++ {
		offer(o.Any())
	}
	offered = 0
	for i := 0; i < len(s.files) && offered < maxCandidates; i++ {
		offer(s.files[i].last)
	}
	offer(o.Emptiest)
	for _, b := range o.Proven {
		offer(b)
	}
	for i := 0; o.Any != nil && drags && i < coldCandidates; i++ {
		b := o.Any()
		offer(b)
		drags = b.Drag > 0
	}
}

// estimate returns how long s would be held up on b once it had a slot there.
func (p *Placer) estimate(s *Step, b *Builder) time.Duration {
	// A builder's first run of a generator seals the whole recipe, and later ones only what differs.
	// With a sample it does so while the step runs.
	var firstSeal time.Duration
	if w := s.lineage.warm; w != nil && w.generator && !s.lazy && w.ranOn.Bit(b.bit) == 0 {
		firstSeal = p.timeToStage(b, s.weight()) / 2
	}
	// Steps that were started a while ago are past their staging, but their sealing and storing may yet meet this one.
	others := p.timeToStage(b, b.load)
	others = min(others, max(b.stagedAt-p.now, others/meetingOdds))
	return firstSeal + p.fetchCost(s, b) + others + p.crowding(s, b) + b.fullness(0)
}

// crowding returns what s loses, and makes others lose, if bulky steps have all of b's cores. Two bulky ones on a core
// lose as much between them as reading their inputs takes. Those that are booked count too, since they tend to be
// ready together.
func (p *Placer) crowding(s *Step, b *Builder) time.Duration {
	if !s.bulky() {
		return lightCrowding * time.Duration(b.bulkyRuns/max(b.Cores, 1))
	}
	return p.timeToFetch(&Builder{}, s.large/readingShare)*time.Duration(b.bulkyPerCore()) + p.neighbourCost(s, b)/fetchedShare
}

// neighbourCost returns what a bulky step loses to those of the other builders on b's machine, over its fetching and
// its run.
func (p *Placer) neighbourCost(s *Step, b *Builder) time.Duration {
	bulky, _ := p.neighbours(b)
	return p.timeToFetch(&Builder{}, s.large) * time.Duration(bulky) / neighbourShare
}

// fetchCost counts missing bytes half as much again, since fetching also slows others. So
// joining a builder that is at it already beats starting on another.
func (p *Placer) fetchCost(s *Step, b *Builder) time.Duration {
	missing := s.missing(b)
	if missing >= heavyWeight { // it shares the machine's link with each neighbour for about half of the time
		_, fetching := p.neighbours(b)
		missing += missing * int64(fetching) / 2
	}
	return b.backlog(p.now) + p.timeToFetch(b, missing*3/2)
}

// timeToStage returns how long all of b's cores need for steps of that weight, whose inputs it has.
func (p *Placer) timeToStage(b *Builder, weight int64) time.Duration {
	return p.timeToFetch(b, weight/warmShare/int64(max(b.Cores, 1)))
}

// fullness returns what a step loses beside those that hold b's slots, and so many more.
func (b *Builder) fullness(more int) time.Duration {
	return fullCost * time.Duration(b.Used+more) / time.Duration(max(b.Slots, 1))
}

// A Run is a step on a builder.
type Run struct {
	builder    *Builder
	load       int64 // 0 once its slots are free
	missing    int64 // 0 unless the builder was fetching nothing else
	bulky      bool
	seemedWarm bool     // and the builder had nothing else to fetch or stage
	viewOf     *warmSet // or nil
	number     int      // there
}

// Start notes that b was given s.
func (p *Placer) Start(s *Step, b *Builder) Run {
	idle := b.stagedAt <= p.now
	run := Run{builder: b, load: s.load(), bulky: s.bulky()}
	if run.bulky {
		b.bulkyRuns++
	}
	b.load, b.stagedAt = b.load+run.load, min(max(b.stagedAt, p.now), p.now+p.timeToStage(b, b.load))+p.timeToStage(b, run.load)
	if s.Heavy() {
		if missing, alone := p.expect(s, b); alone {
			run.missing, run.seemedWarm = missing, idle && !s.lazy && missing < s.weight()/warmShare
		}
	}
	if set := s.lineage.warm; set != nil {
		set.begin(p.now)
		s.run = set.runs
	}
	if s.heldBy(b); s.lineage.warm != nil && s.Heavy() {
		run.viewOf, run.number = s.lineage.warm, s.run
		run.viewOf.members[0].inUse = true
	}
	return run
}

// Release notes that the run needs its builder's processors no longer.
func (r *Run) Release() {
	if r.load > 0 {
		r.builder.load -= r.load
		r.load = 0
	}
	if r.bulky {
		r.builder.bulkyRuns--
		r.bulky = false
	}
	if r.viewOf != nil {
		r.viewOf.free(r.builder, r.number)
		r.viewOf = nil
	}
}

// An Outcome is what a builder says of a run that succeeded.
type Outcome struct {
	Files, Bytes int64 // of the inputs
	Staging      time.Duration
	Running      time.Duration
	Outputs      []File
	Generator    bool
}

// Finish learns from a run of s on b. r is zero if an earlier leader started it.
func (p *Placer) Finish(s *Step, b *Builder, r Run, outcome Outcome) {
	if r.builder == nil {
		s.heldBy(b)
	}
	if p.sampleOf(s.lineage) == nil { // with one, the builder may have fetched only a part
		p.measure(b, r.missing, outcome.Staging)
	}
	for _, output := range outcome.Outputs {
		if output.Size >= largeFile {
			p.part(output.Digest).heldBy(b)
		}
	}
	if w := s.lineage.warm; w != nil && r.seemedWarm && outcome.Staging > p.timeToFetch(b, s.weight())/4 {
		w.keepOnly(b) // the tree is a new one, or another project's
	}
	s.learn(b, outcome.Files, outcome.Bytes)
	if s.Heavy() {
		s.lineage.keepWarm(s.key, b).finish(b, outcome)
	}
}
