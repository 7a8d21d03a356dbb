package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
)

// withoutPrivileges returns a Sandbox to which the kernel tells nothing.
func withoutPrivileges(t *testing.T) fixture {
	if !kernelIsAtLeast(6, 15) {
		t.Skip("a pidfd does not tell how its process ended")
	}
	onlyIf(t, false)
	f := start(t, Config{})
	f.exits = nil
	return f
}

// These children are gone before any look, so this needs nothing of Linux 6.15.
func TestTheConnectorTellsOfTheBriefestChildsDeath(t *testing.T) {
	onlyIf(t, false)
	if _, err := intruders.Connect(); err != nil {
		t.Skip(err)
	}
	f := start(t, Config{})
	for range 3 { // in one jail, where it can
		for script, want := range map[string]bool{
			`sh -c 'kill $$'; true`:                         true,
			`(sh -c 'kill -9 $$'; true) | cat; sleep 100 &`: true,
			`sh -c 'exit 9'; yes | true`:                    false,
			`sleep 100 & (sleep 100; :) &`:                  false,
		} {
			if exit, _ := f.inTurn(f.shell(script)); !exit.Success() || exit.Suspect != want {
				t.Errorf("%s: %#v", script, exit)
			}
		}
	}
}

// waitingVictim ends at SIGURG, which never counts as an intruder.
const waitingVictim = `perl -e '$0 = "victim"; $SIG{URG} = sub { exit }; warn "ready\n"; sleep 1 while 1' | cat`

// meddled runs a script, and calls meddle with its victim.
func (f fixture) meddled(script string, meddle func(pid int)) Exit {
	spec := f.shell(script)
	spec.Output = &intruder{dir: spec.Space.Upper(), signal: syscall.SIGURG, first: meddle}
	exit, err := f.Run(context.Background(), spec)
	if must(f.t, err); !exit.Success() {
		f.t.Fatalf("%s %v", script, exit)
	}
	return exit
}

// await gives up after a minute, for the test to fail by what follows.
func await(condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition() && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// holding returns a test of whether a file has the text.
func holding(text string) func(path string) bool {
	return func(path string) bool {
		all, _ := os.ReadFile(path)
		return strings.Contains(string(all), text)
	}
}

func TestAKillIsSuspectWithoutPrivileges(t *testing.T) {
	f := withoutPrivileges(t)
	for _, script := range []string{
		waitingVictim, "sleep 100 & sleep 100 & " + waitingVictim, waitingVictim + "; sleep 100 & sleep 100 &",
		// Nobody reaps it.
		`sleep 100 & exec perl -e 'if (!($child = fork)) { $0 = "victim"; warn "ready\n"; sleep 100 } select $_, $_, $_, 0.01 until qx(cat /proc/$child/stat) =~ /\) Z/'`,
		// It is reaped only after the sweep, as one that is slow to die.
		`(perl -e '$0 = "victim"; $| = 1; print "$$\n"; warn "ready\n"; sleep 100' & exec sleep 100) | { read child; until grep -q ') Z' /proc/$child/stat; do sleep 0.01; done; echo >dead; } &
		until test -e dead; do sleep 0.01; done`,
	} {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			exit := f.meddled(script, func(pid int) {
				await(func() bool { // until the supervisor has a pidfd of it
					descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", f.supervisor.Pid))
					return slices.ContainsFunc(descriptors, holding(fmt.Sprintf("\nPid:\t%d\n", pid)))
				})
				_ = syscall.Kill(pid, signal) // or else the run is not suspect
			})
			if !exit.Suspect {
				t.Errorf("%s, %v: %#v", script, signal, exit)
			}
		}
	}
}

func TestOrdinaryDeathsAreNotSuspectWithoutPrivileges(t *testing.T) {
	f := withoutPrivileges(t)
	for _, script := range []string{
		`sleep 100 & sleep 100 & sleep 0.3`,
		`for i in $(seq 30); do (sleep 100; :) & done; sleep 0.3`, // a parent may reap its child before it dies of the sweep itself
		`yes | sleep 0.3; sh -c 'sleep 0.3; exit 9'; sh -c 'sleep 0.3; kill -PIPE $$'; true`,
		`perl -Mthreads -e 'threads->create(sub { sleep 100 }); threads->create(sub { select $_, $_, $_, 0.3; exec "sleep", 0.3 })->join'`,
	} {
		bothWays(t, f, script, func(t *testing.T, f fixture, spec Spec) {
			if exit, output := f.run(spec); !exit.Success() || exit.Suspect || exit.Paused {
				t.Errorf("%s: %#v\n%s", script, exit, output)
			}
		})
	}
}

// noticesALongPause tries longer and longer ones, since nothing shows when the supervisor has looked.
func noticesALongPause(t *testing.T, noticed func(length time.Duration) bool) {
	for length := 50 * time.Millisecond; !noticed(length); length *= 2 {
		if length > 20*time.Second {
			t.Fatal("the pause was missed")
		}
	}
}

func TestAStopIsSuspectWithoutPrivileges(t *testing.T) {
	f := withoutPrivileges(t)
	noticesALongPause(t, func(length time.Duration) bool {
		return f.meddled(waitingVictim, func(pid int) {
			must(t, syscall.Kill(pid, syscall.SIGSTOP))
			time.Sleep(length)
			must(t, syscall.Kill(pid, syscall.SIGCONT))
		}).Suspect
	})
}

func TestADebuggerFromOutsideIsAPause(t *testing.T) {
	if !guarded && !kernelIsAtLeast(6, 11) {
		t.Skip("the supervisor cannot find a step's processes")
	}
	f := start(t, Config{})
	runtime.LockOSThread() // a tracer is a thread
	defer runtime.UnlockOSThread()
	noticesALongPause(t, func(length time.Duration) bool {
		return f.meddled(waitingVictim, func(pid int) {
			if guarded {
				length = 0 // it misses none
			}
			if err := unix.PtraceSeize(pid); err != nil {
				t.Skip(err)
			}
			must(t, unix.PtraceInterrupt(pid))
			for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
				_, err = unix.Wait4(pid, nil, unix.WALL, nil)
			}
			time.Sleep(length)
			must(t, unix.PtraceDetach(pid))
		}).Paused
	})
}

func TestTheLooksAtAStepGrowRarerWithItsAge(t *testing.T) {
	looks := func(life time.Duration) (n int) {
		for age := leastCensusRest; age < life; age += censusRest(age, 0, false) {
			n++
		}
		return n
	}
	young, second, minute := looks(50*time.Millisecond), looks(time.Second), looks(time.Minute)
	if young < 4 || second > 32 || minute > second+590 {
		t.Errorf("%d looks in 50 ms, %d in a second, and %d in a minute", young, second, minute)
	}
}

func TestNoChildOfAnOldStepLivesATenthOfASecondUnseen(t *testing.T) {
	for _, age := range []time.Duration{time.Second, time.Minute, time.Hour} {
		if rest := censusRest(age, time.Millisecond, false); rest > 100*time.Millisecond {
			t.Errorf("at the age of %v, the looks are %v apart", age, rest)
		}
	}
}

func TestATracerThatIsLettingGoIsNoDebugger(t *testing.T) {
	status := func(state string, tracer int) []byte {
		return fmt.Appendf(nil, "Name:\tsh\nState:\t%s\nTracerPid:\t%d\n", state, tracer)
	}
	nameless, own, free := status("t (tracing stop)", 0), status("t (tracing stop)", 7), status("S (sleeping)", 0)
	var c census
	for i, look := range []map[int][]byte{{2: nameless}, {2: free}, {2: nameless}, {3: nameless}, {3: own}, {3: own}, {3: nameless}} {
		if c.noteStops(look); c.debugged {
			t.Fatalf("look %d found a debugger", i)
		}
	}
	if c.noteStops(map[int][]byte{3: nameless}); !c.debugged {
		t.Error("two looks in a row found no debugger")
	}
}

// A stop wakes the supervisor's threads as a freezer does, and takes no cgroup.
func TestAPauseOfTheSupervisorIsTheSteps(t *testing.T) {
	f := start(t, Config{})
	supervisor := f.supervisor
	if exit := f.meddled(waitingVictim, func(int) {
		must(t, supervisor.Signal(syscall.SIGSTOP))
		var news unix.Siginfo
		for unix.Waitid(unix.P_PID, supervisor.Pid, &news, unix.WSTOPPED|unix.WNOWAIT, nil) == unix.EINTR {
			continue
		}
		must(t, supervisor.Signal(syscall.SIGCONT))
	}); !exit.Paused {
		t.Errorf("%#v", exit)
	}
	if exit := f.meddled(waitingVictim, func(int) {}); exit.Paused {
		t.Error("the pause counted for the next step too")
	}
}
