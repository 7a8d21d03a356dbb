package view

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// patience is how long a command may do nothing but wait.
var patience = 10 * time.Second

// awaitStandstill returns once the view has stood still for so long: its progress has not changed, and at most times
// none of its threads wanted a processor or a disk. It counts those times, and not the processor's, so that a busy
// machine makes no working command look idle.
func awaitStandstill(span time.Duration, progress func() int64) {
	const samples, mostBusy = 50, 50 / 3
	for {
		before, busy := progress(), 0
		for range samples {
			if time.Sleep(span / samples); isBusy() {
				busy++
			}
		}
		if busy <= mostBusy && progress() == before {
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
