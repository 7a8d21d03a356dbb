package view

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"
)

// patience is how long a command may do nothing but wait.
var patience = 10 * time.Second

// A pulse is what the guard tells of a command's progress.
type pulse struct {
	paths  atomic.Int64 // that it has looked at
	sleeps atomic.Int64 // how often it has run that program
}

// awaitStandstill returns once the command has come to no new path for so long, and either polls, or at most times has
// no thread that wants a processor or a disk. Unlike a share of the processor, neither depends on the machine's load.
func (p *pulse) awaitStandstill(span time.Duration) {
	const samples, mostBusy, mostSleeps = 50, 50 / 3, 4
	for {
		paths, sleeps, busy := p.paths.Load(), p.sleeps.Load(), 0
		for range samples {
			if time.Sleep(span / samples); isBusy() {
				busy++
			}
		}
		if p.paths.Load() == paths && (busy <= mostBusy || p.sleeps.Load() > sleeps+mostSleeps) {
			return
		}
	}
}

func isBusy() bool {
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*/stat") // the pattern is valid
	for _, name := range threads {
		stat, _ := os.ReadFile(name) // it may have ended
		state := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
		if !strings.HasPrefix(name, "/proc/1/") && len(state) > 0 && (state[0] == 'R' || state[0] == 'D') {
			return true
		}
	}
	return false
}
