package ninja

// This file keeps what --redo replaces. Ninja would not run a stale edge, and so not the edges after it either. A try
// cannot tell all that such a run will write, since it lacks the old files and may end early. So from then on each run
// on the disk is watched, and each file is copied before it changes, wherever it is.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// watchEdge returns the watch for one run of a task, and a function to call once that run has ended.
func (b *build) watchEdge(t *task) (w *watch, end func()) {
	var copied []string
	w = b.newWatch()
	w.Changing = func(name string) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if w.err == nil && b.isWorthKeeping(t, name) {
			_, w.err = b.keepCopy(name)
			copied = append(copied, name)
		}
	}
	return w, func() {
		b.dropCopies(copied)
		if slices.ContainsFunc(copied, func(name string) bool { return b.keeping.copies[name].at != "" }) {
			b.noteOnce("the files that --redo has replaced are kept in " + b.runner.Path(replacedDir))
		}
	}
}

// isWorthKeeping is false of a file that has been copied already, is the build tools' own, or is as an edge left it.
func (b *build) isWorthKeeping(t *task, name string) bool {
	stat, id := disk.StatOf(name), b.files.Below(disk.Root, name)
	if !stat.IsRegular() && !stat.IsLink() || b.keeping.copies[name].original == stat ||
		slices.ContainsFunc(strings.Split(name, "/"), func(part string) bool { return slices.Contains(bookkeeping, part) }) {
		return false
	}
	return b.isSource(id) || b.files.Stat(id) != stat || !b.isUnedited(t, id)
}

// refuseUnwatched fails a task that could not run under its watch. Ninja's log no longer has it, so it is due.
func (b *build) refuseUnwatched(t *task, why string) {
	message := fmt.Sprintf("%s is out of date, and now due. Quarry cannot keep all that it overwrites, since %s. "+
		"Save your edits of the files that it writes, and build again.", t.name, why)
	b.refuse(t, &step.Failure{Name: Stale, Step: t.name, Message: message})
}
