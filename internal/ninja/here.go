package ninja

import (
	"cmp"
	"context"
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
		case b.goingHere >= b.options.Jobs || depth > 0 && b.pools[t.Pool] >= depth:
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
	b.spawn(func() error {
		defer func() {
			b.releaseFollowers(t)
			b.pools[t.Pool]--
			if b.goingHere--; b.goingHere == 0 {
				b.unhide(func(disk.ID) bool { return true })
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

// A former is a file that a task made in an earlier run.
type former struct {
	stat      disk.Stat
	signature disk.Signature
	kept      bool // although nothing but the task's own work is in it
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
	line := local.Command{Text: t.command()}
	if !b.machine.KeepsLaunchers {
		line.Text = command.WithoutLaunchers(line.Text)
	}
	observed := !t.Console() || !t.always // such a one may call on sudo, and nothing would come of observing it
	for {
		if line.Observation = nil; observed {
			line.Observation = b.observer(t)
		}
		if err := b.logs.Forget(t.outputNames()...); err != nil {
			return err
		}
		watched, isFirst := func(map[disk.ID]former) {}, t.record == nil
		if !observed && t.Console() {
			watched = b.watchConsole(t)
		}
		formers := b.clear(t)
		var run local.Run
		b.await(func() { run = b.runner.RunEdge(ctx, t.Edge, line) })
		b.report.Lap("here")
		watched(formers)
		o := cmp.Or(line.Observation, &local.Observation{Unsure: "it is not observed"})
		if o.Files == nil && !t.Console() && ctx.Err() == nil {
			b.noteOnce("warning: some edges cannot be observed here, so they find the files that they wrote last time and did not declare")
		}
		record, err := b.recordHere(t, o, formers, run)
		if run.Err != nil || ctx.Err() != nil {
			record.Command = 0
		}
		astray := b.builtOnKept(t, record, formers)
		record.Afresh = record.Afresh || astray
		b.commit(t, record)
		b.signListings(t, record, o)
		b.doubtIgnored(t, o.Files)
		switch {
		case err != nil || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case o.Privileged:
			observed = false
		case astray || isFirst && b.searchBeside(t) && !b.looksHold(t, record, false):
			b.explain(t, "runs again from nothing, since it went on from the files of an earlier run")
		case run.Err != nil:
			return b.failHere(t, run)
		default:
			b.learnFrom(t)
			return b.succeedHere(t, run)
		}
	}
}

// builtOnKept reports whether a task found undeclared files of its last run, and then failed or left others than those.
func (b *build) builtOnKept(t *task, record *state.Record, formers map[disk.ID]former) bool {
	kept, differs := false, record.Command == 0
	for id, old := range formers {
		kept, differs = kept || old.kept, differs || b.files.Sign(id, disk.Bytes) != old.signature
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
	return b.succeed(t, ranHere, run.Output)
}

// observer returns an observation that keeps from a task what it would not find in a clean build.
func (b *build) observer(t *task) *local.Observation {
	return &local.Observation{
		Hide: func(path string) bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			id := b.files.Below(disk.Root, path)
			if !b.inProject(id) && len(b.makersOf(id)) == 0 {
				return false
			}
			for _, alias := range b.aliasesOf(id) {
				b.hide(t, alias)
			}
			return b.hide(t, id)
		},
		Creating: func(path string) {
			b.locked(func() {
				delete(b.state.Doubts, b.relative(path)) // it shows that it makes the file
				b.created = append(b.created, path)
			})
			if b.layout.Holds(path) && (t.Depfile() == "" || path != b.runner.Path(t.Depfile())) { // its edge sees to that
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
			}
		},
		Aliases: func(path string) (paths []string) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.files.Rescan()
			for _, alias := range b.aliasesOf(b.files.Below(disk.Root, path)) {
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
	if t.runs < maxRuns && !t.Console() {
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
	b.fail(t, failureHere(t.Edge, run.Output, run.Err), run.Output)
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
