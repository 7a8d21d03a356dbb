package ninja

// This file takes away what an edge made last time, before it runs again.

import (
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

// A former is a file that a task made in an earlier run.
type former struct {
	stat      disk.Stat
	signature disk.Signature
	unsure    bool
	kept      bool // at first, although it could be taken
	stays     bool // since it may not be
}

// products returns the files that are there only because a task has run, each before its directory.
func (b *build) products(t *task) []disk.ID {
	ids := slices.Clone(t.outputs)
	if t.record != nil {
		for _, w := range t.record.Wrote {
			ids = append(ids, w.File)
		}
	}
	slices.Sort(ids)
	slices.Reverse(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id disk.ID) bool { return !b.made(t, id) })
}

// clear takes what it may of a task's products, as a clean build would not have them.
// An edge that runs only because it always does first keeps its undeclared files: they may be a whole build of its own.
func (a *attempt) clear() error {
	t := a.task
	a.outdated = !a.holds(t)
	unchanged, products := !t.forced && !t.Console() && !a.outdated && !t.record.Afresh && !t.isHeld(), a.products(t)
	var shared []disk.ID // directories in which the user now keeps files too
	for _, id := range products {
		stat := a.files.Stat(id)
		a.formers[id] = former{stat: stat, signature: a.files.Sign(id, disk.Bytes), unsure: a.originOf(t, id) == suspected}
		if stat.IsDir() && !a.isScratch(id) && !t.declares(id) && a.files.Within(id, a.dir) && a.holdsSource(id) {
			shared = append(shared, id)
		}
	}
	a.judgeEdited()
	products = slices.DeleteFunc(products, func(id disk.ID) bool {
		old := a.formers[id]
		old.stays = a.plain || !t.declares(id) && slices.ContainsFunc(shared, func(dir disk.ID) bool { return a.files.Within(id, dir) }) ||
			(!old.stat.IsDir() || !a.isScratch(id)) && a.rightTo(id) == leave
		old.kept = !old.stays && unchanged && !t.declares(id)
		a.formers[id] = old
		return old.stays || old.kept
	})
	for _, id := range products {
		if stat := a.files.Stat(id); stat.IsDir() && stat.Mode&0o700 != 0o700 {
			_ = os.Chmod(a.files.Path(id), os.FileMode(stat.Mode).Perm()|0o700) // or else the edge meets what is left
		}
	}
	for _, id := range products {
		if stat := a.formers[id].stat; stat.IsDir() {
			a.noteDir(id, stat.Mode)
			a.remove(id)
		} else if in, err := a.lend(id); err != nil {
			return err
		} else if !in.precious {
			a.lent[id] = in
		}
	}
	for _, id := range t.outputs {
		if a.files.Stat(id).IsDir() && a.holdsDead(id) && !a.plain && !t.action {
			a.removeDead(id)
		}
	}
	return nil
}

// lend takes a file away so that it can be put back. Of a hard link it keeps a copy, since the link would still count from the shelf.
func (a *attempt) lend(id disk.ID) (intent, error) {
	if stat := a.files.Stat(id); !stat.IsRegular() || stat.Links < 2 || a.rightTo(id) != dispose {
		return a.take(id, setAside, byItsOrigin)
	}
	in, err := a.take(id, copied, byItsOrigin)
	if err == nil {
		_, err = a.take(id, removed, byItsOrigin)
		a.files.Rescan()
	}
	return in, err
}

// judgeEdited takes a file that has changed since the task made it for the user's. But if ninja would
// run the task, the change may be that of a failure under ninja, which is not logged.
func (a *attempt) judgeEdited() {
	t := a.task
	if t.record == nil || t.isHeld() || t.always {
		return
	}
	for _, w := range t.record.Wrote {
		switch stat := a.files.Stat(w.File); {
		case w.Before != disk.Absent || !stat.IsRegular() || !a.isScratch(w.File) || t.declares(w.File) || a.made(t, w.File) || a.writeHolds(t, w) || a.created[w.File]:
		case !a.asked && t.runs == 0 && stat.Modified > a.state.NinjaEnded:
			a.adopt(a.relative(a.files.Path(w.File)))
		default:
			a.judge(w.File, state.Doubt{Modified: stat.Modified, Stays: true})
		}
	}
}

func (b *build) holdsSource(dir disk.ID) bool {
	names, _ := disk.ReadNames(b.files.Path(dir)) // one that cannot be read stays anyway
	return slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		return !slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return b.made(m, id) }) || b.files.Stat(id).IsDir() && b.holdsSource(id)
	})
}

func (b *build) holdsDead(dir disk.ID) bool {
	names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
	return slices.ContainsFunc(names, func(name string) bool {
		id := b.files.Child(dir, name)
		return b.deadMaker(id) != nil || b.files.Stat(id).IsDir() && b.holdsDead(id)
	})
}
