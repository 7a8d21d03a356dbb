package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// WatchRuns looks among the builders' descendants for the steps of Timed jobs. stop adds them to the record.
// A run's times are those at which it was first and last seen, so two that overlap there did run together.
func (c *Cluster) WatchRuns(log *record.Log) (stop func()) {
	type process struct {
		pid  int
		argv [2]string
	}
	runs := map[process]*record.Event{}
	look := func(n *Node, parent, pid int) {
		now, argv := time.Now(), timedArgs(pid)
		// A child has its parent's arguments until it starts a program. The parent is read last, as it had them first.
		if argv == nil || timedArgs(parent) != nil {
			return
		}
		key := process{pid, [2]string(argv)}
		if runs[key] == nil {
			runs[key] = &record.Event{Op: record.OpRun, Site: n.Name, Args: argv, Start: time.Now()}
		}
		runs[key].End = now
	}
	watching, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; watching.Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, n := range c.withRole(builder) {
				walk(n.PID, func(parent, pid int) { look(n, parent, pid) })
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
		for _, run := range runs {
			log.Add(*run)
		}
	}
}

// timedArgs returns the job and the step that a process runs, or nil.
func timedArgs(pid int) []string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // it may have ended
	argv := strings.Split(string(text), "\x00")
	if at := slices.Index(argv, workload.TimedMark); at >= 0 && at+2 < len(argv) {
		return argv[at+1 : at+3]
	}
	return nil
}

// walk visits the descendants of a process.
func walk(pid int, visit func(parent, pid int)) {
	for _, thread := range threads(pid) {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread)) // it may have ended
		for child := range strings.FieldsSeq(string(children)) {
			if child, err := strconv.Atoi(child); err == nil {
				visit(pid, child)
				walk(child, visit)
			}
		}
	}
}

func threads(pid int) (all []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have ended
	for _, entry := range entries {
		if thread, err := strconv.Atoi(entry.Name()); err == nil {
			all = append(all, thread)
		}
	}
	return all
}
