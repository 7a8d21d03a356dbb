package e2e_test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

func onNetwork(t *testing.T, flags ...string) (*harness.Cluster, *harness.Network, *harness.Workspace) {
	t.Helper()
	takeTurn(t)
	c, network := harness.UpOnNetwork(t, append([]string{"--builders=1"}, flags...)...)
	return c, network, c.Workspace(t)
}

func TestLeaderGivesWayToOneThatCanDoTheJob(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]string{{"cache"}, {"builder"}, {"cache", "builder"}} {
		t.Run(fmt.Sprint("cut from ", roles), func(t *testing.T) {
			c, network, w := onNetwork(t)
			gate, leader := harness.NewGate(t), c.Leader(t).Name
			id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("echo done >out"), nil))))
			gate.AwaitArrival()
			for _, role := range roles {
				network.Cut(leader, c.Names(role)...)
			}
			harness.Await(t, "another leader", func() bool { return c.Leader(t).Name != leader })
			gate.Open()
			equal(t, "the output", w.Cat(w.Wait(id).Outputs["out"]), "done\n")
		})
	}
}

func TestClientIsServedThroughAFollower(t *testing.T) {
	c, network, w := onNetwork(t)
	gate, leader := harness.NewGate(t), c.Leader(t).Name
	waiting := w.Start("build", w.WriteRecipe("first.json", only(shell(gate.Then("echo first >out"), nil))))
	gate.AwaitArrival()
	network.Cut(leader, harness.Client)
	gate.Open()
	waiting.Wait().Expect(t, 0)
	equal(t, "a new build's output", textOf(w, only(shell("echo second >out", nil))), "second\n")
	harness.Await(t, "status to show the builder", func() bool { return w.Status().Node("builder-1").Up })
}

func TestBuilderIsServedThroughAFollower(t *testing.T) {
	c, network, w := onNetwork(t, "--builders=3")
	gate, leader := harness.NewGate(t), c.Leader(t).Name
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("echo done >out"), nil))))
	builder := c.BuilderOf(t, gate.AwaitArrival())
	for _, other := range c.Role("builder") {
		if other != builder {
			other.Signal(t, syscall.SIGSTOP) // so that they cannot run the step in its place
		}
	}
	network.Cut(leader, builder.Name)
	gate.Open()
	w.Wait(id)
	equal(t, "the builder", w.Steps(id)[0].Builder, builder.Name)
}

func TestAStoppedBuilderKeepsItsStepsBehindAFollower(t *testing.T) {
	c, network, w := onNetwork(t, "--builders=3", "--slots=1")
	gate, leader, builder := harness.NewGate(t), c.Leader(t), c.Role("builder")[0]
	network.Cut(leader.Name, builder.Name)
	for i := range 3 {
		w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then(fmt.Sprint("echo ", i, " >out")), nil))))
	}
	harness.Await(t, "a step on every builder", func() bool { return len(gate.Waiting()) >= 3 })
	before := leader.Restarted.Stderr()
	builder.Signal(t, syscall.SIGSTOP)
	time.Sleep(6 * time.Second) // over the 4 s of a machine that does not answer, and far below the 40 of one that does
	after := leader.Restarted.Stderr()
	builder.Signal(t, syscall.SIGCONT)
	if line := regexp.MustCompile(`steps to others" builder=` + builder.Name + ` .*connected=true`).FindString(after[len(before):]); line != "" {
		t.Errorf("the leader logged %s", line)
	}
}

func TestManyOutputsCrossSlowLinks(t *testing.T) {
	c, network, w := onNetwork(t)
	for _, name := range c.Names("scheduler") {
		network.Throttle(name, 1<<20)
	}
	r := only(shell("echo hi >out", nil))
	for i := range 30_000 {
		r.Outputs[fmt.Sprintf("a_library_with_a_long_name-%07d.o", i)] = r.Outputs["out"]
	}
	equal(t, "outputs", len(w.Build(w.WriteRecipe("build.json", r)).Outputs), len(r.Outputs))
	awaitAnswer(t, c.Leader(t), "/metrics", http.StatusOK, "quarry_ledger_in_flight_bytes 0\n", "quarry_ledger_queued_bytes 0\n")
	for _, metric := range []string{"quarry_raft_round_trip_seconds", "quarry_ledger_commit_seconds", "quarry_ledger_fsync_seconds"} {
		equal(t, metric+" has samples", slices.ContainsFunc(c.Role("scheduler"), func(n *harness.Node) bool {
			_, body := get("http://" + n.Monitor + "/metrics")
			return regexp.MustCompile(metric + `_count [1-9]`).MatchString(body)
		}), true)
	}
}

func TestCrashedNodeDoesNotExitLikeABadSetting(t *testing.T) {
	c, _ := onOwn(t, small()...)
	node := c.Role("cache")[0]
	node.Kill(t)
	process := node.Restart(t)
	awaitAnswer(t, node, "/live", http.StatusOK)
	node.Signal(t, syscall.SIGSEGV) // Go ends as it does after a panic
	process.Wait().Expect(t, -1, "goroutine")
}

func TestWaitingClientSaysWhomASchedulerWaitsFor(t *testing.T) {
	c, w := onOwn(t, "--builders=1")
	id := w.Build(w.WriteRecipe("build.json", only(shell(random, nil)))).ID
	schedulers := c.Role("scheduler")
	schedulers[0].Kill(t)
	schedulers[1].Kill(t)
	schedulers[1].Wipe(t)
	schedulers[1].Restart(t)
	waiting := w.Start("wait", id)
	harness.Await(t, "the client to say why it waits", func() bool {
		_, reason, _ := strings.Cut(waiting.Stderr(), "waiting for a leader. "+schedulers[1].Name+": ")
		return strings.Contains(reason, schedulers[0].Name)
	})
	schedulers[0].Restart(t)
	waiting.Wait().Expect(t, 0)
}
