package upgrade_test

import (
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

func (f *farm) awaitCells(cells int) {
	type status struct{ Nodes []struct{ Cell int } }
	harness.Await(f.t, "the builders to be in their cells", func() bool {
		used := map[int]bool{}
		for _, node := range harness.Decode[status](f.t, f.client(f.next).JSON(0, "status")).Nodes {
			used[node.Cell] = true
		}
		return len(used) == 1+cells && used[cells] // the other nodes have none
	})
}

func TestAFarmOfTheLastReleaseIsUpgradedAndThenDivided(t *testing.T) {
	t.Parallel()
	r := fromLastRelease(t)
	f := found(t, r, "--schedulers=3", "--caches=1", "--builders=3", "--slots=2", "--gateways=1")
	f.launchAll()
	pinned := f.pin("at first", r.old)
	defer f.load()()

	f.move(r.next, slices.Concat(f.Role("scheduler"), f.Role("cache"), f.Role("gateway"), f.Role("builder"))...)
	f.awaitRise()
	f.client(r.next).Quarry("cluster", "cells", "3").Expect(t, 0)
	f.awaitCells(3)

	t.Log("builders of the last release serve cells too, through a failover and another division")
	f.move(r.old, f.Role("builder")...)
	leader := f.Leader(t)
	leader.Kill(t)
	f.start(leader, r.next)
	f.pin("on old builders", r.old)
	f.client(r.next).Quarry("cluster", "cells", "2").Expect(t, 0)
	f.awaitCells(2)
	for _, protocol := range []int{r.old, r.next} {
		f.pin("in two cells "+strconv.Itoa(protocol), protocol)
		if got := f.answers(pinned.id, protocol); got != pinned.answers {
			t.Errorf("the first build gave\n%s\nand now gives\n%s", pinned.answers, got)
		}
	}
}

func (f *farm) executions() (started int) {
	for _, node := range f.Role("builder") {
		started += f.admin.Status().Node(node.Name).Executions
	}
	return started
}

func TestBuildsInFlightOutlastTheRiseOfTheProtocolAndADivision(t *testing.T) {
	t.Parallel()
	const builds = 12
	r := fromLastRelease(t)
	f := found(t, r, "--schedulers=3", "--caches=1", "--builders=3", "--slots=12", "--cells=3")
	f.launchAll()
	f.move(r.next, f.Role("builder")...)
	for _, node := range f.Role("scheduler") { // each stalls, and ends as soon as it has answered what had piled up
		node.Signal(t, syscall.SIGSTOP)
		time.Sleep(2 * time.Second)
		node.Signal(t, syscall.SIGTERM)
		node.Signal(t, syscall.SIGCONT)
		harness.AwaitDeath(t, node.PID)
		f.start(node, r.next)
	}
	w, gate, ids := f.client(r.old), harness.NewGate(t), []string{}
	for i := range builds {
		held := harness.Shell(gate.Then("printf "+strconv.Itoa(i)+" >out"), nil)
		ids = append(ids, w.Detach(w.WriteRecipe("build.json", harness.Only(held))))
	}
	harness.Await(t, "all steps to run", func() bool { return len(gate.Waiting()) == builds })

	f.move(r.next, f.Role("cache")...)
	f.awaitRise()
	f.client(r.next).Quarry("cluster", "cells", "2").Expect(t, 0)
	gate.ReleaseAll()
	for i, id := range ids {
		for _, output := range w.Wait(id).Outputs {
			if got := w.Cat(output); got != strconv.Itoa(i) {
				t.Errorf("build %d gave %q", i, got)
			}
		}
	}
	if started := f.executions(); started != builds {
		t.Errorf("%d steps took %d runs", builds, started)
	}
}
