package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"
)

// machineUse bounds the use of every step at once: none can have more memory or
// threads than the whole machine has in use. So one look usually spares a look at each.
type machineUse struct {
	mutex sync.Mutex
	round time.Time // in which below was found
	below bool
}

// untilNextRound makes all steps' timers fall together, so that they share a wake-up and a look at the machine. It is never zero.
func untilNextRound() time.Duration {
	return watchInterval - time.Duration(time.Now().UnixNano())%watchInterval
}

// isBelow reports whether the machine uses less than one step may. proc is any mount of /proc.
func (m *machineUse) isBelow(limits Limits, proc string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if round := time.Now().Truncate(watchInterval); !round.Equal(m.round) {
		meminfo, _ := os.ReadFile(proc + "/meminfo")
		loadavg, _ := os.ReadFile(proc + "/loadavg")
		m.round, m.below = round, limits.cover(meminfo, loadavg)
	}
	return m.below
}

// cover reports whether the limits exceed all that these two files of /proc show in use.
func (l Limits) cover(meminfo, loadavg []byte) bool {
	var threads int
	_, rest, _ := bytes.Cut(loadavg, []byte("/"))
	if _, err := fmt.Sscan(string(rest), &threads); err != nil || threads == 0 {
		return false
	}
	anonymous := field(meminfo, "AnonPages") // zero if it is not shown
	swapped := field(meminfo, "SwapTotal") - field(meminfo, "SwapFree")
	return anonymous > 0 && (anonymous+field(meminfo, "Shmem")+swapped)<<10 < l.MemoryBytes && threads <= l.Processes
}
