package monitor

import (
	"fmt"
	"os"
	"sync"

	"github.com/prometheus/procfs"
)

// machineProcessors counts all of the machine's, since its run queue does not tell a node's own apart.
var machineProcessors = sync.OnceValue(func() int {
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat()
	}
	return len(stat.CPU)
})

// RunQueue returns how many threads can run now for each of the machine's processors, or 0 if /proc does not say.
func RunQueue() float64 {
	loadavg, _ := os.ReadFile("/proc/loadavg")
	return runQueue(string(loadavg), machineProcessors())
}

func runQueue(loadavg string, processors int) float64 {
	var average, runnable float64
	if _, err := fmt.Sscanf(loadavg, "%f %f %f %f/", &average, &average, &average, &runnable); err != nil || processors == 0 {
		return 0
	}
	return (runnable - 1) / float64(processors) // less the thread that asks
}
