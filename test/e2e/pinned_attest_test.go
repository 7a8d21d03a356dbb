package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAPinnedWorkspaceBuildIsAttestedUnderLessMemory(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "attest-evaluates-a-pinned-build", `["attest"`)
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
