package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A builder says when it is slow or cannot reach the cache, but cannot know whether the others fare better.
// So it only gets work last, unless it is an outlier. Then it is ejected from its pool, and its steps are recalled.
// But to a builder that is starved, every link seems slow. And an outlier stays while some step fits no other.
const (
	// outageEcho is how long builders get to notice that the cache is back.
	// That is a few of their heartbeats and probes.
	outageEcho = 3 * time.Second
	// slowMemory is how long a builder that was slow still counts as a sign of overload, under which builders are slow by turns.
	slowMemory = 10 * time.Second
	// needMemory is how long an outlier stays after a step has needed it, which may have to wait for room there.
	// Each look that finds such a step renews it, so it need only bridge the gaps between a build's steps.
	needMemory = 10 * time.Second
	// maxRotText bounds what a builder can put in the ledger with a finding of rot.
	maxRotText = 1024
	// A builder that faults gets no work for a time that doubles up to longestBackoff.
	// A passing fault thus costs little, and a broken builder spoils only two runs a minute for each slot.
	shortestBackoff = time.Second
	longestBackoff  = 30 * time.Second
)

type health struct {
	// These are as the builder last said.
	impairment  string // why it works badly, or ""
	cutOff      bool   // it cannot reach the cache, or a lease has not reached it
	slowUploads bool
	traffic     int64 // in bytes a second

	ejected     bool          // from its pool, as an outlier
	lastResort  bool          // it would be ejected, but some step fits no other builder
	neededUntil time.Duration // until when it stays for such a step
	slowCounts  time.Duration // until when its slowness is a sign of overload
	link        link
	nextMeasure time.Duration // before which no other builder's link is measured on its account
	rot         string        // the key of the last finding that was proposed

	backoff    time.Duration // its latest rest; 0 unless it has faulted since its last good run
	resting    bool          // after such a fault
	restsUntil time.Duration // when that ends
}

// Impaired reports whether b says that it is slow, or cannot reach the cache.
func (b *Builder[B, P]) Impaired() bool { return b.health.impairment != "" }

// SlowUploads reports whether b says that its outputs take long to leave.
func (b *Builder[B, P]) SlowUploads() bool { return b.health.slowUploads }

// Suspect reports whether b has faulted since its last good run.
func (b *Builder[B, P]) Suspect() bool { return b.health.backoff > 0 }

// Resting reports whether b gets no work for now, after a fault, for want of a processor, or as an outlier.
func (b *Builder[B, P]) Resting() bool {
	return b.health.resting || b.health.lastResort || b.spared || b.credit.rests || b.punctuality.rests ||
		b.punctuality.limited && b.Used > 0
}

// BacksOff reports whether b rests after a fault.
func (b *Builder[B, P]) BacksOff() bool { return b.health.resting }

// Blame rests a builder for a fault of its own.
func (f *Fleet[B, P]) Blame(b *Builder[B, P]) {
	if h := &b.health; !h.resting {
		h.backoff = min(max(2*h.backoff, shortestBackoff), longestBackoff)
		h.resting, h.restsUntil = true, f.now+h.backoff
		b.rerank()
	}
}

// NoteGoodRun notes a good run.
func (b *Builder[B, P]) NoteGoodRun() {
	if b.Suspect() && !b.health.resting {
		b.health.backoff = 0
		b.rerank()
	}
}

// SetCacheDown says whether too few cache nodes take writes. While they do, a
// builder that cannot use the cache is itself at fault.
func (f *Fleet[B, P]) SetCacheDown(down bool) { f.cacheDown = down }

// CacheDown returns what SetCacheDown was told.
func (f *Fleet[B, P]) CacheDown() bool { return f.cacheDown }

func (f *Fleet[B, P]) hearHealth(b *Builder[B, P], said *wire.BuilderMessage) {
	state := said.GetState()
	if b.health.traffic = state.GetTraffic(); len(said.GetPadding()) >= leastPadding {
		f.hearPadding(b, len(said.GetPadding()))
	}
	impairment, doubted := state.GetImpairment(), f.tryLink(b, len(said.GetPadding()))
	if doubted {
		impairment = cmp.Or(impairment, "a step that it was sent did not arrive")
	}
	if b.health.cutOff, b.health.slowUploads = state.GetCutOff() || doubted, state.GetSlowUploads(); b.health.impairment != impairment {
		b.health.impairment = impairment
		f.setLastResort(b, b.health.lastResort && impairment != "")
		b.rerank()
		if f.setEjected(b, b.health.ejected && impairment != ""); doubted {
			f.ejectOutliers() // before it is sent the same step again
		}
	}
	if rot := said.GetRot(); rot != nil && rot.GetKey() != b.health.rot && len(rot.GetKey()) <= maxRotText {
		b.health.rot = rot.GetKey()
		// What a step writes for itself cannot be verified, so nothing from a disk that was rotting is trusted.
		// Since is relative to now, for the proposer to complete. The ledger ignores a key that it has.
		f.workSource.Propose(&wire.Fact{Kind: &wire.Fact_Quarantined{Quarantined: &wire.QuarantineRule{
			Key: b.Name + " " + rot.GetKey(), Builder: b.Name, Admin: b.Name, Since: new(-max(rot.GetAge(), 0)),
			Reason: rot.GetMessage()[:min(len(rot.GetMessage()), maxRotText)],
		}}})
	}
}

func (f *Fleet[B, P]) setEjected(b *Builder[B, P], ejected bool) {
	if b.health.ejected != ejected {
		b.health.ejected = ejected
		f.reconsiderPool(b)
	}
}

func (f *Fleet[B, P]) setLastResort(b *Builder[B, P], is bool) {
	p := b.Pool
	if p == nil || b.health.lastResort == is {
		return
	}
	p.LastResorts = slices.DeleteFunc(p.LastResorts, func(other *Builder[B, P]) bool { return other == b })
	if b.health.lastResort = is; is {
		p.LastResorts = append(p.LastResorts, b)
		f.workSource.Left(b, p)
	}
	b.rerank()
}

// A poolHealth counts the builders of a pool, with those that are ejected.
type poolHealth struct{ sound, latelySlow, impaired, widestSound int }

func (f *Fleet[B, P]) ejectOutliers() {
	if f.cacheDown {
		f.outageEnds = f.now + outageEcho
	}
	var impaired []*Builder[B, P]
	pools := map[*Pool[B, P]]poolHealth{}
	for _, b := range f.roster {
		if b.health.impairment == "" || b.platform == nil {
			continue
		}
		p := f.Pool(b.platform.Name, b.image)
		h, counted := pools[p]
		if !counted {
			h.sound, h.widestSound = p.freeOf(message.Impaired, nil)
			h.impaired, _ = countElsewhere(p.Platform.elsewhere, func(g *Group) bool { return g.impaired() && g.Image == p.Image })
			for _, member := range p.Members {
				if !member.Impaired() && f.now < member.health.slowCounts {
					h.latelySlow++
				}
			}
		}
		if h.impaired++; !b.health.cutOff {
			b.health.slowCounts = f.now + slowMemory
		}
		impaired, pools[p] = append(impaired, b), h
	}
	for _, b := range impaired {
		p := f.Pool(b.platform.Name, b.image)
		h := pools[p]
		// More slow builders than the square root of all are a sign of overload.
		slow := h.impaired + h.latelySlow
		slowOutlier := h.sound > 0 && slow*slow <= h.sound+h.impaired && h.widestSound >= b.Slots
		// Starting again on another image costs more than a slow builder does, and less than one that gets nothing done.
		outlier := slowOutlier || b.health.cutOff && b.platform.HoldsSoundly(Size{})
		if outlier = outlier && f.now >= f.outageEnds; outlier && f.workSource.Needs(b, p) {
			b.health.neededUntil = f.now + needMemory
		}
		f.setEjected(b, outlier && f.now >= b.health.neededUntil)
		if f.setLastResort(b, outlier); outlier && !b.starved {
			f.workSource.Recall(b)
		}
	}
}

// HoldsSoundly reports whether a working builder that is not impaired is large enough for a step.
func (p *Platform[B, P]) HoldsSoundly(need Size) bool {
	return slices.ContainsFunc(p.Pools, func(pool *Pool[B, P]) bool {
		return slices.ContainsFunc(pool.Members, func(b *Builder[B, P]) bool {
			return !b.Impaired() && b.Size().Holds(need)
		}) || anyElsewhere(pool.Elsewhere, func(g *Group) bool { return !g.impaired() && g.Size().Holds(need) })
	})
}
