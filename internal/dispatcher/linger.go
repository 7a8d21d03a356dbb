package dispatcher

import (
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A batch step can be stopped only twice. If every slot that came free went straight back to batch, a few minutes of
// small builds would use up those stops, and later ones would wait for whole steps. So beyond its floor:
//   - batch leaves the last few slots free for longestHop after a higher step has ended, and
//   - for longestLull after that, steps that cannot be stopped again take at most half of the slots.
//
// Likewise, whoever holds a slot leaves the last few free for longestHop after a step of a starved build has ended.
const (
	// A build wants its next step within longestHop, and an engineer's next build often follows within longestLull.
	longestHop, longestLull = time.Second, 10 * time.Second
	slotsPerBuild           = 4
)

// vacate frees the slots of a run whose process has ended.
func (pc *pacer) vacate(a *attempt) {
	pc.noteStoring(a.task)
	if a.occupy(0); a.task != nil && a.task.aboveBatch > 0 {
		a.task.pool.Work.vacated = max(pc.now, 1)
	}
	if a.share != nil && a.share.Build.starved {
		a.share.Build.pool.Work.relieved = pc.now
	}
}

// lingers reports whether t should leave a free slot to builds that have yet to ask for it.
func (pc *pacer) lingers(t *task, s *share) bool {
	p := s.Build.pool
	if p.Work.relieved > 0 && pc.now-p.Work.relieved < longestHop && !s.Build.starved && s.User().Held() > 0 &&
		s.Priority() != wire.Urgent && p.Work.queue.Spare(slotsPerBuild) <= 0 {
		return true
	}
	if s.Priority() != wire.Batch || p.Work.vacated == 0 || p.Work.queue.Surplus(wire.Batch) < 0 {
		return false
	}
	calm := pc.now - p.Work.vacated
	return calm < longestHop && pc.aboveBatch > 0 && p.Work.queue.Spare(slotsPerBuild*pc.aboveBatch) <= 0 ||
		calm < longestLull && 2*p.Work.unstoppable >= p.Slots && pc.stopsOf(t) >= MaxPreemptions
}
