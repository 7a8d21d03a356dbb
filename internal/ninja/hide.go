package ninja

// This file keeps from each edge the files that it would not meet in a clean build.

import (
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// comesLater reports whether a clean build runs m only after t, or never.
func (b *build) comesLater(m, t *task) bool {
	switch {
	case m == t || b.dependsOn(t, m):
		return false
	case m.foreign:
		return !t.action
	case !m.planned:
		return m.Edge == nil || !b.mayBeAction(t)
	}
	// Either order would do for the two, and a program may share its name with a header such as <version>.
	return b.dependsOn(m, t) || b.jobOf(m) != nil && m.job.Links() && b.jobOf(t) != nil && !t.job.Links() && t.job.Compiles()
}

// isHidden reports whether a file is there that t would not find in a clean build.
func (b *build) isHidden(t *task, id disk.ID) bool {
	makers := b.makersOf(id)
	if t.action && b.mayBeActions(id) {
		return false
	}
	return b.isEarlyParent(t, id) || slices.ContainsFunc(makers, func(m *task) bool { return b.comesLater(m, t) && b.made(m, id) }) &&
		!slices.ContainsFunc(makers, func(m *task) bool { return b.dependsOn(t, m) })
}

// mayBeActions reports whether a suspect appeared while ninja ran an action, beside other edges. Actions may keep it.
func (b *build) mayBeActions(id disk.ID) bool {
	return b.isSuspect(id) && slices.ContainsFunc(b.state.Leftovers[b.relative(b.files.Path(id))].Edges, func(name string) bool {
		node := b.graph.Nodes[name]
		return node != nil && node.Producer != nil && b.isAction(b.byEdge[node.Producer.ID], !b.exists(name))
	})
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
	stat, fate := b.files.Stat(id), setAside
	if !stat.IsDir() && stat.Links > 1 && b.deadMaker(id) == nil { // aside, it would still count as a link
		fate = removed
	}
	in, err := b.take(id, fate, byItsOrigin)
	if err != nil {
		b.stuck[id] = true
	} else if in.aside != "" {
		b.aside[id] = in
	}
	b.files.Rescan()
	return err == nil
}

// mayHide reports whether a file can be kept from an edge on this machine.
func (b *build) mayHide(id disk.ID) bool { return !b.stuck[id] && b.rightTo(id) != leave }

// hideDead is for a command that is not observed, and so may meet any file. It spares the suspects that the generator may have written.
func (b *build) hideDead(t *task) {
	for _, id := range slices.Sorted(maps.Keys(b.makers)) { // each directory before its files
		if m := b.deadMaker(id); m != nil && (!m.isUnknown() || b.files.Stat(id).Modified > b.state.Manifest && len(b.state.Leftovers[b.relative(b.files.Path(id))].Edges) > 0) {
			b.hide(t, id)
		}
	}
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
		if m.Edge == nil && !m.foreign && b.made(m, id) {
			return m
		}
	}
	return nil
}

// mayBeGenerated reports whether only a regeneration can tell a leftover from a new file of the generator's. An edge that meets one brings that about.
func (b *build) mayBeGenerated(id disk.ID) bool {
	m := b.deadMaker(id)
	return m != nil && m.isUnknown() && len(b.generators) > 0 && b.isScratch(id) && !b.files.Stat(id).IsDir() &&
		b.files.Stat(id).Modified <= b.state.Configured && b.state.Leftovers[b.relative(b.files.Path(id))].Tried != b.state.Manifest
}

// tryLeftovers has the generator run without all such files.
func (b *build) tryLeftovers() {
	for id := range b.makers {
		if !b.mayBeGenerated(id) {
			continue
		}
		name := b.relative(b.files.Path(id))
		left := b.state.Leftovers[name]
		left.Modified, left.Tried = b.files.Stat(id).Modified, state.BeingTried
		b.state.Leftovers[name], b.state.Changed = left, true
		b.putOnTrial(id)
	}
	b.abort(errRegenerate)
}

// buryDead deals with files of edges that are gone, which tasks have looked for. The generator may write such a
// file now, and have left it alone because it had the right bytes. No edge may be running on this machine.
func (b *build) buryDead() {
	for _, id := range b.mourned {
		switch m := b.deadMaker(id); {
		case m == nil || b.files.Stat(id).IsDir():
		case b.mayBeGenerated(id):
			b.tryLeftovers()
		case len(b.generators) > 0 && b.isScratch(id) && !m.isUnknown():
			b.remove(id)
			b.disown(m, id)
			b.tryLeftovers()
		case b.rightTo(id) != leave && !b.isInDoubt(id): // the others end in a failure, which says more
			advice := "edit it if it is a source now"
			if m.isUnknown() && len(b.makersOf(b.files.Parent(id))) > 0 {
				advice = "if it is yours, move it out of the directory that the build made"
			}
			b.noteOnce("warning: " + b.files.Path(id) + " is ignored, since it was left by an earlier build, and no edge makes it; " + advice)
		}
	}
	b.mourned = nil
}
