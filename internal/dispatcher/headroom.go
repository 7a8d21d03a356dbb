package dispatcher

import (
	"cmp"
	"time"
)

// A start costs the builders' processors, the cache and the ledger. While all three are measured to have room, paced steps
// start sooner than they must, which guards against wrong estimates, and shows errors early.
const (
	// Beyond this part of their processors, builders begin to make a step's many wake-ups wait.
	busyProcessors = 1.0 / 3
	// The cache has no room once storing takes slowStores times as long as it does at best.
	slowStores  = 2
	mostSpeedup = 15
)

// A speedup is by how much a pool's paced steps go faster than they must. It grows slowly, and shrinks fast.
type speedup struct {
	extra float64 // from 0 to mostSpeedup; at 1 they start twice as often
	used  bool    // since the last tick
}

func (h *speedup) shorten(gap time.Duration) time.Duration {
	h.used = true
	return time.Duration(float64(gap) / (1 + h.extra))
}

// adjustSpeedup comes at each tick. Builders' figures are some ticks old, so it doubles only in a second.
func (pc *pacer) adjustSpeedup(p *pool) {
	const growth = 1.07
	if h := &p.Work.speedup; h.used && pc.hasHeadroom(p) {
		*h = speedup{extra: min((1+h.extra)*growth-1, mostSpeedup)}
	} else {
		*h = speedup{extra: h.extra / 2}
	}
}

func (pc *pacer) hasHeadroom(p *pool) bool {
	var busy, cores float64
	for _, b := range p.Members {
		busy, cores = busy+b.Busy*float64(b.Cores), cores+float64(b.Cores)
	}
	return busy < busyProcessors*cores && pc.stores.recent <= slowStores*pc.stores.best && !pc.results.credit.short
}

// storeTimes follows how long steps take to store their outputs. That covers the cache's processors, disks and links.
type storeTimes struct{ recent, best time.Duration }

func (s *storeTimes) add(took time.Duration) {
	const smoothing, outlier, forgetting = 16, 4, 4096
	s.recent = cmp.Or(s.recent, took)
	s.recent += (min(took, outlier*s.recent) - s.recent) / smoothing
	s.best = min(cmp.Or(s.best+s.best/forgetting, s.recent), s.recent)
}
