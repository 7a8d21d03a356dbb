package ninja

// This file works out which files the steps of a wave get.

import (
	"cmp"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/parallel"
	"github.com/quarrylabs/quarry/internal/ninja/predict"
	"github.com/quarrylabs/quarry/internal/ninja/snapshot"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// loaderDirs are where a program that the project vouches for is first taken to find its libraries.
var loaderDirs, _ = filepath.Glob("/lib/*-linux-*")

// takeSnapshot gathers what the offers name, what they and their tools have been seen to read, and what they may include.
func (b *build) takeSnapshot(offers []*offer) *snapshot.Snapshot {
	var guessed []string
	b.await(func() { guessed = b.guess(offers) })
	b.files.Rescan()
	outputs := map[disk.ID]bool{}
	for _, o := range offers {
		for _, id := range o.task.outputs {
			outputs[id] = true
		}
	}
	base := snapshot.New(b.files, func(id disk.ID) bool { return !outputs[id] && b.isSettled(id) })
	add := func(name string) { b.files.Resolve(b.dir, name, true, base.Add) }
	records, tools := map[*state.Record]bool{}, map[*trial]bool{}
	for _, o := range offers {
		t := o.task
		for _, id := range t.outputs {
			base.Add(b.files.Parent(id))
		}
		for _, name := range t.job.Reads {
			add(name)
		}
		for _, name := range slices.Concat(t.job.Writes, t.job.Owns, []string{o.Rspfile}) {
			add(filepath.Dir(name))
		}
		for _, trial := range o.all {
			records[&trial.Record], tools[trial] = true, true
		}
		records[t.record] = true
	}
	for _, dir := range append(slices.Clone(b.mounts), b.dir) {
		base.Add(dir)
	}
	add(b.machine.Env["PWD"])
	b.addSeen(base, records)
	b.addGuessed(base, guessed, tools)
	base.Finish(b.parts())
	return base
}

// parts returns the name of each part of a step's tree.
func (b *build) parts() map[disk.ID]string {
	parts := map[disk.ID]string{disk.Root: rootPart}
	for i, mount := range b.translator.Workspace.Mounts {
		parts[b.mounts[i]] = mount.Name
	}
	return parts
}

func (b *build) addSeen(base *snapshot.Snapshot, records map[*state.Record]bool) {
	sights := maps.Clone(b.learnt)
	for record := range records {
		if record == nil {
			continue
		}
		for _, look := range record.Found {
			sights[look.File] = max(sights[look.File], look.Sight)
		}
		for _, id := range record.Missed {
			base.Add(b.files.Parent(id))
			base.Add(id)
		}
	}
	for id, sight := range sights {
		if base.Add(id); sight == disk.Listed {
			base.List(id)
		}
	}
}

// guess returns the files that the offers' sources and libraries lead to. It needs no lock.
func (b *build) guess(offers []*offer) []string {
	scanner := predict.NewScanner(b.runner.Dir)
	var whole sync.Map
	parallel.For(len(offers), func(i int) {
		o := offers[i]
		for _, call := range o.job.Calls {
			switch c := call.Compiler; call.Tool {
			case command.Driver:
				for _, tool := range o.tools[c] {
					if len(tool.Libraries) > 0 {
						scanner.Link(c, tool.Libraries)
					} else {
						scanner.Compile(c, tool.Includes)
					}
				}
			case command.Declared:
				scanner.Program(cmp.Or(b.machine.Search(o.path, call.Words[0]), call.Words[0]), loaderDirs)
			case command.Archiver:
				for _, member := range o.job.Reads {
					scanner.Archive(member)
				}
			default:
			}
		}
		for _, input := range o.inputs {
			whole.Store(input, true)
		}
	})
	found := scanner.Found()
	for input := range whole.Range {
		name, _ := input.(string)
		_ = filepath.WalkDir(name+"/.", func(path string, _ fs.DirEntry, _ error) error { // a step that needs what cannot be read runs here
			found = append(found, path)
			return nil
		})
		found = append(found, name)
	}
	return found
}

// addGuessed leaves out what git ignores, which stays on this machine until a step has looked for it.
// That spares what builds make, and the tools' own files.
func (b *build) addGuessed(base *snapshot.Snapshot, guessed []string, tools map[*trial]bool) {
	var own []disk.ID
	for tool := range tools {
		for _, dir := range slices.Concat(tool.Includes, tool.Libraries) {
			if id := b.files.Resolve(b.dir, dir, true, nil); !slices.Contains(own, id) && !b.files.Within(b.dir, id) {
				own = append(own, id)
			}
		}
	}
	doubtful := map[string]disk.ID{}
	for _, name := range guessed {
		b.files.Resolve(disk.Root, name, true, func(id disk.ID) {
			switch {
			case base.Has(id) && b.files.Stat(id).IsDir():
			case base.Has(id) || b.isScratch(id) || len(b.makersOf(id)) > 0 || slices.ContainsFunc(own, func(dir disk.ID) bool { return b.files.Within(id, dir) }):
				base.Add(id)
			default:
				doubtful[b.files.Path(id)] = id
			}
		})
	}
	var ignored map[string]bool
	var err error
	if b.await(func() { ignored, err = layout.Ignored(slices.Collect(maps.Keys(doubtful))) }); err != nil {
		b.noteOnce("warning: " + err.Error() + "; files there are sent only once a step has missed them, which is slow")
	}
	for name, id := range doubtful {
		if !ignored[name] {
			base.Add(id)
		}
	}
}

// learn has every later step get a file.
func (b *build) learn(id disk.ID, sight disk.Sight) { b.learnt[id] = max(b.learnt[id], sight) }

// learnMissed has later steps get the files that one step lacked. Of several, it may have looked for some only for want
// of another, and the order is not known. So those that git ignores wait until one is missed alone, or is read here.
func (b *build) learnMissed(missed []disk.ID) {
	var doubtful []string
	for _, id := range missed {
		if len(missed) > 1 && !b.files.Stat(id).IsDir() && !b.isScratch(id) && len(b.makersOf(id)) == 0 {
			doubtful = append(doubtful, b.files.Path(id))
		}
	}
	ignored, _ := layout.Ignored(doubtful) // where git cannot tell, all count as ignored
	for _, id := range missed {
		if !ignored[b.files.Path(id)] {
			b.learn(id, disk.Bytes)
		}
	}
}

// learnFrom takes note of what a task read here, after it could not be run on the cluster.
func (b *build) learnFrom(t *task) {
	if t.attempts == 0 {
		return
	}
	b.spurious = true
	for _, look := range t.record.Found {
		b.learn(look.File, look.Sight)
	}
}
