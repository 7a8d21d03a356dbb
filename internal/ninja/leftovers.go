package ninja

// Nobody observes real ninja's commands, or those that always run in the console pool. This file finds what they leave undeclared.

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// findLeftovers logs the undeclared files that commands wrote while real ninja ran them, so that they are not taken
// for sources. Such a file was born, and last written, while one of them ran.
func (b *build) findLeftovers() {
	var generating, configuring, building []logs.Span
	for _, span := range b.spans {
		switch node := b.graph.Nodes[span.Output]; {
		case node == nil || node.Producer == nil:
			building = append(building, span)
		case b.generators[node.Producer] || node.Producer.Generator():
			// What came after the manifest may as well be an edge's. If not, a regeneration brings it back.
			generating = append(generating, span)
			configuring = append(configuring, logs.Span{Start: span.Start.Add(-logs.ClockTick), End: span.Made.Add(-1)})
		case !node.Producer.Console() && (!span.Unsure || !node.Producer.Restat()):
			building = append(building, span)
		}
	}
	commands := slices.Clone(building)
	if b.spans = nil; len(building) == 0 {
		return
	}
	building = joinSpans(building)
	var dirs []disk.ID
	b.walkBuildDir(func(id disk.ID) {
		if slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.declares(id) }) {
			return
		}
		name := b.files.Path(id)
		born, stat := disk.Born(name), b.files.Stat(id)
		logged := b.logs.Undeclared(b.relative(name))
		known := !logged.IsZero() && born <= logged.UnixNano() ||
			slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.leaves(id) && m.record.Write(id).Before == disk.Absent })
		whileBuilding := func(margin time.Duration) bool {
			return (known || during(building, born, margin)) && during(building, stat.Changed, margin)
		}
		// Files' times are coarse. Among sources, one from the first or last moments of a build may as well be the user's.
		switch {
		case !whileBuilding(-logs.ClockTick/2) || stat.Changed > b.logTime || during(configuring, born, 0):
		case b.layout.Separate || known || whileBuilding(logs.ClockTick/2) && !during(generating, born, -logs.ClockTick):
			if !stat.IsDir() {
				b.logLeftover(id)
			} else if id != b.dir && !b.written[id] && b.isStray(id) {
				dirs = append(dirs, id)
			}
		case b.graph.Nodes[b.relative(name)] == nil && !stat.IsDir() && !b.isTracked(id):
			b.judge(id, state.Doubt{Modified: stat.Modified, Slight: !slices.ContainsFunc(commands, func(s logs.Span) bool {
				return during([]logs.Span{s}, born, -logs.ClockTick) && b.mayWriteLess(s.Output)
			})})
		}
	})
	for _, dir := range slices.Backward(dirs) { // "mkdir" and "cp -r" must not find it, unless it holds something else too
		names, _ := disk.ReadNames(b.files.Path(dir))
		if !slices.ContainsFunc(names, func(name string) bool { return b.logs.Undeclared(b.relative(b.files.Path(dir) + "/" + name)).IsZero() }) {
			b.logLeftover(dir)
		}
	}
}

func (b *build) walkBuildDir(visit func(disk.ID)) {
	_ = filepath.WalkDir(b.runner.Dir, func(name string, entry fs.DirEntry, err error) error { // what cannot be read stays a source
		if err == nil && !slices.Contains(bookkeeping, entry.Name()) && entry.Name() != ".git" {
			visit(b.files.Below(disk.Root, name))
		} else if entry != nil && entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
}

// searchMadeDirs takes for a leftover whatever else lies in a directory that an edge has made. That needs no log, in
// which a command that failed has no line. If the generator wrote such a file, a regeneration brings it back.
func (b *build) searchMadeDirs() {
	for _, t := range b.byEdge {
		if t.record == nil || t.record.Remote {
			continue
		}
		for _, w := range t.record.Wrote {
			if w.Before == disk.Absent && b.isScratch(w.File) && b.files.Stat(w.File).IsDir() {
				b.logStrays(w.File)
			}
		}
	}
}

// searchBeside looks around the undeclared files of an edge that had no record, for what ninja's log cannot date. It reports whether it
// found a leftover: a file from before ninja's end that is newer than the manifest, or ends like the edge's own.
func (b *build) searchBeside(t *task) (found bool) {
	endings, configured := map[disk.ID][]string{}, b.state.Manifest
	for _, w := range t.record.Wrote {
		if dir := b.files.Parent(w.File); !t.declares(w.File) && b.isScratch(w.File) {
			if endings[dir] = append(endings[dir], filepath.Ext(b.files.Name(w.File))); b.byNinja && w.Before != disk.Absent && len(b.makersOf(w.File)) == 1 {
				b.doubt(w.File)
			}
		}
	}
	for dir, own := range endings {
		names, _ := disk.ReadNames(b.files.Path(dir)) // one that has gone holds nothing
		for _, name := range names {
			id := b.files.Child(dir, name)
			switch stat, alike := b.files.Stat(id), slices.Contains(own, filepath.Ext(name)); {
			case stat.IsDir() || !b.isStray(id) || slices.Contains(bookkeeping, name):
			// The generator cannot run without the files that it keeps at the top.
			case b.byNinja && dir != b.dir && stat.Modified <= b.logTime && (configured < stat.Modified || alike && len(b.generators) > 0):
				b.addMaker(id, &task{name: b.logLeftover(id)})
				found = true
			case alike && (b.byNinja || configured < stat.Modified):
				b.doubt(id)
			}
		}
	}
	return found
}

// isStray reports whether no edge makes or names a file, and it has not been judged since it was last written, unless by the generator.
func (b *build) isStray(id disk.ID) bool {
	if len(b.makersOf(id)) > 0 {
		return false
	}
	name, stat := b.files.Path(id), b.files.Stat(id)
	judged := b.state.Leftovers[b.relative(name)].Modified
	return (judged == 0 || stat.Modified > max(judged, b.state.Configured)) && b.graph.Nodes[b.relative(name)] == nil && b.graph.Nodes[name] == nil
}

// logStrays logs those below a directory, and reports whether there is nothing else.
func (b *build) logStrays(dir disk.ID) (all bool) {
	names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
	all = !b.written[dir]
	for _, name := range names {
		if id := b.files.Child(dir, name); b.isStray(id) && (!b.files.Stat(id).IsDir() || b.logStrays(id)) {
			b.logLeftover(id)
		} else {
			all = false
		}
	}
	return all
}

// watchConsole stands in for observing a task that runs alone. It returns a function to call after the run, which adds to
// formers what has appeared in the build directory. The user may have saved some of that, so the next run only has it moved aside.
func (b *build) watchConsole(t *task) func(formers map[disk.ID]former) {
	moved := map[disk.ID]string{}
	for _, id := range b.products(t) {
		if !t.declares(id) && !b.files.Stat(id).IsDir() {
			if aside := b.temporaryName(); b.moveAside(id, aside) {
				moved[id] = aside
			}
		}
	}
	before, manifests := map[disk.ID]bool{}, b.manifestStats()
	b.walkBuildDir(func(id disk.ID) { before[id] = true })
	return func(formers map[disk.ID]former) {
		regenerated := !slices.Equal(manifests, b.manifestStats())
		b.walkBuildDir(func(id disk.ID) {
			switch {
			case regenerated || before[id] || slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.declares(id) }):
			case b.layout.Separate:
				formers[id] = former{}
			default:
				b.doubt(id)
			}
		})
		for id, aside := range moved {
			if !disk.StatOf(b.files.Path(id)).Exists() {
				putBack(aside, b.files.Path(id))
				b.files.Rescan()
				b.addMaker(id, &task{name: b.logLeftover(id)})
			}
		}
	}
}

// logUndeclared names a file from the build directory, so that the entry holds if the checkout is moved.
func (b *build) logUndeclared(id disk.ID) (entry string) {
	return b.logs.RecordUndeclared(b.relative(b.files.Path(id)), time.Unix(0, b.files.Stat(id).Modified))
}

// logLeftover is logUndeclared for a file that is in no record.
func (b *build) logLeftover(id disk.ID) (entry string) {
	b.state.Leftovers[b.relative(b.files.Path(id))], b.state.Changed = state.Leftover{Modified: max(b.files.Stat(id).Modified, 1)}, true
	return b.logUndeclared(id)
}

// recallLeftovers logs again those that are still there and in no record. One that has been written since is a source.
func (b *build) recallLeftovers() {
	for name, left := range b.state.Leftovers {
		if left.Tried == state.BeingTried {
			left.Tried = b.state.Manifest
			b.state.Leftovers[name], b.state.Changed = left, true
		}
		if id := b.locate(name); !b.files.Stat(id).Exists() || len(b.makersOf(id)) > 0 {
			delete(b.state.Leftovers, name)
		} else if b.logs.Undeclared(name).IsZero() {
			b.logs.RecordUndeclared(name, time.Unix(0, left.Modified))
		}
	}
}

func (b *build) relative(absolute string) string {
	relative, _ := filepath.Rel(b.runner.Dir, absolute) // both are absolute
	return relative
}

// joinSpans makes one of those that follow each other closely.
func joinSpans(spans []logs.Span) (joined []logs.Span) {
	slices.SortFunc(spans, func(a, b logs.Span) int { return a.Start.Compare(b.Start) })
	for _, span := range spans {
		if last := len(joined) - 1; last < 0 || span.Start.After(joined[last].End.Add(logs.ClockTick/5)) {
			joined = append(joined, span)
		} else if span.End.After(joined[last].End) {
			joined[last].End = span.End
		}
	}
	return joined
}

// during reports whether a time lies in one of the spans, at least margin from its ends.
func during(spans []logs.Span, at int64, margin time.Duration) bool {
	return slices.ContainsFunc(spans, func(s logs.Span) bool {
		return s.Start.Add(margin).UnixNano() <= at && at <= s.End.Add(-margin).UnixNano()
	})
}
