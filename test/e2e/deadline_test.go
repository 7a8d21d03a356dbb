package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

// documentedWait is how long a build waits for a builder, and a client for a leader.
const documentedWait = 60 * time.Second

// onOwnForAMinute is onOwn for a test that is idle for so long that it takes no turn.
func onOwnForAMinute(t *testing.T, flags ...string) (*harness.Cluster, *harness.Workspace) {
	t.Helper()
	if testing.Short() {
		t.Skip("takes a minute")
	}
	t.Parallel()
	cluster := harness.Up(t, flags...)
	return cluster, cluster.Workspace(t)
}

func notBefore(t *testing.T, start time.Time) {
	t.Helper()
	if waited := time.Since(start); waited < documentedWait {
		t.Errorf("gave up after only %v", waited)
	}
}

func TestNoBuilderButNotForABusyOne(t *testing.T) {
	_, w := onOwnForAMinute(t, small("--slots=1")...)
	gate := harness.NewGate(t)
	hog := w.Detach(w.WriteRecipe("hog.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	queued := w.Detach(w.WriteRecipe("queued.json", only(shell("touch out", nil))))

	foreign, wide := shell("touch out", nil), shell("touch out", nil)
	foreign.Platform, wide.CPUs = "pdp-11", 2
	start := time.Now()
	for _, id := range []string{w.Detach(w.WriteRecipe("a.json", only(foreign))), w.Detach(w.WriteRecipe("b.json", only(wide)))} {
		equal(t, "step", w.WaitFails("no_builder", id).Failure.Step, "only")
		notBefore(t, start)
	}
	gate.Open()
	w.Wait(hog)
	w.Wait(queued)
}

func TestWaitGivesUpAfterAMinuteWithoutALeader(t *testing.T) {
	cluster, w := onOwnForAMinute(t, "--caches=1", "--builders=1")
	gate := harness.NewGate(t)
	file := w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil)))
	id := w.Detach(file)
	for _, node := range cluster.Role("scheduler")[:2] {
		node.Kill(t)
	}
	start := time.Now()
	wait, build := w.Start("wait", id), w.Start("build", file, "--detach", "--key=again")
	harness.Await(t, "status to show no leader", func() bool { return w.Status().Leader == "" })
	wait.Wait().Expect(t, 69)
	notBefore(t, start)
	build.Wait().Expect(t, 69)

	// The minute runs from when a majority is in touch, and the look for the third must end within it.
	cluster.Role("scheduler")[0].Restart(t)
	harness.Await(t, "the scheduler to have opened its disk, and met the other", func() bool {
		status := w.Status()
		return status.Leader != "" || strings.Contains(status.Node(cluster.Role("scheduler")[0].Name).Problem, "in case its disk is an old one")
	})
	again := w.Detach(file, "--key=again")
	gate.Open()
	sameOutputs(t, w.Wait(again).Outputs, w.Wait(id).Outputs)

	// With none to look for, a leader comes within the minute of a client that began without one.
	cluster.Role("scheduler")[0].Kill(t)
	for _, node := range cluster.Role("scheduler")[:2] {
		node.Restart(t)
	}
	equal(t, "build", w.Detach(file, "--key=again"), again)
}

func TestCacheUnavailable(t *testing.T) {
	cluster, w := onOwnForAMinute(t, small()...)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(random), nil))))
	gate.AwaitArrival()
	cluster.Role("cache")[0].Kill(t)
	gate.Open()
	w.WaitFails("cache_unavailable", id)
}

func TestUnreachableCluster(t *testing.T) {
	cluster, w := onOwnForAMinute(t, small()...)
	for _, node := range cluster.Nodes {
		node.Kill(t)
	}
	digest := harness.Digest("")
	var commands []*harness.Process
	for _, args := range [][]string{
		{"build", w.WriteRecipe("build.json", only(shell("touch out", nil)))},
		{"status"}, {"cat", harness.Digest("absent")}, {"trace", digest}, {"conflicts"},
	} {
		commands = append(commands, w.Start(args...))
	}
	for _, command := range commands {
		command.Wait().Expect(t, 69)
	}
}
