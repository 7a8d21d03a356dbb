package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAPinnedWorkspaceBuildIsAttestedUnderLessMemory(t *testing.T) {
	t.Parallel()
	testkit.Need(t, "openssl")
	c := harness.Up(t, small()...)
	w := c.Workspace(t)
	large := only(harness.ShellGenerator(`{ echo '{"outputs": {"out": "a^out"}, "steps": {'
		seq 200000 | sed 's/.*/"s&": {"run": ["true"]},/'
		echo '"a": {"run": ["touch", "made"], "workspace": {}}}}'; } >out`, nil))
	large.Outputs["out"] = "only^out^out"
	id := w.Build(w.WriteRecipe("build.json", large)).ID
	w.Quarry("pin", "release", id).Expect(t, 0)
	restartSchedulers(t, c, map[string]any{"memory_bytes": harness.LittleMemory})
	w.Shell("openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out key.pem")
	w.Quarry("attest", id, "--key=key.pem").Expect(t, 0)
}

func TestOneQuestionFindsEachOfTwoStepsWithOneName(t *testing.T) {
	w := onShared(t)
	for _, name := range []string{"a", "b"} {
		w.WriteRecipe(name+".json", only(shell("echo "+name+" >out", nil)))
	}
	id := w.Build(w.WriteRecipe("build.json", recipe{Outputs: names{"a": "./a.json^out", "b": "./b.json^out"}})).ID
	config, err := cluster.LoadClientConfig(w.Config)
	harness.Check(t, err)
	farm, err := client.Connect(config)
	harness.Check(t, err)
	defer farm.Close()
	lines := w.Steps(id)
	equal(t, "the steps", len(lines), 2)
	for _, line := range lines {
		meant, _ := content.ParseDigest(line.ID)
		found, err := farm.ResolveImage(t.Context(), id, line.Name, meant)
		harness.Check(t, err)
		equal(t, "the step", wire.ToDigest(found.GetId()), meant)
	}
}
