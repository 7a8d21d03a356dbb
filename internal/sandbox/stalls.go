package sandbox

import (
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// leastGap is the time between two rounds that shows that their process was paused or starved.
const leastGap = 3 * watchInterval

// leastWait is the shortest wait for the builder that is noted. A sound one is far quicker.
const leastWait = 5 * time.Millisecond

// countStops returns how often this process has been stopped and continued.
var countStops = sync.OnceValue(func() *atomic.Int64 {
	count, continued := new(atomic.Int64), make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	go func() {
		for range continued {
			count.Add(1)
		}
	}()
	return count
})

// A stallDetector wakes at each round while it has watches, and so knows when its process could not.
type stallDetector struct {
	afterLooks func()        // may be nil
	stops      *atomic.Int64 // if set, a round with one is a gap, however short
	// lateness is about the longest that the process has waited for a processor in the last second. It is for looks.
	lateness time.Duration

	mutex   sync.Mutex
	watches map[*watch]bool // nil while it sleeps
	round   waits.Instant   // the latest
	stopped int64           // stops, at that round
}

// A watch is one run's part in a stall detector.
type watch struct {
	stallDetector *stallDetector
	began         waits.Instant
	look          func() // may be nil
	past          []waits.Span
}

// join has look called at each round. One call may overlap or follow leave.
func (v *stallDetector) join(look func()) *watch {
	w := &watch{stallDetector: v, began: waits.Now(), look: look}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.watches == nil {
		v.watches, v.round, v.stopped = map[*watch]bool{}, w.began, v.stopsSoFar()
		go v.keep()
	}
	v.watches[w] = true
	return w
}

func (v *stallDetector) keep() {
	for {
		due := time.Now().Add(untilNextRound())
		time.Sleep(time.Until(due))
		v.lateness = max(min(time.Since(due), watchInterval), v.lateness-v.lateness/8)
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

func (v *stallDetector) beginRound() []*watch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now, stops := waits.Now(), v.stopsSoFar()
	for w := range v.watches {
		w.past = append(w.past, w.presentGap(now, stops)...)
	}
	if v.round, v.stopped = now, stops; len(v.watches) == 0 {
		v.watches = nil
	}
	return slices.Collect(maps.Keys(v.watches))
}

func (v *stallDetector) stopsSoFar() int64 {
	if v.stops == nil {
		return 0
	}
	return v.stops.Load()
}

func (w *watch) presentGap(now waits.Instant, stops int64) []waits.Span {
	gap := waits.Span{From: max(w.stallDetector.round, w.began), To: now}
	if gap.Length() >= leastGap || stops != w.stallDetector.stopped {
		return []waits.Span{gap}
	}
	return nil
}

// gapsSince returns the times in which the process missed its rounds.
func (w *watch) gapsSince(from waits.Instant) []waits.Span {
	w.stallDetector.mutex.Lock()
	defer w.stallDetector.mutex.Unlock()
	now := waits.Now()
	gaps := slices.Concat(w.past, w.presentGap(now, w.stallDetector.stopsSoFar()))
	return waits.Common(gaps, []waits.Span{{From: from, To: now}})
}

func (w *watch) leave() {
	w.stallDetector.mutex.Lock()
	defer w.stallDetector.mutex.Unlock()
	delete(w.stallDetector.watches, w)
}
