package ninja

// An edge's undeclared file among the sources stays in place when the edge runs. One that reads it and then writes it afresh
// may only have compared, as configure_file does, or may have built on the old bytes. Runs that are undone tell which.
// They also tell whether the files that it has left alone, as a nested make does, are still those of a clean build.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// claimReread takes for the task's own, until judgeReread has decided, the files of an earlier run that it has read and written anew.
func (a *attempt) claimReread(before map[disk.ID]disk.Signature, unsure map[disk.ID]bool) {
	for id, was := range before {
		seen, old := a.seen.Files[a.files.Path(id)], a.formers[id]
		if a.task.action || a.task.Console() || a.task.declares(id) || !old.stays && !a.leftByTask[id] || was == disk.Unknown ||
			seen == nil || !seen.Replaced || !seen.Consulted || !seen.First.IsRegular() || !a.files.Stat(id).IsRegular() || seen.Before == a.files.Sign(id, disk.Bytes) {
			continue
		}
		a.reread[id], before[id], unsure[id] = seen.Before, disk.Absent, was != disk.Absent
	}
}

// judgeReread follows the commit. A file that the task builds on is in doubt, and one that it cannot be shown to make is a source that it has altered.
func (a *attempt) judgeReread(ctx context.Context, mayProbe bool) (err error) {
	t, ids := a.task, slices.Sorted(maps.Keys(a.reread))
	if len(ids) == 0 {
		return nil
	}
	t.probing = true
	defer func() { t.probing = false }()
	var without, with, again map[disk.ID]disk.Signature
	isOwn := func(id disk.ID) bool { return without[id] == t.record.Write(id).After }
	if mayProbe && !t.isHeld() {
		a.explain(t, "is tried without the files that it has read and written again")
		without, err = a.probe(ctx, t, ids, true, nil)
	}
	// The clock may have made a difference. It has not, if a run with the files differs from two equal ones around it.
	if err == nil && without != nil && slices.ContainsFunc(ids, func(id disk.ID) bool { return !isOwn(id) }) {
		if with, err = a.probe(ctx, t, ids, false, nil); err == nil && with != nil {
			again, err = a.probe(ctx, t, ids, true, nil)
		}
	}
	for _, id := range ids {
		switch w := t.record.Write(id); {
		case isOwn(id):
			w.Unsure = false
		case again != nil && without[id] != disk.Absent && without[id] == again[id] && without[id] != with[id]:
			w.Before, w.Unsure = a.reread[id], false
			a.redoubt(id)
		case w.Unsure:
			w.Before, w.Unsure = a.reread[id], false
			a.judgeWrites(t, t.record, func(other state.Write) bool { return other.File == id && a.sources[id] })
			a.adoptWrites(t, t.record)
		}
	}
	a.state.Changed = true
	return err
}

// judgeReused follows the commit. A file that the task has reused is in doubt if it writes other bytes there when it starts from nothing.
// An unproven one is, unless it writes the same.
func (a *attempt) judgeReused(ctx context.Context, mayProbe bool) (err error) {
	t, r := a.task, a.task.record
	var first, second map[disk.ID]disk.Signature
	differs := func(id disk.ID) bool { return first[id] != disk.Absent && first[id] != r.Write(id).After }
	if mayProbe && len(a.reused)+len(a.unproven) > 0 && a.outdated && a.mayBeTried() {
		ids := slices.DeleteFunc(slices.Sorted(maps.Keys(a.formers)), func(id disk.ID) bool {
			return !a.formers[id].stays || a.files.Stat(id).IsDir() || !a.made(t, id) || a.originOf(t, id) != built && !t.declares(id) && !slices.Contains(a.unproven, id)
		})
		t.probing, a.state.Changed = true, true
		a.explain(t, "is tried without the files that it has kept among the sources")
		if first, err = a.probe(ctx, t, ids, true, ids); err == nil && slices.ContainsFunc(a.reused, differs) {
			a.await(func() { time.Sleep(time.Second) }) // so that a file with the time in it differs again
			second, err = a.probe(ctx, t, ids, true, ids)
		}
		if t.probing = false; err != nil {
			r.Command = 0
		}
	}
	stale := slices.Concat(
		slices.DeleteFunc(a.reused, func(id disk.ID) bool { return !differs(id) || second[id] != first[id] }),
		slices.DeleteFunc(a.unproven, func(id disk.ID) bool { return first[id] == r.Write(id).After }))
	for _, id := range stale {
		r.Found = append(r.Found, state.Look{File: id, Signature: a.files.Sign(id, disk.Bytes)})
		a.disown(t, id)
		a.redoubt(id)
	}
	return err
}

// mayBeTried leaves out a task that uses the network, since it may fetch something else. So it does one that shares a file with another edge,
// or that has a cache in the project, such as a nested ninja's log: a try would leave their work out of date.
func (a *attempt) mayBeTried() bool {
	t, r := a.task, a.task.record
	return !a.plain && !t.isHeld() && !t.Console() && (r.Volatile == "" || r.Volatile == unwritten) && !a.metWrittenCache() &&
		!slices.ContainsFunc(r.Wrote, func(w state.Write) bool {
			return !a.files.Stat(w.File).IsDir() && a.inProject(w.File) && len(a.makersOf(w.File)) > 1
		})
}

// metWrittenCache reports whether the command has met a cache in the project that a try could change for good: a nested ninja's log, or one that it has written.
func (a *attempt) metWrittenCache() bool {
	for name, seen := range a.seen.Files {
		id := a.files.Below(disk.Root, name)
		if a.inProject(id) && a.files.Stat(id).IsRegular() && a.isCache(id) && !a.isInGit(id) && (seen.Changed || slices.Contains(bookkeeping, a.files.Name(id))) {
			return true
		}
	}
	return false
}

// probe runs a task's command under guard, and undoes that. It returns what the files then held, or nil if the command failed.
// The editable files are those that ninja would not have touched, so the user may save them meanwhile.
func (b *build) probe(ctx context.Context, t *task, ids []disk.ID, without bool, editable []disk.ID) (left map[disk.ID]disk.Signature, _ error) {
	defer b.unhide(func(id disk.ID) bool { return slices.Contains(ids, id) })
	for _, id := range ids {
		if !without {
			break
		} else if _, err := b.take(id, setAside, justWritten); err != nil {
			return nil, err
		}
	}
	a := b.newAttempt(t, false)
	a.asked, a.probed = false, ids
	run, err := a.run(ctx, true)
	if err == nil && run.Err == nil && a.seen.Barred == "" {
		left = map[disk.ID]disk.Signature{}
		for _, id := range ids {
			left[id] = b.files.Sign(id, disk.Bytes)
		}
	}
	return left, cmp.Or(errors.Join(err, b.displaceChanged(t, editable), a.undo()), ctx.Err())
}

// displaceChanged keeps a copy of each file among the sources that is not as t's record has it.
func (b *build) displaceChanged(t *task, ids []disk.ID) (err error) {
	for _, id := range ids {
		if w := t.record.Write(id); w == nil || b.isScratch(id) || !b.files.Stat(id).IsRegular() || b.files.Sign(id, disk.Bytes) == w.After {
			continue
		}
		in, failure := b.take(id, copied, justWritten)
		if failure == nil {
			b.noteDisplaced()
			failure = b.displace(in)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// keepPossibleEdits precedes the undo of a rerun. The user may have saved one of the task's files since the command wrote it.
func (a *attempt) keepPossibleEdits() error {
	if a.task.record == nil {
		return nil
	}
	a.files.Rescan()
	written := slices.Concat(slices.Collect(maps.Keys(a.changed)), slices.Collect(maps.Keys(a.fresh)))
	slices.Sort(written)
	return a.displaceChanged(a.task, slices.DeleteFunc(slices.Compact(written), func(id disk.ID) bool { return !a.isUndone(id) || a.task.declares(id) }))
}
