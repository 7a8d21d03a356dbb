package placement

import (
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// A tree is thought to have changed wholly after renewedAfter runs of its lineage, and a builder
	// that is kept warm is brought up to date when it is refreshAfter runs behind.
	renewedAfter = 4000
	refreshAfter = 32
	// A lineage is in demand if its runs begin less than demandGap apart.
	// That is several times what fetching a heavy tree takes. Rarer steps do not repay keeping it current.
	demandGap = 10 * time.Second
	// At least two builders and one in buildersPerWarm are kept warm, since the slots of a full
	// pool come free in proportion to their number. Demand may raise that to one in buildersPerBusy.
	buildersPerWarm = 64
	buildersPerBusy = 8
	spareFactor     = 4
	// maxWarmSets bounds the lineages that one builder is remembered for.
	maxWarmSets = 16
)

// A warmSet is the builders that hold the inputs of a heavy lineage.
type warmSet struct {
	key     content.Digest
	lineage *part
	members []member // the freshest first

	runs      int // that have begun in this epoch
	lastBegun time.Duration
	gap       time.Duration // between runs, smoothed
	running   time.Duration // what the latest took
	generator bool          // its steps write a recipe
	ranOn     big.Int       // a bit for each builder
}

type member struct {
	builder *Builder
	runs    int  // of the set, when the builder last got the inputs
	inUse   bool // a run has its view of those
}

// keepWarm returns the lineage's set, with b in it.
func (p *part) keepWarm(key content.Digest, b *Builder) *warmSet {
	if p.warm == nil {
		p.warm = &warmSet{key: key, lineage: p, gap: 2 * demandGap}
	}
	if !slices.Contains(b.warmFor, p.warm) {
		p.warm.touch(b)
	}
	return p.warm
}

func (w *warmSet) begin(now time.Duration) {
	const smoothing = 4
	w.gap += (min(now-w.lastBegun, 2*demandGap) - w.gap) / smoothing
	w.runs, w.lastBegun = w.runs+1, now
}

func (w *warmSet) finish(b *Builder, outcome Outcome) {
	w.running, w.generator = outcome.Running, outcome.Generator
	w.ranOn.SetBit(&w.ranOn, b.bit, 1)
}

func (w *warmSet) find(b *Builder) int {
	return slices.IndexFunc(w.members, func(m member) bool { return m.builder == b })
}

// staleness returns the share of the lineage's present inputs that b lacks.
func (w *warmSet) staleness(b *Builder) float64 {
	if at := w.find(b); at >= 0 {
		return min(float64(w.runs-w.members[at].runs)/renewedAfter, 1)
	}
	return 1
}

// touch notes that b has, or is fetching, the present inputs.
func (w *warmSet) touch(b *Builder) {
	if at := w.find(b); at >= 0 {
		w.members = slices.Delete(w.members, at, at+1)
		b.warmFor = slices.DeleteFunc(b.warmFor, func(other *warmSet) bool { return other == w })
	} else {
		b.cool(len(b.warmFor) + 1 - maxWarmSets)
		b.warmChanged = true
	}
	w.members, b.warmFor = slices.Insert(w.members, 0, member{builder: b, runs: w.runs}), append(b.warmFor, w)
}

// keepOnly forgets every member but b.
func (w *warmSet) keepOnly(b *Builder) {
	w.members = slices.DeleteFunc(w.members, func(m member) bool {
		if other := m.builder; other != b {
			other.warmFor, other.warmChanged = slices.DeleteFunc(other.warmFor, func(set *warmSet) bool { return set == w }), true
		}
		return m.builder != b
	})
	w.ranOn.SetInt64(0)
}

// Cool forgets all the heavy inputs that b held.
func (b *Builder) Cool() { b.cool(len(b.warmFor)) }

// cool takes b out of the sets that it has gone longest without.
func (b *Builder) cool(sets int) {
	for ; sets > 0; sets-- {
		w := b.warmFor[0]
		at := w.find(b)
		w.members, b.warmFor, b.warmChanged = slices.Delete(w.members, at, at+1), b.warmFor[1:], true
	}
}

// KeepWarm keeps the tree of a step in demand current on as many builders as that demand needs. Every
// build waits for its generators, so one run of those is demand enough. pool has so many builders.
func (p *Placer) KeepWarm(s *Step, pool iter.Seq[*Builder], builders int, suits func(*Builder) bool) {
	w := s.lineage.warm
	if w != nil && s.lazy {
		p.keepStandbys(s, pool, builders, suits)
		return
	} else if w == nil || s.directories == nil || s.rest() < heavyWeight || !w.generator && w.gap >= demandGap {
		return
	}
	least := min(2+builders/buildersPerWarm, builders)
	most := max(least, 2+builders/buildersPerBusy)
	// The lineage should need only a part of those builders' slots and processors.
	gap := max(w.gap, time.Millisecond)
	slots, cores := int(spareFactor*w.running/gap), int(spareFactor*p.timeToStage(&Builder{}, s.weight())/gap)
	kept, fetching := 0, 0
	keep := func(b *Builder) { kept, slots, cores = kept+1, slots-b.Slots, cores-b.Cores }
	enough := func() bool { return kept >= most || kept >= least && slots <= 0 && cores <= 0 }
	var stalest *member
	for i := 0; i < len(w.members) && !enough(); i++ {
		if m := &w.members[i]; suits(m.builder) {
			keep(m.builder)
			if len(m.builder.prefetches) > 0 {
				fetching++
			} else {
				stalest = m
			}
		}
	}
	if stalest != nil && w.runs-stalest.runs >= refreshAfter {
		p.prefetch(s, stalest.builder)
	}
	for ; !enough() && fetching < least; fetching++ {
		spare := w.bestSpare(pool, suits)
		if spare == nil {
			break
		}
		keep(spare)
		p.prefetch(s, spare)
	}
}

// bestSpare returns the builder that is not in the set, has most cores, and has least else to do.
func (w *warmSet) bestSpare(pool iter.Seq[*Builder], suits func(*Builder) bool) (best *Builder) {
	// Builders that joined together may share a machine, so ties go to ones far apart.
	const stride = 1265 // maxBits over the golden ratio
	busy := func(b *Builder) int { return (len(b.warmFor)*b.Slots+b.Used)*maxBits + b.bit*stride%maxBits }
	for b := range pool {
		better := best == nil || b.Cores > best.Cores || b.Cores == best.Cores && busy(b) < busy(best)
		if better && len(b.prefetches) == 0 && !slices.Contains(b.warmFor, w) && suits(b) {
			best = b
		}
	}
	return best
}

// A Lineage is a heavy one that a builder holds, in the form in which it passes to the next epoch.
type Lineage struct {
	Key    content.Digest
	Weight int64
	Sample []content.Mount // only a generator has one
}

// WarmthChanged reports whether Warmth would differ from its last answer.
func (b *Builder) WarmthChanged() bool { return b.warmChanged }

// Warmth returns the lineages that b holds.
func (b *Builder) Warmth() (lineages []Lineage) {
	b.warmChanged = false
	for _, w := range b.warmFor {
		held := Lineage{Key: w.key, Weight: w.lineage.weight}
		if known := w.lineage.sample; known != nil {
			held.Sample = known.file
		}
		lineages = append(lineages, held)
	}
	return lineages
}

// Restore takes what Warmth told an earlier epoch, or another cell.
func (p *Placer) Restore(b *Builder, lineages []Lineage) {
	p.Inherit(lineages)
	for _, held := range lineages {
		lineage := p.part(held.Key)
		lineage.weight = held.Weight
		lineage.holders.SetBit(&lineage.holders, b.bit, 1)
		if w := lineage.keepWarm(held.Key, b); len(held.Sample) > 0 {
			w.generator = true
		}
	}
	b.warmChanged = false
}
