package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

const smallHeap = 768 << 20

// onSmallHeap gives a test a cluster whose scheduler has little memory. It must
// survive the test, and stay near that bound.
func onSmallHeap(t *testing.T) (w *harness.Workspace, schedulerPID int) {
	t.Helper()
	c, w := onOwn(t, small()...)
	scheduler := c.Leader(t)
	scheduler.Kill(t)
	path := cluster.NodeFile(c.Dir, scheduler.Name)
	text, err := os.ReadFile(path)
	harness.Check(t, err)
	harness.Check(t, os.WriteFile(path, fmt.Appendf(nil, `{"memory_bytes": %d, %s`, smallHeap, text[1:]), 0o600))
	scheduler.Restart(t)
	c.AwaitSynced(t)
	t.Cleanup(func() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", scheduler.PID))
		harness.Check(t, err)
		_, rest, _ := strings.Cut(string(status), "VmHWM:")
		var peakKiB int
		_, err = fmt.Sscan(rest, &peakKiB)
		harness.Check(t, err)
		t.Logf("the scheduler's peak: %d MiB", peakKiB>>10)
		if peakKiB<<10 > smallHeap*3/2 {
			t.Errorf("that is far above its %d MiB", smallHeap>>20)
		}
	})
	return w, scheduler.PID
}

// doubling adds steps of which the last, whose output it returns, has 2^levels copies of the leaf.
func doubling(all steps, name, leaf string, levels int) string {
	for level := range levels {
		next := fmt.Sprint(name, level)
		all[next], leaf = step{Inputs: inputs{"a": leaf, "b": leaf}}, next+"^out"
	}
	return leaf
}

// mergeBomb returns a recipe with steps that each merge two trees of 2^levels files.
func mergeBomb(w *harness.Workspace, name string, levels, merges int) string {
	w.Write("left/"+name, w.Salt)
	w.Write("right/other", w.Salt)
	all, gathered := steps{}, inputs{}
	both := []string{doubling(all, "l", "./left", levels), doubling(all, "r", "./right", levels)}
	for i := range merges {
		merge := fmt.Sprint("m", i)
		all[merge], gathered[merge] = step{Inputs: inputs{merge: both}}, merge+"^out"
	}
	all["all"] = step{Inputs: gathered}
	return w.WriteRecipe(name+".json", recipe{Steps: all, Outputs: names{"out": "all^out"}})
}

func TestDirectoryBombsFailAlone(t *testing.T) {
	takeAllTurns(t)
	w, scheduler := onSmallHeap(t)
	var ids []string
	for i := range 4 {
		ids = append(ids, w.Detach(mergeBomb(w, fmt.Sprint("deep", i), 60, 1), fmt.Sprint("--user=deep", i)))
		ids = append(ids, w.Detach(mergeBomb(w, fmt.Sprint("many", i), 13, 4000), fmt.Sprint("--user=many", i)))
	}
	equal(t, "an ordinary build", textOf(w, only(shell("echo fine >out", nil))), "fine\n")
	for _, id := range ids {
		awaitWork(t, scheduler, w.Start("wait", id).Exited)
		w.WaitFails("limit_exceeded", id)
	}
}

// awaitWork is harness.Await for half a minute of one thread's work, which a small machine stretches at will.
// It bounds the process's whole processor time, and the wait for each further second of that.
func awaitWork(t *testing.T, pid int, done func() bool) {
	t.Helper()
	process, err := procfs.NewProc(pid)
	harness.Check(t, err)
	seconds := func() float64 {
		stat, err := process.Stat()
		harness.Check(t, err)
		return stat.CPUTime()
	}
	for !done() {
		used := seconds()
		if used > harness.Patience.Seconds() {
			t.Fatalf("it has worked for %.0f s, and is not done", used)
		}
		harness.Await(t, "the end, or more work", func() bool { return done() || seconds() > used+1 })
	}
}

func TestTreeTooLargeToStageOrWrite(t *testing.T) {
	w, _ := onSmallHeap(t)
	w.Write("file", w.Salt)
	all := steps{}
	tree := doubling(all, "level", "./file", 60)
	all["use"] = shell("touch out", inputs{"tree": tree})
	file := w.WriteRecipe("build.json", recipe{Steps: all, Outputs: names{"use": "use^out", "tree": tree}})
	w.BuildFails("limit_exceeded", file+"^use")
	if result := w.Quarry("build", file+"^tree", "-o", "out"); result.Code == 0 || !strings.Contains(result.Stderr, "more than") {
		t.Errorf("writing 2^60 files gave %+v", result)
	}
}

func TestRecipesNestedTooDeep(t *testing.T) {
	w, _ := onSmallHeap(t)
	w.WriteRecipe("0.json", recipe{Outputs: names{"out": "./" + w.Write("file", w.Salt)}})
	for i := range 110 {
		w.WriteRecipe(fmt.Sprint(i+1, ".json"), recipe{Outputs: names{"out": fmt.Sprintf("./%d.json^out", i)}})
	}
	w.Build("90.json")
	contains(t, "message", w.BuildFails("limit_exceeded", "110.json").Failure.Message, "100")
}

func TestOversizedInputIsRefusedUnread(t *testing.T) {
	w := onShared(t)
	w.Shell("truncate -s 2G huge.json; truncate -s 65G huge")
	w.Quarry("build", "huge.json").Expect(t, 2, "huge.json")
	w.Quarry("build", w.WriteRecipe("source.json", recipe{Outputs: names{"out": "./huge"}})).Expect(t, 2, "huge")
	file, long := w.WriteRecipe("build.json", only(shell("truncate -s 65G out", nil))), strings.Repeat("x", 65<<10)
	w.Quarry("build", file, "--key", long).Expect(t, 2, "at most")
	w.Quarry("build", file, "--user", long).Expect(t, 2, "at most")
	w.BuildFails("limit_exceeded", file)
}
