// Package shortage measures whether the machine ran short of anything while a step ran.
//
// A step may pass over a fork that was refused, or a child that was killed, and exit with 0. Nothing tells its parent
// of that. The kernel counts kills for memory, and the forks that a cgroup refuses. Room for processes is sampled while
// any step runs, the more often the less there is, and counts as gone a little before it is.
package shortage

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"sync"
	"time"
)

const (
	// The pause between two samples is a part of the time in which a step could use up the room for processes.
	shortestPause, longestPause = time.Millisecond, 10 * time.Millisecond
	// calmPause is the longest while there is ample room for processes.
	calmPause = time.Second
	// fastestForks is the most that a step makes in a millisecond.
	fastestForks = 32
	// fewProcesses is more than a step can have at once by default.
	fewProcesses = 9000
)

var (
	// ErrNoProcesses reports that a fork was refused, or nearly, by a limit of the builder's and not of the step's.
	ErrNoProcesses = errors.New(
		"the builder ran out of processes: see its cgroup's pids.max, ulimit -u, kernel.pid_max and kernel.threads-max",
	)
	// ErrNoMemory reports a kill for memory beside a run, or in it.
	ErrNoMemory = errors.New("the kernel killed a process for lack of memory")
	// ErrUncounted reports that either of those may have happened unseen.
	ErrUncounted = errors.New("the builder could not read the kernel's count of refused forks, or of kills for memory")
)

// ownCounters are of this process.
var ownCounters = sync.OnceValues(openCounters)

func openCounters() (refusals, kills counter) {
	const root = "/sys/fs/cgroup"
	memberships, _ := os.ReadFile("/proc/self/cgroup") // without cgroups there is no such limit
	return forkRefusals(root, string(memberships)), memoryKills(root, string(memberships))
}

// A Meter is safe for concurrent use. It is busy only between a Begin and its end.
type Meter struct {
	limits   processLimits
	forks    func() int64
	settings fs.FS // the kernel's

	mu              sync.Mutex
	refusals, kills counter
	runs            map[*Findings]bool
	next            *time.Timer // of the next sample, while there are runs
	last            sample
}

// NewMeter returns a Meter of this machine.
func NewMeter() *Meter { return NewMeterBy(machineSettings) }

// NewMeterBy is NewMeter with the kernel's settings from elsewhere.
func NewMeterBy(settings fs.FS) *Meter {
	m := &Meter{limits: readProcessLimits(), forks: machineForks, runs: map[*Findings]bool{}}
	m.settings = settings
	m.refusals, m.kills = ownCounters()
	return m
}

// Findings are what was measured during one run.
type Findings struct {
	// Shortage is one of this package's errors, if one was seen.
	Shortage error
	// Burst, unless it is zero, is the fewest forks that could have used up the room for processes unseen: the machine
	// made that many between two samples.
	Burst int64
	// FewTerminals says that one may have been refused. Few steps ask for any, so that is no Shortage.
	FewTerminals bool
}

type sample struct {
	processes    int64 // the room beyond the reserve
	fewTerminals bool
	forks        int64 // the machine's so far, or zero if there was too much room to count them
}

// Begin follows a run until end is called.
func (m *Meter) Begin() (end func() Findings) {
	counted, found := m.beginCounting(), new(Findings)
	m.mu.Lock()
	defer m.mu.Unlock()
	found.Shortage = m.measure()
	found.FewTerminals = m.last.fewTerminals
	m.runs[found] = true
	m.plan(0)
	return func() Findings {
		m.mu.Lock()
		_ = m.measure()
		delete(m.runs, found)
		m.mu.Unlock()
		found.Shortage = cmp.Or(found.Shortage, counted())
		return *found
	}
}

// beginCounting is Begin for the shortages that the kernel counts.
func (m *Meter) beginCounting() (end func() error) {
	m.mu.Lock()
	refusals, kills := m.refusals, m.kills
	m.mu.Unlock()
	refusedBefore, killedBefore := refusals.count(), kills.count()
	return func() error {
		switch refused, killed := refusals.count(), kills.count(); {
		case min(refusedBefore, killedBefore, refused, killed) == unknown: // as once the builder has left its cgroup
			m.mu.Lock()
			defer m.mu.Unlock()
			m.refusals, m.kills = openCounters() // the collector closes the old ones
			return ErrUncounted
		case refused > refusedBefore:
			return ErrNoProcesses
		case killed > killedBefore:
			return ErrNoMemory
		}
		return nil
	}
}

func (m *Meter) sampleAgain() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if began := time.Now(); len(m.runs) > 0 {
		_ = m.measure()
		m.plan(time.Since(began))
	}
}

// plan follows a sample that took so long. Each wakes a builder that may have nothing else to do.
func (m *Meter) plan(took time.Duration) {
	lasts := time.Duration(min(m.last.processes/fastestForks, math.MaxInt32)) * time.Millisecond
	pause := max(shortestPause, min(max(lasts/16, 2*took), longestPause)) // counting a user's threads is slow
	if m.last.processes >= 2*fewProcesses {
		pause = min(lasts/4, calmPause)
	}
	if m.next == nil {
		m.next = time.AfterFunc(pause, m.sampleAgain)
	}
	m.next.Reset(pause)
}

// measure takes a sample, with m.mu held, and notes it for every run.
func (m *Meter) measure() (shortage error) {
	now := sample{fewTerminals: fewTerminals(m.settings)}
	shortage = checkFiles(m.settings)
	if m.last.processes < fewProcesses {
		now.forks = m.forks()
	}
	if now.processes = m.limits.room(); now.processes < 0 {
		shortage = ErrNoProcesses
	}
	burst := max(m.last.processes, 1)
	hasBurst := m.last.forks > 0 && now.forks-m.last.forks >= burst
	if m.last = now; shortage == nil && !hasBurst && !now.fewTerminals {
		return nil
	}
	for found := range m.runs {
		found.FewTerminals = found.FewTerminals || now.fewTerminals
		if found.Shortage = cmp.Or(found.Shortage, shortage); hasBurst {
			found.Burst = min(cmp.Or(found.Burst, burst), burst)
		}
	}
	return shortage
}
