package upgrade_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestACacheNodeOfTheLastReleaseIsNotAddedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	old := harness.ProgramAt(t, harness.LastRelease)
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0")
	w, file := c.Workspace(t), filepath.Join(c.Dir, "config", "cache-2.json")
	adding := w.Start("cluster", "add-cache", "--dir", c.Dir, "cache-2")
	harness.Await(t, "the node's file", func() bool { _, err := os.Stat(file); return err == nil || adding.Exited() })
	w.StartProgram(nil, old, "node", file)
	adding.Wait().Expect(t, 77, "upgrade it")
}
