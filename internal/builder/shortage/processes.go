package shortage

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// processLimits are those for which the kernel counts no refusal. Threads count as processes.
type processLimits struct{ machine, user int64 }

func readProcessLimits() processLimits {
	limits := processLimits{min(readSetting("pid_max"), readSetting("threads-max")), math.MaxInt64}
	var own unix.Rlimit
	if os.Getuid() != 0 && unix.Getrlimit(unix.RLIMIT_NPROC, &own) == nil { // root is exempt
		limits.user = int64(min(own.Cur, math.MaxInt64))
	}
	return limits
}

func readSetting(name string) int64 {
	text, _ := os.ReadFile("/proc/sys/kernel/" + name)
	if n, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64); err == nil {
		return n
	}
	return math.MaxInt64
}

// usable leaves a reserve, since a step that was refused a process may have ended others by the time that anyone looks.
func usable(limit int64) int64 {
	const share, most = 8, 512
	return limit - min(limit/share, most)
}

var loadavg = sync.OnceValue(func() *os.File {
	file, _ := os.Open("/proc/loadavg") // or else there is no room
	return file
})

// room returns how many more processes can surely start.
func (l processLimits) room() int64 {
	all := numberAfter(loadavg(), "/")
	if all == unknown {
		return unknown
	}
	own := all
	if own >= usable(l.user)/2 { // only then is it worth counting
		own = threadsOf(uint32(os.Getuid()))
	}
	return min(usable(l.machine)-all, usable(l.user)-own)
}

// machineForks returns how many processes and threads the machine has ever started.
func machineForks() (forks int64) {
	text, _ := os.ReadFile("/proc/stat")
	_, rest, _ := bytes.Cut(text, []byte("\nprocesses "))
	_, _ = fmt.Sscan(string(rest), &forks)
	return forks
}

func threadsOf(user uint32) (threads int64) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		var stat unix.Stat_t
		if name := entry.Name(); name[0] >= '0' && name[0] <= '9' && unix.Stat("/proc/"+name+"/task", &stat) == nil && stat.Uid == user {
			threads += max(int64(stat.Nlink)-2, 1) // a link for each thread
		}
	}
	return threads
}
