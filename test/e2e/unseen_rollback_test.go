package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// The build runs on copies of the disks, and the disks then return untouched, as an image does: with their inodes and times.
func TestABuildOutlastsARollbackThatNobodySees(t *testing.T) {
	takeTurn(t)
	testkit.KnownBug(t, "unseen-rollback", "an accepted build was forgotten")
	c := harness.Up(t, small()...)
	w := c.Workspace(t)
	inCluster := func(script string) {
		c.Process().Terminate()
		w.Shell("cd '" + c.Dir + "'; " + script)
		c.Resume(t)
	}
	inCluster("mv data image; cp -a image data")
	id := w.Build(w.WriteRecipe("build.json", only(shell("touch out", nil)))).ID
	// A loss of power takes the machine's memory of how far each disk had come.
	inCluster(`rm -r data; mv image data; grep -rslZF "$PWD/data/" /dev/shm/quarry-$(id -u) | xargs -0 rm`)
	if result := w.Quarry("wait", id); result.Code == 2 {
		t.Fatalf("an accepted build was forgotten: %s", result.Stderr)
	}
}
