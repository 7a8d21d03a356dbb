package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
)

// A usage is what a step or the whole machine has in use.
type usage struct{ memory, threads int64 }

// machineUse is sampled once for all steps, and usually spares a look at each.
type machineUse struct {
	mutex sync.Mutex
	until time.Time // the end of the round in which used was found
	used  usage
}

// untilNextRound makes all steps' timers fall together, so that they share a wake-up and a look at the machine. It is never zero.
func untilNextRound() time.Duration {
	return beat.Until(watchInterval)
}

func (m *machineUse) sample() usage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); now.After(m.until) {
		meminfo, _ := os.ReadFile("/proc/meminfo")
		loadavg, _ := os.ReadFile("/proc/loadavg")
		m.until, m.used = now.Add(untilNextRound()-time.Millisecond), parseUsage(meminfo, loadavg)
	}
	return m.used
}

// parseUsage takes two files of /proc. What they do not show is zero.
func parseUsage(meminfo, loadavg []byte) (u usage) {
	_, rest, _ := bytes.Cut(loadavg, []byte("/"))
	_, _ = fmt.Sscan(string(rest), &u.threads)
	if anonymous := field(meminfo, "AnonPages"); anonymous > 0 {
		u.memory = (anonymous + field(meminfo, "Shmem") + field(meminfo, "SwapTotal") - field(meminfo, "SwapFree")) << 10
	}
	return u
}

// cover reports whether the machine is known to use less memory and fewer threads than one step may.
func (l Limits) cover(machine usage) bool {
	return machine.memory > 0 && machine.memory < l.MemoryBytes && machine.threads > 0 && machine.threads <= int64(l.Processes)
}
