// Package shortage measures whether the machine ran short of anything while a step ran.
//
// A step may pass over a write or a fork that was refused, or a child that was killed, and exit with 0. Nothing tells
// its parent of that. The kernel counts kills for memory, the forks that a cgroup refuses, and a file system's errors.
// Room for processes is sampled while any step runs, and room on the disk while any has its files there, the more often
// the less there is, and counts as gone a little before it is.
package shortage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

const (
	shortestPause, longestPause = time.Millisecond, 10 * time.Millisecond
	// calmPause is the longest while no run is on disk, and there is ample room for processes.
	calmPause = time.Second
	// A step takes no more than these in a millisecond.
	fastestBytes, fastestInodes, fastestForks = 4 << 20, 512, 32
	// fewProcesses is more than a step can have at once by default.
	fewProcesses = 9000
	plenty       = 1 << 40
)

var (
	// ErrNoProcesses reports that a fork was refused, or nearly, by a limit of the builder's and not of the step's.
	ErrNoProcesses = errors.New(
		"the builder ran out of processes: see its cgroup's pids.max, ulimit -u, kernel.pid_max and kernel.threads-max",
	)
	// ErrNoMemory reports a kill for memory beside a run, or in it.
	ErrNoMemory = errors.New("the kernel killed a process for lack of memory")
)

// ownCounters are of this process.
var ownCounters = sync.OnceValues(func() (refusals, kills counter) {
	const root = "/sys/fs/cgroup"
	memberships, _ := os.ReadFile("/proc/self/cgroup") // without cgroups there is no such limit
	return forkRefusals(root, string(memberships)), memoryKills(root, string(memberships))
})

// A Meter is safe for concurrent use. It is busy only between a Begin and its end.
type Meter struct {
	dir               string
	refusals, kills   counter
	limits            processLimits
	forks, diskErrors func() int64

	mu     sync.Mutex
	runs   map[*Findings]bool // whether each writes to the disk
	onDisk int
	next   *time.Timer // of the next sample, while there are runs
	last   sample
}

// NewMeter returns a Meter for steps that write below dir.
func NewMeter(dir string) *Meter {
	m := &Meter{
		dir:        dir,
		limits:     readProcessLimits(),
		forks:      machineForks,
		diskErrors: diskErrors(dir),
		runs:       map[*Findings]bool{},
	}
	m.refusals, m.kills = ownCounters()
	return m
}

// Findings are what was measured during one run.
type Findings struct {
	// Shortage is ErrDiskFull, ErrNoProcesses, ErrDiskError or ErrNoMemory if one was seen, or why the disk could not
	// be measured.
	Shortage error
	// FreeBytes is the room on the disk at the start, and LeastFreeBytes the least that was seen.
	FreeBytes, LeastFreeBytes int64
	// Blind says that the disk had so little room that a step could have filled it, unseen, between two samples.
	Blind bool
	// Burst, unless it is zero, is the fewest forks that could have used up the room for processes unseen: the machine
	// made that many between two samples.
	Burst int64
}

// A sample is the room beyond the reserves.
type sample struct {
	at                       time.Time
	bytes, inodes, processes int64
	forks                    int64 // the machine's so far, or zero if there was too much room to count them
}

// lasts returns how long the disk's room lasts at least.
func (s sample) lasts() time.Duration {
	return time.Duration(min(s.bytes/fastestBytes, s.inodes/fastestInodes)) * time.Millisecond
}

// Begin follows a run until end is called. The disk is nothing to a run whose files are in memory.
func (m *Meter) Begin(onDisk bool) (end func() Findings) {
	refusals, kills, diskErrors := m.refusals.count(), m.kills.count(), int64(0)
	if onDisk {
		diskErrors = m.diskErrors()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if onDisk {
		m.onDisk++
	}
	ofDisk, ofProcesses := m.measure()
	found := &Findings{Shortage: ofProcesses, FreeBytes: plenty, LeastFreeBytes: plenty}
	if onDisk {
		*found = Findings{Shortage: cmp.Or(ofDisk, ofProcesses), FreeBytes: m.last.bytes, LeastFreeBytes: m.last.bytes}
	}
	m.runs[found] = onDisk
	m.plan(0)
	return func() Findings {
		m.mu.Lock()
		_, _ = m.measure()
		if delete(m.runs, found); onDisk {
			m.onDisk--
		}
		m.mu.Unlock()
		if m.refusals.count() > refusals {
			found.Shortage = cmp.Or(found.Shortage, ErrNoProcesses)
		}
		if onDisk {
			found.Shortage = cmp.Or(found.Shortage, m.diskFault(diskErrors))
		}
		if m.kills.count() > kills {
			found.Shortage = cmp.Or(found.Shortage, ErrNoMemory)
		}
		return *found
	}
}

func (m *Meter) diskFault(errorsBefore int64) error {
	if m.diskErrors() > errorsBefore {
		return ErrDiskError
	}
	// A file system that meets an error may refuse all changes until it is mounted again.
	if err := os.Chtimes(m.dir, time.Time{}, time.Now()); err != nil {
		return fmt.Errorf("the builder's disk takes no more writes: %w", err)
	}
	return nil
}

func (m *Meter) sampleAgain() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if began := time.Now(); len(m.runs) > 0 {
		_, _ = m.measure()
		m.plan(time.Since(began))
	}
}

// plan follows a sample that took so long. Each wakes a builder that may have nothing else to do.
func (m *Meter) plan(took time.Duration) {
	lasts := min(m.last.lasts(), time.Duration(min(m.last.processes/fastestForks, plenty))*time.Millisecond)
	pause := max(shortestPause, min(max(lasts/16, 2*took), longestPause)) // counting a user's threads is slow
	if m.onDisk == 0 && m.last.processes >= 2*fewProcesses {
		pause = min(lasts/4, calmPause)
	}
	if m.next == nil {
		m.next = time.AfterFunc(pause, m.sampleAgain)
	}
	m.next.Reset(pause)
}

// measure takes a sample, with m.mu held, and notes it for every run.
func (m *Meter) measure() (ofDisk, ofProcesses error) {
	now := sample{bytes: plenty, inodes: plenty}
	if m.last.processes < fewProcesses {
		now.forks = m.forks()
	}
	if now.processes = m.limits.room(); now.processes < 0 {
		ofProcesses = ErrNoProcesses
	}
	if m.onDisk > 0 {
		now.bytes, now.inodes, ofDisk = measureDisk(m.dir)
	}
	now.at = time.Now()
	blind := now.at.Sub(m.last.at) > min(m.last.lasts(), now.lasts())
	burst := max(m.last.processes, 1)
	for found, onDisk := range m.runs {
		if onDisk {
			found.Shortage, found.Blind = cmp.Or(found.Shortage, ofDisk), found.Blind || blind
			found.LeastFreeBytes = min(found.LeastFreeBytes, now.bytes)
		}
		found.Shortage = cmp.Or(found.Shortage, ofProcesses)
		if m.last.forks > 0 && now.forks-m.last.forks >= burst {
			found.Burst = min(cmp.Or(found.Burst, burst), burst)
		}
	}
	m.last = now
	return ofDisk, ofProcesses
}
