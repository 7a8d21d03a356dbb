package sandbox

import (
	"fmt"
	"os"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

const (
	// lowestPriority is the niceness of a step that is Spec.Lowered. The kernel gives 68 such threads as much of a
	// processor as one ordinary thread.
	lowestPriority = 19
	// leastShare is the part of its processor below which a lowered step that has work to do counts as held up.
	leastShare = 0.1
	// ampleThreads that are busy get more than that beside a few ordinary ones, so a look need not go on.
	ampleThreads = 128
)

// A lowering follows a step that is Spec.Lowered. Any other program on its processor would starve it, and a time limit
// of its own could then pass for Quarry's sake. So such times count as waits.
type lowering struct {
	root    string
	looked  waits.Instant
	threads map[string]progress // at that look
	waited  waits.Tally
}

type progress struct {
	busy bool
	ran  time.Duration
}

func (l *lowering) look() {
	l.lowerSessions()
	l.measure()
}

// lowerSessions lowers those that the step has begun. With autogroups, the kernel shares a processor among sessions
// before it heeds their threads' niceness. It lets an ordinary user lower only ten a second.
//
// It goes by the names of autogroups, since a process shows its new session before it has left the builder's autogroup.
func (l *lowering) lowerSessions() {
	own, _ := autogroupIn("/proc/self")
	for _, pid := range processesIn(l.root) {
		dir := fmt.Sprint(l.root, "/proc/", pid)
		if name, nice := autogroupIn(dir); name != "" && name != own && nice != lowestPriority {
			_ = os.WriteFile(dir+"/autogroup", fmt.Append(nil, lowestPriority), 0) // or else the next look tries again
		}
	}
}

// autogroupIn takes a process's directory. It returns no name for one that has ended, or is in no autogroup.
func autogroupIn(dir string) (name string, nice int) {
	text, _ := os.ReadFile(dir + "/autogroup")
	_, _ = fmt.Sscanf(string(text), "%s nice %d", &name, &nice)
	return name, nice
}

func (l *lowering) measure() {
	round, before := waits.Span{From: l.looked, To: waits.Now()}, l.threads
	l.looked, l.threads = round.To, progressIn(l.root)
	var ran time.Duration
	waiting := false
	for name, now := range l.threads {
		earlier, known := before[name]
		if !known { // the step has got far enough to start it
			return
		}
		ran, waiting = ran+now.ran-earlier.ran, waiting || now.busy && earlier.busy
	}
	if waiting && len(l.threads) == len(before) && ran.Seconds() < leastShare*round.Length().Seconds() {
		l.waited.Add(round)
	}
}

// progressIn returns nil for a step with ampleThreads.
func progressIn(root string) map[string]progress {
	threads, busy := map[string]progress{}, 0
	for t := range threadsIn(root) {
		p := progress{busy: t.state == 'R'}
		if p.busy {
			busy++
		}
		if busy >= ampleThreads {
			return nil
		}
		text, _ := os.ReadFile(t.dir + "schedstat") // without it, the thread seems never to run
		_, _ = fmt.Sscan(string(text), &p.ran)
		threads[t.dir] = p
	}
	return threads
}
