package e2e_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/test/harness"
)

func limitOpenFiles(t *testing.T, node *harness.Node, limit uint64) {
	harness.Check(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

func wasSentAway(wait *harness.Process) bool {
	return strings.Contains(wait.Stderr(), "limit on open files")
}

func TestMoreWaitsThanAnyNodeHasDescriptorsAllGetTheirOutputs(t *testing.T) {
	c, w := onOwn(t, small("--slots=1")...)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("echo done >out"), nil))))
	step := gate.AwaitArrival()
	const limit = 64
	limitOpenFiles(t, c.Leader(t), limit)
	limitOpenFiles(t, c.Role("cache")[0], limit)
	var waits []*harness.Process
	for range limit {
		waits = append(waits, w.Start("wait", id, "-o", t.TempDir()+"/result"))
	}
	harness.Await(t, "a wait to be sent away", func() bool { return slices.ContainsFunc(waits, wasSentAway) })
	w.Quarry("put", w.Write("source", "new")).Expect(t, 0)
	harness.Check(t, harness.Release(step))
	for _, wait := range waits {
		wait.Wait().Expect(t, 0)
	}
}

func TestALeaderWithoutADescriptorGivesWay(t *testing.T) {
	c, w := onOwn(t, "--builders=0")
	leader := c.Leader(t)
	limitOpenFiles(t, leader, 24) // fewer than it has open
	harness.Await(t, "another leader", func() bool {
		return strings.Contains(w.Shell("cat '"+leader.Log+"'"), "no longer leading")
	})
	w.Quarry("cancel", "unknown").Expect(t, 2)
}

func TestWaitingClientsLeaveTheLeaderADescriptor(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small("--slots=1")...)
	w, leader := c.Workspace(t), c.Leader(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(harness.NewGate(t).Command(), nil))))
	const limit = 64
	limitOpenFiles(t, leader, limit)
	var waits []*harness.Process
	for range limit {
		waits = append(waits, w.Start("wait", id))
	}
	harness.Await(t, "the last descriptor to be taken, or a refusal", func() bool {
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", leader.PID))
		return err != nil || len(open) >= limit || slices.ContainsFunc(waits, wasSentAway)
	})
	for range 3 { // one may be free for a moment
		w.Quarry("cancel", "unknown").Expect(t, 2)
	}
	w.Cancel(id)
}
