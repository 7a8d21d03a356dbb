package ninja

// This file keeps from each edge the files that it would not meet in a clean build.

import (
	"os"
	"slices"
	"strconv"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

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

// isEarlyParent reports whether a directory is there only for the outputs of tasks that a clean build runs after t, or never. Ninja makes it when their turn comes.
func (b *build) isEarlyParent(t *task, dir disk.ID) bool {
	if !t.planned || t.job != nil && t.here == "" || !b.files.Stat(dir).IsDir() || slices.ContainsFunc(b.makersOf(dir), func(m *task) bool { return m != t }) {
		return false
	}
	if b.beneath == nil {
		b.findBeneath()
	}
	if len(b.beneath[dir])+len(b.makersOf(dir)) == 0 || !b.inProject(dir) || !b.isYoung(dir) || slices.ContainsFunc(b.beneath[dir], func(m *task) bool { return !b.dependsOn(m, t) && (m.planned || !b.comesLater(m, t)) }) ||
		len(b.generators) > 0 && len(b.makersOf(dir)) == 0 && disk.Born(b.files.Path(dir)) <= b.state.Manifest {
		return false
	}
	names, _ := disk.ReadNames(b.files.Path(dir)) // one that cannot be read is not ours
	return len(names)+len(b.beneath[dir]) > 0 && !slices.ContainsFunc(names, func(name string) bool { return !b.isHidden(t, b.files.Child(dir, name)) })
}

func (b *build) findBeneath() {
	b.beneath = map[disk.ID][]*task{}
	add := func(maker *task, id disk.ID) {
		for id = b.files.Parent(id); id != b.dir && id != disk.Root; id = b.files.Parent(id) {
			b.beneath[id] = append(b.beneath[id], maker)
		}
	}
	for _, maker := range b.byEdge {
		for _, id := range maker.outputs {
			add(maker, id)
		}
	}
	for _, name := range b.logs.Outputs() {
		if b.graph.Nodes[name] == nil && logs.PathOf(name) == name {
			add(&task{name: name}, b.locate(name))
		}
	}
}

// isAbandoned reports whether a directory is hidden from t because the edges that it was made for are gone.
func (b *build) isAbandoned(t *task, dir disk.ID) bool {
	return b.isEarlyParent(t, dir) && len(b.makersOf(dir)) == 0 && !slices.ContainsFunc(b.beneath[dir], func(m *task) bool { return m.Edge != nil })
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
	if stat := b.files.Stat(id); !stat.IsDir() && stat.Links > 1 && b.deadMaker(id) == nil { // aside, it would still count as a link
		b.remove(id)
	} else if aside := b.temporaryName(); b.moveAside(id, aside) {
		b.aside[id] = aside
	} else if !stat.IsDir() && b.deadMaker(id) == nil { // it is on another disk, and can be made again
		b.remove(id)
	}
	b.files.Rescan()
	return !b.files.Stat(id).Exists()
}

// removeDead clears a path of what edges that are gone have left there.
func (b *build) removeDead(id disk.ID) {
	if b.files.Stat(id).IsDir() {
		names, _ := disk.ReadNames(b.files.Path(id))
		for _, name := range names {
			b.removeDead(b.files.Child(id, name))
		}
	}
	switch m := b.deadMaker(id); {
	case b.files.Stat(id).IsDir() || m != nil && !m.isUnknown():
		b.remove(id)
	case m != nil: // it may be the user's
		if aside := b.temporaryName(); b.moveAside(id, aside) {
			b.aside[id] = aside
		}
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

// mayBeGenerated reports whether only a regeneration can tell a leftover from a new file of the generator's. An edge that meets one brings that about.
func (b *build) mayBeGenerated(id disk.ID) bool {
	m := b.deadMaker(id)
	return m != nil && m.isUnknown() && len(b.generators) > 0 && b.isScratch(id) && !b.files.Stat(id).IsDir() &&
		b.files.Stat(id).Modified <= b.state.Configured && b.state.Leftovers[b.relative(b.files.Path(id))].Tried != b.state.Manifest
}

// tryLeftovers has the generator run without all such files. They may be the user's, so those that it does not write come back.
func (b *build) tryLeftovers() {
	b.unhide(func(disk.ID) bool { return true })
	for id := range b.makers {
		if !b.mayBeGenerated(id) {
			continue
		}
		b.state.Leftovers[b.relative(b.files.Path(id))], b.state.Changed = state.Leftover{Modified: b.files.Stat(id).Modified, Tried: state.BeingTried}, true
		_ = os.MkdirAll(b.workDir()+"/regenerating", 0o777) // or else the move fails, and the generator finds the file
		b.moveAside(id, b.workDir()+"/regenerating/"+strconv.Itoa(int(id)))
	}
	b.abort(errRegenerate)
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
		case b.mayBeGenerated(id):
			b.tryLeftovers()
		case len(b.generators) > 0 && b.isScratch(id) && !m.isUnknown():
			b.remove(id)
			b.disown(m, id)
			b.tryLeftovers()
		case !m.isUnknown() || b.isScratch(id) && !b.isInDoubt(id): // a doubt ends in a failure, which says more
			advice := "edit it if it is a source now"
			if m.isUnknown() && len(b.makersOf(b.files.Parent(id))) > 0 {
				advice = "if it is yours, move it out of the directory that the build made"
			}
			b.noteOnce("warning: " + b.files.Path(id) + " is ignored, since it was left by an earlier build, and no edge makes it; " + advice)
		}
	}
}
