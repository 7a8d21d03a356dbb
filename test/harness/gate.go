package harness

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
)

// A Gate holds a step until the test lets it go on. A step shares no file or
// socket with the test, so it waits in a sleep of a duration that is its alone,
// and the test finds that process. A kill from outside would spoil the run, so
// the test sends news to the sleep's shell, which exits and takes the sleep along,
// by a signal that no builder suspects.
type Gate struct {
	t        testing.TB
	duration string
}

// NewGate returns a gate at which no step waits yet.
func NewGate(t testing.TB) *Gate {
	return &Gate{t: t, duration: fmt.Sprintf("600.%019d", rand.Int64())}
}

// Command returns the shell command that waits at the gate. It always succeeds.
func (g *Gate) Command() string { return g.endingWith("true") }

// Choice is Command, but fails after ReleaseOtherwise.
func (g *Gate) Choice() string { return g.endingWith("test $? != 143") }

func (g *Gate) endingWith(command string) string {
	return `( (trap "exit 137" URG; trap "exit 143" WINCH; setpriv --pdeathsig PIPE sleep ` + g.duration +
		` & wait) || ` + command + `) 2>/dev/null`
}

// Then returns a script that waits at the gate and then runs the rest.
func (g *Gate) Then(script string) string { return g.Command() + "; " + script }

// Waiting returns the processes that are at the gate now.
func (g *Gate) Waiting() []int { return processesRunning("sleep", g.duration) }

// AwaitArrival returns the process of a step once one is at the gate.
func (g *Gate) AwaitArrival() int {
	g.t.Helper()
	var pids []int
	Await(g.t, "a step to reach its gate", func() bool { pids = g.Waiting(); return len(pids) > 0 })
	return pids[0]
}

// AwaitSleep is AwaitArrival that also waits until the process is loaded, and so needs no more of its builder.
func (g *Gate) AwaitSleep() {
	g.t.Helper()
	Await(g.t, "a step to sleep at its gate", func() bool {
		return slices.ContainsFunc(g.Waiting(), func(pid int) bool {
			function, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", pid)) // it may have gone
			return bytes.Contains(function, []byte("nanosleep"))
		})
	})
}

// AwaitEmpty returns once no step is at the gate.
func (g *Gate) AwaitEmpty() {
	g.t.Helper()
	Await(g.t, "the step at a gate to be stopped", func() bool { return len(g.Waiting()) == 0 })
}

// Open waits for a step to arrive, and lets that one through.
func (g *Gate) Open() {
	g.t.Helper()
	pid := g.AwaitArrival()
	Check(g.t, Release(pid))
	AwaitDeath(g.t, pid)
}

// ReleaseAll lets through whoever is at the gate now.
func (g *Gate) ReleaseAll() {
	for _, pid := range g.Waiting() {
		_ = Release(pid) // it may have gone
	}
}

// Release ends the wait of a process at a gate, with the status 137.
func Release(pid int) error { return signalParent(pid, syscall.SIGURG) }

// ReleaseOtherwise ends it with the status 143.
func ReleaseOtherwise(pid int) error { return signalParent(pid, syscall.SIGWINCH) }

func signalParent(pid int, signal syscall.Signal) error {
	const place = 1
	if fields := stat(pid); len(fields) > place {
		if parent, _ := strconv.Atoi(fields[place]); parent > 1 {
			return syscall.Kill(parent, signal)
		}
	}
	return syscall.ESRCH
}

// AwaitDeath returns once a process has ended.
func AwaitDeath(t testing.TB, pid int) {
	t.Helper()
	Await(t, fmt.Sprintf("process %d to end", pid), func() bool { return !Alive(pid) })
}
