package bazel

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

// A builder's limits are part of its image.
func TestAHungryActionMovesToALargerBuilderOfAnotherImage(t *testing.T) {
	testkit.Need(t, "prlimit")
	c := up(t, "--builders", "3", "--slots", "1", "--builder-memory", "256MiB")
	w, large := c.Workspace(t), c.Role("builder")[0]
	large.Kill(t)
	c.AwaitDown(t, large)
	w.Shell(`sed -i 's/268435456/1073741824/' '` + c.Dir + "/config/" + large.Name + ".json'")
	large.Argv = append([]string{"prlimit", "--nofile=1000"}, large.Argv...)
	large.Restart(t)
	harness.Await(t, "its other image", func() bool { return w.Status().Node(large.Name).Problem == wire.OtherImage })
	s := open(t, c)
	result := s.run(s.dice("", on(map[string]string{"memory": "512MiB"}))).GetResult()
	equal(t, "the builder", result.GetExecutionMetadata().GetWorker(), large.Name)
}
