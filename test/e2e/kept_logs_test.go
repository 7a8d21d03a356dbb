package e2e_test

import (
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// A retriedTest has three attempts. Each waits at a gate, and then prints a line of its own and fails, or passes.
type retriedTest struct {
	*harness.Gate
	t *testing.T
}

func (r retriedTest) step(name string) harness.Step {
	step := shell("echo "+name+" begins; if "+r.Choice()+"; then : >out; else date +%s%N; exit 1; fi", nil)
	step.Attempts = 3
	return step
}

// fail ends the attempt that is running, and returns what `logs` then gives for it.
func (r retriedTest) fail(w *harness.Workspace, id, name, attempt string) (log string) {
	r.t.Helper()
	pid := r.AwaitArrival()
	harness.Check(r.t, harness.ReleaseOtherwise(pid))
	harness.AwaitDeath(r.t, pid)
	harness.Await(r.t, "the attempt's log", func() bool {
		result := w.Quarry("logs", id, name, "--attempt", attempt)
		log = result.Stdout
		return result.Code == 0
	})
	contains(r.t, "the attempt's log", log, name+" begins\n")
	return log
}

func expectAttempt(t *testing.T, w *harness.Workspace, id, name, attempt, log string) {
	t.Helper()
	equal(t, name+"'s attempt "+attempt, w.Quarry("logs", id, name, "--attempt", attempt).Expect(t, 0).Stdout, log)
}

func TestTheLogsOfFailedAttemptsOutlastAFailoverAndADivision(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--caches=1", "--builders=2", "--slots=2")
	w := cluster.Workspace(t)
	flaky, broken := retriedTest{harness.NewGate(t), t}, retriedTest{harness.NewGate(t), t}
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"flaky": flaky.step("flaky"), "broken": broken.step("broken")},
		Outputs: names{"flaky": "flaky^out", "broken": "broken^out"},
	})
	id := w.Detach(file, "--keep-going")
	logs := map[[2]string]string{}
	failBoth := func(attempt string) {
		logs[[2]string{"flaky", attempt}] = flaky.fail(w, id, "flaky", attempt)
		logs[[2]string{"broken", attempt}] = broken.fail(w, id, "broken", attempt)
	}
	expectAll := func() {
		t.Helper()
		for key, log := range logs {
			expectAttempt(t, w, id, key[0], key[1], log)
		}
	}
	failBoth("1")
	w.Quarry("cluster", "cells", "2").Expect(t, 0)
	failBoth("2")
	cluster.Leader(t).Kill(t)
	expectAll()
	logs[[2]string{"broken", "3"}] = broken.fail(w, id, "broken", "3")
	expectAll()
	flaky.Open()
	w.WaitFails("step_failed", id)
	expectAll()
	hit := w.Build(w.WriteRecipe("hit.json", only(flaky.step("flaky")))).ID
	expectAttempt(t, w, hit, "only", "2", logs[[2]string{"flaky", "2"}])
}

// cutShort starts a build whose step has failed once, and now hangs. It returns a check of both logs.
func cutShort(t *testing.T, w *harness.Workspace) (id string, expectLogs func()) {
	t.Helper()
	test := retriedTest{harness.NewGate(t), t}
	id = w.Detach(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"test": test.step("test"), "next": shell("cp in out", inputs{"in": "test^out"})},
		Outputs: names{"out": "next^out"},
	}))
	first := test.fail(w, id, "test", "1")
	test.AwaitArrival()
	harness.Await(t, "the second attempt's log", func() bool { return w.Quarry("logs", id, "test").Stdout != "" })
	return id, func() {
		t.Helper()
		equal(t, "the stopped log", w.Quarry("logs", id, "test").Expect(t, 0, "ended before").Stdout, "test begins\n")
		expectAttempt(t, w, id, "test", "1", first)
	}
}

func TestTheNextLeaderKeepsTheLogsOfABuildThatHasJustBeenCancelled(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	id, expectLogs := cutShort(t, w)
	leader, cache := cluster.Leader(t), cluster.Role("cache")[0]
	cache.Signal(t, syscall.SIGSTOP) // so that this leader cannot store the log
	w.Cancel(id)
	leader.Kill(t)
	cache.Signal(t, syscall.SIGCONT)
	expectLogs()
}

func TestAPinKeepsTheLogsOfAttemptsAndOfStoppedSteps(t *testing.T) {
	t.Parallel()
	w := harness.Up(t, small("--retention", "7s")...).Workspace(t)
	id, expectLogs := cutShort(t, w)
	w.Quarry("pin", "incident", id).Expect(t, 0)
	w.Cancel(id)
	expectLogs()
	w.OutlastRetention()
	expectLogs()
}

func TestLogsFailsForALogThatItLacks(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, small()...)
	w, gate := cluster.Workspace(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell("echo a clue; "+gate.Command(), nil))))
	gate.AwaitArrival()
	cluster.Role("builder")[0].Kill(t)
	w.Cancel(id)
	w.Quarry("logs", id, "only").Expect(t, 2, "has no log of it")
}
