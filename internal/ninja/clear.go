package ninja

// This file removes what an edge made last time, before it runs again.

import (
	"os"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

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

// clear removes what earlier runs of a task made, as a clean build would not have it, and returns what that was.
// An edge that runs only because it always does first keeps its undeclared files: they may be a whole build of its own.
func (b *build) clear(t *task) map[disk.ID]former {
	formers, unchanged := map[disk.ID]former{}, !t.forced && b.holds(t) && !t.record.Afresh
	products := b.products(t)
	var taken []disk.ID // directories in which the user now keeps files too
	for _, id := range products {
		stat := b.files.Stat(id)
		if formers[id] = (former{stat, b.files.Sign(id, disk.Bytes), unchanged && !t.declares(id)}); stat.IsDir() && !b.isScratch(id) && !t.declares(id) && b.holdsSource(id) {
			taken = append(taken, id)
		}
	}
	products = slices.DeleteFunc(products, func(id disk.ID) bool {
		return !t.declares(id) && (unchanged || slices.ContainsFunc(taken, func(dir disk.ID) bool { return b.files.Within(id, dir) }))
	})
	for _, id := range products {
		if stat := b.files.Stat(id); stat.IsDir() && stat.Mode&0o700 != 0o700 {
			_ = os.Chmod(b.files.Path(id), os.FileMode(stat.Mode).Perm()|0o700) // or else the edge meets what is left
		}
	}
	for _, id := range products {
		if b.files.Stat(id).IsDir() && t.declares(id) && t.record.Write(id) == nil {
			b.removeYoung(id)
		}
		b.remove(id)
	}
	for _, id := range t.outputs {
		if b.files.Stat(id).IsDir() && b.holdsDead(id) {
			b.removeDead(id)
		}
	}
	return formers
}

// removeYoung empties a directory that real ninja has filled.
func (b *build) removeYoung(dir disk.ID) {
	names, _ := disk.ReadNames(b.files.Path(dir)) // a file has none
	for _, name := range names {
		if id := b.files.Child(dir, name); len(b.makersOf(id)) == 0 && b.isYoung(id) && (b.isScratch(id) || !b.isTracked(id)) {
			if b.files.Stat(id).IsDir() {
				b.removeYoung(id)
			}
			b.remove(id)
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
