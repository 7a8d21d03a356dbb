package execute

import (
	"fmt"
	"os"
	"sync"

	"github.com/prometheus/procfs"
)

// machineProcessors counts all of the machine's, since its run queue does not tell a builder's own apart.
var machineProcessors = sync.OnceValue(func() int {
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat() // without it, the machine is never crowded
	}
	return len(stat.CPU)
})

func machineIsCrowded() bool {
	loadavg, _ := os.ReadFile("/proc/loadavg") // likewise
	return isCrowded(string(loadavg), machineProcessors())
}

// isCrowded reports whether so many threads can run that another would keep no processor from idling.
func isCrowded(loadavg string, processors int) bool {
	var average float64
	var runnable int
	_, _ = fmt.Sscanf(loadavg, "%f %f %f %d/", &average, &average, &average, &runnable)
	return processors > 0 && runnable-1 > processors*5/4 // less the thread that asks
}
