package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

// alone gives a test a cluster with one builder, which must therefore heal itself.
func alone(t *testing.T) (*harness.Node, *harness.Workspace) {
	t.Helper()
	cluster, w := onOwn(t, small("--slots=4")...)
	return cluster.Role("builder")[0], w
}

// finish lets every run of a build through the gate, and returns the build.
func finish(t *testing.T, w *harness.Workspace, gate *harness.Gate, id string) harness.Build {
	t.Helper()
	return harness.Decode[harness.Build](t, letThrough(t, w, gate, id).Expect(t, 0))
}

// letThrough is finish for a build that may fail.
func letThrough(t *testing.T, w *harness.Workspace, gate *harness.Gate, id string) harness.Result {
	t.Helper()
	client := w.Start("wait", "--json", id)
	harness.Await(t, "the build to end", func() bool {
		gate.ReleaseAll()
		return client.Exited()
	})
	return client.Wait()
}

// outlastsAStall demands the success of a step that is held up for longer than its timeout. stall returns its build,
// and for how long it was. A busy machine can use the timeout up outside the stall, which proves nothing either way, so
// then the timeout is doubled.
func outlastsAStall(
	t *testing.T, w *harness.Workspace, stall func(*harness.Gate, time.Duration) (string, time.Duration),
) {
	t.Helper()
	for timeout := 8 * time.Second; timeout < harness.Patience; timeout *= 2 {
		gate, began := harness.NewGate(t), time.Now()
		id, stalled := stall(gate, timeout)
		result := letThrough(t, w, gate, id)
		if time.Since(began)-stalled < timeout || !strings.Contains(result.Stdout, `"timeout"`) {
			result.Expect(t, 0)
			return
		}
	}
	t.Fatal("the step ran past every timeout")
}

// arrives is false if the build has ended before any run was seen at the gate.
func arrives(t *testing.T, w *harness.Workspace, gate *harness.Gate, id string) bool {
	client := w.Start("wait", id)
	harness.Await(t, "the step to reach its gate", func() bool { return len(gate.Waiting()) > 0 || client.Exited() })
	return !client.Exited()
}

// stopWhilePassing keeps a node stopped for a time, and lets the step through meanwhile.
func stopWhilePassing(t *testing.T, node *harness.Node, gate *harness.Gate, length time.Duration) time.Duration {
	node.Signal(t, syscall.SIGSTOP)
	defer node.Signal(t, syscall.SIGCONT)
	gate.ReleaseAll()
	time.Sleep(length)
	return length
}

func TestAPausedBuildersTimeIsNotTheSteps(t *testing.T) {
	builder, w := alone(t)
	outlastsAStall(t, w, func(gate *harness.Gate, timeout time.Duration) (string, time.Duration) {
		// The step cannot end while nobody reads its output.
		talker := shell(gate.Then("head -c 50000000 /dev/zero; touch out"), nil)
		talker.Timeout = timeout.String()
		id := w.Detach(w.WriteRecipe("build.json", only(talker)))
		if !arrives(t, w, gate, id) {
			return id, 0
		}
		return id, stopWhilePassing(t, builder, gate, timeout)
	})
}

func TestARevokedBuildersStepIsStopped(t *testing.T) {
	builder, w := alone(t)
	gate := harness.NewGate(t)
	w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	w.Quarry("cluster", "revoke", builder.Name).Expect(t, 0)
	gate.AwaitEmpty()
}

func TestAKilledSupervisorIsNotTheStepsFault(t *testing.T) {
	builder, w := alone(t)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	pid := gate.AwaitArrival()
	w.Shell(fmt.Sprintf("kill -9 $(cat /proc/%d/task/*/children)", builder.PID))
	harness.AwaitDeath(t, pid)
	finish(t, w, gate, id)
}

func TestAFullDiskIsNotTheStepsFault(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	builder := restartUnshared(t, cluster, `mount -t tmpfs -o size=32m small "$0"`, cluster.Role("builder")[0].Dir)
	cluster.AwaitSynced(t)
	filler := fmt.Sprintf("/proc/%d/root%s/filler", builder.PID, builder.Dir)

	t.Log("the step writes more than the disk has room for, and would pass over that")
	gate := harness.NewGate(t)
	harness.Check(t, os.WriteFile(filler, make([]byte, 28<<20), 0o600))
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("head -c 8000000 /dev/zero >out || true"), nil))))
	gate.Open()
	harness.Await(t, "the run to end", func() bool {
		return len(w.JSON(0, "trace", "--all").Stdout) > 0 || w.Status().Executions > 1
	})
	harness.Check(t, os.Remove(filler))
	equal(t, "size", finish(t, w, gate, id).Outputs["out"].Size, 8000000)

	t.Log("the disk is full for a while")
	w.Shell(fmt.Sprintf("cat /dev/zero >'%s' || true", filler))
	id = w.Detach(w.WriteRecipe("later.json", only(shell("head -c 9000000 /dev/zero >out", nil))))
	harness.Await(t, "the builder to fall sick", func() bool { return !w.Status().Node(builder.Name).Synced })
	harness.Check(t, os.Remove(filler))
	w.Wait(id)
}

func TestABuilderWithoutWatchesSaysSoAndRecovers(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	const limit = "/proc/sys/user/max_inotify_watches" // of the builder's own user namespace
	builder := restartUnshared(t, cluster, `echo 10 >"$0"`, limit)
	id := w.Detach(w.WriteRecipe("build.json", only(shell("touch out", nil))))
	harness.Await(t, "status to name the limit", func() bool { return strings.Contains(w.Quarry("status").Stdout, "max_user_watches") })
	w.Shell(fmt.Sprintf("nsenter -t %d -U --preserve-credentials sh -c 'echo 1000000 >%s'", builder.PID, limit))
	w.Wait(id)
}

func TestAGreedyStepFailsAloneAndByName(t *testing.T) {
	cluster, w := onOwn(t, small("--slots=4")...)
	builder := cluster.Role("builder")[0]
	builder.Kill(t)
	cluster.AwaitDown(t, builder)
	w.Shell(fmt.Sprintf(`sed -i '1s/{/{"step_memory_bytes": %d, "step_disk_bytes": %d, "step_processes": 50,/' '%s/config/%s.json'`,
		64<<20, 16<<20, cluster.Dir, builder.Name))
	builder.Restart(t)

	gate := harness.NewGate(t)
	neighbour := w.Detach(w.WriteRecipe("neighbour.json", only(shell(gate.Then("touch out"), nil))))
	waiting := gate.AwaitArrival()
	for script, limit := range map[string]string{
		"{ head -c 100000000 /dev/zero; sleep 600; } | tail":             "64 MiB of memory",
		"for f in $(seq 9); do head -c 8000000 /dev/zero >/tmp/$f; done": "16 MiB of disk", // in its second run
		"head -c 20000000 /dev/zero >f; touch out":                       "16 MiB of disk",
		"fallocate -l 1G f; touch out":                                   "16 MiB of disk",
		"for f in a b c; do fallocate -l 8M $f; done; touch out":         "16 MiB of disk",
		"for i in $(seq 60); do sleep 600 & done; wait":                  "50 processes",
		"for i in $(seq 500); do sleep 600 & done":                       "50 processes",
	} {
		build := w.BuildFails("limit_exceeded", w.WriteRecipe("greedy.json", only(shell(script, nil))))
		contains(t, script, build.Failure.Message, limit)
	}
	w.BuildFails("step_failed", w.WriteRecipe("full.json", only(shell("head -c 1 /dev/zero >/dev/full", nil))))
	equal(t, "the neighbour's process", gate.AwaitArrival(), waiting)
	gate.Open()
	w.Wait(neighbour)
}

func TestAStepSeesNothingOfItsBuilderOrNeighbour(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	builder := cluster.Role("builder")[0]
	gate := harness.NewGate(t)
	neighbour := w.Detach(w.WriteRecipe("neighbour.json", only(shell("touch out /tmp/litter; "+gate.Command(), nil))))
	gate.AwaitArrival()
	script := fmt.Sprintf("seen=$(set +e; ls -d '%s/config' '%s' /builder /tmp/* /build/* 2>/dev/null; grep -lx sleep /proc/*/comm; true); echo $seen >out",
		cluster.Dir, builder.Dir)
	equal(t, "seen", textOf(w, only(shell(script, nil))), "\n")
	gate.Open()
	w.Wait(neighbour)
}

// restartUnshared starts a cluster's one builder again after a script, whose $0 is arg, in a user and a mount namespace
// of its own. It cannot be guarded there.
func restartUnshared(t *testing.T, cluster *harness.Cluster, script, arg string) *harness.Node {
	t.Helper()
	builder := cluster.Role("builder")[0]
	builder.Kill(t)
	cluster.AwaitDown(t, builder)
	setUnguarded(t, cluster, true)
	builder.Argv = append([]string{"unshare", "-Urm", "sh", "-ec", script + `; exec "$@"`, arg}, builder.Argv...)
	builder.Restart(t)
	return builder
}

// setUnguarded edits the file of a cluster's one builder, and returns its path.
func setUnguarded(t *testing.T, cluster *harness.Cluster, unguarded bool) string {
	path := cluster.Dir + "/config/builder-1.json"
	data, err := os.ReadFile(path)
	var config map[string]any
	harness.Check(t, errors.Join(err, json.Unmarshal(data, &config)))
	config["unguarded"] = unguarded
	data, err = json.Marshal(config)
	harness.Check(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
	return path
}
