package ninja

// This file finds the edges that each file comes from, also those that are gone. It goes only by the manifest, the
// records and ninja's log. A file that none of those names is a source.

import (
	"path"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// orphansName is that of the record which holds what edges and the generator made once, and make no longer.
const orphansName = ""

// makersOf returns the tasks that declare a file or have written it.
func (b *build) makersOf(id disk.ID) []*task {
	if int(id) < len(b.hasMakers) && b.hasMakers[id] {
		return b.makers[id]
	}
	return nil
}

func (b *build) addMaker(id disk.ID, t *task) {
	if missing := int(id) + 1 - len(b.hasMakers); missing > 0 {
		b.hasMakers = append(b.hasMakers, make([]bool, missing)...)
	}
	b.written[b.files.Parent(id)] = true
	if b.hasMakers[id] = true; !slices.Contains(b.makers[id], t) {
		b.makers[id] = append(b.makers[id], t)
	}
}

// declare enters a task as the maker of its outputs.
func (b *build) declare(t *task) {
	names := t.outputNames()
	if t.Deps() == "" && t.Depfile() != "" {
		names = append(names, t.Depfile())
	}
	for _, name := range names {
		if id := b.locate(name); !t.declares(id) {
			t.outputs = append(t.outputs, id)
			b.addMaker(id, t)
			b.noteParents(id)
		}
	}
}

// noteParents marks the directories that ninja makes for an output.
func (b *build) noteParents(id disk.ID) {
	for id = b.files.Parent(id); !b.parents[id] && !b.files.Within(b.dir, id); id = b.files.Parent(id) {
		b.parents[id] = true
	}
}

// findMakers makes a task of every edge, and of every one that is gone and has left files.
func (b *build) findMakers() {
	b.byEdge = make([]*task, len(b.graph.Edges))
	alive := make(map[string]bool, len(b.graph.Edges))
	for i, edge := range b.graph.Edges {
		t := &task{Edge: edge, name: edge.Name()}
		if b.byEdge[i] = t; !b.runsNothing(t) {
			b.declare(t)
			b.setRecord(t, b.state.Records[t.name])
			alive[t.name] = true
		}
	}
	if !b.state.Unseen && slices.ContainsFunc(b.byEdge, b.ranUnseen) {
		b.state.Unseen, b.state.Changed = true, true
	}
	b.orphans = &task{name: orphansName}
	b.gone = []*task{b.orphans}
	for name, record := range b.state.Records {
		if name == orphansName {
			b.bury(b.orphans, record)
		} else if !alive[name] {
			b.gone = append(b.gone, &task{name: name})
			b.bury(b.gone[len(b.gone)-1], record)
		}
	}
	for _, name := range b.logs.Outputs() {
		if b.graph.Nodes[name] != nil {
			continue
		}
		id := b.locate(name)
		if b.noteParents(id); b.isLeft(id) && len(b.makersOf(id)) == 0 {
			b.gone = append(b.gone, &task{name: name, outputs: []disk.ID{id}})
			b.addMaker(id, b.gone[len(b.gone)-1])
		}
	}
}

// ranUnseen reports whether ninja's log tells of a script's run that has left no record. Meson resets the times in that
// log to those of the outputs.
func (b *build) ranUnseen(t *task) bool {
	if b.runsNothing(t) || b.logs.Started(t.name).IsZero() || !b.ranElsewhere(t) || b.isAction(t) || b.isPlain(t) {
		return false
	}
	return t.record == nil || b.statOf(t.name).Changed > t.record.Committed
}

// bury gives a task that is gone the writes of its record that still matter.
func (b *build) bury(t *task, record *state.Record) {
	left := &state.Record{Logged: record.Logged}
	left.Wrote = slices.DeleteFunc(slices.Clone(record.Wrote), func(w state.Write) bool {
		return w.After == disk.Absent || w.Before == disk.Absent && !b.isLeft(w.File) ||
			w.Before != disk.Absent && w.After != b.files.Sign(w.File, disk.Bytes)
	})
	b.setRecord(t, left)
	if t.foreign = b.otherManifests().edges[t.name]; t.foreign {
		return
	}
	if b.state.Records[t.name] = left; len(left.Wrote) == 0 {
		delete(b.state.Records, t.name)
	}
}

// isLeft reports whether a file of an edge that is gone is still there, and has no new owner.
func (b *build) isLeft(id disk.ID) bool {
	return b.files.Stat(id).Exists() && b.inProject(id) && b.state.Generator.Write(id) == nil &&
		!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.Edge != nil && m.creates(id) }) &&
		!b.otherManifests().files[id]
}

// names are the files that the manifest names, and the edges and outputs of the others in the build directory, such as
// the configurations of Ninja Multi-Config.
type names struct {
	files map[disk.ID]bool
	edges map[string]bool
	// readers names, for each file, an edge that only another manifest has, that has been built and lists it as an
	// input.
	readers map[disk.ID]string
}

func (b *build) otherManifests() *names {
	if b.named != nil {
		return b.named
	}
	b.named = &names{map[disk.ID]bool{}, map[string]bool{}, map[disk.ID]string{}}
	for name := range b.graph.Nodes {
		b.named.files[b.locate(name)] = true
	}
	entries, _ := disk.ReadNames(b.runner.Dir) // the manifest has just been read from there
	for _, name := range entries {
		isThis := func(file string) bool { return b.locate(file) == b.locate(name) }
		if path.Ext(name) != ".ninja" || slices.ContainsFunc(b.graph.Files, isThis) {
			continue
		}
		other, err := manifest.Load(name, b.readFile)
		for i := 0; err == nil && i < len(other.Edges); i++ { // or else it is only a part of one
			edge := other.Edges[i]
			b.named.edges[edge.Name()] = true
			for _, output := range edge.AllOutputs() {
				b.named.files[b.locate(output.Path)] = true
			}
			if b.graph.Nodes[edge.Name()] == nil && !b.logs.Started(edge.Name()).IsZero() {
				for _, input := range edge.AllInputs() {
					b.named.readers[b.locate(input.Path)] = edge.Name()
				}
			}
		}
	}
	return b.named
}

// setRecord replaces what is known of a task's last run. The record may be nil.
func (b *build) setRecord(t *task, record *state.Record) {
	if t.record != nil {
		for _, w := range t.record.Wrote {
			if !t.declares(w.File) {
				b.makers[w.File] = slices.DeleteFunc(b.makers[w.File], func(m *task) bool { return m == t })
			}
		}
	}
	if t.record = record; record == nil {
		return
	}
	for _, w := range record.Wrote {
		if t.Edge != nil && w.Before == disk.Absent {
			b.makers[w.File] = slices.DeleteFunc(b.makers[w.File], func(m *task) bool { return m.Edge == nil })
		}
		b.addMaker(w.File, t)
		if dir := b.files.Parent(w.File); w.Kind != 0 && !slices.Contains(b.tidied[dir], w.File) {
			b.tidied[dir] = append(b.tidied[dir], w.File)
		}
	}
}

// addOrphans keeps track of the files and changes of an old record that a new one does not make.
func (p *Project) addOrphans(old, now *state.Record) (added bool) {
	if old == nil {
		return false
	}
	orphans, files := new(state.Record), p.state.Files
	for _, w := range old.Wrote {
		if w.Before != w.After && w.After != disk.Absent && now.Write(w.File) == nil &&
			files.Sign(w.File, disk.Bytes) == w.After {
			orphans.Wrote = append(orphans.Wrote, w)
		}
	}
	if len(orphans.Wrote) == 0 {
		return false
	}
	if earlier := p.state.Records[orphansName]; earlier != nil {
		again := func(w state.Write) bool { return orphans.Write(w.File) != nil }
		orphans.Wrote = append(orphans.Wrote, slices.DeleteFunc(slices.Clone(earlier.Wrote), again)...)
	}
	orphans.SortWrites()
	p.state.Records[orphansName] = orphans
	return true
}

// commit takes a task's new record, once its outputs are on the disk.
func (b *build) commit(t *task, record *state.Record) {
	record.SortWrites()
	if (t.always || record.Command != 0) && b.hasNoResult(t) {
		for i, w := range record.Wrote { // as after an action, what it leaves among the sources is a source
			if w.Before == disk.Absent && !b.isScratch(w.File) && !t.declares(w.File) {
				record.Wrote[i].Before = disk.Unknown
			}
		}
	}
	old := t.record
	record.Logged, record.Committed = b.logs.Started(t.name).UnixNano(), time.Now().UnixNano()
	b.unsaved = b.unsaved || slices.ContainsFunc(record.Wrote, func(w state.Write) bool {
		return !t.declares(w.File) && old.Write(w.File) == nil
	})
	b.passAgain = b.passAgain || !record.Keeps && (old == nil || !slices.Equal(old.Wrote, record.Wrote))
	b.setRecord(t, record)
	if b.state.Records[t.name], b.state.Changed = record, true; !record.Keeps && b.addOrphans(old, record) {
		b.bury(b.orphans, b.state.Records[orphansName])
	}
	t.commits++
	for _, output := range t.AllOutputs() {
		if loaded, is := b.dyndeps[output]; is && loaded != b.files.Sign(b.locate(output.Path), disk.Bytes) {
			b.abort(errReload)
		}
	}
}

// awaitMakers has a task wait for those that write what a record names, and reports whether any of them is not done.
// A command that could not be tried to its end may wait for an edge that in turn waits for it, so its looks order
// nothing.
func (b *build) awaitMakers(t *task, r *state.Record) (waits bool) {
	if r != nil && r.Unverified == "" {
		r.Files(func(id *disk.ID) { waits = len(b.makersOf(*id)) > 0 && b.awaitMakersOf(t, *id) || waits })
	}
	return waits
}

// awaitMakersOf adds the dependencies that the manifest lacks for one file.
func (b *build) awaitMakersOf(t *task, id disk.ID) (waits bool) {
	for _, m := range b.makersOf(id) {
		if m == t || !m.planned || m.Console() && m.always || b.dependsOn(t, m) || b.comesLater(m, t) {
			continue
		}
		if own, theirs := t.record.Write(id), m.record.Write(id); own != nil || t.declares(id) {
			// Of two that write one file, the one that found the other's work comes second.
			if own == nil || theirs == nil || own.Before != theirs.After || own.Before == own.After {
				continue
			}
		}
		b.follow(t, m)
		waits = waits || m.phase != done
	}
	return waits
}
