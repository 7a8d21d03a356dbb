package ninja

// Quarry runs edges that ninja would skip, and takes files from those that it would run. Either could make a command
// destroy what it would have spared. So it is stopped short of that, and all that it had done is undone.

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// An attempt is one run of a task's command on this machine.
type attempt struct {
	*build
	task  *task
	seen  *local.Observation
	asked bool // ninja would run it too
	plain bool // it gets the disk as ninja would leave it
	group int  // of its processes, once they have one

	formers map[disk.ID]former
	lent    map[disk.ID]intent // its own files, and copies of those that it has changed
	dirs    map[disk.ID]uint32 // the modes of those that have been removed
	fresh   map[disk.ID]bool   // the files that it has created
	sources map[disk.ID]bool   // that it has changed, which cannot be undone
	changed map[disk.ID]bool   // in place, once they had been copied
	suspect map[disk.ID]bool   // of those that it has changed

	leftByTask map[disk.ID]bool           // those of the suspects that appeared while ninja ran it
	reread     map[disk.ID]disk.Signature // its old files that it has read and written anew, as they were
	grown      map[disk.ID]disk.Signature // its old outputs that it has added to unobserved, likewise
	outdated   bool                       // its record did not hold
	reused     []disk.ID                  // its old files among the sources that it has found, and left as they were
	unproven   []disk.ID                  // likewise, but out of date unless a try shows otherwise
	probed     []disk.ID                  // that the run before this one has just written
}

func (b *build) newAttempt(t *task, plain bool) *attempt {
	return &attempt{
		build: b, task: t, asked: b.isAsked(t), plain: plain, formers: map[disk.ID]former{}, lent: map[disk.ID]intent{}, dirs: map[disk.ID]uint32{},
		fresh: map[disk.ID]bool{}, sources: map[disk.ID]bool{}, changed: map[disk.ID]bool{}, suspect: map[disk.ID]bool{},
		grown: map[disk.ID]disk.Signature{}, leftByTask: map[disk.ID]bool{}, reread: map[disk.ID]disk.Signature{},
	}
}

// isFinal reports whether nothing that the command does will be undone.
func (a *attempt) isFinal() bool { return a.asked && (a.plain || a.task.action || len(a.sources) > 0) }

// allow is called before the command first changes a path.
func (a *attempt) allow(path string) bool {
	a.files.Rescan()
	id := a.files.Below(disk.Root, path)
	stat := a.files.Stat(id)
	a.suspect[id] = a.isSuspect(id)
	a.leftByTask[id] = a.suspect[id] && a.wroteUnderNinja(a.task, id)
	switch {
	case !stat.Exists():
		if !a.isFinal() && a.isContested(id) || !a.asked && a.addsToRepository(id) {
			return false
		}
		a.fresh[id] = true
		a.noteWritten(id)
	case stat.IsDir():
		a.noteDir(id, stat.Mode)
	case !stat.IsRegular() && !stat.IsLink():
		return a.asked || !a.inProject(id) && !stat.IsDisk() || !a.mayBeUsers(id)
	case a.isCache(id) && !a.task.declares(id) && !a.isTracked(id):
	case !a.mayChange(id) && !a.isRenewedByNinja(id):
		if !a.asked || !a.isFinal() && a.isMisled() {
			return false
		}
		a.sources[id] = true
		a.warden.tell(notice{Edge: a.task.name, Clear: true}) // its files may soon hold the only copy of a source
	case !a.isFinal():
		ground := toUndoARun
		if a.isScratch(id) {
			ground = byItsOrigin
		} else if !a.mayChange(id) {
			ground = justWritten
		}
		in, err := a.take(id, copied, ground)
		if errors.Is(err, fs.ErrNotExist) && !disk.StatOf(path).Exists() { // another edge has just removed it
			return a.allow(path)
		} else if a.abort(err); err != nil {
			return false
		}
		a.lent[id], a.changed[id] = in, true
		a.noteWritten(id)
	}
	return true
}

// owe tells the warden of a run that ninja would skip. Any other is due again after a kill.
func (a *attempt) owe(d debt) {
	if !a.asked {
		a.warden.tell(notice{Edge: a.task.name, Debt: d})
	}
}

// noteWritten also tells of a run that ninja would make, if the file that it replaces can be put back. After a kill, the new one would pass for an edit.
// Among the sources it may well be one, so there it tells only of a file that edges share.
func (a *attempt) noteWritten(id disk.ID) {
	if _, lent := a.lent[id]; a.isUndone(id) && (!a.asked || lent && !a.isFinal() && !a.formers[id].kept && (a.isScratch(id) || len(a.makersOf(id)) > 1)) {
		a.warden.tell(notice{Edge: a.task.name, Debt: debt{Group: a.group, Wrote: []string{a.files.Path(id)}}})
	}
}

func (a *attempt) noteDir(id disk.ID, mode uint32) {
	if _, known := a.dirs[id]; known {
		return
	}
	a.dirs[id] = mode
	a.owe(debt{Dirs: map[string]uint32{a.files.Path(id): mode}})
}

// isUndone spares the caches that other programs share.
func (a *attempt) isUndone(id disk.ID) bool {
	return !a.isCache(id) || a.isInGit(id) || a.inProject(id)
}

// pausedLine returns nil unless the log is to vouch for the task again once this run is undone.
func (a *attempt) pausedLine() *pausedLine {
	t := a.task
	if a.asked || a.loggedTime(t).UnixNano() == 0 {
		return nil
	}
	return &pausedLine{a.runner.Path(a.graph.BuildDir()), t.command(), t.RspfileContent(), a.loggedTime(t), t.outputNames()}
}

// addsToRepository reports whether a new file is an object, a reference or the like, in a repository that was there before the command.
func (a *attempt) addsToRepository(id disk.ID) bool {
	if !a.isInGit(id) || a.isCache(id) {
		return false
	}
	for a.files.Name(id) != ".git" {
		id = a.files.Parent(id)
	}
	return !a.fresh[id] && a.files.Stat(id).Exists()
}

// needsWatching reports whether the command could do harm, if it ran on this disk with nobody to stop it.
func (a *attempt) needsWatching() bool {
	t := a.task
	edited := slices.DeleteFunc(slices.Clone(t.outputs), func(id disk.ID) bool { return t.record.Write(id) != nil && a.writeHolds(t, *t.record.Write(id)) })
	return !a.isFinal() && (t.job == nil || a.obstacle(t, edited) != "")
}

// mayChange reports whether a file is certain to hold nothing of the user's, or will be kept if it does.
func (a *attempt) mayChange(id disk.ID) bool {
	t, makers, now := a.task, a.makersOf(id), a.files.Sign(id, disk.Bytes)
	switch {
	case a.isInGit(id) || a.isTracked(id):
		return false
	case slices.Contains(a.probed, id),
		a.created[id] && !a.isAdopted(id) && !slices.ContainsFunc(makers, func(m *task) bool { return a.keeps(m, id) }),
		slices.ContainsFunc(makers, func(m *task) bool { return a.originOf(m, id) == built }):
		return true
	}
	return a.isScratch(id) && (t.declares(id) || a.ranThen(t, id, a.files.Stat(id).Modified) || a.followedOutput(t, id) || slices.ContainsFunc(makers, func(m *task) bool {
		w := m.record.Write(id)
		return w != nil && (m == t && w.Before == now || w.After == now && w.Before != disk.Unknown && !a.keeps(m, id))
	}))
}

// isRenewedByNinja reports whether the task created a file, and ninja was running the task again when that was last written.
// The user may have saved it just then, so a rerun keeps its old bytes.
func (a *attempt) isRenewedByNinja(id disk.ID) bool {
	t, v, w, at := a.task, a.viewOf(a.task), a.task.record.Write(id), a.files.Stat(id).Modified
	if a.asked || w == nil || w.Unsure || v.logged <= t.record.Stamp || at > a.state.NinjaEnded || !a.ranThen(t, id, at) ||
		!a.inProject(id) || t.declares(id) || len(a.makersOf(id)) > 1 || a.isAdopted(id) || a.originOf(t, id) != suspected {
		return false
	}
	// An edit just before that run has those signs too. But it is older than the outputs.
	first := slices.Min(v.times)
	return v.logged <= first && first <= at
}

// isContested reports whether a file that is hidden as a leftover, and that the command is about to make anew, appeared while ninja ran other edges.
func (a *attempt) isContested(id disk.ID) bool {
	in := a.aside[id]
	edges := a.state.Leftovers[in.origin].Edges
	return in.precious && len(edges) > 0 && !disk.StatOf(in.aside).IsDir() && a.task.job == nil && !slices.ContainsFunc(edges, func(name string) bool {
		node := a.graph.Nodes[name]
		if node == nil || node.Producer == nil {
			return true
		}
		other := a.byEdge[node.Producer.ID]
		return other == a.task || a.dependsOn(other, a.task)
	})
}

// isMisled reports whether the command has looked in vain for a file that it would have found under ninja.
func (a *attempt) isMisled() bool {
	missed := func(id disk.ID) bool {
		seen, dir := a.seen.Files[a.files.Path(id)], a.seen.Files[a.files.Path(a.files.Parent(id))]
		return !a.changed[id] && (seen != nil && !seen.First.Exists() && (seen.Timed || !seen.Changed) || dir != nil && dir.Names != nil)
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(a.lent)), missed) || slices.ContainsFunc(slices.Collect(maps.Keys(a.aside)), missed) ||
		slices.ContainsFunc(slices.Collect(maps.Keys(a.dirs)), missed)
}

// repeatsChange returns a file that stays among the sources, and that the command has changed once more for no reason.
func (a *attempt) repeatsChange() (_ disk.ID, found bool) {
	for id, old := range a.formers {
		seen := a.seen.Files[a.files.Path(id)]
		if old.stays && seen != nil && seen.Changed && old.stat.IsRegular() && a.files.Sign(id, disk.Bytes) != old.signature &&
			(!seen.Replaced || seen.Consulted && a.looksHold(a.task, cmp.Or(a.task.record, new(state.Record)), false)) {
			return id, true
		}
	}
	return disk.Root, false
}

// mayBeUsers is for a directory, a pipe or the like, which has no bytes to judge it by.
func (a *attempt) mayBeUsers(id disk.ID) bool {
	_, own := a.formers[id]
	return !own && !a.isScratch(id) && !a.isCache(id) && !a.created[id] && !a.written[id] && !slices.ContainsFunc(a.makersOf(id), func(m *task) bool {
		w := m.record.Write(id)
		return m.declares(id) || w != nil && w.Before == disk.Absent
	})
}

// harmedDir returns a directory of the user's that the command has removed, or given another mode.
func (a *attempt) harmedDir() (_ disk.ID, found bool) {
	for _, id := range slices.Sorted(maps.Keys(a.dirs)) {
		if a.files.Stat(id).Mode != a.dirs[id] && a.inProject(id) && a.mayBeUsers(id) {
			return id, true
		}
	}
	return disk.Root, false
}

// metOwnWork returns a file that the command wrote under ninja, and has now found or missed. That may be why it has failed.
func (a *attempt) metOwnWork() (_ disk.ID, found bool) {
	for path, seen := range a.seen.Files {
		id := a.files.Below(disk.Root, path)
		if !seen.Changed && a.inProject(id) && !a.isCache(id) && a.wroteUnderNinja(a.task, id) && (a.files.Stat(id).IsRegular() && !a.task.declares(id) || a.formers[id].stays) &&
			!slices.ContainsFunc(a.makersOf(id), func(m *task) bool { return m != a.task && m.Edge != nil && !a.isHeldOrKeeps(m) }) {
			return id, true
		}
	}
	return disk.Root, false
}

func (b *build) isHeldOrKeeps(m *task) bool { return m.isHeld() || m.record != nil && m.record.Keeps }

// undo leaves the disk as it was before the attempt.
func (a *attempt) undo() (err error) {
	a.files.Rescan()
	written := slices.Concat(slices.Collect(maps.Keys(a.changed)), slices.Collect(maps.Keys(a.fresh)))
	slices.Sort(written)
	for _, id := range slices.Backward(written) { // each file before its directory
		if a.files.Stat(id).Exists() && !a.holdsAny(id) && a.isUndone(id) {
			_, failure := a.take(id, removed, toUndoARun)
			err = errors.Join(err, failure)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.dirs)) {
		if restoreDir(a.files.Path(id), a.dirs[id]) {
			a.keepOwner(a.task, id, a.formers[id].stat, true)
		}
	}
	a.warden.tell(notice{Edge: a.task.name, Clear: true, Debt: debt{Line: a.pausedLine()}}) // it must not remove what comes back
	for _, in := range a.lent {
		err = errors.Join(err, a.putBack(in))
	}
	a.unhide(func(id disk.ID) bool {
		_, own := a.formers[id]
		return own || a.seen.Files[a.files.Path(id)] != nil
	})
	if a.files.Rescan(); err == nil && !a.asked {
		err = a.remember(a.task)
	}
	a.warden.tell(notice{Edge: a.task.name, Clear: true})
	return err
}

// returnUnreached follows a run that has failed, and puts back the task's undeclared files that it has not come to write.
// Ninja would have left them, and the next run may spare a file of the user's only if it finds one.
func (a *attempt) returnUnreached() (err error) {
	for _, id := range slices.Sorted(maps.Keys(a.formers)) { // each directory before its files
		name := a.files.Path(id)
		if seen := a.seen.Files[name]; a.task.declares(id) || seen != nil && seen.Changed || disk.StatOf(name).Exists() || isBehindLink(name) {
			continue
		}
		if in, lent := a.lent[id]; lent {
			delete(a.lent, id)
			err = errors.Join(err, a.putBack(in))
		} else if old := a.formers[id].stat; old.IsDir() {
			restoreDir(name, old.Mode)
		}
	}
	a.files.Rescan()
	return err
}

// restoreDir gives a directory its old mode, and reports whether it had to make it. A link that the run has put in its place goes.
func restoreDir(name string, mode uint32) (made bool) {
	if isBehindLink(name) {
		return false
	}
	if disk.StatOf(name).IsLink() {
		_ = removeDespiteMode(name) // or else nothing is put back there
	}
	made = despiteModes(func() error { return os.Mkdir(name, 0o700) }, path.Dir(name)) == nil // most are still there
	if now := disk.StatOf(name); now.IsDir() && now.Mode != mode {
		_ = unix.Chmod(name, mode&0o7777) // it is another user's
	}
	return made
}

// saveWrites puts the task's new record on the disk at once, if a file that it has written would pass for an edit after a kill.
func (a *attempt) saveWrites(last *state.Record) error {
	t, r := a.task, a.task.record
	if t.isHeld() || last == nil && a.asked || !slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
		old := last.Write(w.File)
		return (old == nil || *old != w) && !t.declares(w.File) && a.inProject(w.File) && !a.isCache(w.File) && !a.files.Stat(w.File).IsDir() &&
			(!a.isScratch(w.File) || len(a.makersOf(w.File)) > 1)
	}) {
		return nil
	}
	return a.saveMidway(t)
}

// saveMidway saves the records while tasks run. That of unjudged, and those that tries are judging, vouch for no success there.
func (b *build) saveMidway(unjudged *task) error {
	for _, t := range b.tasks {
		if r := t.record; t == unjudged || t.probing {
			defer func(command uint64) { r.Command, b.state.Changed = command, true }(r.Command)
			r.Command, b.state.Changed = 0, true
		}
	}
	return b.state.Save()
}

// confirm lets go of what was kept for undoing.
func (a *attempt) confirm() (err error) {
	a.warden.tell(notice{Edge: a.task.name, Clear: true})
	for id, in := range a.lent {
		if !in.precious {
			err = errors.Join(err, os.Remove(in.aside))
			continue
		}
		was := a.files.Sign(a.files.Below(disk.Root, in.aside), disk.Bytes)
		if w := a.task.record.Write(id); was != a.files.Sign(id, disk.Bytes) && (w == nil || w.Before != was || !a.isScratch(id)) { // or else see keepOriginal
			a.noteDisplaced()
			err = errors.Join(err, a.displace(in))
		} else {
			err = errors.Join(err, os.Remove(in.aside))
		}
	}
	return err
}

// giveUp ends a task that ninja would skip, once its attempt has been undone. What it seems to have left under ninja is its own from now on.
func (a *attempt) giveUp(why string, barred disk.ID) error {
	r := a.heldRecord()
	ids := slices.Collect(maps.Keys(a.makers))
	for name := range a.state.Doubts {
		ids = append(ids, a.locate(name))
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if a.task.record.Write(id) == nil && a.isSuspect(id) && (id == barred || a.wroteUnderNinja(a.task, id) && !a.mayBeActions(id)) {
			r.Wrote = append(r.Wrote, state.Write{File: id, Unsure: true, After: a.files.Sign(id, disk.Bytes)})
		}
	}
	r.SortWrites()
	return a.holdBack(a.task, r, why, barred)
}

// reclaim takes for a suspect again a file that another edge was given, and that may as well be this task's.
// A name in a listing is a weaker sign than the look by which an edge that still runs has claimed the file.
func (a *attempt) reclaim(id disk.ID, listed bool) {
	makers := a.makersOf(id)
	if len(makers) != 1 || makers[0] == a.task || makers[0].probing || listed && !makers[0].isHeld() && !a.mayHide(id) || a.task.job != nil || a.dependsOn(a.task, makers[0]) {
		return
	}
	if m, name := makers[0], a.relative(a.files.Path(id)); m.record.Write(id) != nil && m.record.Write(id).Unsure && a.made(m, id) && a.wroteUnderNinja(a.task, id) {
		a.disown(m, id)
		a.addMaker(id, &task{name: a.logUndeclared(id)})
		a.state.Leftovers[name] = state.Leftover{Modified: a.files.Stat(id).Modified, Edges: []string{m.name, a.task.name}}
	}
}

// heldRecord returns a copy of the task's record. One that tells of no success gets the looks that the attempt had come to.
func (a *attempt) heldRecord() *state.Record {
	r := *cmp.Or(a.task.record, new(state.Record))
	if r.Wrote = slices.Clone(r.Wrote); r.Command != 0 || r.Remote {
		return &r
	}
	r.Found, r.Missed = nil, nil
	for path, seen := range a.seen.Files {
		switch id := a.files.Below(disk.Root, path); {
		case seen.Changed:
		case !a.files.Stat(id).Exists():
			r.Missed = append(r.Missed, id)
		case !a.files.Stat(id).IsRegular():
		case seen.Opened:
			r.Found = append(r.Found, state.Look{File: id, Signature: disk.Unknown})
		case seen.First.Exists() && len(a.makersOf(id)) == 0:
			r.Found = append(r.Found, state.Look{File: id, Sight: disk.Examined, Signature: disk.Unknown})
		}
	}
	return &r
}
