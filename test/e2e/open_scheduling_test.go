package e2e_test

import (
	"os"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func limitStepMemory(t *testing.T, c *harness.Cluster, w *harness.Workspace, bytes int) {
	builder := c.Role("builder")[0]
	builder.Kill(t)
	c.AwaitDown(t, builder)
	harness.Check(t, os.Symlink(c.Dir+"/config", w.Path("config")))
	setField(t, w, "config/"+builder.Name+".json", "step_memory_bytes", bytes)
	builder.Restart(t)
	c.AwaitSynced(t)
}

// holding returns a step that has so much memory while a command runs: dd keeps its buffer while the pipe is full.
func holding(size, command string) harness.Step {
	return shell("dd if=/dev/zero count=1 bs="+size+" | (head -c 1 >out; "+command+")", nil)
}

func TestANeighbourFailsNoStepThatIsBelowItsOwnLimit(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small("--slots=2", "--builder-memory=500MiB")...)
	w, first, second := c.Workspace(t), harness.NewGate(t), harness.NewGate(t)
	limitStepMemory(t, c, w, 400<<20)
	build := w.Start("build", w.WriteRecipe("first.json", only(holding("365M", first.Command()))))
	first.AwaitArrival()
	w.Detach(w.WriteRecipe("second.json", only(holding("200M", second.Command()))))
	second.AwaitArrival()
	harness.Await(t, "one to give way", func() bool { return len(first.Waiting())+len(second.Waiting()) < 2 })
	harness.Await(t, "the first build's end", func() bool {
		for _, pid := range append(first.Waiting(), second.Waiting()...) {
			_ = harness.Release(pid) // it may have ended
		}
		return build.Exited()
	})
	build.Wait().Expect(t, 0)
}

func TestAStepDoesNotStartWhereItsDeclaredMemoryIsForbidden(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, small("--slots=1")...)
	w := c.Workspace(t)
	limitStepMemory(t, c, w, 64<<20)
	hungry := holding("100M", "sleep 600")
	hungry.Memory = "128MiB"
	w.BuildFails("no_builder", w.WriteRecipe("hungry.json", only(hungry)))
}
