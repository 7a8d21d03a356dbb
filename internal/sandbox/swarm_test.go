package sandbox

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A step that was lowered for its busy children would starve beside its neighbours.
func TestAStepHasItsPriorityAgainAfterItsSwarm(t *testing.T) {
	script := fmt.Sprintf(`$first = getpriority 0, 0; @all = map { fork or do { 1 while 1 } } 1..%d;
		sleep 1; kill PIPE, @all; 1 while wait > 0; print getpriority(0, 0) - $first`, 9+2*runtime.NumCPU())
	for _, room := range []struct{ apart, last bool }{{false, false}, {true, false}, {true, true}} {
		// A busy machine can have a run ended as a swarm. That shows nothing, so another with the same room must follow.
		exit, printed := Exit{Swarmed: true}, ""
		for try := 0; exit.Swarmed && try < 10; try++ {
			f := start(t, Config{}) // which remembers no swarm
			spec := f.spec("perl", "-e", script)
			spec.Apart, spec.LastResort = room.apart, room.last
			exit, printed = f.run(spec)
		}
		if !exit.Success() || printed != "0" {
			t.Errorf("with %+v, the step %v and printed %q", room, exit, printed)
		}
	}
}

// A stop stands for thousands of busy threads, which would starve other tests too.
func TestAStepThatStarvesItsOwnTracerIsEndedAndTheNextKeptApart(t *testing.T) {
	all := runtime.NumCPU()
	if all < 2 {
		t.Skip("no processor can be spared")
	}
	f := start(t, Config{})
	starve := func(busy int, then string, unrecorded bool) Exit {
		// The busy ones are counted only once, so all must have begun, and none may stop. Children that were forked
		// after the handler was set would be under the tracer's shield, where each signal stops them.
		spec := f.spec("perl", "-e", fmt.Sprintf(`pipe $all, $begun; fork or do { close $begun; 1 while 1 } for 1..%d;
			close $begun; <$all>; $SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go; %s`, busy, then))
		spec.Observe, spec.Hindered, spec.Unrecorded = new(tracer.Report), true, unrecorded
		spec.Output = cue(func(string) {
			f.stopSupervisor()
			time.Sleep(waits.Limit + leastGap)
			_ = f.supervisor.Signal(unix.SIGCONT)
			signalAll(descendants(f.supervisor.Pid, "perl"), unix.SIGURG)
		})
		exit, err := f.Run(t.Context(), spec)
		must(t, err)
		return exit
	}
	if exit := starve(1, "sleep 1", false); exit.Swarmed {
		t.Error("one busy process counts as a swarm")
	}
	if exit := starve(swarmThreads*all+1, "sleep 1", true); exit.Swarmed {
		t.Error("a replay was ended")
	}
	f.expect(f.spec("nproc"), fmt.Sprint(all))
	if exit := starve(swarmThreads*all+1, "sleep 30", false); !exit.Swarmed {
		t.Error("the swarm", exit)
	}
	f.expect(f.spec("nproc"), fmt.Sprint(all-1))
}
