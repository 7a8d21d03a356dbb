package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usage is what the nodes on this machine have used since they started.
type usage struct {
	cpu           map[string]float64 // seconds by role; a builder's includes its supervisor, but no step
	machine       float64            // seconds of all processors that the run may use
	schedulerPeak uint64             // the largest resident size that any scheduler has had, in bytes
}

// usage leaves out what it cannot read, such as a node that was killed.
func (f *farm) usage() usage {
	u := usage{cpu: map[string]float64{}}
	if len(f.nodes) == 0 {
		return u
	}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		for number, cpu := range stat.CPU {
			if f.mayUse(int(number)) {
				u.machine += cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
			}
		}
	}
	processes, _ := procfs.AllProcs()
	own, ofChildren := map[int]float64{}, map[int]float64{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			own[stat.PID] = stat.CPUTime()
			ofChildren[stat.PPID] += stat.CPUTime()
		}
	}
	for _, node := range f.nodes {
		u.cpu[node.Role] += own[node.PID] + ofChildren[node.PID]
		if process, err := procfs.NewProc(node.PID); err == nil && node.Role == "scheduler" {
			if status, err := process.NewStatus(); err == nil {
				u.schedulerPeak = max(u.schedulerPeak, status.VmHWM)
			}
		}
	}
	return u
}

// mayUse reports whether this process or a node may run on a processor.
func (f *farm) mayUse(processor int) bool {
	pids := []int{0}
	for _, node := range f.nodes {
		pids = append(pids, node.PID)
	}
	return slices.ContainsFunc(pids, func(pid int) bool {
		var allowed unix.CPUSet
		return unix.SchedGetaffinity(pid, &allowed) == nil && allowed.IsSet(processor)
	})
}

// since describes the use after an earlier reading, beside that of the clients, in which so many steps and builds ran.
func (u usage) since(before usage, clients time.Duration, steps, builds int) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, "CPU\tseconds\tms a step\tms a build\t")
	row := func(who string, seconds float64) {
		each := func(count int) string {
			if count == 0 {
				return "-"
			}
			return fmt.Sprintf("%.2f", 1000*seconds/float64(count))
		}
		_, _ = fmt.Fprintf(table, "%s\t%.1f\t%s\t%s\t\n", who, seconds, each(steps), each(builds))
	}
	row("clients", clients.Seconds())
	rest := u.machine - before.machine - clients.Seconds()
	for _, role := range slices.Sorted(maps.Keys(u.cpu)) {
		used := max(0, u.cpu[role]-before.cpu[role])
		row(role+"s", used)
		rest -= used
	}
	if u.machine > 0 { // the kernel adds a step's time to no parent's
		row("steps and all else", max(0, rest))
	}
	_ = table.Flush() // a Builder takes every write
	text.WriteString(u.memory())
	return strings.ReplaceAll(strings.TrimRight(text.String(), "\n"), "\n", "\n  ")
}

func (u usage) memory() string {
	if u.schedulerPeak == 0 {
		return ""
	}
	return fmt.Sprintf("peak scheduler memory %d MiB", u.schedulerPeak>>20)
}
