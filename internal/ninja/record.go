package ninja

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/layout"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

func (a *attempt) isOwn(id disk.ID) bool {
	_, own := a.formers[id]
	return own || a.task.declares(id)
}

// record turns what the command was seen to do into its task's record.
func (a *attempt) record(run local.Run) (*state.Record, error) {
	t, o := a.task, a.seen
	r := &state.Record{Command: a.hashCommand(t, false), Volatile: o.Unsure, Afresh: o.Unsure != "", Settings: o.Settings, Deps: a.spellDeps(run.Deps)}
	if t.lasting {
		r.Here = t.here
	}
	if t.Deps() == "" && t.Depfile() != "" {
		r.Deps = a.spellDeps(a.readDepfile(t))
	}
	r.Afresh = r.Afresh || t.record != nil && t.record.Afresh && t.record.Command == r.Command
	r.Privileged = o.Privileged || t.privileged || o.Files == nil && t.record != nil && t.record.Privileged
	if a.lacksOutput(t) && (run.Err == nil && (r.Volatile == "" || !a.statOf(t.name).Exists()) || run.Err != nil && t.record != nil && t.record.Volatile == unwritten) {
		r.Volatile = unwritten
	}
	a.keepOwners()
	a.claimSuspects()
	before := a.recordLooks(t, r, o, a.isOwn)
	for id := range before {
		seen, w := o.Files[a.files.Path(id)], t.record.Write(id)
		if a.suspect[id] && seen.Replaced {
			delete(a.state.Doubts, a.relative(a.files.Path(id)))
		}
		switch moved := a.files.Below(disk.Root, seen.Origin); {
		case seen.Origin != "" && moved != id && (a.sources[moved] || a.suspect[moved]) && (!a.isScratch(moved) || len(a.makersOf(moved)) > 0):
			before[id] = disk.Unknown // it is the only copy, and so never counts as made
		case seen.Replaced && !seen.Consulted && (a.suspect[id] || w != nil && w.Before == disk.Absent && !a.keeps(t, id)):
			before[id] = disk.Absent // nothing is left of what was there
		}
	}
	unsure := a.recordFormers(r, before)
	a.claimReread(before, unsure)
	for id, was := range a.grown {
		before[id] = was
		a.redoubt(id)
	}
	for _, id := range t.outputs {
		if _, changed := before[id]; !changed && !a.formers[id].stays {
			before[id] = disk.Absent
			if seen := o.Files[a.files.Path(id)]; seen != nil && seen.First.Exists() || o.Files != nil && !a.fresh[id] && o.Unsure == "" || o.Files == nil && !a.isScratch(id) {
				before[id] = a.files.Sign(id, disk.Bytes)
			}
		}
	}
	if o.Files == nil && !t.action {
		a.lookAtInputs(t, r)
	}
	if t.Rspfile() != "" {
		rspfile := a.locate(t.Rspfile())
		r.Found = slices.DeleteFunc(r.Found, func(look state.Look) bool { return look.File == rspfile })
	}
	err := a.recordWrites(r, before, unsure, run.Began)
	t.action = a.isAction(t, r.Volatile == unwritten)
	a.judgeWrites(t, r, func(w state.Write) bool {
		seen := o.Files[a.files.Path(w.File)]
		return a.sources[w.File] && !a.isInDoubt(w.File) && (!t.declares(w.File) || !seen.Replaced || seen.Consulted)
	})
	return r, err
}

// claimSuspects takes for the task's own the files that it has met, and seems to have left under ninja.
func (a *attempt) claimSuspects() {
	for path, seen := range a.seen.Files {
		id := a.files.Below(disk.Root, path)
		if _, own := a.formers[id]; own || a.task.job != nil || !seen.First.IsRegular() && !seen.First.IsLink() || !a.isSuspect(id) ||
			seen.Changed && seen.Before != a.files.Sign(id, disk.Bytes) {
			continue
		}
		// The log does not date a command that writes no output.
		undated := a.task.always && !a.task.action && seen.Opened && (len(a.makersOf(id)) == 0 || len(a.state.Leftovers[a.relative(path)].Edges) > 0)
		if undated || a.wroteUnderNinja(a.task, id) && (a.task.action || !a.mayBeActions(id)) {
			a.formers[id] = former{stat: seen.First, signature: a.files.Sign(id, disk.Bytes), unsure: true, stays: true}
		}
	}
}

// recordFormers settles which files of the last run are still the task's own, and returns those that nobody saw it create.
// A clean build would not have had those that stayed in place, so one that the command has built on is in doubt.
func (a *attempt) recordFormers(r *state.Record, before map[disk.ID]disk.Signature) (unsure map[disk.ID]bool) {
	t, unsure := a.task, map[disk.ID]bool{}
	var met, rewrote bool
	for id, old := range a.formers {
		seen := a.seen.Files[a.files.Path(id)]
		met = met || old.stays && seen != nil && !t.declares(id)
	}
	for id := range before {
		rewrote = rewrote || !a.isScratch(id) && !t.declares(id) && !a.isCache(id) && a.files.Stat(id).IsRegular() && a.inProject(id)
	}
	skipped, stale := a.skippedLooks(r)
	carried := false
	for id, old := range a.formers {
		seen, now := a.seen.Files[a.files.Path(id)], a.files.Sign(id, disk.Bytes)
		switch {
		case before[id] == disk.Unknown:
		case !old.stays || now == disk.Absent:
			before[id] = disk.Absent
		case seen != nil && seen.Changed && now != old.signature && !old.stat.IsDir():
			if !seen.Replaced || seen.Consulted && t.declares(id) && !t.Restat() {
				a.redoubt(id)
			} else if !seen.Consulted || !old.unsure {
				before[id] = disk.Absent
			}
		case seen != nil && seen.Changed || old.stat.IsDir() || t.declares(id) || a.seen.Files == nil:
			before[id], unsure[id] = disk.Absent, old.unsure && (seen == nil || !seen.Replaced || seen.Consulted)
		case seen == nil && (!met || rewrote): // it no longer makes it
		case stale && t.record.Write(id) != nil:
			before[id], unsure[id], carried = disk.Absent, old.unsure, true
			a.unproven = append(a.unproven, id)
		case stale:
			a.redoubt(id)
			r.Found = append(r.Found, state.Look{File: id, Signature: now})
		default:
			before[id], unsure[id], carried = disk.Absent, old.unsure, true
			if seen != nil && !old.unsure {
				a.reused = append(a.reused, id)
			}
		}
	}
	if carried {
		for i := 0; stale && i < len(skipped); i++ { // the files that come from these will be proven or in doubt
			skipped[i].Signature = a.sign(t, skipped[i].File, skipped[i].Sight)
		}
		r.Found = slices.Concat(r.Found, skipped, a.skippedOutside())
	}
	for id, seen := range before { // it has added to what it may have left under ninja
		if s := a.seen.Files[a.files.Path(id)]; a.suspect[id] && seen != disk.Absent && !s.Replaced && seen != a.files.Sign(id, disk.Bytes) {
			a.redoubt(id)
		}
	}
	return unsure
}

// skippedLooks returns the sources that the task read last time and not now, as it would not if it found its work done.
// It reports whether that work is out of date.
func (a *attempt) skippedLooks(r *state.Record) (skipped []state.Look, stale bool) {
	t := a.task
	if t.record == nil || t.record.Old {
		return nil, false
	}
	for _, look := range t.record.Found {
		seen := a.seen.Files[a.files.Path(look.File)]
		if look.Sight != disk.Listed && look.Sight != disk.Examined && look.Sight != disk.Glanced && look.Sight != disk.Rewritten && !isBeyondBytes(look) && a.inProject(look.File) && a.isWatched(r, look.File) && a.files.Stat(look.File).IsRegular() && (seen == nil || !seen.Opened) {
			skipped = append(skipped, look)
		}
	}
	return skipped, t.runs == 0 && a.viewOf(t).newCommand && !t.always || !a.looksHold(t, &state.Record{Found: skipped}, false)
}

// skippedOutside is skippedLooks for the files beyond the project, such as a compiler's. It takes them as they are now, since judgeReused tells if a change matters.
func (a *attempt) skippedOutside() (skipped []state.Look) {
	for _, look := range cmp.Or(a.task.record, new(state.Record)).Found {
		if id := look.File; look.Sight == disk.Opened && !a.inProject(id) && !a.isCache(id) && a.files.Stat(id).IsRegular() {
			if seen := a.seen.Files[a.files.Path(id)]; seen == nil || !seen.Opened && !seen.Changed {
				skipped = append(skipped, state.Look{File: id, Sight: disk.Opened, Signature: a.sign(a.task, id, disk.Opened)})
			}
		}
	}
	return skipped
}

// commit is the build's, with what only a run on this machine can add.
func (a *attempt) commit(r *state.Record) {
	t := a.task
	a.noteFirstWrites(r)
	a.doubtUpdated(r)
	a.carryChanges(t, r)
	last := t.record
	a.build.commit(t, r)
	a.carryRewrites(r)
	a.signListings(t, r, a.seen)
	a.noteListed(r)
	a.keepLooks(last, r)
	a.adoptWrites(t, r)
	for id := range a.formers {
		if _, aside := a.aside[id]; r.Write(id) == nil && len(a.makersOf(id)) == 0 && !a.isInDoubt(id) && (aside || a.files.Stat(id).Exists()) {
			a.unhide(func(hidden disk.ID) bool { return hidden == id })
			a.addMaker(id, &task{name: a.logLeftover(id)})
		}
	}
	if slices.ContainsFunc(r.Wrote, func(w state.Write) bool { return a.isInGit(w.File) && !a.isCache(w.File) }) {
		a.index = layout.Index{}
	}
	if failed := r.Command == 0; r.Held != "" || t.action && !t.always && r.Volatile != unwritten {
		a.noteRewritten(r)
		pinned := *r
		if a.pin(t, &pinned, true); !failed {
			r.Found, r.Missed = pinned.Found, pinned.Missed
		}
	} else if !t.action {
		a.doubtIgnored(t, a.seen.Files)
	}
}

// keepLooks adds the looks of the run that made the files which this one has kept. With its work done, it may have read nothing.
func (a *attempt) keepLooks(last, r *state.Record) {
	if r.Command == 0 || !slices.ContainsFunc(slices.Collect(maps.Values(a.formers)), func(old former) bool { return old.kept }) {
		return
	}
	has := map[state.Look]bool{}
	for _, look := range r.Found {
		has[state.Look{File: look.File, Sight: look.Sight}] = true
	}
	for _, look := range last.Found {
		if !has[state.Look{File: look.File, Sight: look.Sight}] && r.Write(look.File) == nil {
			r.Found = append(r.Found, look)
		}
	}
	missed := slices.DeleteFunc(slices.Concat(r.Missed, last.Missed), func(id disk.ID) bool { return r.Write(id) != nil })
	slices.Sort(missed)
	r.Missed = slices.Compact(missed)
}

// noteRewritten adds a look at each source that a held task has read and then written, such as a lock file.
func (a *attempt) noteRewritten(r *state.Record) {
	for _, w := range r.Wrote {
		if seen := a.seen.Files[a.files.Path(w.File)]; r.Command != 0 && seen != nil && seen.Consulted && seen.First.IsRegular() && w.After != disk.Absent &&
			a.inCheckout(w.File) && !a.isScratch(w.File) && !a.isInGit(w.File) && !a.isCache(w.File) && w.Before != disk.Absent && a.altersSource(a.task, w.File) {
			r.Found = append(r.Found, state.Look{File: w.File, Sight: disk.Rewritten, Signature: w.After})
		}
	}
}

// noteListed adds a look at each file in a listing that a clean build would not have had there. Among the sources, what
// another target has left is no reason to fail a command that only passes its name.
func (a *attempt) noteListed(r *state.Record) {
	for path, seen := range a.seen.Files {
		for _, name := range seen.Names {
			id := a.files.Child(a.files.Below(disk.Root, path), name)
			if len(a.makersOf(id)) > 0 && r.Write(id) == nil && !a.files.Stat(id).IsDir() && a.isHidden(a.task, id) &&
				(a.mayHide(id) || slices.ContainsFunc(a.makersOf(id), func(m *task) bool { return m.Edge == nil || m.planned })) {
				r.Found = append(r.Found, state.Look{File: id, Signature: a.files.Sign(id, disk.Bytes)})
			}
		}
	}
}

// recordLooks fills in what an observed command found and missed, but for its own files. It returns how those that it changed were before.
func (b *build) recordLooks(t *task, r *state.Record, o *local.Observation, own func(disk.ID) bool) map[disk.ID]disk.Signature {
	before, ids := map[disk.ID]disk.Signature{}, make(map[disk.ID]*local.Seen, len(o.Files))
	var read []disk.ID
	for path, seen := range o.Files {
		id := b.files.Below(disk.Root, path)
		if ids[id] = seen; seen.Opened || seen.Changed {
			read = append(read, id)
		}
	}
	b.files.Hash(read)
	// A generated file's time differs in every clean build, so as a rule only its bytes count. But
	// Clang notes it in a precompiled header or a module, and refuses that once the time has changed.
	keepsTimes := slices.ContainsFunc(o.Programs, func(program string) bool { return command.ToolName(program) == "clang" })
	isScript := t.Edge != nil && t.job == nil && !onlyCompiles(o.Programs)
	for id, seen := range ids {
		first, now := seen.First, b.files.Stat(id)
		if first.IsDir() || first.Links != now.Links || now.Links > 1 { // a new name or a new entry changes these
			first.Links, first.Changed = now.Links, now.Changed
		}
		if first.IsDir() {
			first.Size, first.Modified = now.Size, now.Modified
		}
		look, made := state.Look{File: id, Sight: disk.Examined}, len(b.makersOf(id)) > 0 || b.isScratch(id)
		switch {
		case seen.Changed && (first != now || own(id)):
			before[id] = seen.Before
			if isScript && !own(id) && seen.Before == b.files.Sign(id, disk.Bytes) && b.isMarked(id) &&
				slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return b.dependsOn(t, m) }) { // see hasMarked
				r.Found = append(r.Found, b.looksBeyondBytes(t, id)...)
			}
			continue
		case own(id):
			continue
		case !first.Exists():
			if parent := ids[b.files.Parent(id)]; parent == nil || !parent.Changed || parent.First.Exists() || !b.isScratch(id) && b.inProject(id) && b.files.Stat(b.files.Parent(id)).IsDir() {
				r.Missed = append(r.Missed, id)
			}
			continue
		case made && (keepsTimes || b.isDated(id)) && !first.IsDir(), isScript && first.IsDir() && seen.Timed && b.hasOwnTime(id):
			look.Sight = disk.Dated
		case made, first.IsLink() && !seen.Timed && !seen.Opened && !seen.Changed: // only its target was used
			look.Sight = disk.Bytes
		case seen.Opened || seen.Changed:
			look.Sight = disk.Opened
		}
		if look.Signature = disk.Unknown; first == now {
			look.Signature = b.sign(t, id, look.Sight)
		}
		if r.Found = append(r.Found, look); made && isScript && seen.Timed && first == now {
			r.Found = append(r.Found, b.looksBeyondBytes(t, id)...)
		}
	}
	return before
}

// signListings must follow the commit, since a task's own files are no part of a listing. Nor are those that come and go in /tmp.
func (b *build) signListings(t *task, r *state.Record, o *local.Observation) {
	for path, seen := range o.Files {
		if id := b.files.Below(disk.Root, path); seen.Names != nil && (b.inProject(id) || !isShared(path)) && (r.Write(id) == nil || b.inProject(id) && b.files.Stat(id).IsDir()) {
			r.Found = append(r.Found, state.Look{File: id, Sight: disk.Listed, Signature: b.signNames(t, id, seen.Names)})
		}
	}
}

// recordWrites fills in what a task left. A file that came back equal gets its old time, wherever ninja can bear that.
func (a *attempt) recordWrites(r *state.Record, before map[disk.ID]disk.Signature, unsure map[disk.ID]bool, began time.Time) (err error) {
	t := a.task
	// An edge whose looks are unknown may need the new time, as it would under ninja, to learn of the task's other files.
	awaited := t.Restat() && slices.ContainsFunc(t.AllOutputs(), func(output *manifest.Node) bool { return a.feedsUnseenScript(output, map[*manifest.Edge]bool{}) })
	for id, was := range before {
		w, stat := state.Write{File: id, Unsure: unsure[id], Before: was, After: a.files.Sign(id, disk.Bytes)}, a.files.Stat(id)
		if w.Before == disk.Absent && w.After == disk.Absent && !t.declares(id) {
			continue
		}
		if seen := a.seen.Files[a.files.Path(id)]; seen != nil && w.After == disk.Absent {
			w.Kind = uint16(seen.First.Mode & unix.S_IFMT)
		}
		old := a.formers[id]
		if w.Dated = stat.IsRegular() && (stat.Modified < began.Add(-logs.ClockTick).UnixNano() || stat.Modified > time.Now().UnixNano()); old.stat == stat {
			w.Dated = t.record.Write(id) != nil && t.record.Write(id).Dated
		}
		r.Wrote = append(r.Wrote, w)
		if old.signature == w.After && !w.Dated && stat.IsRegular() && stat.Links == 1 && stat.Modified != old.stat.Modified && (t.Restat() && !awaited || !t.declares(id) || !a.asked) {
			err = cmp.Or(err, a.setTime(id, time.Unix(0, old.stat.Modified)))
		}
		err = cmp.Or(err, a.noteUndeclaredRemade(id))
	}
	r.SortWrites()
	return err
}
