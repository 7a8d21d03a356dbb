package ninja

// Nobody observes real ninja's commands, or actions in the console pool. This file finds what they leave undeclared.

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// findings are what a command makes of the build directory before it regenerates, which wipes out the evidence.
type findings struct {
	manifest           int64 // that file's time
	opened, configured int64 // what was written between the two is not the generator's
	unbuilt            bool  // there is no record yet
	logged             bool  // ninja has added to its log since the last build here
	logLost            bool  // edges have run, and ninja's log has none
}

// findUnlogged looks for outputs that have neither a record nor a line in the log: their command failed under ninja, or the log was deleted.
func (p *Project) findUnlogged() {
	manifest, found := disk.StatOf(p.runner.Path(p.options.File)).Modified, false
	for _, edge := range p.graph.Edges {
		if !p.layout.Separate || edge.Phony || p.generators[edge] || p.state.Records[edge.Name()] != nil || !p.logs.Started(edge.Name()).IsZero() {
			continue
		}
		for _, output := range edge.AllOutputs() {
			name := p.runner.Path(output.Path)
			if stat := disk.StatOf(name); stat.IsRegular() && filepath.IsLocal(output.Path) && disk.Born(name) > manifest {
				p.state.Leftovers[output.Path], p.state.Changed, found = state.Leftover{Modified: max(stat.Modified, 1)}, true, true
			}
		}
	}
	p.before = findings{manifest, disk.CoarseNow(), max(manifest, p.began()), len(p.state.Records) == 0, p.byNinja, found && len(p.logs.Outputs()) == 0}
	if p.byNinja = p.byNinja || found; p.before.logLost {
		p.before.configured, p.logTime = manifest, p.before.opened
	}
}

// redateCopies is for a directory with no records. It may be a copy that gave new times to the undeclared files in the log.
func (b *build) redateCopies() {
	for _, name := range b.logs.Outputs() {
		if logs.PathOf(name) == name || b.logs.IsAnnounced(name) {
			continue
		}
		if id := b.locate(logs.PathOf(name)); b.isScratch(id) && b.files.Stat(id).Modified > b.logs.Ended(name).UnixNano() && disk.Born(b.files.Path(id)) > b.logs.Ended(name).UnixNano() {
			b.logLeftover(id)
			b.doubt(id)
		}
	}
}

// findLeftovers logs the undeclared files that commands wrote while real ninja ran them, so that they are not taken
// for sources. Such a file was born, and last written, while one of them ran.
func (b *build) findLeftovers() {
	var generating, configuring, building, acting []logs.Span
	for _, span := range b.spans {
		switch node := b.graph.Nodes[span.Output]; {
		case node == nil || node.Producer == nil:
			building = append(building, span)
		case b.generators[node.Producer] || node.Producer.Generator():
			// What came after the manifest may as well be an edge's. If not, a regeneration brings it back.
			generating = append(generating, span)
			configuring = append(configuring, logs.Span{Start: span.Start.Add(-logs.ClockTick), End: span.Made.Add(-1)})
		case b.isAction(b.byEdge[node.Producer.ID], span.Made.UnixNano() == 0):
			acting = append(acting, span)
		case !node.Producer.Console() && (!span.Unsure || b.wroteThen(span)):
			building = append(building, span)
		}
	}
	commands := slices.Clone(building)
	if b.spans = nil; len(building)+len(acting) == 0 {
		return
	}
	// What a command wrote after its output may lie beyond a span that only the output places.
	lengthened := slices.Clone(building)
	for i, span := range lengthened {
		if span.Unsure {
			lengthened[i].End = span.End.Add(span.End.Sub(span.Start))
		}
	}
	building, lengthened = joinSpans(building), joinSpans(lengthened)
	var dirs []disk.ID
	needed := b.manifestSources() // a generator that ran soon after ninja may have written them within a span
	visit := func(id disk.ID) {
		if needed[id] || b.isAdopted(id) || slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.declares(id) }) {
			return
		}
		name := b.files.Path(id)
		born, stat := disk.Born(name), b.files.Stat(id)
		logged := b.logs.Undeclared(b.relative(name))
		known := !logged.IsZero() && born <= logged.UnixNano() ||
			slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.leaves(id) && m.record.Write(id).Before == disk.Absent })
		spans := building
		if b.isScratch(id) {
			if spans = lengthened; !stat.IsDir() && stat.Links > 1 { // its birth is that of another name
				born = stat.Changed
			}
		}
		whileBuilding := func(margin time.Duration) bool {
			return (known || during(spans, born, margin)) && during(spans, stat.Changed, margin)
		}
		// Files' times are coarse. Among sources, one from the first or last moments of a build may as well be the user's.
		switch {
		case len(b.makersOf(id)) == 0 && !b.written[id] && id != b.dir && during(acting, stat.Changed, -logs.ClockTick/2) && !during(building, stat.Changed, 0) && (!stat.IsDir() || during(acting, born, -logs.ClockTick/2)):
			b.adopt(b.relative(name))
		case stat.IsDir() && b.written[id] && len(b.makersOf(id)) == 0 && whileBuilding(-logs.ClockTick) && b.isYoung(id): // ninja made it for outputs
			b.noteParent(id)
		case !whileBuilding(-logs.ClockTick/2) || stat.Changed > b.logTime || during(configuring, born, 0):
		case b.isScratch(id) || known || whileBuilding(logs.ClockTick/2) && !during(generating, born, -logs.ClockTick):
			if !stat.IsDir() {
				b.logLeftover(id)
				b.attribute(id, slices.Concat(commands, acting))
			} else if id != b.dir && !b.written[id] && b.isStray(id) {
				dirs = append(dirs, id)
			}
		case b.graph.Nodes[b.relative(name)] == nil && !stat.IsDir() && !b.isTracked(id) && !b.isCache(id):
			b.judge(id, state.Doubt{Modified: stat.Modified, Slight: !slices.ContainsFunc(commands, func(s logs.Span) bool {
				return during([]logs.Span{s}, born, -logs.ClockTick) && !b.precedesManifest(born, s) && b.mayWriteLess(s.Output)
			})})
		}
	}
	b.walkBuildDir(visit)
	b.walkSources(commands, visit)
	for _, dir := range slices.Backward(dirs) { // "mkdir" and "cp -r" must not find it, unless it holds something else too
		names, _ := disk.ReadNames(b.files.Path(dir))
		if !slices.ContainsFunc(names, func(name string) bool { return b.logs.Undeclared(b.relative(b.files.Path(dir) + "/" + name)).IsZero() }) {
			b.logLeftover(dir)
		}
	}
}

// attribute notes which commands were running when a leftover was created or last changed.
func (b *build) attribute(id disk.ID, commands []logs.Span) {
	name := b.files.Path(id)
	left, born, changed := b.state.Leftovers[b.relative(name)], disk.Born(name), b.files.Stat(id).Changed
	for _, span := range commands {
		if one := []logs.Span{span}; during(one, born, -logs.ClockTick) || during(one, changed, -logs.ClockTick) {
			if node := b.graph.Nodes[span.Output]; node != nil && node.Producer != nil {
				span.Output = node.Producer.Name()
			}
			left.Edges = append(left.Edges, span.Output)
		}
	}
	left.Commands = b.hashLogged(left.Edges)
	b.state.Leftovers[b.relative(name)] = left
}

// precedesManifest reports whether a time is no later than that of a manifest which was there when a command began.
func (b *build) precedesManifest(at int64, command logs.Span) bool {
	return at <= b.before.manifest && b.before.manifest <= command.Start.Add(logs.ClockTick/2).UnixNano()
}

// wroteThen reports whether a span's command may have written its output at the time in the log. That may also be an input's time, or one that was copied.
func (b *build) wroteThen(span logs.Span) bool {
	stat := b.files.Stat(b.locate(span.Output))
	return !stat.Exists() || stat.Modified > span.Made.UnixNano() || stat.Modified == span.Made.UnixNano() && during([]logs.Span{span}, stat.Changed, -logs.ClockTick)
}

func (b *build) walkBuildDir(visit func(disk.ID)) {
	walk(b.runner.Dir, "", func(name string) { visit(b.files.Below(disk.Root, name)) })
}

// walkSources visits what one of the commands may have written outside the build directory. It leaves out plain compiles, during which
// the user saves files. A target that always runs may be meant to write sources, so it counts only if it is needed now, and for what git ignores.
func (b *build) walkSources(commands []logs.Span, visit func(disk.ID)) {
	if step.Within(b.layout.Source, b.runner.Dir) || !b.layout.Holds(b.layout.Source) {
		return
	}
	var writers, targets []logs.Span
	needed, _ := b.graph.Needed(b.targets) // the plan will report a cycle
	for _, span := range commands {
		switch node := b.graph.Nodes[span.Output]; {
		case !b.mayWriteLess(span.Output):
		case span.Made.UnixNano() != 0:
			writers = append(writers, span)
		case node != nil && slices.Contains(needed, node.Producer):
			targets = append(targets, span)
		}
	}
	if writers, targets = joinSpans(writers), joinSpans(targets); len(writers)+len(targets) == 0 {
		return
	}
	var names, ifIgnored []string
	walk(b.layout.Source, b.runner.Dir, func(name string) {
		if changed := disk.StatOf(name).Changed; during(writers, changed, -logs.ClockTick/2) {
			names = append(names, name)
		} else if during(targets, changed, -logs.ClockTick/2) {
			ifIgnored = append(ifIgnored, name)
		}
	})
	standings, _ := layout.Standings(ifIgnored) // where git cannot tell, all count as ignored
	names = append(names, slices.DeleteFunc(ifIgnored, func(name string) bool { return standings[name] != layout.Ignored })...)
	slices.Sort(names)
	for _, name := range names {
		if id := b.files.Below(disk.Root, name); !b.isTracked(id) && b.graph.Nodes[name] == nil {
			visit(id)
		}
	}
}

func walk(top, skipped string, visit func(name string)) {
	_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error { // what cannot be read stays a source
		if err == nil && name != skipped && !slices.Contains(bookkeeping, entry.Name()) && entry.Name() != ".git" {
			visit(name)
		} else if entry != nil && entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
}

// searchMadeDirs takes for a leftover whatever else lies in a directory that an edge has made. That needs no log, in
// which a command that failed has no line. If the generator wrote such a file, a regeneration brings it back.
func (b *build) searchMadeDirs(gone []*task) {
	for _, t := range slices.Concat(b.byEdge, gone) {
		for _, id := range t.outputs {
			if t.record.Write(id) == nil && b.isScratch(id) && b.files.Stat(id).IsDir() && b.made(t, id) {
				b.logStrays(id)
			}
		}
		if t.record == nil || t.record.Remote || t.record.Keeps {
			continue
		}
		for _, w := range t.record.Wrote {
			if w.Before == disk.Absent && b.isScratch(w.File) && b.files.Stat(w.File).IsDir() {
				b.logStrays(w.File)
			}
		}
	}
}

// searchBeside looks around the undeclared files of an edge that had no record or is gone, for what ninja's log cannot date. It reports whether it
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
	if len(b.makersOf(id)) > 0 || b.isAdopted(id) || b.files.Name(id) == ".git" || b.state.Doubts[b.relative(b.files.Path(id))].Stays {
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

// adoptSince stands in for observing an action. All that is new in the build directory is its own or the user's, and so a source.
func (b *build) adoptSince(began int64) {
	b.walkBuildDir(func(id disk.ID) {
		stat := b.files.Stat(id)
		if _, aside := b.aside[id]; (stat.Changed >= began && !stat.IsDir() || disk.Born(b.files.Path(id)) >= began) && !aside && !b.written[id] &&
			!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return !m.isUnknown() }) {
			b.adopt(b.relative(b.files.Path(id)))
			b.forgetSuspect(id)
		}
	})
}

func (b *build) forgetSuspect(id disk.ID) {
	for _, m := range slices.Clone(b.makersOf(id)) {
		if m.isUnknown() {
			b.disown(m, id)
			b.logs.DropUndeclared(m.name)
		}
	}
	delete(b.state.Leftovers, b.relative(b.files.Path(id)))
}

// clearOfSuspicion leaves a file where it is from now on. It is only in doubt.
func (b *build) clearOfSuspicion(id disk.ID) {
	b.forgetSuspect(id)
	b.redoubt(id)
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
		if id := b.locate(name); !b.files.Stat(id).Exists() || len(b.makersOf(id)) > 0 && left.Modified != b.files.Stat(id).Modified {
			delete(b.state.Leftovers, name)
		} else if b.logs.Undeclared(name).IsZero() && len(b.makersOf(id)) == 0 {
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
