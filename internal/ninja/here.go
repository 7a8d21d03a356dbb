package ninja

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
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
		case b.goingHere >= b.options.Jobs || depth > 0 && b.pools[t.Pool] >= depth || t.Depfile() != "" && b.depfiles[b.locate(t.Depfile())]:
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
			if b.goingHere--; b.goingHere == 0 {
				b.unhide(func(disk.ID) bool { return true })
				b.buryDead()
			}
		}()
		if b.stopped() {
			return nil
		}
		return b.runHere(ctx, t)
	})
}

func (b *build) releaseFollowers(t *task) {
	for _, follower := range t.followers {
		b.release(follower)
	}
	t.followers = nil
}

func (b *build) runHere(ctx context.Context, t *task) error {
	b.jobOf(t)
	b.explain(t, "runs on this machine, since "+t.here)
	if b.isVolatile(t) && !t.always {
		b.explain(t, "runs in every build, since "+t.record.Volatile)
	}
	if t.Console() {
		b.show(t, ranHere, Event{})
	}
	// An action in the console pool may call on sudo, and nothing would come of observing it.
	observed := !t.action || !t.Console() || !t.always
	observed = observed && (t.record == nil || !t.record.Privileged || b.viewOf(t).newCommand)
	if !b.alone.TryRLock() {
		b.await(b.alone.RLock)
	}
	unlock := b.alone.RUnlock
	defer func() { unlock() }()
	for plain := !observed && !t.action; ; {
		a, isFirst := b.newAttempt(t, plain), t.record == nil
		if !observed && !a.asked {
			return a.giveUp("it cannot be observed", disk.Root)
		}
		run, err := a.run(ctx, observed)
		if err != nil {
			return errors.Join(err, a.undo())
		}
		if barred := b.files.Below(disk.Root, a.seen.Barred); a.seen.Barred != "" && a.isContested(barred) {
			if err := a.undo(); err != nil {
				return err
			}
			b.clearOfSuspicion(barred)
			continue
		}
		switch stopped := a.seen.Barred != "" && !a.isFinal() || a.lacksWatcher(); {
		case !a.asked:
			if over, err := a.judgeRerun(ctx, run); over || err != nil {
				return err
			}
		case stopped && len(a.sources) == 0:
			if err := cmp.Or(a.undo(), b.err, ctx.Err()); err != nil {
				return err
			}
			why := "it cannot be observed"
			if t.privileged, observed, plain = a.seen.Privileged, !a.seen.Privileged, true; a.seen.Barred != "" {
				unlock()
				b.await(b.alone.Lock)
				unlock, why = b.alone.Unlock, "it was stopped short of "+a.seen.Barred
				b.unhide(func(disk.ID) bool { return true })
			}
			b.explain(t, "runs again as it would under ninja, since "+why)
			continue
		}
		if run.Err != nil || ctx.Err() != nil {
			if err := a.returnUnreached(); err != nil {
				return err
			}
		}
		record, err := a.record(run)
		if run.Err != nil || ctx.Err() != nil {
			record.Command = 0
		}
		astray := b.builtOnKept(t, record, a.formers)
		record.Afresh, t.failedAsked = record.Afresh || astray, a.asked && (record.Command == 0 || astray)
		last := t.record
		a.commit(record)
		err = errors.Join(err, a.saveWrites(last), a.confirm())
		mayProbe := err == nil && record.Command != 0 && !astray
		err = errors.Join(err, a.judgeReread(ctx, mayProbe))
		switch err = errors.Join(err, a.judgeReused(ctx, mayProbe && err == nil)); {
		case err != nil || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case a.seen.Privileged:
			b.refuse(t, fmt.Errorf("%s was stopped halfway, at a program that gains rights only when it is not observed; the next build runs it unobserved", t.name))
			return nil
		case astray && t.isHeld():
			b.refuse(t, fmt.Errorf("%s went on from the files of an earlier run, and must not run twice, since %s; the next build runs it without them", t.name, record.Held))
			return nil
		case astray || isFirst && !t.isHeld() && b.searchBeside(t) && !b.looksHold(t, record, false):
			b.explain(t, "runs again from nothing, since it went on from the files of an earlier run")
		case run.Err != nil:
			return b.failHere(t, run)
		default:
			b.learnFrom(t)
			return b.succeedHere(t, run)
		}
	}
}

// run returns an error only if the command could not be tried.
func (a *attempt) run(ctx context.Context, observed bool) (run local.Run, _ error) {
	t := a.task
	line := local.Command{Text: t.command()}
	if !a.machine.KeepsLaunchers {
		line.Text = command.WithoutLaunchers(line.Text)
	}
	if a.seen = (&local.Observation{Unsure: "it is not observed"}); observed {
		a.seen = a.observer()
		line.Observation = a.seen
	} else {
		a.hideDead(t)
	}
	if err := a.startWarden(); err != nil {
		return run, err
	}
	a.warden.tell(notice{Edge: t.name, Clear: true, Debt: debt{Line: a.pausedLine()}})
	if err := cmp.Or(a.forget(t, a.asked), a.clear()); err != nil {
		return run, err
	}
	defer a.watchGrowth()()
	began := disk.CoarseNow()
	a.await(func() { run = a.runner.RunEdge(ctx, t.Edge, line) })
	a.report.Lap("here")
	if a.files.Rescan(); a.seen.Files == nil && t.action {
		a.adoptSince(began)
	} else if a.seen.Unsure == local.Unobservable && ctx.Err() == nil {
		a.noteOnce("warning: edges cannot be observed here, so scripts run only when ninja would, and find the files that they wrote last time")
	}
	return run, nil
}

// lacksWatcher reports whether the command was stopped, or never started, because it cannot be observed.
func (a *attempt) lacksWatcher() bool {
	return a.seen.Privileged || a.seen.Required && a.seen.Unsure == local.Unobservable
}

// judgeRerun undoes a run that ninja would have skipped, unless it has succeeded and done no harm. It reports whether that ends the task's turn.
func (a *attempt) judgeRerun(ctx context.Context, run local.Run) (over bool, _ error) {
	t, why := a.task, ""
	barred, repeats := a.repeatsChange()
	dir, harms := a.harmedDir()
	switch {
	case a.seen.Barred != "":
		barred, why = a.files.Below(disk.Root, a.seen.Barred), "it would change "+a.seen.Barred
	case a.lacksWatcher():
		why = "it cannot be observed"
	case repeats:
		why = "it would add to " + a.files.Path(barred)
	case harms:
		barred, why = dir, "it would change "+a.files.Path(dir)
	case run.Err == nil && ctx.Err() == nil:
		return false, nil
	}
	looks := *cmp.Or(t.record, new(state.Record))
	looks.Command, looks.Remote, looks.Found, looks.Missed = 0, false, nil, nil
	a.recordLooks(t, &looks, a.seen, a.isOwn)
	if err := cmp.Or(errors.Join(a.keepPossibleEdits(), a.undo()), a.err, ctx.Err()); err != nil {
		return true, err
	}
	if own, met := a.metOwnWork(); why == "" && met {
		if _, differs := a.findConflict(t, a.heldRecord(), own); !differs {
			barred, why = own, "it fails once it has written "+a.files.Path(own)
			a.report.Note("warning: " + t.name + " is left as ninja built it, since " + why)
		}
	}
	if why != "" {
		return true, a.giveUp(why, barred)
	}
	a.build.commit(t, &looks)
	return true, a.failHere(t, run)
}

// builtOnKept reports whether a task found undeclared files of its last run, and then failed or left others than those.
func (b *build) builtOnKept(t *task, record *state.Record, formers map[disk.ID]former) bool {
	kept, differs := false, record.Command == 0
	for id, old := range formers {
		kept, differs = kept || old.kept, differs || !old.stays && b.files.Sign(id, disk.Bytes) != old.signature
	}
	return kept && (differs || slices.ContainsFunc(record.Wrote, func(w state.Write) bool { return b.inProject(w.File) && t.record.Write(w.File) == nil }))
}

func (b *build) succeedHere(t *task, run local.Run) error {
	for id, claimed := range b.claims[t] {
		if b.files.Node(id) != claimed {
			message := fmt.Sprintf("%s is declared hermetic, but %s differs between the cluster and this machine", t.name, b.files.Path(id))
			b.fail(t, &step.Failure{Name: step.Nondeterministic, Step: t.name, Message: message}, message)
			return nil
		}
	}
	if t.isHeld() {
		b.hadTurn[t.name] = nil
	}
	if err := b.succeed(t, ranHere, run.Output); err != nil || !t.isHeld() || t.always {
		return err
	}
	// After a kill, neither it nor an edge before it may seem due.
	return errors.Join(b.logs.Checkpoint(), b.saveMidway(nil))
}

// observer returns an observation that keeps from a task what it would not find in a clean build.
func (a *attempt) observer() *local.Observation {
	b, t := a.build, a.task
	return &local.Observation{
		Required: a.needsWatching(),
		Started: func(group int) {
			b.locked(func() {
				a.group = group
				a.owe(debt{Group: group})
			})
		},
		Allow: func(path string) bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			return a.allow(path)
		},
		Hide: func(path string, listed bool) bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			id := b.files.Below(disk.Root, path)
			if a.plain || !b.inProject(id) && len(b.makersOf(id)) == 0 {
				return false
			}
			a.reclaim(id, listed)
			for _, alias := range b.aliasesOf(id) {
				b.hide(t, alias)
			}
			return b.hide(t, id) || !disk.StatOf(path).Exists() // another edge may have had it hidden just now
		},
		Creating: func(path string) {
			b.locked(func() {
				delete(b.state.Doubts, b.relative(path)) // it shows that it makes the file
				b.created[b.files.Below(disk.Root, path)] = true
			})
			if !t.action && b.layout.Holds(path) && (t.Depfile() == "" || path != b.runner.Path(t.Depfile())) { // its edge sees to that
				b.locked(func() { b.abort(b.logs.Announce(b.relative(path))) })
			}
		},
		Linking: func(from, to string) {
			b.mu.Lock()
			defer b.mu.Unlock()
			inode := disk.StatOf(from).Inode
			b.noteAlias(inode, b.files.Below(disk.Root, to))
			if id := b.files.Below(disk.Root, from); len(b.makersOf(id)) > 0 {
				b.noteAlias(inode, id)
			} else {
				b.linked[inode] = append(b.linked[inode], id)
			}
		},
		Aliases: func(path string) (paths []string) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.files.Rescan()
			id := b.files.Below(disk.Root, path)
			for _, alias := range append(b.aliasesOf(id), b.linkedSources(id)...) {
				paths = append(paths, b.files.Path(alias))
			}
			return paths
		},
		Sign: func(path string) disk.Signature {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.files.Rescan()
			id := b.files.Below(disk.Root, path)
			b.keepOriginal(id)
			b.doubtChanged(t, id)
			return b.files.Sign(id, disk.Bytes)
		},
	}
}

// failHere fails a task, unless it may have run too early.
func (b *build) failHere(t *task, run local.Run) error {
	if t.runs < maxRuns && !t.Console() && !t.isHeld() {
		planned, err := b.planMakers(t)
		if err != nil {
			return err
		}
		if waits := b.awaitMakers(t); waits || planned || !b.looksHold(t, t.record, true) || b.awaitSuspects(t, run.Output) {
			t.forced = true
			b.release(t)
			return nil
		}
	}
	cause := failureHere(t.Edge, run.Output, run.Err)
	if b.fail(t, cause, run.Output); t.isHeld() {
		b.hadTurn[t.name] = cause
	}
	return nil
}

// planMakers adds the edges that the targets do not need, but whose files a task has missed.
func (b *build) planMakers(t *task) (added bool, _ error) {
	for _, id := range t.record.Missed {
		for _, m := range b.makersOf(id) {
			if m.Edge != nil && !m.planned && !m.Console() {
				if err := b.plan(m.AllOutputs()); err != nil {
					return false, err
				}
				added = added || !b.dependsOn(m, t)
			}
		}
	}
	return added, nil
}

// awaitSuspects has a task that complains of an absent file wait, once, for all that might write it without declaring that.
func (b *build) awaitSuspects(t *task, output string) (waits bool) {
	complains := slices.ContainsFunc(t.record.Missed, func(id disk.ID) bool { return b.inProject(id) && strings.Contains(output, b.files.Name(id)) })
	if !complains || t.suspected {
		return false
	}
	t.suspected = true
	var suspects []*task
	for _, other := range b.tasks {
		if other != t && other.phase != done && other.phase != failed && !b.runsNothing(other) && !other.Console() && b.jobOf(other) == nil && !b.dependsOn(other, t) {
			suspects = append(suspects, other)
		}
	}
	for _, suspect := range suspects {
		b.follow(t, suspect)
	}
	return len(suspects) > 0
}

func failureHere(edge *manifest.Edge, output string, err error) *step.Failure {
	return &step.Failure{Name: step.StepFailed, Step: edge.Name(), Message: fmt.Sprintf("%v, on this machine\n%s", err, output)}
}
