package e2e_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A probe is a step that tries a brief command under a time limit of its own, between two gates.
type probe struct {
	before, after *harness.Gate
	limit         string // in seconds
}

func newProbe(t *testing.T) probe { return probe{harness.NewGate(t), harness.NewGate(t), "5"} }

// script uses every program once beforehand, so that only the command can wait for the builder.
// The runs that answer lets through have a limit that no busy machine uses up.
func (p probe) script(command, ending string) string {
	return "timeout 600 head -c1 /dev/zero | cat >/dev/null; : >out; " +
		"limit=" + p.limit + "; " + p.before.Choice() + " || limit=600; " +
		"answer=yes; timeout $limit " + command + " || answer=no; " + p.after.Then(ending)
}

// whilePaused lets the step try its command while a process is stopped.
func (p probe) whilePaused(t *testing.T, pid int) {
	harness.Check(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { harness.Check(t, syscall.Kill(pid, syscall.SIGCONT)) }()
	p.before.ReleaseAll()
	began := time.Now() // its shell too may need a page that the kernel lacks, and then gets no further
	harness.Await(t, "the probe", func() bool { return len(p.after.Waiting()) > 0 || time.Since(began) > 10*time.Second })
	time.Sleep(2*time.Second - time.Since(began))
}

// answer lets all further runs through.
func (p probe) answer(t *testing.T, w *harness.Workspace, id string) string {
	waiting := w.Start("wait", id)
	harness.Await(t, "the build to end", func() bool {
		for _, pid := range p.before.Waiting() {
			_ = harness.ReleaseOtherwise(pid) // it may have gone
		}
		p.after.ReleaseAll()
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
			builder, p, idle := cluster.Role("builder")[0], newProbe(t), harness.NewGate(t)
			s := shell(p.script(c.command, c.ending), inputs{"bulk": "./bulk"})
			id := w.Detach(w.WriteRecipe("build.json", only(s)))
			p.before.AwaitSleep()
			began := time.Now()
			bystander := w.Detach(w.WriteRecipe("idle.json", only(shell(idle.Then(": >out"), nil))))
			idle.AwaitSleep()
			unpaused := time.Since(began)
			p.whilePaused(t, builder.PID)
			began = time.Now()
			finish(t, w, idle, bystander)
			// A busy machine can starve the builder while the bystander starts or ends. Its sleep must never count.
			unpaused += time.Since(began)
			if held := heldUpFor(t, builder, w.Steps(bystander)[0].ID); held > unpaused {
				t.Errorf("a step that slept through the pause was void for a wait of %v", held)
			}
			equal(t, "the answer", p.answer(t, w, id), "yes\n")
		})
	}
}

// A link lists and reads all of its inputs, and writes beside them.
func TestALinkNeedsNothingOfAPausedBuilder(t *testing.T) {
	needFuse(t)
	cluster, w := onOwn(t, small()...)
	builder := cluster.Role("builder")[0]
	const link = `sh -c 'cat $0/*/* >/dev/null && : >$0/1/program' `
	for try := range 3 { // a machine that is short of memory may drop some pages, and a busy one void a run
		dir := fmt.Sprint("libs", try)
		for i := range 12 {
			w.Write(fmt.Sprint(dir, "/", i, "/lib.a"), fmt.Sprint(try, i, strings.Repeat("x", 1<<20)))
		}
		p := newProbe(t)
		script := "mkdir -p /tmp/libs/1; : >/tmp/libs/1/lib.a; " + link + "/tmp/libs; " + p.script(link+dir, passOver)
		s := shell(script, inputs{dir: "./" + dir})
		s.Outputs["program"] = dir + "/1/program"
		id := w.Detach(w.WriteRecipe("build.json", only(s)))
		p.before.AwaitSleep()
		p.whilePaused(t, builder.PID)
		equal(t, "the answer", p.answer(t, w, id), "yes\n")
		held := heldUpFor(t, builder, w.Steps(id)[0].ID)
		if held == 0 {
			return
		}
		t.Logf("it was held up for %v", held)
	}
	t.Error("it ran more than once, each time")
}

// The supervisor's looks are too far apart to see such a wait.
func TestAPausedBuilderSpoilsNoBriefTimeLimit(t *testing.T) {
	needFuse(t)
	if sandbox.CanGuard() != nil {
		t.Skip("an unguarded builder can miss a kill")
	}
	for name, ending := range map[string]string{"a success": passOver, "a failure": insist} {
		t.Run(name, func(t *testing.T) {
			cluster, w := onOwn(t, small()...)
			w.Write("bulk", bulk)
			p := newProbe(t)
			p.limit = "0.05"
			// The first try has the kernel fetch all that timeout needs in order to end a command.
			script := "timeout 0.05 sleep 9 || :; " + p.script("cat bulk >/dev/null", ending)
			id := w.Detach(w.WriteRecipe("build.json", only(shell(script, inputs{"bulk": "./bulk"}))))
			p.before.AwaitSleep()
			p.whilePaused(t, cluster.Role("builder")[0].PID)
			equal(t, "the answer", p.answer(t, w, id), "yes\n")
		})
	}
}

// giveUpOnAThread fails unless a thread reads a file within a time limit. No process dies of a signal.
const giveUpOnAThread = `python3 -c 'import os, sys, threading
reader = threading.Thread(target=lambda: open(sys.argv[1], "rb").read())
reader.start(); reader.join(float(sys.argv[2])); os._exit(reader.is_alive())' `

func TestAPausedBuilderSpoilsNoBriefWaitForAThread(t *testing.T) {
	needFuse(t)
	testkit.Need(t, "python3")
	for _, mode := range []string{"guarded", "unguarded"} {
		t.Run(mode, func(t *testing.T) {
			if mode == "unguarded" {
				testkit.KnownBug(t, "brief-time-limits", "the answer")
			} else if sandbox.CanGuard() != nil {
				t.Skip("no builder can be guarded here")
			}
			cluster, w := onOwn(t, small()...)
			builder := cluster.Role("builder")[0]
			if mode == "unguarded" {
				restartUnshared(t, cluster, ":", "sh")
				cluster.AwaitSynced(t)
			}
			for try := range 3 { // on a busy machine, a run may be void for another reason
				w.Write("bulk", fmt.Sprint(try, bulk))
				p := newProbe(t)
				script := "mkfifo silent; " + giveUpOnAThread + "silent 0.05 || :; " + giveUpOnAThread + "/dev/null 600; " +
					": >out; limit=0.02; " + p.before.Choice() + " || limit=600; " +
					"answer=yes; " + giveUpOnAThread + "bulk $limit || answer=no; " + p.after.Then(passOver)
				id := w.Detach(w.WriteRecipe("build.json", only(shell(script, inputs{"bulk": "./bulk"}))))
				p.before.AwaitSleep()
				p.whilePaused(t, builder.PID)
				equal(t, "the answer", p.answer(t, w, id), "yes\n")
			}
		})
	}
}

// heldUpFor adds up the waits for which a step was run again. It allows no other reason.
func heldUpFor(t *testing.T, builder *harness.Node, stepID string) (sum time.Duration) {
	log, err := os.ReadFile(builder.Log)
	harness.Check(t, err)
	for line := range strings.Lines(string(log)) {
		if strings.Contains(line, stepID) {
			_, rest, _ := strings.Cut(line, "held the step up for ")
			length, _, _ := strings.Cut(rest, ":")
			wait, err := time.ParseDuration(length)
			if err != nil {
				t.Fatal(line)
			}
			sum += wait
		}
	}
	return sum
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
