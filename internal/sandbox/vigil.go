package sandbox

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// leastGap is the time between two rounds that shows that their process was paused or starved.
const leastGap = 3 * watchInterval

// A vigil wakes at each round while it has watches, and so knows when its process could not.
type vigil struct {
	afterLooks func() // may be nil

	mutex   sync.Mutex
	watches map[*watch]bool // nil while it sleeps
	round   waits.Instant   // the latest
}

// A watch is one run's part in a vigil.
type watch struct {
	vigil *vigil
	began waits.Instant
	look  func() // may be nil
	past  []waits.Span
}

// join has look called at each round. One call may overlap or follow leave.
func (v *vigil) join(look func()) *watch {
	w := &watch{vigil: v, began: waits.Now(), look: look}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.watches == nil {
		v.watches, v.round = map[*watch]bool{}, w.began
		go v.keep()
	}
	v.watches[w] = true
	return w
}

func (v *vigil) keep() {
	for {
		time.Sleep(untilNextRound())
		watches := v.beginRound()
		if len(watches) == 0 {
			return
		}
		for _, w := range watches {
			if w.look != nil {
				w.look()
			}
		}
		if v.afterLooks != nil {
			v.afterLooks()
		}
	}
}

func (v *vigil) beginRound() []*watch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := waits.Now()
	for w := range v.watches {
		w.past = append(w.past, w.presentGap(now)...)
	}
	if v.round = now; len(v.watches) == 0 {
		v.watches = nil
	}
	return slices.Collect(maps.Keys(v.watches))
}

func (w *watch) presentGap(now waits.Instant) []waits.Span {
	if gap := (waits.Span{From: max(w.vigil.round, w.began), To: now}); gap.Length() >= leastGap {
		return []waits.Span{gap}
	}
	return nil
}

// gaps returns the parts of a time in which the process missed its rounds.
func (w *watch) gaps(during waits.Span) (parts []waits.Span) {
	w.vigil.mutex.Lock()
	defer w.vigil.mutex.Unlock()
	for _, gap := range slices.Concat(w.past, w.presentGap(waits.Now())) {
		if part := gap.Within(during); part.Length() > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

func (w *watch) leave() {
	w.vigil.mutex.Lock()
	defer w.vigil.mutex.Unlock()
	delete(w.vigil.watches, w)
}
