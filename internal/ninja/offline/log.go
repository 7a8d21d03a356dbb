package offline

import (
	"os"
	"path/filepath"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// writeLog tells a ninja that a test starts which edges have run, since some cannot run twice.
func (h history) writeLog(plan *Plan) error {
	graph, err := manifest.Load("build.ninja", os.ReadFile)
	if err != nil {
		return err
	}
	log, err := logs.Open(filepath.Clean(graph.BuildDir()), logs.InstalledNinja)
	if err != nil {
		return err
	}
	planned := map[string]Edge{}
	for _, edge := range plan.Edges {
		planned[edge.Name] = edge
	}
	for _, edge := range graph.Edges {
		run := logs.Run{Started: time.Now()}
		_, hasRun := planned[edge.Name()]
		for _, output := range edge.AllOutputs() {
			file, _ := filepath.Abs(output.Path) // the manifest was found in the working directory
			logged := logs.Output{Path: output.Path}
			if info, err := os.Stat(output.Path); err == nil {
				logged.Modified = info.ModTime()
			}
			run.Outputs = append(run.Outputs, logged)
			hasRun = hasRun || planned[h[Path(file)].author].Group != nil // the plan names only its last edge
		}
		if hasRun && !edge.Phony {
			run.Command, run.RspfileContent = edge.Command(), edge.RspfileContent()
			run.Deps, run.HasDeps = headersOf(edge.Name())
			log.Record(run)
		}
	}
	for _, name := range []string{logs.CommandsFile, logs.DepsFile} {
		file, _ := filepath.Abs(filepath.Join(graph.BuildDir(), name))
		h[Path(file)] = Change{Path: Path(file)} // it is no trace of the test's
	}
	return log.Save()
}
