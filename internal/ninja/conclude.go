package ninja

// This file carries out the verdict on an edge that has been tried: its doubt ends, its files are swapped, it is listed
// as unverified, or the build fails.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/step"
)

// The failures that only a ninja build has.
const (
	// Stale is that of an edge whose outputs may not be a clean build's, and which Quarry may not run or replace.
	Stale step.FailureName = "stale"
	// Unverified is that of an edge which cannot be checked, under Options.Strict.
	Unverified step.FailureName = "unverified"
)

// weigh fills in the facts about a task that has been tried, and returns the gravest reason for doubt with what judge
// does. Here alone it is decided whether a task that cannot be checked is stale or only unverified.
func (b *build) weigh(ctx context.Context, t *task, a *attempt, f *verdict.Facts) (
	d doubt, differing []*state.Write, why string, err error,
) {
	d, f.Shared = t.doubt, false
	compare := func() {
		if a.met.level >= verdict.Leftover || t.ranHere {
			d.raise(a.met)
		}
		if f.Doubt = d.level; f.Plain && a.run.Err != nil && t.record != nil && !t.ranHere {
			f.Doubt = verdict.Changed // a view lacks nothing that it needs, so it fails in a clean build too
		}
		differing, why = b.judge(t, a, f)
	}
	endsAs := func(v verdict.Verdict) bool {
		willing := *f
		willing.Redo = false
		return verdict.Of(willing) == v
	}
	if compare(); t.checking {
		return d, differing, why, nil
	}
	// Differences that would fail the build may mean nothing. Those of a clean run may mean that the view misleads.
	suspect := slices.DeleteFunc(slices.Clone(differing), func(w *state.Write) bool {
		last := t.record.Write(w.File)
		return f.Trial != verdict.Equal || !w.Varies || !t.declares(w.File) ||
			last != nil && last.Varies && t.record.Unverified == ""
	})
	if endsAs(verdict.Unverified) {
		reuse, err := b.doubtOfReuse(ctx, t, a, differing)
		if err != nil {
			return d, nil, "", err
		}
		d.raise(reuse)
		compare()
	}
	if len(suspect) > 0 || len(differing) > 0 && a.result != nil && endsAs(verdict.Stale) &&
		(f.Doubt < verdict.Changed || f.Trial == verdict.Impossible) {
		if err := cmp.Or(b.findNoisy(ctx, t, a, differing), b.findOverwritten(ctx, t, a, differing)); err != nil {
			return d, nil, "", err
		}
		if i := slices.IndexFunc(suspect, func(w *state.Write) bool { return !a.noisy[w.File] }); i >= 0 {
			a.obstacle = "it makes another " + b.files.Path(suspect[i].File) + " in a view than on the disk"
		}
		compare()
	}
	return d, differing, why, nil
}

// conclude ends the turn of a task that is not due, unless it reports that --redo has it run.
func (b *build) conclude(ctx context.Context, t *task, a *attempt, f verdict.Facts) (redo bool, err error) {
	d, differing, why, err := b.weigh(ctx, t, a, &f)
	if err != nil {
		return false, err
	} else if t.checking && len(differing) > 0 {
		message := fmt.Sprintf("%s is declared hermetic, but %s differs between the cluster and this machine",
			t.name, b.files.Path(differing[0].File))
		b.fail(t, &step.Failure{Name: step.Nondeterministic, Step: t.name, Message: message}, message)
		return false, nil
	}
	if t.ranHere {
		a.renamed = b.findRandomNames(t, a, differing)
	}
	switch verdict.Of(f) {
	case verdict.Run:
		return true, cmp.Or(b.oweWatches(t.Edge), b.swapOutEdits(t))
	case verdict.Stale:
		switch f.Trial {
		case verdict.Impossible:
			why = "It cannot be tried: " + why
		case verdict.Failed:
			why = "It fails when it is tried"
		default:
		}
		b.failStale(t, d, why, a.run.Output, differing...)
		return false, nil
	case verdict.Swap:
		if err := b.swap(t, a, differing); err != nil {
			return false, err
		}
		if b.passAgain = true; a.result != nil && !t.ranHere {
			b.show(t, ranHere, Event{Output: a.run.Output})
		}
	case verdict.Unverified:
		a.record.Unverified = why
		if f.Trial == verdict.Different {
			a.record.Unverified = "it makes another " + b.files.Path(differing[0].File) +
				" when it is tried, and that is among the sources"
		}
		b.keepSigns(t, a)
	default:
		if !t.ranHere {
			b.explain(t, "is as it should be")
		}
	}
	if b.adopt(t, a, differing); t.ranHere {
		b.learnFrom(t)
	}
	b.finish(t)
	return false, nil
}

// adopt commits an attempt's record, with the files that differed as they now are on the disk.
func (b *build) adopt(t *task, a *attempt, differing []*state.Write) {
	r := a.record
	r.Basis.At = time.Now().UnixNano()
	for _, w := range differing {
		made, now := w.After, b.files.Sign(w.File, disk.Bytes)
		if w.After = now; now != made && now != disk.Absent && !b.isUnedited(t, w.File) {
			w.Before = now // it is not the edge's
		}
	}
	if t.ranHere { // the run on the disk has changed what the command keeps for itself
		for i, look := range r.Found {
			if a.seenAt(b.files.Path(look.File)).Changed {
				r.Found[i] = b.lookAt(look.File, look.Sight)
			}
		}
	}
	r.Wrote = slices.DeleteFunc(r.Wrote, func(w state.Write) bool {
		return w.Before == disk.Absent && w.After == disk.Absent && !t.declares(w.File)
	})
	r.Wrote = append(r.Wrote, a.renamed...)
	r.SortWrites()
	for _, id := range t.files() { // a directory that it once made was in sight for the sake of another's file
		if w := t.record.Write(id); w != nil && t.creates(id) && a.seenAt(b.files.Path(id)).First.IsDir() &&
			r.Write(id) == nil {
			r.Wrote = append(r.Wrote, *w)
			r.SortWrites()
		}
	}
	if b.commit(t, r); a.seen != nil && r.Unverified == "" {
		b.signListings(t, r, a.seen)
	}
	for i, look := range r.Found {
		if look.Sight == disk.Listed && r.Unverified != "" {
			names, _ := disk.ReadNames(b.files.Path(look.File)) // its own look tells if it has gone
			r.Found[i].Signature = b.signNames(t, look.File, names)
		}
	}
}

// keepSigns makes the record of an edge that could not be checked. It has all that the edge is known to look at and to
// write, as that is now, so that a later change is noticed.
func (b *build) keepSigns(t *task, a *attempt) {
	r, old := a.record, cmp.Or(t.record, new(state.Record))
	if !a.isWhole() || a.obstacle != "" {
		tried := &state.Record{Wrote: r.Wrote}
		r.Wrote = slices.Clone(old.Wrote)
		for i, w := range r.Wrote {
			r.Wrote[i].Varies = w.Varies || tried.Write(w.File) != nil && tried.Write(w.File).Varies
			if !b.writeHolds(t, w) && b.isUnedited(t, w.File) {
				r.Wrote[i].After = b.files.Sign(w.File, disk.Bytes)
			}
		}
		b.addDeclared(t, r)
	}
	looks := slices.Concat(r.Found, old.Found)
	for _, name := range paths(slices.Concat(t.Inputs, t.Implicit)) {
		looks = append(looks, state.Look{File: b.files.Resolve(b.dir, name, true, nil)})
	}
	for id, seen := range b.identify(cmp.Or(a.seen, new(local.Observation))) {
		if seen.Names != nil && seen.First.IsDir() && !seen.Changed && b.inProject(id) && !b.isScratch(id) {
			looks = append(looks, state.Look{File: id, Sight: disk.Listed})
		}
	}
	r.Found = nil
	known := map[state.Look]bool{}
	for _, look := range looks {
		id := look.File
		if look.Signature = 0; known[look] || !b.files.Stat(id).Exists() || r.Write(id) != nil || b.isOld(t, id) {
			continue
		}
		if known[look] = true; look.Sight != disk.Listed { // that must follow the commit
			look = b.lookAt(id, look.Sight)
		}
		r.Found = append(r.Found, look)
	}
	missed := slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Missed, old.Missed))))
	r.Missed = slices.DeleteFunc(missed, func(id disk.ID) bool { return b.files.Stat(id).Exists() && !b.isOld(t, id) })
}

// failStale fails a task whose outputs may not be those of a clean build.
func (b *build) failStale(t *task, d doubt, why, output string, differing ...*state.Write) {
	advice := "With --redo, it is run"
	var reused []string // a run on the disk would find these again
	for _, w := range differing {
		if !b.files.Within(w.File, b.dir) && b.files.Stat(w.File).IsRegular() && t.creates(w.File) &&
			d.file != disk.Root {
			reused = append(reused, b.files.Path(w.File))
		}
	}
	switch {
	case d.file != disk.Root && b.isBookkeeping(d.file):
		advice = "Have it leave that out"
	case t.spoilt != disk.Root: // to run it again would only add to that
		advice = "Start a new build directory"
		for _, m := range b.makersOf(t.spoilt) {
			if b.dependsOn(t, m) && m.creates(t.spoilt) {
				names := slices.Compact([]string{b.files.Path(t.spoilt), b.files.Path(b.locate(m.name))})
				advice = "Remove " + strings.Join(names, " and ") + ", and build with --redo"
			}
		}
	case strings.HasSuffix(why, edited) && (d.file == disk.Root || !t.ranHere): // or else a run has not helped
		advice = "Remove that file, or build with --redo"
	case len(reused) > 0 && t.creates(d.file):
		advice = "Remove " + strings.Join(reused, " and ") + ", and build with --redo"
	case d.file != disk.Root:
		advice = "Remove " + b.files.Path(d.file) + ", and build with --redo"
	}
	message := fmt.Sprintf("%s is out of date, since %s. %s. %s.", t.name,
		cmp.Or(d.cause, "it made other files when it was tried"), why, advice)
	if output != "" {
		message += "\n" + output
	}
	b.refuse(t, &step.Failure{Name: Stale, Step: t.name, Message: message})
}

// refuse fails a task for which no command has failed.
func (b *build) refuse(t *task, cause *step.Failure) {
	t.phase, b.failures = failed, append(b.failures, failure{cause, t.Position})
	if b.report.Note(cause.Message); b.stopped() {
		b.stopRounds()
	}
}
