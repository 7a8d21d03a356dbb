package sandbox

import (
	"bytes"
	"iter"
	"os"
	"strconv"
)

// A thread is one of a step's, at one look.
type thread struct {
	dir    string // in /proc, with a final slash
	state  byte   // as proc_pid_stat(5) has it
	sleeps int64  // how often it has gone to sleep
}

// jailOf takes an init's directory, with a final slash, and returns a root whose proc lists only its jail's processes.
// That is empty until init has mounted it. Init's own /proc is the supervisor's until then, and lists all steps.
func jailOf(init string) string { return init + "root" + jailDir }

// threadsIn yields those of the step with that root.
func threadsIn(root string) iter.Seq[thread] {
	return func(yield func(thread) bool) {
		for _, pid := range processesIn(root) {
			for _, dir := range threadDirs(root, pid) {
				if !yield(readThread(dir)) {
					return
				}
			}
		}
	}
}

func threadDirs(root string, pid int) (dirs []string) {
	tasks := root + "/proc/" + strconv.Itoa(pid) + "/task/"
	entries, _ := os.ReadDir(tasks) // or else it has just ended
	for _, entry := range entries {
		dirs = append(dirs, tasks+entry.Name()+"/")
	}
	return dirs
}

func readThread(dir string) thread {
	status, _ := os.ReadFile(dir + "status") // or else it has just ended, and has no state
	t := thread{dir: dir, sleeps: field(status, "voluntary_ctxt_switches")}
	if _, state, _ := bytes.Cut(status, []byte("\nState:\t")); len(state) > 0 {
		t.state = state[0]
	}
	return t
}
