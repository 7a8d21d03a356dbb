package sandbox

// The kernel shares a processor among threads, or sessions, so steps with hundreds of busy threads leave their builder
// next to nothing. This file notices that, and ends the runs that it spoils. See journal/room-for-a-repeat.md.

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	// swarmThreads for each processor are the most that a step can keep busy and be no swarm.
	swarmThreads = 2
	// overloadThreads for each processor are the most that all steps together can keep busy and be no overload.
	// It takes several times as many to starve the supervisor.
	overloadThreads = 16
	swarmRest       = time.Second // between two looks for either
	// For swarmMemory after either, all steps are kept apart. Or else the first run of each would void the second of others.
	swarmMemory = time.Minute
)

// CanSpareProcessor reports whether Spec.Apart has any effect here.
func CanSpareProcessor() bool { return runtime.NumCPU() > 1 }

// swarms knows when the supervisor last saw a swarm or an overload.
type swarms struct {
	last atomic.Pointer[time.Time]

	mutex               sync.Mutex
	running             map[*swarmWatch]bool
	counted, overloaded waits.Instant // when it last looked for an overload, and when it last found one
}

func (s *swarms) isRecent() bool {
	last := s.last.Load()
	return last != nil && time.Since(*last) < swarmMemory
}

// A swarmWatch follows one run.
type swarmWatch struct {
	swarms        *swarms
	root          string
	request       *request
	held          *holdups
	began, looked waits.Instant
}

func (s *swarms) watch(c *jail, r *request, held *holdups) *swarmWatch {
	w := &swarmWatch{swarms: s, root: jailOf(c.procDir), request: r, held: held, began: waits.Now(), looked: waits.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.running == nil {
		s.running = map[*swarmWatch]bool{}
	}
	s.running[w] = true
	return w
}

// end reports whether there was an overload during a run that started so many processes and threads. The worst kind
// leaves the supervisor no time to look for it, so it is enough that the run may have starved the supervisor.
func (w *swarmWatch) end(forks int64) (overloaded bool) {
	w.swarms.mutex.Lock()
	delete(w.swarms.running, w)
	w.swarms.mutex.Unlock()
	return w.metOverload() || forks > int64(overloadThreads*runtime.NumCPU()) && w.hasStarved()
}

// hasStarved reports whether the supervisor has missed enough rounds to void the run.
func (w *swarmWatch) hasStarved() bool {
	var missed waits.Tally
	missed.Add(w.held.watch.gapsSince(0)...)
	return missed.Delay() >= waits.Limit
}

func (w *swarmWatch) metOverload() bool {
	w.swarms.mutex.Lock()
	defer w.swarms.mutex.Unlock()
	return w.swarms.overloaded > w.began
}

// mustEnd is called at each round. A run must end if it is void already after an overload, or if it is a swarm that
// has starved the supervisor and could be kept apart.
func (w *swarmWatch) mustEnd() bool {
	since, now := w.looked, waits.Now()
	late := len(w.held.watch.gapsSince(since)) > 0
	if late {
		w.swarms.lookForOverload()
	}
	if now-since < swarmRest {
		return false
	}
	w.looked = now
	starved := late && w.hasStarved()
	swarm := CanSpareProcessor() && (starved || w.swarms.isRecent()) && hasBusyThreads(swarmThreads, w.root)
	void := w.metOverload() && w.held.isVoid()
	if swarm || void {
		w.swarms.last.Store(new(time.Now()))
	}
	return !w.request.LastResort && (void || swarm && starved && !w.request.Apart)
}

func (s *swarms) lookForOverload() {
	s.mutex.Lock()
	if waits.Now()-s.counted < swarmRest {
		s.mutex.Unlock()
		return
	}
	s.counted = waits.Now()
	running := slices.Collect(maps.Keys(s.running))
	s.mutex.Unlock()
	roots := make([]string, len(running))
	for i, w := range running {
		roots[i] = w.root
	}
	if hasBusyThreads(overloadThreads, roots...) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.overloaded = waits.Now()
	}
}

// hasBusyThreads reports whether the steps with those roots have more than so many for each processor.
func hasBusyThreads(most int, roots ...string) bool {
	busy := 0
	for _, root := range roots {
		for t := range threadsIn(root) {
			if t.state == 'R' {
				busy++
			}
			if busy > most*runtime.NumCPU() {
				return true
			}
		}
	}
	return false
}

// spareProcessor keeps a main process off its init's first one, on which builders that share a machine thus agree.
func (p *plan) spareProcessor(init int) {
	allowed := new(unix.CPUSet)
	if unix.SchedGetaffinity(init, allowed) != nil || allowed.Count() < 2 {
		return
	}
	first := 0
	for !allowed.IsSet(first) {
		first++
	}
	allowed.Clear(first)
	p.add(newCall("spare a processor", unix.SYS_SCHED_SETAFFINITY, 0, unsafe.Sizeof(*allowed), pin(p, allowed)))
}
