package ninja

// This file tries an edge in a view that lacks the old files, and compares what it makes with what is on the disk.

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

// tryPatience bounds a try, as the default timeout does a step.
const tryPatience = time.Hour

// An attempt is a run of an edge away from the user's disk: in a view, or on the cluster.
type attempt struct {
	record *state.Record      // what it looked at, and what it left
	staged map[disk.ID]string // where each of those files is
	run    local.Run
	// obstacle says why it tells nothing about a clean build, or is "".
	obstacle string
	// met is about the old files that it would have met on the disk.
	met doubt

	// noisy has the files that came out otherwise in a second try, if there was one.
	noisy       map[disk.ID]bool
	overwritten bool // see findOverwritten
	// similar has those of them that differ from the user's only in words which did so too.
	similar map[disk.ID]bool
	// alike has the files that differ from the user's only in the times of access that they store.
	alike   map[disk.ID]bool
	renamed []state.Write // see findRandomNames
	job     view.Job

	seen   *local.Observation // nil on the cluster
	result *view.Result       // nil there too, and if the view stopped it
}

func (a *attempt) close() {
	if a != nil && a.result != nil {
		_ = a.result.Close() // the next build sweeps it up
	}
}

// isWhole reports whether its record has all that the command writes.
func (a *attempt) isWhole() bool { return a != nil && a.staged != nil && a.run.Err == nil }

// try returns an error only if it is interrupted.
func (b *build) try(ctx context.Context, t *task) (*attempt, error) {
	var own []string // that it writes over, although no record has them
	var bytecode []string
	modes := map[string]uint32{}
	for wide := t.record != nil && t.record.Wide; ; {
		job := b.viewJob(t, slices.Concat(b.oldFiles(t, wide), own, bytecode))
		job.Modes, job.Console = modes, t.Console()
		a, err := b.tryJob(ctx, t, job)
		if err != nil {
			return nil, err
		}
		if kept := b.keptModes(a); !wide && b.sawOld(t, a.seen) {
			wide = true
		} else if own == nil && kept != nil {
			own = kept
		} else if old := b.oldBytecode(a); len(old) > 0 {
			bytecode = append(bytecode, old...)
		} else if !b.addFreshModes(t, a, modes) {
			b.doubtBytecode(a, bytecode)
			a.record.Wide = wide
			return a, nil
		}
		a.close()
	}
}

// keptModes returns the files that an attempt has written over, and that may have kept the modes of the old ones.
func (b *build) keptModes(a *attempt) (names []string) {
	for _, w := range a.record.Wrote {
		name := b.files.Path(w.File)
		if seen := a.seenAt(name); w.Before == disk.Absent && seen.First.IsRegular() && !seen.Removed &&
			!b.hasNewMode(seen.First) {
			names = append(names, name)
		}
	}
	return names
}

// addFreshModes finds the directories that a script asked about, and that ninja made for outputs under another umask.
func (b *build) addFreshModes(t *task, a *attempt, modes map[string]uint32) (added bool) {
	if b.isPlain(t) || b.machine.Objection != nil { // such as a default ACL, which overrides the umask
		return false
	}
	for id, seen := range b.identify(a.seen) {
		fresh := seen.First.Mode&0o7000 | 0o777&^b.surroundings.umask
		if !seen.Timed || seen.Changed || !seen.First.IsDir() || seen.First.Mode&0o7777 == fresh ||
			!b.parents[id] || !b.isScratch(id) || b.mayBeGenerated(id) {
			continue
		}
		name := b.files.Path(id)
		if modes[name] == 0 && !slices.ContainsFunc(b.tasks, func(m *task) bool {
			return m.declares(id) || m.record != nil && b.dependsOn(t, m) &&
				(m.record.Unverified != "" || slices.Contains(m.record.Dirs, name))
		}) {
			modes[name], added = fresh, true
		}
	}
	return added
}

// findOldLink says why the count of a file's links that a command asked for is not a clean build's, or is "".
func (b *build) findOldLink(t *task, a *attempt) string {
	for name, seen := range a.seen.Files {
		if !seen.Timed || seen.Opened || seen.Changed || !seen.First.IsRegular() || seen.First.Links < 2 ||
			!b.inProject(b.files.Below(disk.Root, name)) {
			continue
		}
		for id := range b.makers {
			if b.files.Stat(id).Inode == seen.First.Inode && b.isOld(t, id) {
				return "it asks about " + name + ", which has the old name " + b.files.Path(id) + " too"
			}
		}
	}
	return ""
}

// sawOld reports whether a command found an old file, or its name.
func (b *build) sawOld(t *task, o *local.Observation) bool {
	for id, seen := range b.identify(o) {
		isOld := func(name string) bool { return b.isOld(t, b.files.Child(id, name)) }
		if seen.First.Exists() && b.isOld(t, id) || slices.ContainsFunc(seen.Names, isOld) {
			return true
		}
	}
	return false
}

func (b *build) viewJob(edge *task, hidden []string) view.Job {
	job := view.Job{
		Dir: b.runner.Dir, Text: b.lineOf(edge), Scratch: b.newScratch(), Hide: hidden,
		Writable: slices.Concat([]string{b.layout.Checkout}, b.layout.Mounts, b.layout.Repositories), Files: map[string]string{},
	}
	for _, name := range append(edge.outputNames(), edge.Depfile(), edge.Rspfile()) {
		if name != "" {
			job.Mkdirs = append(job.Mkdirs, path.Dir(b.runner.Path(name)))
		}
	}
	if edge.Rspfile() != "" {
		job.Files[b.runner.Path(edge.Rspfile())] = edge.RspfileContent()
	}
	return job
}

// enterView returns a Result, an Obstacle or the error of ctx.
func (b *build) enterView(ctx context.Context, job view.Job, patience time.Duration) (
	result *view.Result, obstacle *view.Obstacle, err error,
) {
	bounded, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	b.await(func() { result, err = view.Try(bounded, job) })
	b.files.Rescan()
	if obstacle, _ = errors.AsType[*view.Obstacle](err); err != nil && obstacle == nil {
		obstacle = &view.Obstacle{Reason: "it takes over " + patience.String(), Observation: new(local.Observation)}
	}
	return result, obstacle, ctx.Err()
}

func (b *build) tryJob(ctx context.Context, t *task, job view.Job) (*attempt, error) {
	began, hidden := time.Now(), job.Hide
	result, obstacle, err := b.enterView(ctx, job, tryPatience)
	b.report.Lap("view")
	a := &attempt{result: result, job: job}
	switch {
	case err != nil:
		a.close()
		return nil, err
	case obstacle != nil:
		a.obstacle, a.seen = obstacle.Reason, obstacle.Observation
		a.record = b.newRecord(t, a.seen)
	default:
		a.seen, a.run = result.Observation, local.Run{Err: result.Err, Output: result.Output}
		if t.Deps() != "" && t.Depfile() != "" {
			a.run.Deps = readDepfile(result.Locate(b.files.Path(b.locate(t.Depfile())))).Inputs
		}
		a.run.CutIncludes(t.Edge)
		a.record = b.newRecord(t, a.seen)
		b.recordStaged(t, a, began)
	}
	for id, seen := range b.identify(a.seen) {
		if seen.Changed && b.parents[id] {
			a.record.Dirs = append(a.record.Dirs, b.files.Path(id))
		} else if job.Modes[b.files.Path(id)] != 0 && seen.First.IsDir() {
			seen.First.Mode = b.files.Stat(id).Mode // the record is of the disk
		}
	}
	b.recordLooks(t, a.record, a.seen)
	a.met, a.record.Basis = b.hiddenFrom(t, a, hidden), b.basisOf(t, a)
	for dir := range job.Modes {
		a.met.raise(b.usesOld(verdict.Slight, b.files.Below(disk.Root, dir)))
	}
	b.addDropped(t, a, hidden)
	listed := *a.record
	b.signListings(t, &listed, a.seen)
	a.obstacle = cmp.Or(a.obstacle, b.findSpoilt(t, &listed), b.findOldLink(t, a))
	return a, nil
}

// recordStaged fills in what a command has left in its view.
func (b *build) recordStaged(t *task, a *attempt, began time.Time) {
	a.staged = map[disk.ID]string{}
	names, staging := slices.Concat(a.result.Written, a.result.Removed), disk.New()
	for _, id := range t.outputs {
		names = append(names, b.files.Path(id))
	}
	for _, name := range names {
		id, seen, at := b.files.Below(disk.Root, name), a.seen.Files[name], a.result.Locate(name)
		if _, known := a.staged[id]; known || !b.isProduct(t, id) || seen == nil && b.parents[id] && !t.declares(id) {
			continue
		}
		var found, left disk.Stat
		signature, before := disk.Absent, disk.Absent
		if at != "" {
			file := staging.Resolve(disk.Root, at, false, nil)
			left, signature = staging.Stat(file), staging.Sign(file, disk.Bytes)
		}
		if seen != nil && seen.First.Exists() || at == name {
			found, before = b.files.Stat(id), b.files.Sign(id, disk.Bytes)
		}
		copied := seen != nil && !seen.Changed && found.IsRegular() && at != name // a view does that for a hard link
		if copied && signature == before && !t.declares(id) {
			continue
		} else if copied && signature != before ||
			seen != nil && seen.Changed && !seen.Removed && found.IsRegular() && found.Links > 1 && left.Exists() {
			a.obstacle = "it writes " + name + ", which has another name too"
		}
		w := b.newWrite(t, id, seen, before)
		if at == name || at == "" {
			w.Before = before
		}
		endWrite(&w, found, left, signature, began)
		a.staged[id], a.record.Wrote = at, append(a.record.Wrote, w)
	}
	a.record.SortWrites()
}

// addDropped makes it a difference that an output which is a directory holds an old file that the command has not made.
// If it writes none of its declared outputs, the directories that it makes stand for them.
func (b *build) addDropped(t *task, a *attempt, hidden []string) {
	outputs := t.outputs
	if !slices.ContainsFunc(outputs, func(id disk.ID) bool { return a.staged[id] != "" }) {
		outputs = slices.DeleteFunc(t.files(), func(id disk.ID) bool {
			return !b.isScratch(id) || !b.files.Stat(id).IsDir() || !t.creates(id)
		})
	}
	for _, name := range hidden {
		id := b.files.Below(disk.Root, name)
		if _, written := a.staged[id]; a.isWhole() && !written && (t.creates(id) || b.isGone(id)) &&
			slices.ContainsFunc(outputs, func(dir disk.ID) bool { return b.files.Within(id, dir) }) {
			a.staged[id], a.record.Wrote = "", append(a.record.Wrote, state.Write{File: id})
			a.met.raise(b.usesOld(verdict.Slight, id))
		}
	}
	a.record.SortWrites()
}

// hiddenFrom returns the gravest use that a command would have made of the hidden files. To write over one is none,
// unless some of its bytes or its mode would have stayed.
func (b *build) hiddenFrom(t *task, a *attempt, hidden []string) (met doubt) {
	for _, name := range hidden {
		id, seen := b.files.Below(disk.Root, name), a.seen.Files[name]
		old, level := b.files.Stat(id), verdict.Slight
		used := seen != nil && (seen.Asked || !seen.Changed || seen.Removed || !seen.Replaced && old.Size > 0 ||
			old.Mode != disk.StatOf(a.staged[id]).Mode)
		if used && !seen.Changed && !t.creates(id) {
			level = verdict.Leftover
		} else if !used && a.seenAt(path.Dir(name)).Names == nil {
			continue
		}
		if met.raise(b.usesOld(level, id)); met.level == verdict.Slight && t.declares(met.file) && used {
			met = b.usesOld(level, id) // the likelier cause
		}
	}
	return met
}

// differences returns the writes of an attempt that the disk does not have. A file that another edge has changed since
// t wrote it counts as t left it.
func (b *build) differences(t *task, a *attempt) (differing []*state.Write) {
	for i := range a.record.Wrote {
		w, stat := &a.record.Wrote[i], b.files.Stat(a.record.Wrote[i].File)
		now, last := b.files.Sign(w.File, disk.Bytes), t.record.Write(w.File)
		redated := w.Dated && a.staged[w.File] != "" && disk.StatOf(a.staged[w.File]).Modified != stat.Modified
		changedSince := now != w.After && last != nil && last.After == w.After && b.writeHolds(t, *last)
		// An edge may declare what a later one writes, as CMake's ExternalProject does.
		unwritten := w.After == disk.Absent && t.declares(w.File) && (last == nil || last.After == disk.Absent ||
			slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool { return m != t && m.leaves(w.File) }))
		if (now != w.After || redated) && !changedSince && !unwritten {
			differing = append(differing, w)
		}
	}
	return differing
}

// judge compares an attempt with the disk, and fills in the facts. It says why the trial is not Equal or Swappable.
func (b *build) judge(t *task, a *attempt, f *verdict.Facts) (differing []*state.Write, why string) {
	if f.Trial = verdict.Impossible; a.obstacle != "" {
		return nil, a.obstacle
	} else if a.run.Err != nil {
		f.Trial = verdict.Failed
		return nil, "it fails when it is tried"
	}
	// With no old file in its way, the run on the disk was a clean one too.
	clean := t.ranHere && a.met.level == verdict.None
	differing, f.OnlySources = b.differences(t, a), true
	if clean && b.wasOvertaken(a) { // its record will not hold, and the differences prove nothing
		f.Trial = verdict.Equal
		return differing, ""
	}
	solid := false // an output differs that is the same in every clean build
	for _, w := range differing {
		last := t.record.Write(w.File)
		w.Varies = clean || a.noisy[w.File] || last != nil && last.Varies
		solid = solid || !w.Varies && t.declares(w.File)
	}
	for _, w := range differing {
		id, seen := w.File, a.seenAt(b.files.Path(w.File))
		switch {
		case w.Varies && !solid && (!a.noisy[id] || f.Doubt < verdict.Changed && !b.isEditedOutput(t, id)):
			// If no two tries differ, the view itself may be the cause. If they do, either is as right as a clean
			// build.
			why = b.files.Path(id) + " differs from run to run"
		case w.Before != disk.Absent && !t.ranHere && !b.isMadeFor(t, id) && (!seen.Replaced || seen.Consulted):
			why = "it would change " + b.files.Path(id) + " again"
		}
		f.OnlySources = f.OnlySources && !t.declares(id) && !b.isScratch(id) &&
			(!b.files.Within(id, b.dir) || w.Before != disk.Absent)
	}
	if clean || !slices.ContainsFunc(differing, func(w *state.Write) bool { return !a.alike[w.File] }) {
		f.Trial, why = verdict.Equal, ""
	} else if why == "" && b.mayBeChangedLater(t, a, differing) {
		why = "it needs " + b.files.Path(differing[0].File) + " as it was before an edge changed it"
	} else if why == "" {
		why = b.hindrance(t, a, differing)
		f.Trial, f.Swappable = verdict.Different, why == ""
	}
	return differing, why
}

// mayBeChangedLater reports whether only undeclared files differ, which t is not known to make otherwise than before,
// and a script after t has run and left no record.
func (b *build) mayBeChangedLater(t *task, a *attempt, differing []*state.Write) bool {
	return !slices.ContainsFunc(differing, func(w *state.Write) bool {
		last := t.record.Write(w.File)
		return t.declares(w.File) || !b.files.Stat(w.File).Exists() || b.isUnedited(t, w.File) ||
			last != nil && last.Before == disk.Absent && last.After != w.After
	}) && (a.overwritten || slices.ContainsFunc(b.tasks, func(m *task) bool {
		return b.ranUnseen(m) && b.dependsOn(m, t)
	}))
}

// findOverwritten tries the scripts after t that a kill may have cut short, and so left due. One may have changed the
// files that differ. That does no harm if it writes them afresh.
func (b *build) findOverwritten(ctx context.Context, t *task, a *attempt, differing []*state.Write) error {
	for _, m := range b.tasks {
		if !b.logs.Has(m.name) || m.Phony || b.isPlain(m) || !b.dependsOn(m, t) {
			continue
		}
		// A kill of ninja leaves no sign in its log.
		if !b.logs.Started(m.name).IsZero() && (m.record.Write(differing[0].File) == nil || !b.isDue(m)) {
			continue
		}
		tried, err := b.try(ctx, m)
		if err != nil {
			return err
		}
		a.overwritten = a.overwritten || tried.isWhole() && !slices.ContainsFunc(differing, func(w *state.Write) bool {
			seen := tried.seenAt(b.files.Path(w.File))
			return !seen.Replaced || seen.Consulted
		})
		tried.close()
	}
	return nil
}

// wasOvertaken reports whether something that an attempt read or missed in the project has changed since.
func (b *build) wasOvertaken(a *attempt) bool {
	return slices.ContainsFunc(a.record.Found, func(look state.Look) bool {
		return look.Sight == disk.Bytes && look != b.lookAt(look.File, disk.Bytes) && !b.isSurroundings(look.File)
	}) || slices.ContainsFunc(a.record.Missed, func(id disk.ID) bool {
		return b.inProject(id) && b.files.Stat(id).Exists() && !b.isSurroundings(id)
	})
}

func (a *attempt) seenAt(name string) *local.Seen {
	if a.seen == nil || a.seen.Files[name] == nil {
		return new(local.Seen)
	}
	return a.seen.Files[name]
}
