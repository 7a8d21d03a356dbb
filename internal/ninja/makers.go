package ninja

// This file finds the edges that each file comes from, also those that are gone.

import (
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// bookkeeping names what the build tools keep for themselves in a build directory.
var bookkeeping = []string{state.Dir, logs.CommandsFile, logs.DepsFile, ".ninja_lock"}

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
		}
	}
}

// findMakers makes a task of every edge, and of every one that has left files and is gone.
func (b *build) findMakers() {
	if modified := b.statOf(b.options.File).Modified; modified != b.state.Manifest {
		b.state.Manifest, b.state.Configured, b.state.Changed = modified, time.Now().UnixNano(), true
		b.doubtUnnamed()
	}
	b.recallDoubts()
	if len(b.state.Records) == 0 {
		b.redateCopies()
	}
	b.removeDeadLinks()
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
	for _, t := range b.byEdge {
		t.action = b.isAction(t, t.record != nil && t.record.Volatile == unwritten)
		if r := t.record; r != nil && !t.action && r.Keeps && r.Held == "" { // it was an action, whose record leaves out the system's files
			r.Command = 0
		}
		b.judgeOld(t)
		if b.forgetRemovals(t); b.sharesDepfile(t) {
			b.viewOf(t) // before another edge writes that
		}
	}
	maps.DeleteFunc(b.state.Times, func(name string, _ int64) bool { return !b.files.Stat(b.locate(name)).Exists() })
	var gone []*task
	var named map[disk.ID]bool
	isLeft := func(id disk.ID) bool {
		if !b.files.Stat(id).Exists() || b.isAdopted(id) ||
			slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
				return m.record.Write(id) == nil || m.declares(id) || b.accountsFor(m.record, *m.record.Write(id))
			}) {
			return false
		}
		if named == nil {
			named = b.namedFiles(alive)
		}
		_, isNamed := named[id]
		return !isNamed
	}
	for name, record := range b.state.Records {
		if alive[name] {
			continue
		}
		b.judgeOld(&task{name: name, record: record})
		left := &state.Record{Wrote: slices.DeleteFunc(slices.Clone(record.Wrote), func(w state.Write) bool { return !isLeft(w.File) || w.Before != disk.Absent })}
		if alive[name] { // in another manifest
			continue
		}
		for _, w := range record.Wrote {
			b.unchain(nil, w)
			if (&task{record: record}).hasMarked(w.File) {
				b.outdateMakers(w.File)
			}
		}
		if b.state.Records[name] = left; len(left.Wrote) == 0 {
			delete(b.state.Records, name)
		}
		gone = append(gone, &task{name: name})
		b.setRecord(gone[len(gone)-1], left)
	}
	if named != nil {
		b.enterForeign(slices.DeleteFunc(slices.Sorted(maps.Keys(alive)), func(name string) bool {
			node, r := b.graph.Nodes[name], b.state.Records[name]
			return node != nil && node.Producer != nil || r == nil || r.Keeps
		}), named)
	}
	undisturbed := !b.before.logged && b.state.Manifest <= b.logTime // by ninja and by the generator
	b.recallLeftovers()
	b.findLeftovers()
	b.searchMadeDirs(gone)
	for _, name := range slices.Backward(b.logs.Outputs()) { // each file before its directory
		if b.graph.Nodes[name] != nil {
			continue
		}
		id := b.locate(logs.PathOf(name))
		if b.logs.IsAnnounced(name) { // by a build that was killed
			if undisturbed && b.farm != nil && b.isScratch(id) && isLeft(id) {
				b.evict(id)
			}
			if b.logs.DropUndeclared(name); !b.files.Stat(id).Exists() {
				continue
			}
			b.logLeftover(id)
		}
		if isLeft(id) {
			b.addMaker(id, &task{name: name})
		} else if !b.files.Stat(id).Exists() {
			b.logs.DropUndeclared(name)
		}
	}
	if b.byNinja {
		for _, t := range gone {
			b.doubtRewritten(t)
			b.searchBeside(t)
			b.doubtIgnored(t, nil)
		}
	}
}

// enterForeign takes the edges of other manifests for ones that the targets do not need, as far as their undeclared files in a separate build directory go.
// A file that one has created and another has since patched or replaced counts as the first one's. Their records stay as they are.
func (b *build) enterForeign(names []string, declared map[disk.ID]bool) {
	latest := map[disk.ID]disk.Signature{}
	for _, name := range names {
		for _, w := range b.state.Records[name].Wrote {
			if w.Before != disk.Unknown && w.Before != w.After && b.isScratch(w.File) && !declared[w.File] && w.After == b.files.Sign(w.File, disk.Bytes) {
				latest[w.File] = w.After
			}
		}
	}
	for _, name := range names {
		own := new(state.Record)
		for _, w := range b.state.Records[name].Wrote {
			if !declared[w.File] && w.Before == disk.Absent && b.isScratch(w.File) && len(b.makersOf(w.File)) == 0 && !b.isAdopted(w.File) && b.files.Stat(w.File).IsRegular() {
				if after, is := latest[w.File]; is {
					w.After = after
				}
				own.Wrote = append(own.Wrote, w)
			}
		}
		b.setRecord(&task{name: name, foreign: true}, own)
	}
}

// accountsFor reports whether a write may be why a file is there. A removal is not, nor is an action's write that has since been replaced.
func (b *build) accountsFor(r *state.Record, w state.Write) bool {
	return w.After != disk.Absent && (!r.Keeps || w.Before != w.After && w.After == b.files.Sign(w.File, disk.Bytes))
}

// forgetRemovals ends the tie between an action such as "clean" and the files that it removed, once those are back.
func (b *build) forgetRemovals(t *task) {
	if !t.action || t.record == nil || !t.always && t.record.Volatile != unwritten {
		return
	}
	r := *t.record
	r.Wrote = slices.DeleteFunc(slices.Clone(r.Wrote), func(w state.Write) bool { return w.After == disk.Absent && b.files.Stat(w.File).Exists() })
	if len(r.Wrote) < len(t.record.Wrote) {
		b.setRecord(t, &r)
		b.state.Records[t.name], b.state.Changed = &r, true
	}
}

// evict takes a file away for good. One that the user may have edited is displaced.
func (b *build) evict(id disk.ID) {
	b.remove(id)
	if in, aside := b.aside[id]; aside && b.displace(in) == nil { // or else it comes back
		delete(b.aside, id)
	}
}

// removeDeadLinks removes a link whose edge is gone, if the path of an output would now lead through it.
func (b *build) removeDeadLinks() {
	for _, name := range b.logs.Outputs() {
		if b.farm == nil || b.graph.Nodes[name] != nil || logs.PathOf(name) != name || !b.files.Stat(b.locate(name)).IsLink() {
			continue
		}
		for _, node := range b.graph.Nodes {
			if node.Producer != nil && strings.HasPrefix(node.Path, name+"/") && b.files.Within(b.locate(name), b.dir) {
				id, gone := b.locate(name), &task{name: name, record: b.state.Records[name]}
				b.addMaker(id, gone)
				b.evict(id)
				b.disown(gone, id)
				b.files.Rescan()
				break
			}
		}
	}
}

// namedFiles returns what the manifest names, and what the edges of other manifests in the build directory make: with false, if that is undeclared.
// It adds those edges to alive.
func (b *build) namedFiles(alive map[string]bool) map[disk.ID]bool {
	named := map[disk.ID]bool{}
	for name := range b.graph.Nodes {
		named[b.locate(name)] = true
	}
	for _, other := range b.otherManifests() {
		for _, edge := range other.Edges {
			for _, output := range edge.AllOutputs() {
				named[b.locate(output.Path)] = true
			}
			if record := b.state.Records[edge.Name()]; record != nil && !alive[edge.Name()] {
				alive[edge.Name()] = true
				for _, w := range record.Wrote {
					if !named[w.File] && b.accountsFor(record, w) {
						named[w.File] = false
					}
				}
			}
		}
	}
	return named
}

// otherManifests loads those that share the build directory, as the configurations of Ninja Multi-Config do.
func (b *build) otherManifests() (others []*manifest.Graph) {
	names, _ := disk.ReadNames(b.runner.Dir) // the manifest has just been read from there
	for _, name := range names {
		if path.Ext(name) != ".ninja" || slices.ContainsFunc(b.graph.Files, func(file string) bool { return b.locate(file) == b.locate(name) }) {
			continue
		}
		if other, err := manifest.Load(name, func(name string) ([]byte, error) { return os.ReadFile(b.runner.Path(name)) }); err == nil { // or else it is only a part of one
			others = append(others, other)
		}
	}
	return others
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
		for _, m := range slices.Clone(b.makersOf(w.File)) {
			if m.Edge == nil && t.Edge != nil {
				b.disown(m, w.File)
			}
		}
		b.addMaker(w.File, t)
		if dir := b.files.Parent(w.File); w.Kind != 0 && !slices.Contains(b.tidied[dir], w.File) {
			b.tidied[dir] = append(b.tidied[dir], w.File)
		}
	}
}

// disown forgets that an edge which is gone made a file.
func (b *build) disown(m *task, id disk.ID) {
	b.makers[id] = slices.DeleteFunc(b.makers[id], func(other *task) bool { return other == m })
	if m.record != nil {
		m.record.Wrote, b.state.Changed = slices.DeleteFunc(m.record.Wrote, func(w state.Write) bool { return w.File == id }), true
	}
}

// outdateMakers has the edges that write a file run again.
func (b *build) outdateMakers(id disk.ID) {
	for _, m := range b.makersOf(id) {
		if m.Edge != nil && m.record != nil && !m.isHeld() {
			m.record.Command, b.state.Changed = 0, true
		}
	}
}

// unchain takes a write out of the line of edges that have changed one file in turn. Its neighbours must then run again.
func (b *build) unchain(t *task, w state.Write) {
	if w.Before == w.After || w.After == disk.Absent || w.Before == disk.Unknown || !b.inProject(w.File) || b.files.Stat(w.File).IsDir() {
		return
	}
	for _, m := range b.makersOf(w.File) {
		switch theirs := m.record.Write(w.File); {
		case m == t || m.Edge == nil || theirs == nil || m.isHeld():
		case theirs.Before == w.After:
			theirs.Before, m.record.Command, b.state.Changed = w.Before, 0, true
		case theirs.After == w.Before && b.files.Sign(w.File, disk.Bytes) == w.After:
			theirs.After, m.record.Command, b.state.Changed = w.After, 0, true
		}
	}
}
