package ninja

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// recordHere turns what a task was seen to do into its record.
func (b *build) recordHere(t *task, o *local.Observation, formers map[disk.ID]former, run local.Run) (*state.Record, error) {
	b.files.Rescan()
	r := &state.Record{Command: b.hashCommand(t, false), Volatile: o.Unsure, Afresh: o.Unsure != "", Settings: o.Settings, Deps: b.spellDeps(run.Deps)}
	if t.lasting {
		r.Here = t.here
	}
	if t.Deps() == "" && t.Depfile() != "" {
		r.Deps = b.spellDeps(b.readDepfile(t))
	}
	r.Afresh = r.Afresh || t.record != nil && t.record.Afresh && t.record.Command == r.Command
	before := b.recordLooks(t, r, o, func(id disk.ID) bool {
		_, own := formers[id]
		return own || t.declares(id)
	})
	for id := range before {
		if len(b.makersOf(id)) > 0 && b.makers[id][0].Edge == nil && !disk.StatOf(b.aside[id]).IsDir() { // it has taken the place of a leftover, if only for a while
			delete(b.aside, id)
		}
	}
	for id := range formers {
		if before[id] != disk.Unknown {
			before[id] = disk.Absent
		}
	}
	for _, id := range t.outputs {
		if _, changed := before[id]; !changed {
			before[id] = disk.Absent
			if seen := o.Files[b.files.Path(id)]; seen != nil && seen.First.Exists() || o.Files == nil && !b.isScratch(id) {
				before[id] = b.files.Sign(id, disk.Bytes)
			}
		}
	}
	if t.Rspfile() != "" {
		rspfile := b.locate(t.Rspfile())
		r.Found = slices.DeleteFunc(r.Found, func(look state.Look) bool { return look.File == rspfile })
	}
	if run.Err == nil && b.lacksOutput(t) && (r.Volatile == "" || !b.statOf(t.name).Exists()) {
		r.Volatile = unwritten
	}
	return r, b.recordWrites(t, r, before, formers, run.Began)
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
	datesDirs := t.Edge != nil && t.job == nil && !onlyCompiles(o.Programs)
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
			if seen.Origin != "" && b.isUsers(b.files.Below(disk.Root, seen.Origin)) {
				before[id] = disk.Unknown // it is the only copy, and so never counts as made
			}
			continue
		case own(id):
			continue
		case !first.Exists():
			if parent := ids[b.files.Parent(id)]; parent == nil || !parent.Changed || parent.First.Exists() {
				r.Missed = append(r.Missed, id)
			}
			continue
		case made && (keepsTimes || b.isDated(id)) && !first.IsDir(), datesDirs && first.IsDir() && seen.Timed && b.hasOwnTime(id):
			look.Sight = disk.Dated
		case made, first.IsLink() && !seen.Timed && !seen.Opened && !seen.Changed: // only its target was used
			look.Sight = disk.Bytes
		case seen.Opened || seen.Changed:
			look.Sight = disk.Opened
		}
		if look.Signature = disk.Unknown; first == now {
			look.Signature = b.sign(t, id, look.Sight)
		}
		r.Found = append(r.Found, look)
	}
	return before
}

func (b *build) isUsers(id disk.ID) bool { return !b.isScratch(id) && len(b.makersOf(id)) == 0 }

// signListings must follow the commit, since a task's own files are no part of a listing. Nor are those that come and go in /tmp.
func (b *build) signListings(t *task, r *state.Record, o *local.Observation) {
	for path, seen := range o.Files {
		if id := b.files.Below(disk.Root, path); seen.Names != nil && (b.inProject(id) || !isShared(path)) && (r.Write(id) == nil || b.inProject(id) && b.files.Stat(id).IsDir()) {
			r.Found = append(r.Found, state.Look{File: id, Sight: disk.Listed, Signature: b.signNames(t, id, seen.Names)})
		}
	}
}

// recordWrites fills in what a task left. A file that came back equal gets its old time, wherever ninja can bear that.
func (b *build) recordWrites(t *task, r *state.Record, before map[disk.ID]disk.Signature, formers map[disk.ID]former, began time.Time) (err error) {
	for id, was := range before {
		w, stat := state.Write{File: id, Before: was, After: b.files.Sign(id, disk.Bytes)}, b.files.Stat(id)
		if w.Before == disk.Absent && w.After == disk.Absent && !t.declares(id) {
			continue
		}
		old := formers[id]
		if w.Dated = stat.IsRegular() && (stat.Modified < began.Add(-logs.ClockTick).UnixNano() || stat.Modified > time.Now().UnixNano()); old.stat == stat {
			w.Dated = t.record.Write(id) != nil && t.record.Write(id).Dated
		}
		r.Wrote = append(r.Wrote, w)
		if old.signature == w.After && !w.Dated && stat.IsRegular() && stat.Links == 1 && stat.Modified != old.stat.Modified && (t.Restat() || !t.declares(id)) {
			err = cmp.Or(err, b.setTime(id, time.Unix(0, old.stat.Modified)))
		}
	}
	return err
}
