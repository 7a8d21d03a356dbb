package ninja

// This file keeps what --redo replaces. Ninja would not run a stale edge, and so not the edges after it either. A try
// cannot tell all that such a run will write, since it lacks the old files and may end early. So from then on each run
// on the disk is watched, and each file is copied before it changes, wherever it is.

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// owedDir has a file for each edge whose next run may be due only to --redo. That run may fall in a later command, if
// this one fails, is killed or has other targets.
const owedDir = state.Dir + "/redo"

func (b *build) owedFile(t *task) string {
	return fmt.Sprintf("%s/%x", b.runner.Path(owedDir), signText(t.name))
}

// oweWatches notes that the scripts among some edges, and all that come after those, must be watched.
func (b *build) oweWatches(edges ...*manifest.Edge) error {
	err, met := os.MkdirAll(b.runner.Path(owedDir), 0o777), map[*manifest.Edge]bool{}
	for pending := slices.Clone(edges); len(pending) > 0 && err == nil; pending = pending[1:] {
		edge := pending[0]
		if met[edge] {
			continue
		}
		met[edge] = true
		for _, output := range edge.AllOutputs() {
			pending = append(pending, output.Consumers...)
		}
		if t := b.byEdge[edge.ID]; !b.runsNothing(t) && !b.isPlain(t) && !disk.StatOf(b.owedFile(t)).Exists() {
			err = os.WriteFile(b.owedFile(t), nil, 0o666)
		}
	}
	return err
}

func (b *build) mustWatch(t *task) bool {
	return !t.facts.Action && (b.beyondNinja || disk.StatOf(b.owedFile(t)).Exists())
}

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
	if _ = os.Remove(b.owedFile(t)); why == local.Unobservable { // at worst the next build is refused too
		_ = os.RemoveAll(b.runner.Path(owedDir))
	}
	message := fmt.Sprintf("%s is out of date, and now due. Quarry cannot keep all that it overwrites, since %s. "+
		"Save your edits of the files that it writes, and build again.", t.name, why)
	b.refuse(t, &step.Failure{Name: Stale, Step: t.name, Message: message})
}
