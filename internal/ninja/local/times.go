package local

import (
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// Outdated reports whether ninja would run an edge, going by the logs and by the times of the files as they are now.
func (r *Runner) Outdated(edge *manifest.Edge, history *logs.Logs) bool {
	newest, complete := r.Newest(edge, history)
	return !complete || slices.ContainsFunc(edge.AllOutputs(), func(output *manifest.Node) bool {
		made, exists := r.modified(output.Path)
		started := history.Started(output.Path)
		if !started.IsZero() && (edge.Restat() || edge.Generator() || started.Before(made)) {
			made = started
		}
		return !exists || made.Before(newest) || !edge.Generator() && !history.Current(output.Path, edge.Command(), edge.RspfileContent())
	})
}

// Newest returns the time of an edge's newest input, and whether all of them exist.
func (r *Runner) Newest(edge *manifest.Edge, history *logs.Logs) (newest time.Time, complete bool) {
	names, complete := r.Inputs(edge, history)
	for _, name := range names {
		modified, exists := r.modified(name)
		if complete = complete && exists; modified.After(newest) {
			newest = modified
		}
	}
	return newest, complete
}

// Inputs returns the files by whose times ninja judges an edge, and whether its depfile could be read.
func (r *Runner) Inputs(edge *manifest.Edge, history *logs.Logs) (names []string, complete bool) {
	complete = true
	for _, input := range slices.Concat(edge.Inputs, edge.Implicit) {
		if maker := input.Producer; maker != nil && maker.Phony && len(maker.AllInputs()) > 0 {
			more, all := r.Inputs(maker, history)
			names, complete = append(names, more...), complete && all
		} else {
			names = append(names, input.Path)
		}
	}
	deps, _ := history.Deps(edge.Name())
	if name := edge.Depfile(); name != "" && edge.Deps() == "" {
		data, err := os.ReadFile(r.Path(name))
		depfile, _ := manifest.ParseDepfile(data) // a damaged one names nothing
		deps, complete = depfile.Inputs, complete && err == nil
	}
	return append(names, deps...), complete
}

func (r *Runner) modified(name string) (time.Time, bool) {
	info, err := os.Stat(r.Path(name))
	if err != nil {
		return time.Time{}, false
	}
	return info.ModTime(), true
}
