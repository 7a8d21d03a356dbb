package ninja

// The generator is tried in an emptied build directory, to learn which files there are its. Only their names are used.

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

// settings match what CMake, Meson and GN need of a build directory to configure it again. CMake downloads into _deps.
var settings = []string{
	"CMakeCache.txt", "CMakeFiles/[0-9]*", "CMakeFiles/cmake.check_cache", "CMakeFiles/VerifyGlobs.cmake",
	"_deps/*-src", "_deps/*-subbuild", "meson-private", "meson-info", "meson-logs", "args.gn",
}

// generatorTasks returns the edges with a command that write the manifest.
func (b *build) generatorTasks() (tasks []*task) {
	edges, _ := b.manifestEdges() // a cycle has been reported
	for _, edge := range edges {
		if b.generators[edge] {
			tasks = append(tasks, &task{Edge: edge, name: edge.Name()})
		}
	}
	return tasks
}

func (b *build) hasGenerator() bool { return len(b.generators) > 0 }

func (b *build) generatorInputs() (names []string) {
	for edge := range b.generators {
		inputs, _ := b.runner.Inputs(edge, b.logs) // those that are known
		names = append(names, inputs...)
	}
	slices.Sort(names)
	return names
}

// keptForGenerator returns the files and trees that stay in the emptied directory. Of the generator's inputs, those
// that no edge makes go too: if it wrote one only once, a fresh build directory may have another.
func (b *build) keptForGenerator() map[disk.ID]bool {
	if b.kept == nil {
		b.kept = map[disk.ID]bool{}
		names := slices.Clone(b.graph.Files)
		for _, pattern := range settings {
			found, _ := fs.Glob(os.DirFS(b.runner.Dir), pattern) // the patterns are sound
			names = append(names, found...)
		}
		for _, name := range b.generatorInputs() {
			if node := b.graph.Nodes[name]; node != nil && node.Producer != nil && !node.Producer.Phony {
				names = append(names, name)
			}
		}
		for _, name := range names {
			if id := b.locate(name); b.isScratch(id) && id != b.dir {
				b.kept[id] = true
			}
		}
	}
	return b.kept
}

// isSetting reports whether a file is the generator's own, or one that an edge makes for it.
func (b *build) isSetting(id disk.ID) bool {
	for ; b.isScratch(id) && id != b.dir; id = b.files.Parent(id) {
		if b.keptForGenerator()[id] {
			return true
		}
	}
	return false
}

// mayBeGenerated is true of every file while the generator's are not known.
func (b *build) mayBeGenerated(id disk.ID) bool {
	made := b.state.Generator
	return b.hasGenerator() && (made == nil || made.Unverified != "" || made.Write(id) != nil || b.isSetting(id))
}

// tryGenerator brings state.Generator up to date with the manifest.
func (b *build) tryGenerator(ctx context.Context) error {
	old, stamp := b.state.Generator, b.statOf(b.options.File).Modified
	if !b.layout.Separate || !b.hasGenerator() || old != nil && old.Logged == stamp {
		return nil
	}
	var kept, lines []string
	for id := range maps.Keys(b.keptForGenerator()) {
		kept = append(kept, b.files.Path(id))
	}
	generators := b.generatorTasks()
	if len(generators) == 0 {
		return nil
	}
	for _, t := range generators {
		lines = append(lines, "(\n"+t.command()+"\n)")
	}
	job := b.viewJob(generators[len(generators)-1], view.AllBut(b.runner.Dir, kept))
	job.Text = strings.Join(lines, " && ")
	b.explain(generators[len(generators)-1], "is tried, to learn which files it makes")
	result, obstacle, err := b.enterView(ctx, job, tryPatience)
	if result != nil {
		defer result.Close()
	}
	if b.report.Lap("generator"); err != nil {
		return err
	}
	made := &state.Record{Logged: stamp}
	if obstacle != nil || result.Err != nil {
		// Its old files are then of unknown origin, and none is taken for a leftover.
		made.Unverified = "it fails in an emptied build directory"
		if obstacle != nil {
			made.Unverified = obstacle.Reason
		}
		b.explain(generators[len(generators)-1], "cannot be tried: "+made.Unverified)
	} else {
		for _, name := range result.Written {
			if id := b.files.Below(disk.Root, path.Clean(name)); b.isScratch(id) && !b.isSetting(id) && !b.isCache(id) {
				made.Wrote = append(made.Wrote, state.Write{File: id, After: b.files.Sign(id, disk.Bytes)})
			}
		}
		made.SortWrites()
		b.recordUnlisted(made, result)
		if old != nil {
			old.Wrote = slices.DeleteFunc(old.Wrote, func(w state.Write) bool { return b.isSetting(w.File) })
		}
		b.addOrphans(old, made)
	}
	b.state.Generator, b.state.Changed = made, true
	return nil
}
