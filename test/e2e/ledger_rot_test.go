package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestWaitThatMeetsRotOnTheLeaderFailsOver(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1")
	build := w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
	file := bulky(w)
	var tables []string
	harness.Await(t, "the leader to write a table", func() bool {
		w.Build(file)
		tables, _ = filepath.Glob(filepath.Join(c.Leader(t).Dir, "store", "*.sst"))
		return len(tables) > 0
	})
	w.Build(file) // by its end the table is whole
	for _, path := range tables {
		table, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue // it was compacted
		}
		info, err := table.Stat()
		harness.Check(t, err)
		_, err = table.Write(make([]byte, info.Size()))
		harness.Check(t, err)
		harness.Check(t, table.Close())
	}
	sameOutputs(t, w.Wait(build.ID).Outputs, build.Outputs)
}
