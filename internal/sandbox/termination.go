package sandbox

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// lastWords is how long a step that has timed out may go on after its SIGTERM, so that a test runner can
// write its report.
const lastWords = 5 * time.Second

// terminate has the supervisor ask the step to end, which spends its jail.
func (l *line) terminate() {
	l.stopped.Store(true)
	l.hangUp()
}

// A termination is the supervisor's part in that.
type termination struct {
	builder *channel
	root    string
	begun   bool
	sent    bool // to some process. Until the step has one, each round tries again
}

// heed is called at each round. Every process gets the signal, since a shell would not pass it on to a test's runner.
func (t *termination) heed() {
	if t.sent || !t.builder.hasHungUp() {
		return
	}
	t.begun = true
	for _, pid := range processesIn(t.root) {
		dir, err := unix.Open(fmt.Sprint(t.root, "/proc/", pid), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil { // it has just ended
			continue
		}
		_ = unix.PidfdSendSignal(dir, unix.SIGTERM, nil, 0)
		_ = unix.PidfdSendSignal(dir, unix.SIGCONT, nil, 0) // a stopped process would not act on it
		closeDescriptors(dir)
		t.sent = true
	}
}

// awaitOthers lets the rest of a terminated step outlast its main process. The builder ends that wait by a kill.
func (t *termination) awaitOthers(mayGoOn func() bool) {
	for t.begun && hasLivingThread(t.root) && mayGoOn() {
		time.Sleep(untilNextRound())
	}
}

func hasLivingThread(root string) bool {
	for t := range threadsIn(root) {
		if t.state != 'Z' { // one that has just ended may have left a child, which the next look finds
			return true
		}
	}
	return false
}
