package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// restartSchedulers kills each in turn, and starts it with other settings.
func restartSchedulers(t *testing.T, c *harness.Cluster, settings map[string]any) {
	t.Helper()
	for _, node := range c.Role("scheduler") {
		node.Kill(t)
		c.Configure(t, node, settings)
		node.Restart(t)
		c.AwaitSynced(t)
	}
}

// collectUnpinned has all that is not pinned collected, and then keeps what comes for an hour.
func collectUnpinned(t *testing.T, c *harness.Cluster, w *harness.Workspace) {
	t.Helper()
	restartSchedulers(t, c, map[string]any{"retention": "5s"})
	w.OutlastRetention()
	restartSchedulers(t, c, map[string]any{"retention": "1h"})
}

func TestPinnedBuildsOfEveryKindKeepTheirAnswers(t *testing.T) {
	c, w := onOwn(t, "--builders=2", "--slots=4", "--audit-share=1")
	kinds := harness.NewKinds(w)
	collectUnpinned(t, c, w)
	kinds.Pin()
	w.Write("ninja/build.ninja", aroundAScript)
	for _, target := range []string{"early", "late"} { // of one round, and of several
		w.Write("ninja/in", target)
		kinds.Add("ninja "+target, harness.Decode[harness.Build](t, w.JSON(0, "ninja", "-C", "ninja", target)).ID)
	}
	kinds.Disturb()
	kinds.ExpectSame("after checks")

	restartSchedulers(t, c, map[string]any{"retention": "5s", "memory_bytes": harness.LittleMemory})
	for range 2 {
		w.OutlastRetention()
	}
	c.Leader(t).Kill(t)
	w.OutlastRetention()
	kinds.ExpectSame("in the end")
}

func TestLaterRunsChangeNoAnswerAboutAnUnpinnedBuild(t *testing.T) {
	c, w := onOwn(t, small()...)
	file := w.WriteRecipe("build.json", only(testStep("date +log%s%N; date +%s%N >results/junit.xml")))
	first := w.Build(file).ID
	firstLog := w.Quarry("logs", first, "only").Expect(t, 0).Stdout
	collectUnpinned(t, c, w)
	asked := w.Build(file).ID
	unasked, before := w.Build(file).ID, w.Answers(asked, "")
	w.Build(file, "--check")
	equal(t, "the steps of a build that nobody had asked about",
		w.JSON(0, "steps", unasked).Stdout, before["steps "+asked+" --json"][2:])
	put(t, w, w.Write("log", firstLog))
	w.ExpectAnswers("after a check, and the first log's return", asked, "", before)
}

func TestAQuarantineCoversTheReportsAndLogsOfReruns(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=2")
	good, bad := c.Role("builder")[0], c.Role("builder")[1]
	switchTo := func(up, down *harness.Node) {
		down.Kill(t)
		up.Restart(t)
	}
	file := w.WriteRecipe("build.json", only(testStep("date +log%s%N; date +%s%N >results/junit.xml")))
	bad.Kill(t)
	first := w.Steps(w.Build(file).ID)[0]
	bad.Restart(t)
	collectUnpinned(t, c, w)
	good.Kill(t)
	tainted := w.Build(file).ID
	before := w.Answers(tainted, "")
	switchTo(good, bad)
	equal(t, "the runs that it covers", quarantine(t, w, "--builder", bad.Name).Entries, 1)
	old, fresh := w.Steps(tainted)[0], w.Steps(w.Build(file).ID)[0]
	if fresh.ID != first.ID || fresh.Log == old.Log || fresh.Log == "" || fresh.Reports["junit"] == old.Reports["junit"] {
		t.Errorf("the step was %+v, and after the quarantine is %+v", old, fresh)
	}
	w.ExpectAnswers("the earlier build", tainted, "", before)
}

func TestAnUnreproducibleStepsOutputAndReportAreOfOneRun(t *testing.T) {
	c, w := onOwn(t, small()...)
	pack := testStep("date +%s%N >out; sha256sum <out >results/junit.xml")
	pack.Outputs, pack.Reproducible = names{"out": "out"}, new(false)
	file := w.WriteRecipe("build.json", only(pack))
	w.Build(file, "-o", "first")
	w.Quarry("pin", "package", put(t, w, "first/out")).Expect(t, 0)
	collectUnpinned(t, c, w)
	w.Build(file, "-o", "second", "--reports", "reports")
	equal(t, "the checksum", w.Read("reports/only/junit"), w.Shell("sha256sum <second/out"))
}

func TestThePinOfABuildThatEndsAtALimitStopsNoCollection(t *testing.T) {
	c, w := onOwn(t, small()...)
	restartSchedulers(t, c, map[string]any{"memory_bytes": harness.LittleMemory})
	gate := harness.NewGate(t)
	runaway := only(shellGenerator(gate.Then(`echo writing; text=$(head -c 100000 /dev/zero | tr '\0' x)
		{ echo '{"outputs": {"out": "s^out"}, "steps": {'
		for n in $(seq 1000); do printf '"s%s": {"run": ["true", "%s%s"]},' $n $n $text; done
		echo '"s": {"run": ["true"]}}}'; } >out`), nil))
	runaway.Outputs["out"] = "only^out^out"
	id := w.Detach(w.WriteRecipe("build.json", runaway))
	gate.AwaitArrival()
	w.Quarry("pin", "nightly", id).Expect(t, 0)
	gate.Open()
	w.WaitFails("limit_exceeded", id)
	collectUnpinned(t, c, w)
	equal(t, "the log", w.Quarry("logs", id, "only").Expect(t, 0).Stdout, "writing\n")
	equal(t, "the pin", w.Pins()[0], harness.Pin{Name: "nightly"})
}

func TestAPinIsRenewedBesideADeadAndARestartedCacheNode(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--builders=1")
	file := w.WriteRecipe("build.json", only(shell("date +%s%N; echo program >out", nil)))
	w.Build(file)
	collectUnpinned(t, c, w)
	id := w.Build(file).ID
	w.Quarry("pin", "release", id).Expect(t, 0)
	before, caches := w.Answers(id, ""), c.Role("cache")
	caches[0].Kill(t)
	caches[1].Kill(t)
	caches[1].Restart(t)
	w.Quarry("pin", "release", id).Expect(t, 0) // which renews it
	w.ExpectAnswers("the release", id, "", before)
}

func TestPinsAreLostStraightAfterARestoreWithoutContent(t *testing.T) {
	_, w := onOwn(t, small()...)
	backup, file := t.TempDir()+"/backup", w.WriteRecipe("build.json", only(shell("date +%s%N; echo made >out", nil)))
	w.Quarry("pin", "tool", put(t, w, w.Write("file", "text"))).Expect(t, 0)
	w.Quarry("pin", "release", w.Build(file).ID).Expect(t, 0)
	w.Quarry("cluster", "backup", backup).Expect(t, 0)
	w = harness.Up(t, append(small(), "--restore", backup)...).Workspace(t)
	equal(t, "the pins", fmt.Sprint(w.Pins()), "[{release  true} {tool  true}]")
}

func TestAPinKeepsNoFullDiskFull(t *testing.T) {
	c, w := onOwn(t, small()...)
	disk := moveToSmallDisk(t, c, c.Role("cache")[0], false)
	c.AwaitSynced(t)
	const many = "date +%s%N; mkdir out; for n in $(seq 200); do echo release $n >out/$n; done"
	id := w.Build(w.WriteRecipe("build.json", only(shell(many, nil)))).ID
	w.Quarry("pin", "release", id).Expect(t, 0)
	before := w.Answers(id, "")
	w.Shell("head -c 60000000 /dev/urandom >large")
	unpinned := harness.Decode[struct{ Digest string }](t, w.JSON(0, "put", "large")).Digest
	disk.fill(w)
	scheduler := c.Role("scheduler")[0]
	scheduler.Kill(t)
	c.Configure(t, scheduler, map[string]any{"retention": "5s"})
	scheduler.Restart(t)
	harness.Await(t, "unpinned content to go", func() bool { return w.Quarry("cat", unpinned).Code == 1 })
	w.ExpectAnswers("the release", id, "", before)
}

func TestACancelledBuildListsAWorkspaceHitOfAnOldBranch(t *testing.T) {
	_, w := onOwn(t, small()...)
	cc := step{Run: []string{"sh", "-c", "cat $(cat includes) >o"}, Inputs: inputs{".": "./src"}}
	cc.Workspace = &harness.StepWorkspace{}
	file := w.WriteRecipe("build.json", only(cc))
	checkOut := func(branch int) {
		const script = "rm -rf src; mkdir src; cd src; echo h%d >includes; echo header >h%[1]d; date +%%s%%N >README"
		w.Shell(fmt.Sprintf(script, branch))
	}
	for turn := range 35 { // the first branch twice, and then more than fit in one list of the index
		checkOut(max(turn-1, 0))
		w.Build(file)
	}
	checkOut(0)
	gate, whole := harness.NewGate(t), only(cc)
	whole.Steps["link"] = shell("echo program >out", inputs{"in": "only^out"})
	whole.Steps["test"], whole.Outputs["out"] = shell(gate.Then("touch out"), inputs{"in": "link^out"}), "test^out"
	id := w.Detach(w.WriteRecipe("whole.json", whole))
	gate.AwaitArrival()
	w.Cancel(id)
	lines := linesByName(w, id)
	equal(t, "the steps", lines["only"].How+" "+lines["link"].How, "cached ran")
}

func TestAPinWithoutAListKeepsNoFullDiskFull(t *testing.T) {
	c, w := onOwn(t, small()...)
	disk, gate := moveToSmallDisk(t, c, c.Role("cache")[0], false), harness.NewGate(t)
	c.AwaitSynced(t)
	whole := only(shell("date +%s%N >out", nil))
	whole.Steps["test"], whole.Outputs["out"] = shell(gate.Then("touch out"), inputs{"in": "only^out"}), "test^out"
	id := w.Detach(w.WriteRecipe("build.json", whole))
	gate.AwaitArrival()
	w.Quarry("pin", "release", id).Expect(t, 0)
	w.Shell("head -c 60000000 /dev/urandom >large")
	unpinned := harness.Decode[struct{ Digest string }](t, w.JSON(0, "put", "large")).Digest
	scheduler := c.Role("scheduler")[0]
	scheduler.Kill(t)
	c.Configure(t, scheduler, map[string]any{"retention": "5s"})
	scheduler.Restart(t)
	c.AwaitSynced(t)
	disk.fill(w)
	w.Cancel(id)
	harness.Await(t, "unpinned content to go", func() bool { return w.Quarry("cat", unpinned).Code == 1 })
	w.Quarry("cat", linesByName(w, id)["only"].Outputs["out"].Digest).Expect(t, 0)
}
