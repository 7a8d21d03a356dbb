package e2e_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestUpgradingTheBuildersRestartsABuildOnTheNewImage(t *testing.T) {
	cluster, w := onOwn(t, small("--slots=2")...)
	system := harness.TempDir(t)
	install := func(version string) { harness.Check(t, os.WriteFile(system+"/version", []byte(version), 0o644)) }
	install("old\n")
	restartUnshared(t, cluster, `mount --bind "$0" /usr/local/share`, system)
	cluster.AwaitSynced(t)

	gate := harness.NewGate(t)
	const copyVersion = "cat %s /usr/local/share/version >out"
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"first":  shell(fmt.Sprintf(copyVersion, ""), nil),
			"second": shell(gate.Then(fmt.Sprintf(copyVersion, "in")), inputs{"in": "first^out"}),
			"third":  shell(fmt.Sprintf(copyVersion, "in"), inputs{"in": "second^out"}),
		},
		Outputs: names{"out": "third^out"},
	}))
	gate.AwaitArrival()
	install("new\n")
	// A step that has begun may end on the old image, but no other can start on it.
	harness.Await(t, "the new image", func() bool { return textOf(w, only(shell("cp /usr/local/share/version out", nil))) == "new\n" })
	equal(t, "the versions that the steps saw", w.Cat(finish(t, w, gate, id).Outputs["out"]), "new\nnew\nnew\n")
	equal(t, "steps", history(w, id), "first:ran second:ran third:ran")
}
