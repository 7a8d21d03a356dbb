package harness

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// stat returns the fields of /proc/PID/stat that follow the command's name, or nil.
func stat(pid int) []string {
	data, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return nil
	}
	text := string(data)
	return strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
}

// Alive reports whether any thread of a process still runs.
func Alive(pid int) bool {
	const state, threads = 0, 17
	fields := stat(pid)
	return len(fields) > threads && (fields[state] != "Z" && fields[state] != "X" || fields[threads] > "1")
}

// hasStopped reports whether any thread of a process has. That one has told the others to.
func hasStopped(pid int) bool {
	threads, _ := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task") // there are none once it has gone
	return slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		id, _ := strconv.Atoi(thread.Name())
		fields := stat(id)
		return len(fields) > 0 && strings.EqualFold(fields[0], "T")
	})
}

// descends reports whether pid is below ancestor.
func descends(pid, ancestor int) bool {
	const parent = 1
	for pid > 1 && pid != ancestor {
		fields := stat(pid)
		if len(fields) <= parent {
			return false
		}
		pid, _ = strconv.Atoi(fields[parent])
	}
	return pid == ancestor
}

// processesRunning returns the processes that have exactly this argument vector.
func processesRunning(argv ...string) []int {
	want := strings.Join(argv, "\x00") + "\x00"
	entries, _ := os.ReadDir("/proc")
	var pids []int
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if got, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline"); string(got) == want {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
