package ninja

// This file says what is known of a run on the user's disk that nobody watched.

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// missedEdit reports whether a source that ninja knows of was saved while a command ran that does not write it.
func (b *build) missedEdit(t *task, r *state.Record, run local.Run) bool {
	return slices.ContainsFunc(append(paths(slices.Concat(t.Inputs, t.Implicit)), run.Deps...), func(name string) bool {
		id := b.files.Resolve(b.dir, name, true, nil)
		saved := time.Unix(0, b.files.Stat(id).Modified)
		return saved.After(run.Began) && saved.Before(time.Now()) && r.Write(id) == nil && len(b.makersOf(id)) == 0 &&
			b.files.Stat(id).IsRegular() && b.files.Stat(id).Links == 1
	})
}

// recordAction keeps of an action's record only its changes to the files of other edges. All else that it writes is a
// source.
func (b *build) recordAction(t *task, r *state.Record) *state.Record {
	action := &state.Record{Keeps: true}
	for _, w := range r.Wrote {
		made := b.state.Generator.Write(w.File) != nil ||
			slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool { return m != t && m.creates(w.File) })
		if made && w.After == b.files.Sign(w.File, disk.Bytes) && w.After != disk.Absent {
			w.Before = disk.Unknown
			action.Wrote = append(action.Wrote, w)
		}
	}
	action.SortWrites()
	return action
}

// recordAfter returns what is known of a run that was not observed, before its attempt, if any, is compared with it.
func (b *build) recordAfter(t *task, a *attempt, run local.Run, earlier []state.Look) *state.Record {
	r := new(state.Record)
	if t.record != nil && !t.record.Keeps {
		*r = *t.record
	} else if t.record != nil {
		r.Wrote = t.record.Wrote
	}
	isRecent := func(id disk.ID) bool { return b.files.Stat(id).Changed >= run.Began.Add(-logs.ClockTick).UnixNano() }
	writes := map[disk.ID]state.Write{}
	for _, w := range r.Wrote {
		// The run may have written its files again. One that it did not is as it was, or has been edited.
		if isRecent(w.File) && (!a.isWhole() || t.declares(w.File)) || !b.files.Stat(w.File).Exists() {
			if now := b.files.Sign(w.File, disk.Bytes); now != w.After {
				w.After, r.Command = now, 0
			}
		}
		writes[w.File] = w
	}
	for _, look := range earlier {
		if now := b.files.Sign(look.File, disk.Bytes); now != look.Signature {
			writes[look.File] = state.Write{File: look.File, Before: look.Signature, After: now}
		}
	}
	if a != nil {
		r.Command, r.Missed = 0, nil
		if r.Found = b.looksAfterRun(t, r.Found); a.isWhole() {
			r.Found = nil
		}
		for _, w := range a.record.Wrote {
			if w.Varies = writes[w.File].Varies; isRecent(w.File) {
				w.After = b.files.Sign(w.File, disk.Bytes)
			}
			if w.After == b.files.Sign(w.File, disk.Bytes) || w.After == disk.Absent && t.declares(w.File) {
				writes[w.File] = w // any other may be an edit
			}
		}
	}
	r.Wrote = nil
	for _, w := range writes {
		r.Wrote = append(r.Wrote, w)
	}
	b.addDeclared(t, r)
	return r
}

// looksAfterRun returns the earlier looks that a run which nobody saw may have taken again.
func (b *build) looksAfterRun(t *task, earlier []state.Look) (looks []state.Look) {
	for _, look := range earlier {
		if id := look.File; b.isGone(id) && b.isOld(t, id) {
			looks = append(looks, look)
		} else if look.Sight == disk.Bytes && b.isSource(id) && b.files.Stat(id).IsRegular() {
			looks = append(looks, b.lookAt(id, disk.Bytes))
		}
	}
	return looks
}

// filesBefore returns the files of the generator and of the edges that t needs, which a command that nobody sees may
// change, as by signing them.
func (b *build) filesBefore(t *task) (files []state.Look) {
	for _, w := range cmp.Or(b.state.Generator, new(state.Record)).Wrote {
		if b.files.Stat(w.File).IsRegular() && b.isConfigured(w.File) {
			files = append(files, b.lookAt(w.File, disk.Bytes))
		}
	}
	for _, m := range b.tasks {
		for i := 0; m.record != nil && b.dependsOn(t, m) && i < len(m.record.Wrote); i++ {
			if look := b.lookAt(m.record.Wrote[i].File, disk.Bytes); look.Signature != disk.Absent {
				files = append(files, look)
			}
		}
	}
	return files
}
