package ninja

// A clean build starts with sources alone, and the disk also has what earlier builds left. This file tells the two apart.

import (
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// An origin is how a file came to be there, as far as one edge is concerned.
type origin uint8

const (
	source    origin = iota
	suspected        // the edge seems to have left it, but so may the user
	built            // the edge created it, and it is unchanged since
)

// made reports whether a clean build would lack a file until m has run. That gives no right to remove it.
func (b *build) made(m *task, id disk.ID) bool {
	return (b.inProject(id) || m.declares(id) && !b.files.Stat(id).IsDir()) && b.originOf(m, id) != source
}

func (b *build) originOf(m *task, id disk.ID) origin {
	if !b.files.Stat(id).Exists() || b.keeps(m, id) ||
		slices.ContainsFunc(b.makersOf(id), func(other *task) bool { return other != m && other.leaves(id) && b.dependsOn(m, other) }) {
		return source
	}
	origin := b.traceOrigin(m, id)
	if origin == source || b.isInGit(id) || b.isTracked(id) {
		return source
	}
	if !b.isScratch(id) && (!m.declares(id) && b.isCache(id) || origin == suspected && b.state.Doubts[b.relative(b.files.Path(id))].Source) {
		return source
	}
	if m.declares(id) && b.files.Stat(id).IsRegular() && b.files.Stat(id).Size == 0 { // a stamp holds nothing to lose
		return built
	}
	return origin
}

// keeps reports whether a file is a source although m has written it.
func (b *build) keeps(m *task, id disk.ID) bool {
	return m.action || m.record != nil && m.record.Keeps && (!m.declares(id) || !b.isScratch(id))
}

// traceOrigin goes by m's record, and where that is silent or out of date, by ninja's log.
func (b *build) traceOrigin(m *task, id disk.ID) origin {
	stat, w, declared, scratch := b.files.Stat(id), m.record.Write(id), m.declares(id), b.isScratch(id)
	switch {
	case w != nil && w.Before != disk.Absent:
		return source
	case w != nil && scratch && slices.Contains(bookkeeping, b.files.Name(id)) && b.files.Parent(id) != b.dir: // a nested ninja's, whoever ran that last
		return built
	case declared && scratch && !stat.IsDir():
		// Any other is the generator's. A hard link's birth is that of another name.
		if w != nil || b.isYoung(id) || disk.Born(b.files.Path(id)) >= b.state.Manifest || b.outlivedLog(m, id) || stat.Links > 1 && b.windowOf(m).to != 0 {
			return built
		}
		if doubt := b.state.Doubts[b.relative(b.files.Path(id))]; doubt.Tried && !doubt.Source { // see doubtUpdated
			return suspected
		}
		return source
	case w != nil && m.record.Old && declared && !b.isYoung(id): // an output that an edge had not touched used to count as made
		return source
	case w != nil && (b.isAsLeft(m, w) || m.Edge != nil && declared && b.ranThen(m, id, stat.Modified)):
		if w.Unsure {
			return suspected
		}
		return built
	case m.Edge != nil && (w != nil && (declared || b.ranThen(m, id, stat.Modified)) || b.logs.Undeclared(b.relative(b.files.Path(id))).UnixNano() == stat.Modified):
		return suspected
	case m.Edge != nil && !declared:
		return source
	}
	switch window, born := b.windowOf(m), disk.Born(b.files.Path(id)); {
	case window.to != 0 && declared && stat.Modified > window.to && stat.Modified <= b.state.NinjaEnded && b.isYoung(id):
		return suspected // ninja logs an input's time for all outputs if one is left as it was
	case window.to == 0 || stat.Modified > window.to:
		return source
	case m.isUnknown() || m.Edge == nil && w != nil:
		return suspected
	case m.Edge == nil && scratch || window.holds(born) && stat.Modified <= b.logTime: // a regeneration logs the times that it finds
		return built
	case b.isYoung(id):
		return suspected
	}
	return source
}

// isAsLeft reports whether only edges have changed a file since m wrote it. Among the sources, a touch counts as a change.
func (b *build) isAsLeft(m *task, w *state.Write) bool {
	if b.undoIf(w.File, w.After, func(other *task) bool { return other != m && !b.keeps(other, w.File) }) != w.After {
		return false
	}
	if b.isScratch(w.File) || m.declares(w.File) {
		return true
	}
	left, known := b.state.Times[b.relative(b.files.Path(w.File))]
	now := b.files.Stat(w.File).Modified
	return !known || left == now || m.Edge != nil && b.ranThen(m, w.File, now)
}

// ranThen reports whether ninja was running a task at one of a file's times.
func (b *build) ranThen(t *task, id disk.ID, at int64) bool {
	left := b.state.Leftovers[b.relative(b.files.Path(id))]
	return b.windowOf(t).holds(at) || left.Modified == b.files.Stat(id).Modified && slices.Contains(left.Edges, t.name)
}

// followedOutput reports whether ninja may have been running a task still when a file was last written, although the task's output is older.
// A regeneration makes the log anew, which then tells only that output's time and how long the command took.
func (b *build) followedOutput(t *task, id disk.ID) bool {
	logged, at := b.windowOf(t), b.files.Stat(id).Modified
	return t.record == nil && logged.to != 0 && window{logged.to, 2*logged.to - logged.from}.holds(at) &&
		at < disk.Born(b.runner.Path(path.Join(b.graph.BuildDir(), logs.CommandsFile)))
}

// wroteUnderNinja reports whether a file was created or last written while ninja was running a task.
func (b *build) wroteUnderNinja(t *task, id disk.ID) bool {
	return b.files.Stat(id).Exists() && (b.ranThen(t, id, b.files.Stat(id).Modified) || b.windowOf(t).holds(disk.Born(b.files.Path(id))))
}

// isSuspect reports whether a file may be left by a command that nobody observed, and no edge has claimed it yet.
func (b *build) isSuspect(id disk.ID) bool {
	if m := b.deadMaker(id); m != nil {
		return m.isUnknown()
	}
	return len(b.makersOf(id)) == 0 && !b.isScratch(id) && b.isInDoubt(id) && !b.state.Doubts[b.relative(b.files.Path(id))].Stays && !b.isTracked(id)
}

// adopt makes a source of a file for good.
func (p *Project) adopt(name string) {
	if !p.state.Doubts[name].Kept {
		delete(p.state.Leftovers, name)
		p.state.Doubts[name], p.state.Changed = state.Doubt{Source: true, Kept: true}, true
	}
}

func (b *build) isAdopted(id disk.ID) bool { return b.state.Doubts[b.relative(b.files.Path(id))].Kept }

func (b *build) inProject(id disk.ID) bool {
	return slices.ContainsFunc(b.mounts, func(mount disk.ID) bool { return b.files.Within(id, mount) })
}

// isScratch reports whether a file lies in a separate build directory.
func (b *build) isScratch(id disk.ID) bool { return b.layout.Separate && b.files.Within(id, b.dir) }

// isYoung reports whether a file was created after building began in this directory.
func (b *build) isYoung(id disk.ID) bool {
	began := b.began()
	if b.state.Began != 0 && !b.isScratch(id) { // there, what is older than the present log may be the generator's
		began = min(began, b.state.Began)
	}
	return disk.Born(b.files.Path(id)) >= began-int64(logs.ClockTick)
}

// outlivedLog reports whether a file was created under a log of ninja's that a regeneration has since made anew.
func (b *build) outlivedLog(m *task, id disk.ID) bool {
	born := disk.Born(b.files.Path(id))
	return m.Edge != nil && born != 0 && b.windowOf(m).to != 0 && b.before.unbuilt && b.state.Began != 0 &&
		b.state.Began-int64(logs.ClockTick) <= born && born <= b.before.opened
}

func (p *Project) began() int64 {
	if p.before.logLost {
		return p.before.configured + int64(logs.ClockTick) + 1 // so that what is as old as the manifest is not young
	}
	return disk.Born(p.runner.Path(path.Join(p.graph.BuildDir(), logs.CommandsFile))) - int64(p.logs.Lead())
}

// isTracked takes all files among the sources for tracked if git cannot tell.
func (b *build) isTracked(id disk.ID) bool {
	tracked, err := b.index.Tracks(b.files.Path(id))
	if err != nil && !b.isScratch(id) {
		b.noteOnce("warning: " + err.Error() + "; every file there counts as tracked")
		return true
	}
	return tracked
}

func (b *build) isInGit(id disk.ID) bool {
	return b.hasAbove(id, func(name string) bool { return name == ".git" })
}

// hasAbove reports whether the name of a file, or of one of its directories within the project or its checkout, is chosen.
func (b *build) hasAbove(id disk.ID, chosen func(name string) bool) bool {
	for at := id; at != disk.Root && !slices.Contains(b.mounts, at); at = b.files.Parent(at) {
		if chosen(b.files.Name(at)) {
			return !step.Within(b.layout.Checkout, b.files.Path(at)) || !b.inCheckout(id)
		}
	}
	return false
}

// isCache reports whether a file is one that tools keep for themselves, and write again whenever they see fit.
func (b *build) isCache(id disk.ID) bool {
	switch name := b.files.Name(id); {
	case b.isInGit(id): // "git status" refreshes these
		return name == "index" || name == "index.lock" || strings.HasPrefix(name, "sharedindex")
	case !b.inProject(id) && isShared(b.files.Path(b.files.Parent(id))):
		return true
	}
	return slices.Contains(bookkeeping, b.files.Name(id)) || b.hasAbove(id, func(name string) bool { return slices.Contains(cacheNames, name) }) || b.isInTaggedCache(id)
}

var cacheNames = []string{"__pycache__", ".cache", ".ccache"}

// isInTaggedCache knows the mark with which ccache and others label their directories.
func (b *build) isInTaggedCache(id disk.ID) bool {
	for id = b.files.Parent(id); id != disk.Root && !b.inProject(id) && !b.files.Within(b.dir, id); id = b.files.Parent(id) {
		if b.files.Stat(b.files.Child(id, "CACHEDIR.TAG")).Exists() {
			return true
		}
	}
	return false
}
