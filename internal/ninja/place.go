package ninja

import (
	"context"
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// place ends the turn of a task whose step has been verified. If the task is not due, the step was a try.
func (v *verifier) place(o *offer, result *result, record *state.Record) (err error) {
	t := o.task
	record.Entry = result.entry.ID
	v.gatherFacts(t)
	var miss string
	if result.ran {
		miss = v.whyMissed(o, result.seen)
	}
	a := &attempt{record: record, staged: map[disk.ID]string{}}
	a.run.Output, a.run.Deps = result.output, result.deps
	a.obstacle = v.findSpoilt(t, record)
	due := t.facts.Due
	if !due {
		v.stage(a, result.files)
		if due, err = v.conclude(context.Background(), t, a, t.facts); err != nil || t.phase == failed {
			return err
		}
	}
	if due {
		if err := v.replace(t, a, result.files); err != nil {
			return err
		}
	}
	for _, f := range result.files {
		if v.files.Node(f.id) == f.node {
			v.wrote[f.id] = o
		}
	}
	if result.ran {
		v.explain(t, "ran on the cluster, since "+miss)
		v.show(t, ranOnCluster, Event{Output: result.output})
	} else {
		v.explain(t, "is cached")
		v.show(t, cached, Event{Output: result.output})
	}
	if v.options.Submit.Check && v.declarationOf(t) != nil {
		t.here, t.checking, v.passAgain = "--check tests the claim that it is hermetic", true, true
	}
	return nil
}

// stage gives an attempt the files of its step.
func (b *build) stage(a *attempt, files []file) {
	for _, f := range files {
		w := state.Write{File: f.id, After: b.files.Sign(f.id, disk.Bytes)}
		switch {
		case f.node.Kind == content.KindDirectory && !b.files.Stat(f.id).IsDir():
			f.staged = b.temporaryName()
			_ = os.Mkdir(f.staged, 0o777) // the swap will fail
			w.After = disk.Sign(f.staged, f.node)
		case f.staged != "":
			w.After = disk.Sign(f.staged, f.node)
		}
		a.staged[f.id], a.record.Wrote = f.staged, append(a.record.Wrote, w)
	}
	a.record.SortWrites()
}

// replace puts a step's files where the command would have written them, had ninja run it.
func (b *build) replace(t *task, a *attempt, files []file) error {
	before, r := b.outputTimes(t), a.record
	var changing []disk.ID
	for _, f := range files {
		if b.files.Node(f.id) != f.node {
			changing = append(changing, f.id)
		}
	}
	if err := b.keepEdits(t, changing, t.job.Spares); err != nil {
		return err
	}
	if err := b.logs.Forget(t.outputNames()...); err != nil {
		return err
	}
	r.Wrote, r.Unverified = nil, a.obstacle
	for _, f := range files {
		if err := b.put(f); err != nil {
			return err
		}
		r.Wrote = append(r.Wrote, state.Write{File: f.id, After: b.files.Sign(f.id, disk.Bytes)})
	}
	for _, name := range []string{t.Rspfile(), t.Depfile()} {
		if id := b.locate(name); b.isTransient(t, id) && b.files.Stat(id).IsRegular() {
			_ = os.Remove(b.files.Path(id)) // a run that failed has left it, and it only takes room
			b.files.Refresh(id)
		}
	}
	if err := b.logShared(t, before, a.run.Deps); err != nil {
		return err
	}
	t.forced = false
	b.commit(t, r)
	b.finish(t)
	return nil
}

// keepEdits copies the edited files among those that a due task is about to replace. Ninja might leave them: it heeds
// a header that an edge writes undeclared only in its next build. For the spared ones, whose old bytes ninja's run
// would keep, only a record vouches.
func (b *build) keepEdits(t *task, files []disk.ID, spared []string) error {
	var edits []disk.ID
	for _, id := range files {
		stat, w := b.files.Stat(id), t.record.Write(id)
		if !stat.IsRegular() || stat.Size == 0 || w != nil && w.After == b.files.Sign(id, disk.Bytes) {
			continue
		}
		known := (w != nil || t.declares(id)) && !b.logs.Started(t.name).IsZero() // or else ninja runs it too
		if slices.ContainsFunc(spared, func(name string) bool { return b.locate(name) == id }) ||
			known && !b.isUnedited(t, id) {
			edits = append(edits, id)
		}
	}
	if edits == nil {
		return nil
	}
	b.noteOnce("outputs that may have been edited are kept in " + b.runner.Path(replacedDir))
	return b.keepCopies(edits)
}

// put makes a file appear whole.
func (b *build) put(f file) (err error) {
	switch to := b.files.Path(f.id); {
	case f.node.Kind == content.KindDirectory:
		err = os.MkdirAll(to, 0o777)
	case f.staged == "":
		return nil
	default:
		err = move(f.staged, to)
	}
	if err == nil {
		b.files.Wrote(f.id, f.node)
	}
	return err
}
