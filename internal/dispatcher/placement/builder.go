package placement

import (
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// Rates are in weight a second.
const (
	firstRate = 200 << 20
	minRate   = 20 << 20
	maxRate   = 4 << 30
	// maxBits bounds the size of a set of holders. In a larger fleet, builders share bits.
	maxBits = 2048
)

// A Builder is what placement knows of one. The caller keeps the exported fields current.
type Builder struct {
	Name               string
	Slots, Used, Cores int
	// Drag is the part by which work is expected to take longer there than on a calm machine. It is mostly 0.
	Drag float64

	machine    *machine // or nil
	bit        int      // its place in each set of holders; below maxBits
	offered    uint64   // the number of the last choice for which it was a candidate
	load       int64    // the weight of its running steps
	bookings   int      // the steps that are expected there
	bookedLoad int64    // and their weight
	rate       float64  // 0 until it has been measured

	bulkyRuns, bulkyBookings int // see Step.bulky

	stagedAt   time.Duration // when it should have done its own work for those steps
	fetchedAt  time.Duration // when it should have all that it was told of
	prefetches []prefetch    // that have not ended, the oldest first

	warmFor     []*warmSet // the latest last
	warmChanged bool       // since Warmth was last called
}

type prefetch struct {
	serial      uint64
	inputs      []content.Mount // nil once it is sent
	sample      []content.Mount
	missing     int64         // 0 unless the builder was fetching nothing else
	sent, dueAt time.Duration // when it was, and should end
}

// Register makes a builder known.
func (p *Placer) Register(b *Builder) {
	b.bit = p.builders % maxBits
	p.builders++
}

// Promised returns how many of b's slots heavy steps are expected to want. Others take those last.
func (b *Builder) Promised() int {
	promised := b.bookings + b.bulkyRuns/max(b.Cores, 1)*b.Slots
	for _, w := range b.warmFor {
		if w.generator {
			return promised + b.Slots/2
		}
	}
	return promised
}

// bulkyPerCore is 0 while b has a core that no bulky step has or expects.
func (b *Builder) bulkyPerCore() int { return (b.bulkyRuns + b.bulkyBookings) / max(b.Cores, 1) }

// backlog returns how long b will go on fetching. A prefetch gives way to steps, so it may take
// far longer than was expected: until it has ended, at least half the time that it has had is thought to be left.
func (b *Builder) backlog(now time.Duration) time.Duration {
	left := max(b.fetchedAt-now, 0)
	if len(b.prefetches) > 0 {
		left = max(left, (now-b.prefetches[0].sent)/2)
	}
	return left
}

func (p *Placer) timeToFetch(b *Builder, weight int64) time.Duration {
	rate := b.rate
	if rate == 0 {
		rate = p.rate
	}
	return time.Duration(float64(weight) / rate * float64(time.Second))
}

// expect notes that b begins to fetch what it lacks for s. Only a transfer that is alone there tells b's rate.
func (p *Placer) expect(s *Step, b *Builder) (missing int64, alone bool) {
	missing, alone = s.missing(b), b.backlog(p.now) == 0
	b.fetchedAt = max(b.fetchedAt, p.now) + p.timeToFetch(b, missing)
	return missing, alone
}

// measure learns from a transfer that was large enough for its size to have decided its time.
func (p *Placer) measure(b *Builder, weight int64, took time.Duration) {
	if weight < heavyWeight || took <= 0 {
		return
	}
	rate := min(max(float64(weight)/took.Seconds(), minRate), maxRate)
	// Times are averaged, not rates: a builder that turns out to have had the inputs must not pass for a fast one.
	blend := func(old, share float64) float64 { return 1 / ((1-share)/old + share/rate) }
	if b.rate == 0 {
		b.rate = p.rate
	}
	b.rate, p.rate = blend(b.rate, 0.5), blend(p.rate, 0.25)
}

// Disconnected notes that b's prefetches have ended with its stream.
func (b *Builder) Disconnected() { b.prefetches, b.fetchedAt = nil, 0 }
