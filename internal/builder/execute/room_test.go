package execute

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// A guest is a run that has asked for a room.
type guest struct {
	given  atomic.Pointer[room] // nil while it waits
	cancel context.CancelFunc
}

func visit(t *testing.T, r *rooms, wanted room) *guest {
	ctx, cancel := context.WithCancel(t.Context())
	g := &guest{cancel: cancel}
	go func() {
		if given, leave, err := r.enter(ctx, wanted); err == nil {
			g.given.Store(&given)
			<-ctx.Done()
			leave()
		}
	}()
	synctest.Wait()
	return g
}

func (g *guest) leave() {
	g.cancel()
	synctest.Wait()
}

func (g *guest) waits() bool { return g.given.Load() == nil }

func (g *guest) has(want room) bool { return !g.waits() && *g.given.Load() == want }

func TestTheLastRepeatRunsOnlyBesideStepsThatAreKeptApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRooms(true, false)
		old := visit(t, r, usualRoom)
		if !visit(t, r, apartRoom).has(apartRoom) {
			t.Error("a first repeat waits, though it leaves the builder a processor")
		}
		first, second := visit(t, r, r.most()), visit(t, r, r.most())
		if !first.waits() || !visit(t, r, usualRoom).has(apartRoom) {
			t.Error("the last repeat, or a step that came after it, runs beside one that takes every processor")
		}
		if old.leave(); !first.has(clearedRoom) || !second.has(clearedRoom) {
			t.Error("repeats wait for steps that are kept apart")
		}
		first.leave()
		if second.leave(); !visit(t, r, usualRoom).has(usualRoom) {
			t.Error("steps are still kept apart")
		}
	})
}

func TestRepeatsTakeTurnsOnOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRooms(false, false)
		old := visit(t, r, usualRoom)
		first, last, cancelled := visit(t, r, apartRoom), visit(t, r, r.most()), visit(t, r, r.most())
		fresh := visit(t, r, usualRoom)
		if cancelled.leave(); first.waits() || !last.waits() || !fresh.waits() {
			t.Error("the first repeat does not have the only turn")
		}
		if first.leave(); !last.waits() {
			t.Error("the last repeat is not alone")
		}
		if old.leave(); !last.has(loweredRoom) || !fresh.waits() {
			t.Error("the last repeat does not have the builder to itself")
		}
		last.leave()
		visit(t, r, clearedRoom).leave() // while it waits
		if !fresh.has(usualRoom) || !visit(t, r, usualRoom).has(usualRoom) {
			t.Error("new steps still wait")
		}
	})
}

// isOnOneProcessor reports whether this process is. Otherwise it runs the test in one that is.
func isOnOneProcessor(t *testing.T) bool {
	if !sandbox.CanSpareProcessor() {
		return true
	}
	testkit.Need(t, "taskset")
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	last := 0
	for processor := 0; allowed.Count() > 0; processor++ {
		allowed.Clear(processor)
		last = processor
	}
	alone := exec.CommandContext(t.Context(), "taskset", "-c", fmt.Sprint(last), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	alone.SysProcAttr = &unix.SysProcAttr{Setsid: true} // as a service has, and so a share of its own
	if output, err := alone.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

// Each step keeps asking the tracer and the file server, so no run counts while they are starved.
func TestStepsThatStarveABuilderWithOneProcessorEnd(t *testing.T) {
	if !isOnOneProcessor(t) {
		return
	}
	const script = `perl -MPOSIX -e 'pipe $gate, $opener; $info = "x" x 256;
		for $n (1..%d) {
			next if fork; %s; close $opener; <$gate>;
			while (time < $^T + 6) { next if $n %% 10; syscall %d, $info; -e "/usr/$n" . rand }
			exit
		}
		sleep 1; close $opener; 1 while wait > 0'; echo %d >out`
	for name, c := range map[string]struct {
		mode            mode
		steps, children int
		first           string
		lowered         bool // as by a builder that may not take real-time priority
	}{
		"guarded":            {guarded, 2, 400, "", false},
		"unguarded":          {unguarded, 2, 400, "", false},
		"sessions":           {guarded, 2, 150, "setsid", false},
		"guarded, lowered":   {guarded, 2, 400, "", true},
		"unguarded, lowered": {unguarded, 2, 400, "", true},
		"sessions, lowered":  {guarded, 1, 150, "setsid", true},
	} {
		t.Run(name, func(t *testing.T) {
			var outrun atomic.Pointer[error]
			before := timeOfOtherPrograms(t)
			t.Run("steps", func(t *testing.T) { // whose end reaps all of its processes
				r := c.mode.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 500 << 20}})
				if r.rooms.realTime = r.rooms.realTime && !c.lowered; !r.rooms.realTime && c.first == "" {
					outweighOtherPrograms(t) // which would outweigh the step's own sessions too
				}
				var steps sync.WaitGroup
				for i := range c.steps {
					steps.Go(func() {
						attempt, err := r.try(shell(fmt.Sprintf(script, c.children, c.first, unix.SYS_SYSINFO, i), "out"))
						if err != nil && attempt.way.outrun {
							outrun.Store(&err)
						} else if err != nil {
							t.Error(err)
						}
					})
				}
				steps.Wait()
			})
			// Only another program may outrun a lowered step, and to void its run takes about that much.
			if err, others := outrun.Load(), timeOfOtherPrograms(t)-before; err != nil && others < waits.Limit*9/10 {
				t.Errorf("other programs ran for only %v, but %v", others, *err)
			} else if err != nil {
				t.Skipf("other programs have kept the processor busy for %v", others)
			}
		})
	}
}

// timeOfOtherPrograms rises with the time that this process's only processor gives to anything but this process and
// the descendants that have been reaped.
func timeOfOtherPrograms(t *testing.T) (busy time.Duration) {
	var allowed unix.CPUSet
	var own, reaped unix.Rusage
	proc, procErr := procfs.NewDefaultFS()
	stat, err := proc.Stat()
	if err = errors.Join(procErr, err, unix.SchedGetaffinity(0, &allowed),
		unix.Getrusage(unix.RUSAGE_SELF, &own), unix.Getrusage(unix.RUSAGE_CHILDREN, &reaped)); err != nil {
		t.Fatal(err)
	}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			busy = time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal) * float64(time.Second))
		}
	}
	return busy - time.Duration(own.Utime.Nano()+own.Stime.Nano()+reaped.Utime.Nano()+reaped.Stime.Nano())
}

// outweighOtherPrograms gives the test's own session, with its builder and its steps alike, most of their processor.
// Lowering a step protects a builder only from that step.
func outweighOtherPrograms(t *testing.T) {
	session, _ := unix.Getsid(0)
	if session == os.Getpid() && os.WriteFile("/proc/self/autogroup", []byte("-10"), 0) == nil {
		t.Cleanup(func() { _ = os.WriteFile("/proc/self/autogroup", []byte("0"), 0) })
	}
}
