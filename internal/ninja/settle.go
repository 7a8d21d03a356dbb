package ninja

// Real ninja goes by files' times and its two logs. This file keeps those such that it does, after a
// build of ours, just the work that it would have had after one of its own.

import (
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// newestInput leaves out order-only inputs, whose age means nothing to ninja.
func (b *build) newestInput(t *task) (newest int64) {
	for _, inputs := range [][]*manifest.Node{t.Inputs, t.Implicit} {
		for _, input := range inputs {
			stat := b.statOf(input.Path)
			if newest = max(newest, stat.Modified); !stat.Exists() && input.Producer != nil {
				newest = max(newest, b.byEdge[input.Producer.ID].newest)
			}
		}
	}
	return newest
}

func (b *build) newestDep(r *state.Record) (newest int64) {
	b.spelt = append(b.spelt, make([]disk.ID, len(b.state.Spellings)-len(b.spelt))...)
	for _, dep := range r.Deps {
		if b.spelt[dep] == disk.Root {
			b.spelt[dep] = b.files.Resolve(b.dir, b.state.Spellings[dep], true, nil)
		}
		newest = max(newest, b.files.Stat(b.spelt[dep]).Modified)
	}
	return newest
}

// spellDeps returns the paths of a depfile as a record has them.
func (b *build) spellDeps(paths []string) []uint32 {
	for i := range paths {
		paths[i] = manifest.Canonical(paths[i])
	}
	return b.state.Spell(paths)
}

// settle logs a task whose outputs are right, unless it has not run and ninja knows that already.
func (b *build) settle(t *task, ran bool) error {
	if t.record == nil || !ran && t.runs > 0 && t.record.Command == 0 {
		return nil
	}
	if slices.ContainsFunc(t.record.Found, func(look state.Look) bool { return look.Signature == disk.Unknown }) {
		return nil // an input changed while it ran, so it stays forgotten
	}
	// An edit since it was judged must not pass for one that it has read.
	newest := b.newestFor(t)
	if !ran && !t.isHeld() && b.logs.Started(t.name).Before(newest) && !b.looksHold(t, t.record, false) {
		return nil
	}
	err := b.log(t, newest, ran)
	if stamp := b.stampOf(t); stamp != t.record.Stamp {
		t.record.Stamp, b.state.Changed = stamp, b.state.Changed || !t.always
	}
	return err
}

// newestFor returns the time of the newest file by which ninja judges a task.
func (b *build) newestFor(t *task) time.Time {
	// An output that was dated ahead would hide later edits. Ninja builds such an edge every time.
	return time.Unix(0, min(max(b.newestInput(t), b.newestDep(t.record)), time.Now().UnixNano()))
}

// log has ninja leave a task's outputs alone.
func (b *build) log(t *task, newest time.Time, ran bool) error {
	r := t.record
	run := logs.Run{Command: t.command(), RspfileContent: t.RspfileContent(), Started: newest, HasDeps: t.Deps() != ""}
	known := !ran
	for _, output := range t.AllOutputs() {
		if !t.Restat() {
			if err := b.freshen(b.locate(output.Path), newest); err != nil {
				return err
			}
		}
		var modified time.Time
		if stat := b.statOf(output.Path); stat.Exists() {
			modified = time.Unix(0, stat.Modified)
		}
		if run.Outputs = append(run.Outputs, logs.Output{Path: output.Path, Modified: modified}); modified.After(run.Started) {
			run.Started = modified
		}
		known = known && b.logs.Current(output.Path, run.Command, run.RspfileContent) && !b.logs.Started(output.Path).Before(newest) &&
			(!run.HasDeps || b.logs.HasDeps(output.Path, modified))
	}
	if err := b.noteRemade(t); err != nil {
		return err
	}
	// An output that is a link has its source's time, which may have gone back.
	if known && !b.logs.Started(t.name).After(run.Started) {
		return nil
	}
	for _, dep := range r.Deps {
		run.Deps = append(run.Deps, b.state.Spellings[dep])
	}
	b.logs.Record(run)
	for _, w := range r.Wrote { // for when the state is lost
		makers := b.makersOf(w.File)
		if !slices.ContainsFunc(makers, func(m *task) bool { return m.declares(w.File) }) && !b.files.Stat(w.File).IsDir() &&
			slices.ContainsFunc(makers, func(m *task) bool { return b.made(m, w.File) }) {
			b.logUndeclared(w.File)
		}
	}
	return nil
}

// logShared logs the undeclared files that one edge has created and another has written too. If the two ran at once, neither's record shows that.
func (b *build) logShared() {
	for id := range b.created {
		if makers := b.makersOf(id); len(makers) > 1 && b.isScratch(id) && b.files.Stat(id).IsRegular() && !slices.ContainsFunc(makers, func(m *task) bool {
			return m.declares(id) || m.record.Write(id) == nil || m.record.Write(id).Before == disk.Unknown
		}) {
			b.logUndeclared(id)
		}
	}
	clear(b.created)
}

// freshen makes an output no older than its inputs. It spares links, which may lead to somebody else's file.
func (b *build) freshen(id disk.ID, inputs time.Time) error {
	if stat := b.files.Stat(id); stat.Modified >= inputs.UnixNano() || !stat.IsDir() && (!stat.IsRegular() || stat.Links > 1) || b.isDated(id) {
		return nil
	}
	return b.setTime(id, inputs)
}

func (b *build) setTime(id disk.ID, modified time.Time) error {
	node := b.files.Node(id)
	defer b.files.Wrote(id, node)
	return os.Chtimes(b.files.Path(id), time.Time{}, modified)
}
