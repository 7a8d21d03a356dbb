package tracer

import (
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// When a child ends, the kernel may wake one thread of its parent while another takes the signal. The
// first then returns from its call without a stop. So if a process has both threads and children, each of
// its threads stops at the end of every call, where a transfer that was cut short can be finished.

// siblings holds those threads.
type siblings map[int]bool

// review is for a thread that has just been seized, or has started a thread or a process.
func (s siblings) review(thread int) {
	if s[thread] {
		return
	}
	dirs, _ := filepath.Glob("/proc/" + strconv.Itoa(thread) + "/task/*")
	var threads []int
	for _, dir := range dirs {
		id, _ := strconv.Atoi(filepath.Base(dir))
		threads = append(threads, id)
	}
	hasChildren := func(id int) bool { return readProc(thread, "task/"+strconv.Itoa(id)+"/children") != "" }
	if len(threads) < 2 || !slices.ContainsFunc(threads, hasChildren) {
		return
	}
	for _, id := range threads {
		if !s[id] && ptrace(unix.PTRACE_INTERRUPT, id, 0) { // only at a stop can it be told to stop at calls
			s[id] = true
		}
	}
}

// note looks at a stop.
func (s siblings) note(thread int, status unix.WaitStatus) {
	switch event := status >> 16; {
	case event == unix.PTRACE_EVENT_EXEC || event == unix.PTRACE_EVENT_EXIT:
		delete(s, thread)
	case event == unix.PTRACE_EVENT_CLONE && s[thread]:
		if born, err := unix.PtraceGetEventMsg(thread); err == nil && ptrace(unix.PTRACE_INTERRUPT, int(born), 0) {
			s[int(born)] = true
		}
	case event == unix.PTRACE_EVENT_CLONE || event == unix.PTRACE_EVENT_FORK || event == unix.PTRACE_EVENT_VFORK:
		s.review(thread)
	}
}
