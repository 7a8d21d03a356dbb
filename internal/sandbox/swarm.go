package sandbox

// The kernel shares processors among threads, so a step with hundreds of busy ones would starve the very builder and
// supervisor that it waits for, and void its own run and its neighbours'. Only root could raise those above it.
// So the supervisor lowers such a step, until it weighs as much as a few threads for each of its slots.

import (
	"math"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	// threadsPerSlot is the weight that a swarm keeps. It is one from twice as many busy threads.
	threadsPerSlot = 4
	// weightPerNiceness is the kernel's ratio between two neighbouring levels.
	weightPerNiceness = 1.25
	mostNiceness      = 19
)

// A restraint keeps one step's niceness in line with its busy threads.
type restraint struct {
	machine     *machineUse
	root        string
	namespace   uint32
	nice, slots int // as it was given them

	levels, earlier int // how far it was lowered at the last round, and at the one before
	looked          waits.Instant
	starved         waits.Tally
}

// restrainSwarm watches a step until end is called, which returns when the restraint held it up.
//
// A step that stayed low after its swarm would starve beside its neighbours. So a supervisor that cannot raise it again
// lowers only a run that follows a hold-up, and counts any such starving as another.
func (s *supervisor) restrainSwarm(c *cell, r *request) (end func() []waits.Span) {
	if !s.canRaise && !r.WasHeldUp {
		return func() []waits.Span { return nil }
	}
	step := &restraint{
		machine: &s.machine, root: c.proc("root"), namespace: c.namespace,
		nice: min(niceness()+r.Nice, mostNiceness), slots: r.Slots,
	}
	watch := s.swarms.join(func() { step.look(s.canRaise) })
	return func() []waits.Span {
		watch.leave()
		return step.starved.Spans()
	}
}

func (r *restraint) look(canRaise bool) {
	round := waits.Span{From: r.looked, To: waits.Now()}
	runnable, processors := float64(r.machine.sample().runnable), float64(runtime.NumCPU())
	fair, levels, busy := float64(threadsPerSlot*r.slots), 0, 0.0
	crowded := runnable > 2*max(fair, processors)
	if crowded || r.levels > 0 {
		busy = min(busyThreads(r.root), runnable)
	}
	if crowded && busy > 2*fair && hasMoreBusyThreads(r.root, 2*fair) {
		levels = min(int(math.Log(busy/fair)/math.Log(weightPerNiceness)), mostNiceness-r.nice)
	}
	if !canRaise {
		levels = max(levels, r.levels)
		weight := busy / math.Pow(weightPerNiceness, float64(levels))
		const looker = 1
		if runnable-looker > processors && 2*weight < min(busy, float64(r.slots)) {
			r.starved.Add(round)
		}
	}
	if max(levels, r.levels, r.earlier) > 0 { // each round can miss a child that is just being forked
		renice(r.namespace, r.nice+levels)
	}
	r.levels, r.earlier, r.looked = levels, r.levels, round.To
}

// hasMoreBusyThreads keeps a chance sample from lowering a step whose many threads mostly sleep.
func hasMoreBusyThreads(root string, than float64) bool {
	for t := range threadsIn(root) {
		if t.state == 'R' {
			than--
		}
		if than < 0 {
			return true
		}
	}
	return false
}

// busyThreads estimates those of the step with that root.
func busyThreads(root string) float64 {
	return estimateSum(processesIn(root), func(pid int) float64 {
		return estimateSum(threadDirs(root, pid), func(dir string) float64 {
			if readThread(dir).state == 'R' {
				return 1
			}
			return 0
		})
	})
}

// estimateSum goes by a sample, and reorders the items.
func estimateSum[T any](items []T, value func(T) float64) (sum float64) {
	const mostSampled = 24
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	sample := items[:min(len(items), mostSampled)]
	for _, item := range sample {
		sum += value(item) * float64(len(items)) / float64(len(sample))
	}
	return sum
}

// renice goes by process groups, so that it treats the step's threads alike. What fails has just ended, or has lowered
// itself further.
func renice(namespace uint32, nice int) {
	met := map[int]bool{unix.Getpgrp(): true}
	for _, pid := range processesIn("") {
		group, err := unix.Getpgid(pid)
		if err != nil || met[group] {
			continue
		}
		found := namespaceOf(pid, "pid")
		if met[group] = found != 0; found == namespace {
			_ = unix.Setpriority(unix.PRIO_PGRP, group, nice)
		}
	}
}
