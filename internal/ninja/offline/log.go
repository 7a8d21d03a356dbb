package offline

import (
	"os"
	"path/filepath"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// writeLog tells a ninja that a test starts which edges have run, since some cannot run twice.
// No step keeps the headers of a compile, so ninja still repeats that.
func (h history) writeLog() error {
	graph, err := manifest.Load("build.ninja", os.ReadFile)
	if err != nil {
		return err
	}
	log, err := logs.Open(filepath.Clean(graph.BuildDir()), logs.InstalledNinja)
	if err != nil {
		return err
	}
	for _, edge := range graph.Edges {
		run, hasRun := logs.Run{Started: time.Now()}, false
		for _, output := range edge.AllOutputs() {
			file, _ := filepath.Abs(output.Path) // the manifest was found in the working directory
			run.Outputs, hasRun = append(run.Outputs, logs.Output{Path: output.Path}), hasRun || h[Path(file)].author != ""
		}
		if hasRun && !edge.Phony {
			run.Command, run.RspfileContent = edge.Command(), edge.RspfileContent()
			log.Record(run)
		}
	}
	file, _ := filepath.Abs(filepath.Join(graph.BuildDir(), logs.CommandsFile))
	h[Path(file)] = Change{Path: Path(file)} // it is no trace of the test's
	return log.Save()
}
