package e2e_test

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

// A probe is a step that tries a brief command under a time limit of its own, between two gates.
type probe struct{ before, after *harness.Gate }

func newProbe(t *testing.T) probe { return probe{harness.NewGate(t), harness.NewGate(t)} }

// script uses every program once beforehand, so that only the command can wait for the builder.
func (p probe) script(command, ending string) string {
	return "timeout 600 head -c1 /dev/zero | cat >/dev/null; : >out; " +
		p.before.Then("answer=yes; timeout 5 "+command+" || answer=no; "+p.after.Then(ending))
}

// whilePaused lets the step try its command while a process is stopped.
func (p probe) whilePaused(t *testing.T, pid int) {
	harness.Check(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { harness.Check(t, syscall.Kill(pid, syscall.SIGCONT)) }()
	p.before.Open()
	began := time.Now() // its shell too may need a page that the kernel lacks, and then gets no further
	harness.Await(t, "the probe", func() bool { return len(p.after.Waiting()) > 0 || time.Since(began) > 10*time.Second })
}

// answer lets all further runs through.
func (p probe) answer(t *testing.T, w *harness.Workspace, id string) string {
	waiting := w.Start("wait", id)
	harness.Await(t, "the build to end", func() bool {
		for _, pid := range append(p.before.Waiting(), p.after.Waiting()...) {
			_ = harness.Release(pid) // it may have gone
		}
		return waiting.Exited()
	})
	return w.Cat(w.Wait(id).Outputs["out"])
}

const passOver, insist = "echo $answer >out", "test $answer = yes || exit 1; echo $answer >out"

func TestARunThatWaitedForAPausedBuilderIsVoidAndNoOther(t *testing.T) {
	needFuse(t)
	for name, c := range map[string]struct{ command, ending string }{
		"an input":   {"cat bulk >/dev/null", passOver},
		"a failure":  {"cat bulk >/dev/null", insist},
		"its output": {"head -c 1000000 /dev/zero", passOver},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, w := onOwn(t, small("--slots=2")...)
			w.Write("bulk", bulk)
			p, idle := newProbe(t), harness.NewGate(t)
			bystander := w.Detach(w.WriteRecipe("idle.json", only(shell(idle.Then(": >out"), nil))))
			s := shell(p.script(c.command, c.ending), inputs{"bulk": "./bulk"})
			id := w.Detach(w.WriteRecipe("build.json", only(s)))
			idle.AwaitArrival()
			p.before.AwaitArrival()
			p.whilePaused(t, cluster.Role("builder")[0].PID)
			equal(t, "the answer", p.answer(t, w, id), "yes\n")
			idle.Open()
			w.Wait(bystander) // a second run would stay at the gate
		})
	}
}

func TestManyShortWaitsForABuilderAddUp(t *testing.T) {
	needFuse(t)
	takeTurn(t)
	cluster := harness.Up(t, small()...)
	w, p, builder := cluster.Workspace(t), newProbe(t), cluster.Role("builder")[0]
	w.Shell("mkdir p; for i in $(seq 20000); do echo $i >p/$i; done")
	s := shell(p.script("cat p/* >/dev/null", passOver), inputs{"p": "./p"})
	id := w.Detach(w.WriteRecipe("build.json", only(s)))
	p.before.Open()
	throttled, release := context.WithCancel(t.Context())
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for ; throttled.Err() == nil; time.Sleep(time.Millisecond) {
			_ = syscall.Kill(builder.PID, syscall.SIGSTOP) // or else the step gets no further
			time.Sleep(60 * time.Millisecond)
			_ = syscall.Kill(builder.PID, syscall.SIGCONT)
		}
	})
	p.after.AwaitArrival()
	release()
	throttling.Wait()
	p.after.Open()
	// The next run's answer would prove nothing, since a busy machine alone can use up its limit.
	waiting := w.Start("wait", id)
	harness.Await(t, "the next run", func() bool { return len(p.before.Waiting()) > 0 || waiting.Exited() })
	if waiting.Exited() {
		t.Fatal("the probe's time limit was recorded")
	}
	p.answer(t, w, id)
}
