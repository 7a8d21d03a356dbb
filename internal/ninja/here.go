package ninja

// This file carries out the verdicts on an edge that does not go to the cluster.
//
// Invariant: a command on the user's disk runs as under ninja. It finds the files as they are, is never stopped or
// undone, and is observed only if it is plain. Any other gets its record from a try just before.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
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
			t.Depfile() != "" && b.depfiles[b.locate(t.Depfile())]:
			return false
		default:
			b.goHere(ctx, t)
		}
		return true
	})
}

func (b *build) goHere(ctx context.Context, t *task) {
	b.goingHere++
	b.pools[t.Pool]++
	depfile := b.locate(t.Depfile())
	b.depfiles[depfile] = true
	b.spawn(func() error {
		defer func() {
			b.releaseFollowers(t)
			b.pools[t.Pool]--
			delete(b.depfiles, depfile)
			b.goingHere--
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
			if ended, err := b.runHere(ctx, t, a); ended || err != nil {
				return err
			}
			f.Due, f.Redo, f.Action = false, false, t.record.Keeps
			if a == nil && !f.Action {
				t.doubt = b.doubtOf(t)
			} else {
				t.doubt = b.doubtOfLooks(t, t.record, false)
			}
			f.Doubt = t.doubt.level
		default:
			b.finish(t)
			return nil
		}
		if a != nil && !f.Due && !f.Action {
			if redo, err := b.conclude(ctx, t, a, f); !redo || err != nil {
				return err
			} else if t.forced, f.Due = true, true; t.Console() {
				b.release(t)
				return nil
			}
		}
	}
}

func (b *build) lineOf(t *task) string {
	if b.machine.KeepsLaunchers {
		return t.command()
	}
	return command.WithoutLaunchers(t.command())
}

// runHere runs a task on the user's disk, after the attempt a, if any. It reports whether that has ended the task's turn.
func (b *build) runHere(ctx context.Context, t *task, a *attempt) (ended bool, err error) {
	if t.facts.Action {
		if err := b.checkAction(ctx, t); err != nil || t.phase == failed {
			return true, err
		}
	}
	b.jobOf(t)
	if b.explain(t, "runs on this machine, since "+cmp.Or(t.here, "it is due")); t.Console() {
		b.show(t, ranHere, Event{})
	}
	line := local.Command{Text: b.lineOf(t)}
	if t.facts.Plain && !t.facts.Action {
		line.Observation = new(local.Observation)
	}
	var earlier []state.Look
	if line.Observation == nil && (t.facts.Action || a != nil && (!a.isWhole() || a.obstacle != "")) {
		earlier = b.filesBefore(t)
	}
	old := slices.DeleteFunc(t.files(), func(id disk.ID) bool { return !b.made(t, id) })
	// After a kill, ninja must find this edge due, and none of those that it has waited for.
	if err := cmp.Or(b.logs.Checkpoint(), b.logs.Forget(t.outputNames()...)); err != nil {
		return true, err
	}
	before := b.outputTimes(t)
	var run local.Run
	b.await(func() { run = b.runner.RunEdge(ctx, t.Edge, line) })
	b.report.Lap("here")
	b.files.Rescan()
	if t.Console() { // it may have run ninja
		if err := b.reopenLogs(); err != nil {
			return true, err
		}
	}
	t.ranHere, t.forced, t.turn = true, false, max(t.turn, 1)
	var r *state.Record
	if line.Observation != nil {
		r = b.recordRun(t, line.Observation, run, old)
	} else {
		r = b.recordAfter(t, a, run, earlier)
	}
	if run.Err = cmp.Or(run.Err, ctx.Err()); b.endsInNothing(t) && (run.Err == nil || t.facts.Action) {
		r, line.Observation = b.recordAction(t, r), nil
	}
	switch {
	case run.Err != nil:
		r.Command = 0
	case (a == nil && !t.facts.Action || a.isWhole()) && b.missedEdit(t, r, run): // it stays due
		b.renew(t.AllOutputs()...)
	default:
		b.log(t, before, run)
	}
	if b.commit(t, r); line.Observation != nil {
		b.signListings(t, r, line.Observation)
	}
	if err := cmp.Or(b.logs.Checkpoint(), ctx.Err()); err != nil {
		return true, err
	} else if run.Err != nil {
		b.failHere(t, run)
		return true, nil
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

// missedEdit reports whether a source that ninja knows of was saved while a command ran that does not write it.
func (b *build) missedEdit(t *task, r *state.Record, run local.Run) bool {
	return slices.ContainsFunc(append(paths(slices.Concat(t.Inputs, t.Implicit)), run.Deps...), func(name string) bool {
		id := b.files.Resolve(b.dir, name, true, nil)
		saved := time.Unix(0, b.files.Stat(id).Modified)
		return saved.After(run.Began) && saved.Before(time.Now()) && r.Write(id) == nil && len(b.makersOf(id)) == 0 &&
			b.files.Stat(id).IsRegular() && b.files.Stat(id).Links == 1
	})
}

// recordAction keeps of an action's record only its changes to the files of other edges. All else that it writes is a source.
func (b *build) recordAction(t *task, r *state.Record) *state.Record {
	action := &state.Record{Keeps: true}
	for _, w := range r.Wrote {
		if slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool { return m != t && m.creates(w.File) }) &&
			w.After == b.files.Sign(w.File, disk.Bytes) && w.After != disk.Absent {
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
	writes := map[disk.ID]state.Write{}
	for _, w := range r.Wrote {
		// The run may have written its files again. One that it did not is as it was, or has been edited.
		if stat := b.files.Stat(w.File); stat.Changed >= run.Began.Add(-logs.ClockTick).UnixNano() && (!a.isWhole() || t.declares(w.File)) || !stat.Exists() {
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
		r.Found = slices.DeleteFunc(slices.Clone(r.Found), func(look state.Look) bool { // it may have used that again
			return a.isWhole() || !b.isGone(look.File) || !b.isOld(t, look.File)
		})
		for _, w := range a.record.Wrote {
			w.After, w.Varies = b.files.Sign(w.File, disk.Bytes), writes[w.File].Varies
			writes[w.File] = w
		}
	}
	r.Wrote = nil
	for _, w := range writes {
		r.Wrote = append(r.Wrote, w)
	}
	b.addDeclared(t, r)
	return r
}

// filesBefore returns the files of the edges that t needs, which a command that nobody sees may change, as by signing them.
func (b *build) filesBefore(t *task) (files []state.Look) {
	for _, m := range b.tasks {
		for i := 0; m.record != nil && b.dependsOn(t, m) && i < len(m.record.Wrote); i++ {
			if look := b.lookAt(m.record.Wrote[i].File, disk.Bytes); look.Signature != disk.Absent {
				files = append(files, look)
			}
		}
	}
	return files
}

// failHere fails a task, unless it is plain and may have run too early.
func (b *build) failHere(t *task, run local.Run) {
	if t.facts.Plain && t.commits < maxCommits && !t.Console() &&
		(b.awaitMakers(t, t.record) || b.missedWhatIsThere(t) || b.awaitSuspects(t, run.Output)) {
		t.forced = true
		b.release(t)
		return
	}
	b.fail(t, failureHere(t.Edge, run.Output, run.Err), run.Output)
}

func (b *build) missedWhatIsThere(t *task) bool {
	return slices.ContainsFunc(t.record.Missed, func(id disk.ID) bool { return b.inProject(id) && b.files.Stat(id).Exists() })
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
