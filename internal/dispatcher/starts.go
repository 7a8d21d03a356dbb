package dispatcher

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Builders may have far more slots than processors. Starting a step takes work in the builder, the kernel and the cache
// that no niceness holds back. So a rebuild that filled those slots at once would have all other steps wait with its
// own. Bulky builds therefore get leases only while few steps are starting. While small builds are at work, that window
// follows the builders' processors, and leaves a part of them free. Otherwise it soon opens altogether.
// A pool with up to startsPerCore slots for each processor has none. See journal/full-farms.md.
const (
	startsPerCore = 2
	// A step counts as starting for startTicks, or until it ends. So some start whatever fills the processors.
	startTicks = 4
	// At each tick, the window changes by startGain of what the processors lack of being targetBusy.
	startGain, targetBusy = 0.5, 0.8
	// A small build counts as at work for smallLasts after each of its leases.
	smallLasts = 3 * time.Second
)

// starts is a pool's window.
type starts struct {
	leases     [startTicks]*int // that have slots, by the tick in which they got those, the latest first
	window     float64          // 0 for none
	closed     bool             // it has been reached, and has not opened since
	reached    bool             // it has held back a step since the last tick
	shared     bool             // and that was for the sake of a small build
	smallUntil time.Duration    // while one is at work
}

func (s *starts) count() (leases float64) {
	for _, count := range s.leases {
		if count != nil {
			leases += float64(*count)
		}
	}
	return leases
}

// countStart takes a new lease, or the room for one, at the turn of a share.
func (ep *epoch) countStart(a *attempt, turn *share) {
	if p := a.builder.Pool; p != nil && p.Work.starts.window > 0 {
		s := &p.Work.starts
		if turn.Len() <= manySteps && turn.Priority() != wire.Batch {
			s.smallUntil = ep.now + smallLasts
		}
		a.starting = s.leases[0]
		*a.starting++
		s.closed = s.closed || s.count() >= s.window
	}
}

func (a *attempt) uncountStart() {
	if a.starting != nil {
		*a.starting--
		a.starting = nil
	}
}

// awaitsStart reports whether t must wait for a pool's window.
func (pc *pacer) awaitsStart(t *task, p *pool, u urgency) bool {
	s := &p.Work.starts
	if u.bulky && s.closed {
		s.reached, s.shared = true, s.shared || pc.now < s.smallUntil && t.aboveBatch < pc.aboveBatch
	}
	return u.bulky && s.closed
}

// reopen reports whether the window has just opened. That has all builds asked again, so it waits for half of it.
func (s *starts) reopen() bool {
	opens := s.closed && 2*s.count() <= s.window
	s.closed = s.closed && !opens
	return opens
}

// tickStarts adjusts the window. One that has held back no step shrinks, so that each burst begins gently.
func tickStarts(p *pool) {
	s, least := &p.Work.starts, 0
	for _, b := range p.Members {
		least += b.StartsAtOnce(startsPerCore)
	}
	if least >= p.Slots {
		*s = starts{}
		return
	}
	room := targetBusy
	if s.shared {
		room -= busyAtWork(p)
	} else if !s.reached {
		room--
	}
	s.window = min(max(s.window*(1+startGain*room), float64(least)), float64(2*p.Slots))
	s.leases = [startTicks]*int(slices.Insert(s.leases[:startTicks-1], 0, new(int)))
	s.closed, s.reached, s.shared = s.count() >= s.window, false, false
}

// busyAtWork leaves out the builders without steps, which do not look at their processors.
func busyAtWork(p *pool) float64 {
	var busy, cores float64
	for _, b := range p.Members {
		if b.Used > 0 {
			busy, cores = busy+b.Busy*float64(b.Cores), cores+float64(b.Cores)
		}
	}
	return busy / max(cores, 1)
}
