package ninja

// A clean build starts with sources alone, and the disk also has what earlier builds left. This file tells
// the two apart, so that each edge meets only the files that it would meet in a clean build.

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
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
	named := map[disk.ID]bool{}
	isLeft := func(id disk.ID) bool {
		if !b.files.Stat(id).Exists() || len(b.makersOf(id)) > 0 {
			return false
		}
		if len(named) == 0 {
			for name := range b.graph.Nodes {
				named[b.locate(name)] = true
			}
		}
		return !named[id]
	}
	for name, record := range b.state.Records {
		if alive[name] {
			continue
		}
		left := &state.Record{Wrote: slices.DeleteFunc(record.Wrote, func(w state.Write) bool { return w.Before != disk.Absent || !isLeft(w.File) })}
		if b.state.Records[name] = left; len(left.Wrote) == 0 {
			delete(b.state.Records, name)
		}
		b.setRecord(&task{name: name}, left)
	}
	b.findLeftovers()
	for _, name := range b.logs.Outputs() {
		if b.graph.Nodes[name] != nil {
			continue
		}
		if id := b.locate(logs.PathOf(name)); isLeft(id) {
			b.addMaker(id, &task{name: name})
		} else if !b.files.Stat(id).Exists() {
			b.logs.DropUndeclared(name)
		}
	}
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
	}
}

// disown forgets that an edge which is gone made a file.
func (b *build) disown(m *task, id disk.ID) {
	b.makers[id] = slices.DeleteFunc(b.makers[id], func(other *task) bool { return other == m })
	if m.record != nil {
		m.record.Wrote, b.state.Changed = slices.DeleteFunc(m.record.Wrote, func(w state.Write) bool { return w.File == id }), true
	}
}

func (b *build) inProject(id disk.ID) bool {
	return slices.ContainsFunc(b.mounts, func(mount disk.ID) bool { return b.files.Within(id, mount) })
}

// isScratch reports whether a file lies where the user keeps none.
func (b *build) isScratch(id disk.ID) bool { return b.layout.Separate && b.files.Within(id, b.dir) }

// made reports whether a file is there only because m has run. Whatever may be the user's own is not.
func (b *build) made(m *task, id disk.ID) bool {
	stat, scratch, declared := b.files.Stat(id), b.isScratch(id), m.declares(id)
	if !stat.Exists() || !scratch && (!b.inProject(id) || b.isTracked(id)) {
		return false
	}
	w := m.record.Write(id)
	switch {
	case slices.ContainsFunc(b.makersOf(id), func(other *task) bool { return other != m && other.leaves(id) && b.dependsOn(m, other) }):
		return false
	case w == nil && declared && scratch && !stat.IsDir():
		return b.isYoung(id) || disk.Born(b.files.Path(id)) >= b.statOf(b.options.File).Modified // or else the generator wrote it
	case w == nil:
	case w.Before != disk.Absent || !scratch && !m.planned && m.record.Volatile != "": // such a target is run to update sources
		return false
	case b.undoIf(id, w.After, func(other *task) bool { return other != m }) == w.After || m.Edge != nil && (scratch || declared && b.files.Within(id, b.dir)):
		return true
	}
	return (declared || m.Edge == nil) && b.madeByNinja(m, id)
}

// madeByNinja goes by ninja's log, and by whether the file is younger than that.
func (b *build) madeByNinja(m *task, id disk.ID) bool {
	ended := b.logs.Ended(m.name)
	if m.Edge != nil {
		for _, output := range m.AllOutputs() {
			if b.locate(output.Path) == id {
				ended = b.logs.Ended(output.Path)
			}
		}
	}
	mayBeEdited := m.Edge == nil || !b.files.Within(id, b.dir)
	if ended.IsZero() || mayBeEdited && b.files.Stat(id).Modified > ended.UnixNano() {
		return false
	}
	return m.Edge == nil && b.isScratch(id) || b.isYoung(id)
}

// isYoung reports whether a file was created after building began in this directory.
func (b *build) isYoung(id disk.ID) bool {
	began := disk.Born(b.runner.Path(path.Join(b.graph.BuildDir(), logs.CommandsFile))) - int64(b.logs.Lead()+logs.ClockTick)
	return disk.Born(b.files.Path(id)) >= began
}

func (b *build) isTracked(id disk.ID) bool {
	if b.tracked == nil {
		b.tracked = b.layout.Tracked()
	}
	return len(b.tracked) > 1 && b.tracked[b.files.Path(id)]
}

// comesLater reports whether a clean build runs m only after t, or never.
func (b *build) comesLater(m, t *task) bool {
	switch {
	case m == t || b.dependsOn(t, m):
		return false
	case !m.planned:
		return m.Edge == nil || !t.mayBeAction()
	}
	// Either order would do for the two, and a program may share its name with a header such as <version>.
	return b.dependsOn(m, t) || b.jobOf(m) != nil && m.job.Links() && b.jobOf(t) != nil && !t.job.Links() && t.job.Compiles()
}

// isHidden reports whether a file is there that t would not find in a clean build.
func (b *build) isHidden(t *task, id disk.ID) bool {
	makers := b.makersOf(id)
	return b.isEarlyParent(t, id) || slices.ContainsFunc(makers, func(m *task) bool { return b.comesLater(m, t) && b.made(m, id) }) &&
		!slices.ContainsFunc(makers, func(m *task) bool { return b.dependsOn(t, m) })
}

// isEarlyParent reports whether a directory is there only for the outputs of tasks after t. Ninja makes it when their turn comes.
func (b *build) isEarlyParent(t *task, dir disk.ID) bool {
	if !t.planned || t.job != nil && t.here == "" || !b.files.Stat(dir).IsDir() || slices.ContainsFunc(b.makersOf(dir), func(m *task) bool { return m != t }) {
		return false
	}
	if b.beneath == nil {
		b.beneath = map[disk.ID][]*task{}
		for _, maker := range b.tasks {
			for _, id := range maker.outputs {
				for id = b.files.Parent(id); id != b.dir && id != disk.Root; id = b.files.Parent(id) {
					b.beneath[id] = append(b.beneath[id], maker)
				}
			}
		}
	}
	if len(b.beneath[dir])+len(b.makersOf(dir)) == 0 || !b.inProject(dir) || !b.isYoung(dir) || slices.ContainsFunc(b.beneath[dir], func(m *task) bool { return !b.dependsOn(m, t) }) ||
		len(b.generators) > 0 && len(b.makersOf(dir)) == 0 && disk.Born(b.files.Path(dir)) <= b.statOf(b.options.File).Modified {
		return false
	}
	names, _ := disk.ReadNames(b.files.Path(dir)) // one that cannot be read is not ours
	return len(names)+len(b.beneath[dir]) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !b.isHidden(t, b.files.Child(dir, name)) })
}

// isSettled reports whether a file is a source, or comes from tasks that are done.
func (b *build) isSettled(id disk.ID) bool {
	return !slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.phase != done && b.made(m, id) })
}

// hide moves a file aside if t must not find it, and reports whether it did. A directory goes only if all in it may.
func (b *build) hide(t *task, id disk.ID) bool {
	var mayGo func(id disk.ID) bool
	mayGo = func(id disk.ID) bool {
		if !b.isHidden(t, id) || slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m != t && m.phase == active }) {
			return false
		}
		names, _ := disk.ReadNames(b.files.Path(id)) // a file has none
		return !b.files.Stat(id).IsDir() || !slices.ContainsFunc(names, func(name string) bool { return !mayGo(b.files.Child(id, name)) })
	}
	if !mayGo(id) {
		return false
	}
	aside := b.temporaryName()
	if os.Rename(b.files.Path(id), aside) == nil {
		b.aside[id] = aside
	} else if os.RemoveAll(b.files.Path(id)) != nil { // it is on another disk, and can be made again
		return false
	}
	b.files.Rescan()
	return true
}

// unhide puts back what was moved aside, if that is chosen and nothing has taken its place.
func (b *build) unhide(chosen func(disk.ID) bool) {
	for id, aside := range b.aside {
		if chosen(id) {
			if delete(b.aside, id); !disk.StatOf(b.files.Path(id)).Exists() {
				_ = os.Rename(aside, b.files.Path(id)) // or else it is made again
			}
			b.files.Rescan()
		}
	}
}

// unhideFor puts back a task's own files, and their directories.
func (b *build) unhideFor(t *task) {
	b.unhide(func(id disk.ID) bool {
		return slices.Contains(b.makersOf(id), t) || slices.ContainsFunc(t.outputs, func(output disk.ID) bool { return b.files.Within(output, id) })
	})
}

// temporaryName returns an unused path on the build directory's disk.
func (b *build) temporaryName() string {
	if b.temporaries++; b.temporaries == 1 {
		_ = os.MkdirAll(b.temporaryDir(), 0o777) // its use will fail
	}
	return b.temporaryDir() + "/" + strconv.Itoa(b.temporaries)
}

func (b *build) temporaryDir() string {
	return path.Join(b.runner.Dir, state.Dir, "work", strconv.Itoa(os.Getpid()))
}

// removeDead clears a path of what edges that are gone have left there.
func (b *build) removeDead(id disk.ID) {
	if b.files.Stat(id).IsDir() {
		names, _ := disk.ReadNames(b.files.Path(id))
		for _, name := range names {
			b.removeDead(b.files.Child(id, name))
		}
	}
	if b.files.Stat(id).IsDir() || b.deadMaker(id) != nil {
		b.remove(id)
	}
}

func (b *build) deadMaker(id disk.ID) *task {
	for _, m := range b.makersOf(id) {
		if m.Edge == nil && b.made(m, id) {
			return m
		}
	}
	return nil
}

// remove leaves a directory that is not empty, and a file that it may not remove, for the edge to deal with.
func (b *build) remove(id disk.ID) {
	_ = os.Remove(b.files.Path(id))
	b.files.Refresh(id)
}

// removeLeftovers removes all undeclared files of unknown edges, so that one regeneration does for them all.
func (b *build) removeLeftovers() {
	for id := range b.makers {
		if m := b.deadMaker(id); m != nil && logs.PathOf(m.name) != m.name && b.isScratch(id) {
			b.remove(id)
		}
	}
}

// buryDead deals with files of edges that are gone, which a task has looked for. The generator may
// write such a file now, and have left it alone because it had the right bytes.
func (b *build) buryDead(t *task) {
	for _, id := range t.record.Missed {
		if len(b.makersOf(id)) == 0 {
			continue
		}
		b.unhide(func(hidden disk.ID) bool { return hidden == id && b.makers[id][0].Edge == nil })
		switch m := b.deadMaker(id); {
		case m == nil || b.files.Stat(id).IsDir():
		case len(b.generators) > 0 && b.isScratch(id):
			b.remove(id)
			b.disown(m, id)
			b.removeLeftovers()
			b.abort(errRegenerate)
		case logs.PathOf(m.name) != m.name && !b.isScratch(id) && b.layout.IsUntracked(b.files.Path(id)):
			t.record.Command = 0
			b.abort(fmt.Errorf("%s looks for %s, which appeared during an earlier build, and which no edge makes now; remove it, or touch it if it is yours", t.name, b.files.Path(id)))
		default:
			b.noteOnce("warning: " + b.files.Path(id) + " is ignored, since it was left by an earlier build, and no edge makes it; edit it if it is a source now")
		}
	}
}
