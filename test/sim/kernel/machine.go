package kernel

import (
	"slices"
	"time"
)

// A Machine runs one process at a time.
type Machine struct {
	*Kernel
	Name    string
	Process *Process // the latest, which may be dead
	// Skew is added to its wall clock. Pace stretches its timers: 1 is true.
	Skew time.Duration
	Pace float64

	unreachable map[*Machine]bool
	fuse        int
	blow        func()
}

// A Process is one life of a machine's program.
type Process struct {
	*Machine
	// OnExit, if not nil, releases what the process holds.
	OnExit func()

	dead, paused bool
	silent       bool     // it died with its machine, so nothing refuses a connection for it
	held         []func() // events that fell due during a pause
	tasks        []*Task
}

// NewMachine returns a machine whose process is yet to start.
func (k *Kernel) NewMachine(name string) *Machine {
	m := &Machine{Kernel: k, Name: name, Pace: 1, unreachable: map[*Machine]bool{}}
	m.Process = &Process{Machine: m, dead: true}
	k.machines = append(k.machines, m)
	if k.OnMachine != nil {
		k.OnMachine(m)
	}
	return m
}

// Spawn starts a process in place of a dead one.
func (m *Machine) Spawn() *Process {
	m.Process = &Process{Machine: m}
	return m.Process
}

// Monotonic returns a time that never jumps.
func (m *Machine) Monotonic() time.Time { return time.Unix(1e9, 0).Add(m.now) }

// Wall returns what the machine takes for the time of day.
func (m *Machine) Wall() time.Time { return m.Monotonic().Add(m.Skew) }

// Alive reports whether the process has not been killed.
func (p *Process) Alive() bool { return !p.dead }

// After runs do after a delay, unless the process is dead by then. A pause puts it off.
func (p *Process) After(delay time.Duration, do func()) {
	p.schedule(p, time.Duration(float64(delay)*p.Pace), do)
}

// Every calls do at intervals, while it returns true. Like a ticker, it does not make up for a pause.
func (p *Process) Every(interval time.Duration, do func() bool) {
	var tick func()
	tick = func() {
		if do() {
			p.After(interval, tick)
		}
	}
	p.After(interval, tick)
}

// Kill ends the process. In the midst of its own event, its code runs on to the
// end of that event, but sends nothing more.
func (p *Process) Kill(withMachine bool) {
	if p.dead {
		return
	}
	p.dead, p.silent, p.fuse = true, withMachine, 0
	if p.current != p {
		p.reap()
	}
}

func (p *Process) reap() {
	for _, t := range slices.Clone(p.tasks) {
		t.Stop()
	}
	if release := p.OnExit; release != nil {
		p.OnExit = nil
		release()
	}
}

// Pause holds back the process's events until Resume.
func (p *Process) Pause() { p.paused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	for _, do := range p.held {
		p.After(0, do)
	}
	p.paused, p.held = false, nil
}
