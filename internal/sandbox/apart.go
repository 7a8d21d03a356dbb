package sandbox

// The kernel shares a processor among threads, or sessions, so a step with hundreds leaves its builder next to nothing.
// Such a swarm is ended, and runs again apart. See Spec.Apart, and journal/bugs/sound-runs-are-void.md.

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	// swarmThreads for each processor are the most that a step can keep busy and be no swarm.
	swarmThreads = 2
	swarmRest    = time.Second // between two looks for one
	// For swarmMemory after one, all steps are kept apart. Or else the first run of each would void the second of others.
	swarmMemory = time.Minute
)

// swarms knows when the supervisor last saw one.
type swarms struct{ last atomic.Pointer[time.Time] }

func (s *swarms) isRecent() bool {
	last := s.last.Load()
	return last != nil && time.Since(*last) < swarmMemory
}

// watch follows a run. It must end if it is a swarm, and the supervisor has missed enough rounds to void it.
func (s *swarms) watch(c *cell, apart bool, rounds *watch) (mustEnd func() bool) {
	looked := waits.Now()
	return func() bool {
		since := looked
		if waits.Now()-since < swarmRest || runtime.NumCPU() < 2 {
			return false
		}
		looked = waits.Now()
		var missed waits.Tally
		missed.Add(rounds.gapsSince(0)...)
		starved := missed.Delay() >= waits.Limit && len(rounds.gapsSince(since)) > 0
		if !starved && !s.isRecent() || !isSwarm(c.proc("root")) {
			return false
		}
		s.last.Store(new(time.Now()))
		return starved && !apart
	}
}

func isSwarm(root string) bool {
	busy := 0
	for t := range threadsIn(root) {
		if t.state == 'R' {
			busy++
		}
		if busy > swarmThreads*runtime.NumCPU() {
			return true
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
