package sandbox

import (
	"os"
	"strconv"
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
	pids    string // the link to the jail's namespace of processes
	begun   bool
	sent    bool
}

// heed is called at each round. Every process gets the signal, since a shell would not pass it on to a test's runner.
func (t *termination) heed() {
	if t.sent || !t.builder.hasHungUp() {
		return
	}
	t.begun = true
	proc, err := os.Open(t.root + "/proc")
	if err != nil {
		return
	}
	defer proc.Close()
	// Until init has changed its root, this lists other steps' processes too. The next round tries again.
	var listed, own unix.Stat_t
	if unix.Fstatat(int(proc.Fd()), "1/ns/pid", &listed, 0) != nil || unix.Stat(t.pids, &own) != nil ||
		listed.Ino != own.Ino || listed.Dev != own.Dev {
		return
	}
	t.sent = true
	names, _ := proc.Readdirnames(0)
	for _, name := range names {
		if pid, err := strconv.Atoi(name); err != nil || pid == 1 {
			continue
		}
		dir, err := unix.Openat(int(proc.Fd()), name, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil { // it has just ended
			continue
		}
		_ = unix.PidfdSendSignal(dir, unix.SIGTERM, nil, 0)
		_ = unix.PidfdSendSignal(dir, unix.SIGCONT, nil, 0) // a stopped process would not act on it
		closeDescriptors(dir)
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
