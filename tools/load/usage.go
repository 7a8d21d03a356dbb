package main

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what the nodes on this machine have used since they started.
type usage struct {
	cpu           map[string]float64 // seconds by role; a builder's includes its steps
	schedulerPeak uint64             // the largest resident size that any scheduler has had, in bytes
}

// usage leaves out what it cannot read, such as a node that was killed.
func (f *farm) usage() usage {
	u := usage{cpu: map[string]float64{}}
	if len(f.nodes) == 0 {
		return u
	}
	processes, _ := procfs.AllProcs()
	stats, children := map[int]procfs.ProcStat{}, map[int][]int{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			stats[stat.PID] = stat
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	const ticksPerSecond = 100
	for _, node := range f.nodes {
		for family := []int{node.PID}; len(family) > 0; {
			stat := stats[family[0]]
			u.cpu[node.Role] += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
			family = append(family[1:], children[family[0]]...)
		}
		if process, err := procfs.NewProc(node.PID); err == nil && node.Role == "scheduler" {
			if status, err := process.NewStatus(); err == nil {
				u.schedulerPeak = max(u.schedulerPeak, status.VmHWM)
			}
		}
	}
	return u
}

// since describes the use after an earlier reading, beside that of the clients.
func (u usage) since(before usage, clients time.Duration) string {
	text := fmt.Sprintf("CPU seconds: clients %.1f", clients.Seconds())
	if len(u.cpu) == 0 {
		return text
	}
	used := func(role string) float64 { return max(0, u.cpu[role]-before.cpu[role]) }
	return text + fmt.Sprintf(", schedulers %.1f, caches %.1f, builders and steps %.1f; peak scheduler memory %d MiB",
		used("scheduler"), used("cache"), used("builder"), u.schedulerPeak>>20)
}
