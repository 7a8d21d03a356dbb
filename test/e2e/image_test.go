package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// imageRecipe makes a system of only a shell and /release, and uses it in a step, a workspace step and a generated step.
const imageRecipe = `{
  "image": "system^out",
  "steps": {
    "system": {
      "inputs": {"release": "./release"}, "outputs": {"out": "root"},
      "run": ["sh", "-ec", "mkdir root; cp release root; cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') root"]
    },
    "plain": {"run": ["sh", "-ec", "test ! -e /bin/cp; read r </release; echo $r >out"], "outputs": {"out": "out"}},
    "observed": {"run": ["sh", "-ec", "read r </release; echo $r >out"], "workspace": {}},
    "test": {"run": ["sh", "-c", "test -e /release"]},
    "generator": {"inputs": {"r.json": "./generated.json"}, "run": ["sh", "-c", ":"], "recipes": {"out": "r.json"}}
  },
  "outputs": {
    "plain": "plain^out", "observed": "observed^out/out", "generated": "generator^out^out", "test": "test^out"
  }
}`

func TestStepsSeeTheirImageAndDependOnIt(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	w.WriteRecipe("generated.json", only(shell("read r </release; echo $r >out", nil)))
	file := w.Write("build.json", imageRecipe)
	for round, c := range []struct {
		release int
		how     string
	}{{1, "ran"}, {2, "ran"}, {1, "cached"}} {
		release := fmt.Sprintln(w.Salt, c.release)
		w.Write("release", release)
		build := w.Build(file)
		for _, name := range []string{"plain", "observed", "generated"} {
			if got := w.Cat(build.Outputs[name]); got != release {
				t.Errorf("round %d: %s saw %q, want %q", round, name, got, release)
			}
		}
		if got := build.Outputs["test"]; got.Kind != "directory" || got.Size != 0 {
			t.Errorf("a step without outputs gave %+v", got)
		}
		lines := w.Steps(build.ID)
		for _, line := range lines {
			if line.How != c.how || len(lines) != 6 {
				t.Errorf("round %d: of %d steps, %s is %s", round, len(lines), line.Name, line.How)
			}
		}
	}
}

func TestAnImageThatIsNoDirectoryFailsByName(t *testing.T) {
	t.Parallel()
	w := harness.Shared(t).Workspace(t)
	user := shell(": >out", nil)
	user.Image = "file^out"
	steps := harness.Steps{"file": shell(": >out", nil), "user": user}
	w.BuildFails("input_conflict", w.WriteRecipe("build.json", recipe{Steps: steps, Outputs: names{"out": "user^out"}}))
}
