package sandbox

// The kernel shares processors among threads, so a step with hundreds of busy ones would starve the very builder and
// supervisor that it waits for, and void its own run and its neighbours'. Only root could raise those above it.
// So the supervisor lowers such a step, until it weighs as much as a few threads for each of its slots.

import (
	"math"
	"math/rand/v2"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// threadsPerSlot is the weight that a swarm keeps. It is one from twice as many busy threads.
	threadsPerSlot = 4
	// weightPerNiceness is the kernel's ratio between two neighbouring levels.
	weightPerNiceness = 1.25
	mostNiceness      = 19
)

// restrainSwarm watches a step until end is called. It shares no goroutine with other looks, which a swarm makes slow.
func (s *supervisor) restrainSwarm(c *cell, r *request) (end func()) {
	root, namespace, fair := c.proc("root"), c.namespace, float64(threadsPerSlot*r.Slots)
	return s.swarms.join(func() {
		runnable := float64(s.machine.sample().runnable)
		if runnable <= max(2*fair, float64(2*runtime.NumCPU())) {
			return
		}
		if busy := min(busyThreads(root), runnable); busy > 2*fair && hasMoreBusyThreads(root, 2*fair) {
			lower(namespace, niceness()+r.Nice+int(math.Log(busy/fair)/math.Log(weightPerNiceness)))
		}
	}).leave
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

// lower goes by process groups, so that it treats the step's threads alike. A child that is just being forked waits for
// the next round. What fails has just ended.
func lower(namespace uint32, nice int) {
	nice = min(nice, mostNiceness)
	met := map[int]bool{unix.Getpgrp(): true}
	for _, pid := range processesIn("") {
		group, err := unix.Getpgid(pid)
		if err != nil || met[group] {
			continue
		}
		met[group] = true
		priority, err := unix.Getpriority(unix.PRIO_PGRP, group)
		if err == nil && 20-priority < nice && namespaceOf(pid, "pid") == namespace {
			_ = unix.Setpriority(unix.PRIO_PGRP, group, nice)
		}
	}
}
