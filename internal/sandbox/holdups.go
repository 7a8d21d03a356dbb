package sandbox

// A FUSE server cannot know whom it has kept waiting: a request bears no time, and the kernel withdraws that of a
// process which is killed. So the supervisor watches. A run is held up while one of its servers is late, and its
// threads are in waits of the kind that a file causes. See journal/held-up-runs.md.

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// busyFactor times the supervisor's own wait for a processor is what a busy machine may add to a server's answer.
const busyFactor = 16

// holdups follows one run.
type holdups struct {
	init          string // its directory in /proc, with a final slash
	pulses        []*pulse
	views, volume *pulse       // each is nil, or one of those
	tracer        *tracerWaits // nil unless it is traced
	lowering      *lowering    // nil unless it is lowered
	timed         bool         // see request.isTimed
	mayBeBlocked  func() bool  // by the kernel's word, which is far cheaper than a look at each thread

	mutex      sync.Mutex
	watch      *watch
	ended      bool
	looked     waits.Instant    // at the last round
	blocked    map[string]int64 // the threads that waited then, and how often each had gone to sleep
	dragged    bool             // some did, and a server was later than a busy machine explains
	behind     []*question      // open ones that it was seen to wait behind
	unanswered []*question      // open ones that are late
	idleSpans  idleSpans

	waited, exposed, silent waits.Tally // see end
}

// watchHoldups takes over the descriptor of the run's served volume, if it has one.
func (s *supervisor) watchHoldups(c *jail, r *request, volume []int, filter stepFilter) *holdups {
	h := &holdups{init: c.procDir, looked: waits.Now(), timed: r.isTimed(s.Guarded)}
	h.mayBeBlocked = func() bool { return !h.timed || s.sleepProbe.MayBeBlocked(c.namespace) }
	if filter.listens {
		h.tracer = s.watchTracer(filter.hasSentinel)
	}
	if r.Lowered {
		h.lowering = &lowering{root: jailOf(h.init)}
	}
	if strings.HasPrefix(r.Root, servedDir) || strings.HasPrefix(r.Lower, servedDir) {
		h.views, h.pulses = s.views, append(h.pulses, s.views)
	}
	for _, fd := range volume {
		h.volume = &pulse{mount: os.NewFile(uintptr(fd), "volume"), late: lateForVolume}
		h.pulses = append(h.pulses, h.volume)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.watch = s.stallDetector.join(h.look)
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
	for _, p := range h.pulses {
		if p.isLate() && !slices.Contains(h.unanswered, p.last) {
			h.unanswered = append(h.unanswered, p.last)
		}
	}
	h.countQuestions()
	round := waits.Span{From: h.looked, To: waits.Now()}
	h.lookAtServers(round)
	if round.Length() >= leastGap/2 || slices.ContainsFunc(h.pulses, (*pulse).isLate) { // gaps may follow
		h.idleSpans.look(jailOf(h.init))
	}
	if h.lowering != nil {
		h.lowering.look()
	}
	h.looked = round.To
}

// blind returns the times at which the supervisor could not look, and the step may have been awake.
func (h *holdups) blind() []waits.Span {
	return waits.Without(h.watch.gapsSince(0), h.idleSpans.times.Spans()...)
}

// isVoid reports whether a run is known to have waited too long already. Times at which the supervisor could not look
// do not count yet. Only the builder knows whether it was starved then, and whether the step waited at all.
func (h *holdups) isVoid() bool {
	var all waits.Tally
	if h.tracer != nil {
		all.Add(h.tracer.soFar()...)
	}
	if !h.timed {
		all.Add(h.waited.Spans()...)
	}
	return all.Delay() >= waits.Limit
}

// lookAtServers takes what it finds for a sample of the whole round.
func (h *holdups) lookAtServers(round waits.Span) {
	before, dragged := h.blocked, h.dragged
	h.blocked, h.dragged = nil, false
	late, slow := slices.ContainsFunc(h.pulses, (*pulse).isLate), h.views != nil && h.views.took() >= leastWait
	if !late && !slow || !h.mayBeBlocked() {
		return
	} else if h.blocked = h.blockedThreads(); len(h.blocked) == 0 {
		return
	} else if slow {
		h.exposed.Add(round)
	}
	excused := busyFactor * h.watch.stallDetector.lateness
	h.dragged = slices.ContainsFunc(h.pulses, func(p *pulse) bool { return p.took() >= p.late+excused })
	if dragged && h.dragged {
		h.waited.Add(round)
	}
	for thread, sleeps := range h.blocked {
		if earlier, waited := before[thread]; late && waited && earlier == sleeps {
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
	h.behind, h.unanswered = stillOpen(h.behind, &h.waited), stillOpen(h.unanswered, &h.silent)
}

// stillOpen also adds the time that each question has taken so far to a tally.
func stillOpen(questions []*question, tally *waits.Tally) []*question {
	return slices.DeleteFunc(questions, func(q *question) bool {
		answered := q.isAnswered()
		tally.Add(q.span())
		return answered
	})
}

// blockedThreads counts the tracer as one, since it reads the step's files while a call waits for it.
func (h *holdups) blockedThreads() map[string]int64 {
	if awaitsExec(h.init) || awaitsExec(fmt.Sprint(jailOf(h.init), "/proc/1/task/", sentinelID, "/")) {
		return nil // no program of the step has begun
	}
	blocked := map[string]int64{}
	for t := range threadsIn(jailOf(h.init)) {
		if t.state == 'D' && !awaitsExec(t.dir) {
			blocked[t.dir] = t.sleeps
		}
	}
	if h.tracer != nil {
		if demand := h.tracer.activity.Demand(); demand.Holding {
			blocked["tracer"] = int64(demand.Calls)
		}
	}
	return blocked
}

// awaitsExec reports whether a thread is known to be in vfork, where it waits only for its own child.
func awaitsExec(dir string) bool {
	function, _ := os.ReadFile(dir + "wchan")
	return bytes.Contains(function, []byte("kernel_clone")) || bytes.Contains(function, []byte("vfork"))
}

// runWaits says when a run has waited, and for whom.
type runWaits struct {
	Servers, Tracer, Processor []waits.Span
	// Exposed is when it seemed to wait for the builder, or the supervisor could not look. That counts if the builder
	// was stopped or starved then.
	Exposed []waits.Span
	// Silences are when one of its servers was late, whoever waited.
	Silences []waits.Span
}

// end returns nothing if it is called again.
func (h *holdups) end() (found runWaits) {
	h.mutex.Lock()
	ended := h.ended
	h.ended = true
	if h.mutex.Unlock(); ended {
		return found
	}
	if h.tracer != nil {
		found.Tracer = h.tracer.end()
	}
	if h.lowering != nil {
		found.Processor = h.lowering.waited.Spans()
	}
	blind := h.blind()
	if h.watch.leave(); h.volume != nil {
		h.exposed.Add(blind...)
	} else if h.views != nil && len(blind) > 0 {
		h.exposed.Add(h.views.outsideLulls(blind)...)
	}
	for _, q := range h.behind {
		q.settle()
	}
	if h.volume != nil { // the step may have ended just after it gave up a wait
		h.volume.ask()
		if h.volume.last.settle(); h.volume.isLate() {
			h.silent.Add(h.volume.last.span())
		}
	}
	h.countQuestions()
	if h.volume != nil {
		release(h.volume.mount)
	}
	found.Servers, found.Exposed, found.Silences = h.waited.Spans(), h.exposed.Spans(), h.silent.Spans()
	return found
}
