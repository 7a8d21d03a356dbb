package ninja

// This file carries out the verdicts on an edge that does not go to the cluster.
//
// Invariant: a command on the user's disk runs as under ninja. It finds the files as they are, is stopped only by
// the user's signal, and is observed only if it is plain. Any other gets its record from a try just before.
// Only --redo has more commands observed: see redo.go.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/step"
)

// startHere starts as many of the tasks that wait for this machine as -j and their pools allow.
func (b *build) startHere(ctx context.Context) {
	b.forHere = slices.DeleteFunc(b.forHere, func(t *task) bool {
		switch depth := b.graph.Pools[t.Pool]; {
		case t.mayReturn && t.lessons < len(b.learnt):
			t.here, t.mayReturn = "", false
			b.releaseFollowers(t)
			b.release(t)
		case b.goingHere >= b.options.Jobs || depth > 0 && b.pools[t.Pool] >= depth ||
			t.Depfile() != "" && b.depfiles[b.locate(t.Depfile())] || b.wouldMeetViews(t):
			return false
		default:
			b.goHere(ctx, t)
		}
		return true
	})
}

func (b *build) goHere(ctx context.Context, t *task) {
	b.goingHere++
	isAction := t.facts.Action
	b.goingByKind[isAction]++
	b.pools[t.Pool]++
	depfile := b.locate(t.Depfile())
	b.depfiles[depfile] = true
	b.spawn(func() error {
		defer func() {
			b.releaseFollowers(t)
			b.pools[t.Pool]--
			delete(b.depfiles, depfile)
			b.goingHere--
			b.goingByKind[isAction]--
		}()
		if b.stopped() {
			return nil
		}
		return b.takeTurn(ctx, t)
	})
}

func (b *build) releaseFollowers(t *task) {
	for _, follower := range t.followers {
		b.release(follower)
	}
	t.followers = nil
}

// takeTurn returns once a task is done, has failed or has been released.
func (b *build) takeTurn(ctx context.Context, t *task) (err error) {
	var a *attempt
	defer func() { a.close() }()
	t.ranHere = false
	for f := t.facts; ; {
		switch verdict.Of(f) {
		case verdict.Try:
			b.explain(t, "is tried, since "+t.doubt.cause)
			if a, err = b.try(ctx, t); err != nil || b.stopped() {
				return err
			} else if a.result != nil && b.awaitMakers(t, a.record) {
				b.release(t)
				return nil
			}
			f.Trial = verdict.Equal // until it is compared
		case verdict.Run:
			edits := b.editsBefore(t, a)
			if ended, err := b.runHere(ctx, t, a); ended || err != nil {
				return err
			}
			f.Due, f.Redo, f.Action = false, false, t.record.Keeps
			if a == nil && !f.Action {
				t.doubt = b.doubtOf(t)
			} else {
				t.doubt = b.doubtOfLooks(t, t.record, false)
			}
			for _, edit := range edits {
				if edit == b.lookAt(edit.File, disk.Bytes) { // as after touch
					t.doubt.raise(doubt{level: verdict.Changed, cause: b.files.Path(edit.File) + " still has an edit"})
				}
			}
			f.Doubt = t.doubt.level
		default:
			b.finish(t)
			return nil
		}
		if a != nil && !f.Due && !f.Action {
			if redo, err := b.conclude(ctx, t, a, f); !redo || err != nil {
				return err
			} else if t.forced, f.Due, b.beyondNinja = true, true, true; t.Console() {
				b.release(t)
				return nil
			}
		}
	}
}

// editsBefore returns the edited outputs of a task whose attempt cannot be swapped in, and made other bytes.
func (b *build) editsBefore(t *task, a *attempt) (edits []state.Look) {
	if !a.isWhole() || a.obstacle == "" || t.doubt.level != verdict.Changed {
		return nil
	}
	for _, w := range b.differences(t, a) {
		if b.isEditedOutput(t, w.File) {
			edits = append(edits, b.lookAt(w.File, disk.Bytes))
		}
	}
	return edits
}

func (b *build) lineOf(t *task) string {
	if b.machine.KeepsLaunchers {
		return t.command()
	}
	return command.WithoutLaunchers(t.command())
}

// runHere runs a task on the user's disk, after the attempt a, if any. It reports whether that has ended the task's
// turn.
func (b *build) runHere(ctx context.Context, t *task, a *attempt) (ended bool, err error) {
	if t.facts.Action {
		if b.refuseConfigured(t) {
			return true, nil
		} else if err := b.checkAction(ctx, t); err != nil || t.phase == failed {
			return true, err
		}
	} else if err := b.keepEdits(t, t.outputs, nil); err != nil {
		return true, err
	}
	b.jobOf(t)
	if b.explain(t, "runs on this machine, since "+cmp.Or(t.here, "it is due")); t.Console() {
		b.show(t, ranHere, Event{})
	}
	line, w, endWatch := local.Command{Text: b.lineOf(t)}, new(watch), func() {}
	if b.mustWatch(t) {
		w, endWatch = b.watchEdge(t)
		line.Observation = &w.Observation
	}
	var seen *local.Observation // if the run itself gives the record
	if t.facts.Plain && !t.facts.Action {
		seen, line.Observation = &w.Observation, &w.Observation
	}
	var earlier []state.Look
	if seen == nil && (t.facts.Action || a != nil && (!a.isWhole() || a.obstacle != "")) {
		earlier = b.filesBefore(t)
	}
	old := slices.DeleteFunc(t.files(), func(id disk.ID) bool { return !b.made(t, id) })
	edits := slices.DeleteFunc(slices.Clone(t.outputs), func(id disk.ID) bool { return !b.isEditedOutput(t, id) })
	// After a kill, ninja must find this edge due, and none of those that it has waited for.
	if err := cmp.Or(b.logs.Checkpoint(), b.logs.Forget(t.outputNames()...)); err != nil {
		return true, err
	}
	before, stats := b.outputTimes(t), b.outputStats(t.Edge)
	var run local.Run
	b.await(func() { run = b.runner.RunEdge(b.interrupt, t.Edge, line) })
	b.report.Lap("here")
	b.files.Rescan()
	endWatch()
	if run.Err = cmp.Or(w.err, run.Err); w.Required && w.hindrance() != "" {
		run.Err = errors.New(w.hindrance()) // the command may have passed over the calls that were refused
	}
	if interrupt := b.interrupt.Err(); interrupt != nil || run.Interrupted() {
		run.Err = cmp.Or(interrupt, run.Err)
		b.setAside(writtenSince(stats))
	}
	if t.Console() { // it may have run ninja
		b.logged = nil
		if err := b.reopenLogs(); err != nil {
			return true, err
		}
	}
	t.ranHere, t.began, t.forced, t.turn = true, run.Began, false, max(t.turn, 1)
	var r *state.Record
	if seen != nil {
		r = b.recordRun(t, seen, run, old)
	} else {
		r = b.recordAfter(t, a, run, earlier)
	}
	if b.endsInNothing(t) && (run.Err == nil || t.facts.Action) {
		r, seen = b.recordAction(t, r), nil
	}
	switch {
	case run.Err != nil:
		r.Command = 0
	case (a == nil && !t.facts.Action || a.isWhole()) && b.missedEdit(t, r, run): // it stays due
		b.renew(t.AllOutputs()...)
	default:
		b.log(t, before, run, t.Restat())
	}
	if b.commit(t, r); seen != nil {
		b.signListings(t, r, seen)
	}
	if err := cmp.Or(b.logs.Checkpoint(), b.interrupt.Err(), ctx.Err()); err != nil {
		return true, err
	} else if w.Required && w.hindrance() != "" {
		b.refuseUnwatched(t, w.hindrance())
		return true, nil
	} else if run.Err != nil {
		return true, b.failHere(ctx, t, run, edits)
	}
	if w.Required {
		_ = os.Remove(b.owedFile(t)) // at worst one more run is watched
	}
	if a == nil {
		b.learnFrom(t)
	}
	b.show(t, ranHere, Event{Output: run.Output})
	t.turn = b.clock
	if waits, err := b.awaitDeps(t); waits || err != nil {
		b.release(t)
		return true, err
	}
	return false, nil
}

// failHere fails a task, unless it is plain and may have run too early. It takes the outputs that had been edited.
func (b *build) failHere(ctx context.Context, t *task, run local.Run, edits []disk.ID) error {
	if t.facts.Plain && t.commits < maxCommits && !t.Console() &&
		(b.awaitMakers(t, t.record) || b.missedWhatIsThere(t) || b.awaitSuspects(t, run.Output)) {
		t.forced = true
		b.release(t)
		return nil
	}
	cause := failureHere(t.Edge, run.Output, run.Err)
	culprits, err := b.findCulprits(ctx, t, edits)
	if culprits != nil {
		cause.Name, cause.Message = Stale, fmt.Sprintf("%s is out of date, since it fails on a file that a clean "+
			"build would not have there. Remove %s, and build again.", t.name, strings.Join(culprits, " and "))
		defer b.report.Note(cause.Message)
	}
	b.fail(t, cause, run.Output)
	return err
}

// findCulprits returns a failed task's edited outputs and the files of unknown origin that it has read, if it succeeds
// without those.
func (b *build) findCulprits(ctx context.Context, t *task, suspects []disk.ID) (names []string, _ error) {
	for _, look := range t.record.Found {
		if id := look.File; b.isScratch(id) && !t.declares(id) && !b.isKnown(id) &&
			!slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.Edge != nil }) {
			suspects = append(suspects, id)
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(suspects))) {
		if b.files.Stat(id).IsRegular() {
			names = append(names, b.files.Path(id))
		}
	}
	if names == nil || t.Console() || t.facts.Action {
		return nil, nil
	}
	result, _, err := b.enterView(ctx, b.viewJob(t, names), tryPatience)
	if result == nil {
		return nil, err
	}
	defer result.Close()
	if result.Err != nil {
		return nil, err
	}
	return names, err
}

func (b *build) missedWhatIsThere(t *task) bool {
	return slices.ContainsFunc(t.record.Missed, func(id disk.ID) bool {
		return b.inProject(id) && b.files.Stat(id).Exists()
	})
}

// awaitSuspects has a task that complains of an absent file wait, once, for all that might write it without declaring that.
func (b *build) awaitSuspects(t *task, output string) (waits bool) {
	if t.suspected || !slices.ContainsFunc(t.record.Missed, func(id disk.ID) bool {
		return b.inProject(id) && strings.Contains(output, b.files.Name(id))
	}) {
		return false
	}
	t.suspected = true
	suspects := slices.DeleteFunc(slices.Clone(b.tasks), func(other *task) bool {
		return other == t || other.phase == done || other.phase == failed || b.runsNothing(other) || other.Console() ||
			b.jobOf(other) != nil || b.dependsOn(other, t)
	})
	for _, suspect := range suspects {
		b.follow(t, suspect)
	}
	return len(suspects) > 0
}

func failureHere(edge *manifest.Edge, output string, err error) *step.Failure {
	message := fmt.Sprintf("%v, on this machine\n%s", err, output)
	return &step.Failure{Name: step.StepFailed, Step: edge.Name(), Message: message}
}
