package sandbox

// A FUSE server cannot know whom it has kept waiting: a request bears no time, and the kernel withdraws that of a
// process which is killed. So the supervisor watches. A run is held up while one of its servers is late, and one of
// its threads stays in a single wait of the kind that a file causes. See journal/held-up-runs.md.

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// holdups follows one run.
type holdups struct {
	watch  *watch
	init   string // its directory in /proc, with a final slash
	pulses []*pulse
	volume *pulse // nil, or one of those
	traced bool

	mutex   sync.Mutex
	ended   bool
	looked  waits.Instant    // at the last round
	blocked map[string]int64 // the threads that waited then, and how often each had gone to sleep
	behind  []*question      // open ones that it was seen to wait behind
	waited  waits.Tally
}

// watchHoldups takes over the descriptor of the run's served volume, if it has one.
func (s *supervisor) watchHoldups(c *cell, r *request, volume []int, traced bool) *holdups {
	h := &holdups{init: c.procDir, traced: traced}
	if strings.HasPrefix(r.Root, servedDir) || strings.HasPrefix(r.Lower, servedDir) {
		h.pulses = append(h.pulses, s.views)
	}
	for _, fd := range volume {
		h.volume = &pulse{mount: os.NewFile(uintptr(fd), "volume"), late: lateForVolume}
		h.pulses = append(h.pulses, h.volume)
	}
	h.watch = s.vigil.join(h.look)
	return h
}

func (h *holdups) look() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.ended {
		return
	} else if h.volume != nil {
		defer h.volume.ask()
	}
	h.countQuestions()
	round, before := waits.Span{From: h.looked, To: waits.Now()}, h.blocked
	h.looked, h.blocked = round.To, nil
	if !slices.ContainsFunc(h.pulses, (*pulse).isLate) {
		return
	}
	h.blocked = h.blockedThreads()
	for thread, sleeps := range h.blocked {
		if earlier, waited := before[thread]; waited && earlier == sleeps {
			h.note(round)
			return
		}
	}
}

// note counts all of a server's silence, since a time limit may soon end the step's own wait.
func (h *holdups) note(round waits.Span) {
	h.waited.Add(round)
	for _, p := range h.pulses {
		if p.isLate() && !slices.Contains(h.behind, p.last) {
			h.behind = append(h.behind, p.last)
		}
	}
}

func (h *holdups) countQuestions() {
	h.behind = slices.DeleteFunc(h.behind, func(q *question) bool {
		answered := q.isAnswered()
		h.waited.Add(q.span())
		return answered
	})
}

// blockedThreads passes over what cannot be read, which has just ended.
func (h *holdups) blockedThreads() map[string]int64 {
	if awaitsExec(h.init) { // no program of the step has begun
		return nil
	}
	blocked, root := map[string]int64{}, h.init+"root"
	for _, pid := range processesIn(root) {
		tasks := root + "/proc/" + strconv.Itoa(pid) + "/task/"
		threads, _ := os.ReadDir(tasks)
		for _, thread := range threads {
			dir := tasks + thread.Name() + "/"
			status, _ := os.ReadFile(dir + "status")
			if bytes.Contains(status, []byte("\nState:\tD")) && !awaitsExec(dir) {
				blocked[thread.Name()] = field(status, "voluntary_ctxt_switches")
			}
		}
	}
	return blocked
}

// awaitsExec reports whether a thread is known to be in vfork, where it waits only for its own child.
func awaitsExec(dir string) bool {
	function, _ := os.ReadFile(dir + "wchan")
	return bytes.Contains(function, []byte("kernel_clone")) || bytes.Contains(function, []byte("vfork"))
}

// end returns when the run has waited, and when the supervisor could not look. A traced run may have waited for the
// supervisor itself then. It returns nothing if it is called again.
func (h *holdups) end() (waited, unwatched []waits.Span) {
	h.mutex.Lock()
	ended := h.ended
	h.ended = true
	if h.mutex.Unlock(); ended {
		return nil, nil
	}
	unwatched = h.watch.gaps(waits.Span{To: waits.Now()})
	h.watch.leave()
	for _, q := range h.behind {
		q.settle()
	}
	h.countQuestions()
	if h.volume != nil {
		release(h.volume.mount)
	}
	if h.traced {
		h.waited.Add(unwatched...)
	}
	return h.waited.Spans(), unwatched
}
