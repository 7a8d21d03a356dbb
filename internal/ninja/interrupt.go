package ninja

// This file keeps what a command has half done from being used, by Quarry or by ninja.

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// unfinishedFile holds the name of the generator's edge from its start until it has ended well. Ninja's log cannot
// tell: a generator needs no line there, and writes that log itself.
const unfinishedFile = state.Dir + "/regenerating"

// outputStats describes an edge's outputs and its depfile, by their absolute paths.
func (p *Project) outputStats(edge *manifest.Edge) map[string]disk.Stat {
	stats := map[string]disk.Stat{}
	for _, name := range append(paths(edge.AllOutputs()), edge.Depfile()) {
		if name != "" {
			stats[p.pathOf(name)] = disk.StatOf(p.pathOf(name))
		}
	}
	return stats
}

// pathOf returns the absolute path of a name in the manifest, with no link among its parents.
func (p *Project) pathOf(name string) string {
	return p.state.Files.Path(p.state.Files.Resolve(disk.Root, p.runner.Path(name), false, nil))
}

// writtenSince leaves out a directory that was there before, since it may hold the files of others.
func writtenSince(before map[string]disk.Stat) (names []string) {
	for name, was := range before {
		now := disk.StatOf(name)
		if now.Exists() && !was.IsDir() &&
			(now.Modified != was.Modified || now.Inode != was.Inode || now.Size != was.Size) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// setAside moves the files of an interrupted command to replacedDir. Ninja would remove them.
func (p *Project) setAside(names []string) {
	if len(names) == 0 {
		return
	}
	defer p.state.Files.Rescan()
	for _, name := range names {
		if !disk.StatOf(name).Exists() { // it has gone with its directory
			continue
		}
		if err := p.keepMoved(name, name); err != nil {
			p.report.Note(fmt.Sprintf("warning: %s may be half written, and cannot be moved: %v", name, err))
		}
	}
	p.noteOnce("what interrupted commands had written is kept in " + p.runner.Path(replacedDir))
}

// unfinishedGenerator returns the name of the edge that began to write the manifest and did not end well, or "".
func (p *Project) unfinishedGenerator() string {
	name, _ := os.ReadFile(p.runner.Path(unfinishedFile)) // as a rule there is none
	return string(name)
}

// leaveDue has ninja run again an edge of the manifest's that did not end well. A manifest that can still regenerate
// itself stays, with a time before any input's.
func (p *Project) leaveDue(edge *manifest.Edge, written []string, interrupted bool) error {
	graph, err := manifest.Load(p.options.File, p.readFile)
	regenerates := err == nil && graph.Nodes[edge.Name()] != nil && graph.Nodes[edge.Name()].Producer != nil
	var halves []string
	for _, name := range written {
		needed := regenerates &&
			slices.ContainsFunc(graph.Files, func(file string) bool { return p.pathOf(file) == name })
		if interrupted && !needed {
			halves = append(halves, name)
		} else if disk.StatOf(name).IsRegular() {
			if err := os.Chtimes(name, time.Time{}, time.Unix(1, 0)); err != nil {
				return err
			}
		}
	}
	p.setAside(halves)
	if err := p.reopenLogs(); err != nil || len(written) == 0 {
		return err
	}
	return p.logs.Forget(paths(edge.AllOutputs())...)
}
