package ninja

// This file is about outputs that differ from run to run. No comparison tells whether such a one is right, so it goes
// by what the output was made from.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
)

// mostSimilarBytes bounds the files that are compared word by word.
const mostSimilarBytes = 1 << 20

func (b *build) basisOf(t *task, a *attempt) state.Basis {
	sign := func(id disk.ID) uint64 {
		return uint64(signText(fmt.Sprint(b.files.Path(id), b.files.Sign(id, disk.Content))))
	}
	basis := state.Basis{Declared: uint64(signText(t.command() + t.RspfileContent()))}
	for _, name := range paths(slices.Concat(t.Inputs, t.Implicit)) {
		basis.Declared += sign(b.files.Resolve(b.dir, name, true, nil))
	}
	basis.Read = basis.Declared
	for _, look := range a.record.Found {
		if look.Sight == disk.Bytes && b.files.Stat(look.File).IsRegular() && !b.isSurroundings(look.File) {
			basis.Read += sign(look.File)
		}
	}
	return basis
}

// doubtOfReuse is about an edge that would be unverified. A run on the disk ends the doubt of a change only if it has
// not built on the outputs from before that change, as zip does, or left them as they were.
func (b *build) doubtOfReuse(ctx context.Context, t *task, a *attempt, differing []*state.Write) (doubt, error) {
	if t.record == nil || a.seen == nil || a.met.level == verdict.None {
		return doubt{}, nil
	}
	old, now := t.record.Basis, a.record.Basis
	if !a.isWhole() { // so only a part of what it reads is known
		for _, id := range t.outputs {
			if stat := b.files.Stat(id); old.Declared != 0 && old.Declared != now.Declared && stat.IsRegular() &&
				stat.Changed <= old.At && a.seenAt(b.files.Path(id)).Asked {
				return b.usesOld(verdict.Changed, id), nil
			}
		}
		return doubt{}, nil
	}
	// Beside a real output, an undeclared file that varies is a log or a nested build's notes.
	hasOutput := slices.ContainsFunc(t.outputs, func(id disk.ID) bool { return b.files.Stat(id).Size > 0 })
	varying := slices.DeleteFunc(slices.Clone(differing), func(w *state.Write) bool {
		return !w.Varies || !t.declares(w.File) && (hasOutput || !b.isScratch(w.File))
	})
	if len(varying) == 0 || old.Read == now.Read || old.Read == 0 && (!t.ranHere || t.always) {
		return doubt{}, nil
	}
	if err := b.findNoisy(ctx, t, a, differing); err != nil {
		return doubt{}, err
	}
	job := a.job
	job.Hide = slices.DeleteFunc(slices.Clone(job.Hide), func(name string) bool {
		return t.creates(b.files.Below(disk.Root, name))
	})
	withOld, err := b.tryJob(ctx, t, job)
	if err != nil {
		return doubt{}, err
	}
	defer withOld.close()
	for _, w := range varying {
		seen, stat := withOld.seenAt(b.files.Path(w.File)), b.files.Stat(w.File)
		uses := !seen.Replaced || seen.Consulted
		if !seen.Changed && stat.Modified > old.At { // a nested build has made it since, and now has nothing to do
			uses = seen.Consulted && stat.Links == 1 // Cargo opens a hard link to learn that it is one
		}
		if uses && !a.similar[w.File] { // one that only compares the old output with the new leaves no trace of it
			return b.usesOld(verdict.Changed, w.File), nil
		}
	}
	return doubt{}, nil
}

// findNoisy tries a task once more, unless it has. It waits first, since many files hold the time in seconds.
func (b *build) findNoisy(ctx context.Context, t *task, a *attempt, differing []*state.Write) error {
	if a.noisy != nil {
		return nil
	}
	b.await(func() { time.Sleep(time.Second) })
	again, err := b.try(ctx, t)
	if err != nil {
		return err
	}
	defer again.close()
	a.noisy, a.similar = map[disk.ID]bool{}, map[disk.ID]bool{}
	for _, w := range a.record.Wrote {
		other := again.record.Write(w.File)
		a.noisy[w.File] = again.isWhole() && (other == nil || other.After != w.After)
		if id := w.File; a.noisy[id] && b.files.Stat(id).Size <= mostSimilarBytes {
			a.similar[id] = differsByChance(
				describeFile(b.files.Path(id)), describeFile(a.staged[id]), describeFile(again.staged[id]))
		}
	}
	if !slices.ContainsFunc(differing, func(w *state.Write) bool { return !a.noisy[w.File] }) {
		return nil
	}
	return b.findTimesOfAccess(ctx, t, a)
}

// findTimesOfAccess tries a task with other such times for the files that it reads. A run on the disk moves them, and a
// try does not.
func (b *build) findTimesOfAccess(ctx context.Context, t *task, a *attempt) error {
	job := a.job
	for id, seen := range b.identify(a.seen) {
		if seen.Opened && !seen.Changed && (seen.First.IsDir() || seen.First.Links == 1) && b.inProject(id) {
			job.Accessed = append(job.Accessed, b.files.Path(id))
		}
	}
	moved, err := b.tryJob(ctx, t, job)
	if err != nil {
		return err
	}
	defer moved.close()
	a.alike = map[disk.ID]bool{}
	for _, w := range a.record.Wrote {
		id, other := w.File, moved.record.Write(w.File)
		if a.noisy[id] || !moved.isWhole() || other == nil || other.After == w.After {
			continue
		}
		have, first, second := describeFile(b.files.Path(id)), describeFile(a.staged[id]), describeFile(moved.staged[id])
		a.noisy[id] = len(first) == len(second)
		a.alike[id] = a.noisy[id] && len(have) == len(first) && b.files.Stat(id).Mode == disk.StatOf(a.staged[id]).Mode &&
			differsOnlyWhereTriesDo([]byte(have), []byte(first), []byte(second))
		if a.noisy[id] && !a.alike[id] {
			a.met.raise(doubt{level: verdict.Changed, cause: "it made other files when it was tried"})
		}
	}
	return nil
}

// differsOnlyWhereTriesDo takes three sequences of one length.
func differsOnlyWhereTriesDo[T comparable](have, first, second []T) bool {
	for i := range have {
		if have[i] != first[i] && first[i] == second[i] {
			return false
		}
	}
	return true
}

// findRandomNames takes the attempt of a task that has just run. Where that made a file which the disk lacks, in a
// directory of the task's own, the run's new files are the task's under other names.
func (b *build) findRandomNames(t *task, a *attempt, differing []*state.Write) (more []state.Write) {
	dirs := map[disk.ID]bool{}
	for _, w := range differing {
		dir := b.files.Parent(w.File)
		if made := a.record.Write(dir); !b.files.Stat(w.File).Exists() && b.isScratch(dir) &&
			(made != nil && made.Before == disk.Absent || t.creates(dir)) {
			dirs[dir] = true
		}
	}
	var add func(dir disk.ID)
	add = func(dir disk.ID) {
		names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
		for _, name := range names {
			id := b.files.Child(dir, name)
			if a.record.Write(id) == nil && len(b.makersOf(id)) == 0 && b.isProduct(t, id) &&
				b.files.Stat(id).Changed >= t.began.Add(-logs.ClockTick).UnixNano() {
				more = append(more, state.Write{File: id, Varies: true, After: b.files.Sign(id, disk.Bytes)})
				if b.files.Stat(id).IsDir() {
					add(id)
				}
			}
		}
	}
	for dir := range dirs {
		add(dir)
	}
	return more
}
