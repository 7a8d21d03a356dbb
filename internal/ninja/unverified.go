package ninja

// This file lists the edges that gave no reason for doubt, and that cannot be vouched for either.

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/verdict"
	"github.com/quarrylabs/quarry/internal/step"
)

// mostListed is how many unverified edges a build names without Options.Explain.
const mostListed = 5

// actionPatience bounds the try of an action, which may be a whole test suite.
const actionPatience = 5 * time.Second

// checkAction keeps an action such as "install" from passing on the file of an edge that is gone. While there is any,
// the action is tried with all files in place. It fails if it reads one, and is unverified if it cannot be tried.
func (b *build) checkAction(ctx context.Context, t *task) error {
	gone := slices.DeleteFunc(b.oldFiles(t, false), func(name string) bool {
		return !b.isGone(b.files.Below(disk.Root, name))
	})
	if b.state.Unseen && b.layout.Separate {
		t.unverified = "it may use what scripts left undeclared in the build directory when ninja ran them"
	}
	if err := b.checkShipped(ctx, t); len(gone) == 0 || err != nil || t.phase == failed {
		return err
	}
	result, obstacle, err := b.enterView(ctx, b.viewJob(t, nil), actionPatience)
	var seen *local.Observation
	if result != nil {
		defer result.Close()
		seen = result.Observation
	} else if seen = obstacle.Observation; err == nil {
		t.unverified = "it may use " + gone[0] + ", which a clean build would not have"
	}
	for _, name := range gone {
		if file := seen.Files[name]; file != nil && file.Opened && err == nil {
			b.failStale(t, b.usesOld(verdict.Leftover, b.files.Below(disk.Root, name)), "It has not been run", "")
			break
		}
	}
	return err
}

// listUnverified finds those among the tasks that are done. Under Options.Strict, the first fails the build.
func (b *build) listUnverified() {
	var first *task
	for _, t := range append(b.unverifiedManifest(), b.tasks...) {
		if t.phase == done && t.record != nil && t.unverified == "" {
			if t.unverified = cmp.Or(t.record.Unverified, b.findOldMark(t)); t.unverified != "" {
				t.unverified = "it cannot be checked: " + t.unverified
			} else if id := b.findUnknown(t); id != disk.Root {
				t.unverified = b.readsUnknown(id)
			}
		}
		if t.unverified != "" {
			if b.unverified[t.name] = t.unverified; first == nil {
				first = t
			}
		}
	}
	if first != nil && b.options.Strict && len(b.failures) == 0 {
		message := first.name + " is unverified: " + first.unverified
		cause := &step.Failure{Name: Unverified, Step: first.name, Message: message}
		b.failures = append(b.failures, failure{cause, first.Position})
		b.options.Failures = 1
	}
}

// unverifiedManifest returns a task for the manifest, if its generator cannot be tried, makes other files for no known
// cause, or lists an input of unknown origin.
func (b *build) unverifiedManifest() []*task {
	if len(b.generatorTasks()) == 0 {
		return nil
	}
	t, known := b.manifestTask(), b.state.Findings
	t.unverified = known.Unverified
	for _, name := range slices.Sorted(maps.Keys(known.Odd)) {
		t.unverified = cmp.Or(t.unverified, "its generator makes another "+name+
			" when it is tried, although no source is known to have changed")
	}
	for _, name := range slices.Sorted(maps.Keys(known.Stale)) {
		if known.Stale[name].Fixture && !b.isAsAnEdgeLeft(b.files.Below(disk.Root, name)) {
			t.unverified = cmp.Or(t.unverified, name+", which no edge reads, is not as its generator left it")
		}
	}
	for _, name := range b.generatorInputs() {
		if id := b.locate(name); b.isScratch(id) && b.files.Stat(id).Exists() && !b.isKnown(id) {
			t.unverified = cmp.Or(t.unverified, b.readsUnknown(id))
		}
	}
	return []*task{t}
}

func (b *build) readsUnknown(id disk.ID) string {
	return "it reads " + b.files.Path(id) + ", which neither an edge nor the generator is known to make"
}

// findOldMark names a file of t's to which an edge that is gone has given an owner or an attribute, or is "".
func (b *build) findOldMark(t *task) string {
	for _, w := range t.record.Wrote {
		if slices.ContainsFunc(b.makersOf(w.File), func(m *task) bool { return m.Edge == nil }) && b.isMarked(w.File) {
			return b.files.Path(w.File) + " has the mark of an edge that is gone"
		}
	}
	return ""
}

// findUnknown returns a file of unknown origin in a separate build directory that a task depends on, or disk.Root.
func (b *build) findUnknown(t *task) disk.ID {
	r := t.record
	var files []disk.ID
	for _, look := range r.Found {
		if !b.isScratch(look.File) {
			continue
		}
		if files = append(files, look.File); look.Sight == disk.Listed || b.isLaterDir(t, look.File) {
			names, _ := disk.ReadNames(b.files.Path(look.File)) // the record holds
			for _, name := range names {
				files = append(files, b.files.Child(look.File, name))
			}
		}
	}
	for _, w := range r.Wrote {
		if w.Before != disk.Absent && b.isScratch(w.File) && !r.Keeps {
			files = append(files, w.File)
		}
	}
	for _, id := range t.outputs {
		if b.isScratch(id) && id != b.dir && b.files.Stat(id).IsDir() {
			// It passes over errors.
			_ = filepath.WalkDir(b.files.Path(id), func(name string, _ fs.DirEntry, _ error) error {
				files = append(files, b.files.Below(disk.Root, name))
				return nil
			})
		}
	}
	unknown := disk.Root
	for _, id := range files {
		if stat := b.files.Stat(id); stat.Exists() && (!stat.IsDir() || !r.Remote) && !b.isKnown(id) &&
			!b.isOld(t, id) {
			if !stat.IsDir() && !t.declares(id) { // that tells the user most
				return id
			} else if b.files.Stat(unknown).IsDir() {
				unknown = id
			}
		}
	}
	return unknown
}

// isLaterDir reports whether only later edges make a directory. A task finds that only if it holds other files.
func (b *build) isLaterDir(t *task, id disk.ID) bool {
	makers := b.makersOf(id)
	return len(makers) > 0 && b.files.Stat(id).IsDir() && !t.record.Remote &&
		!slices.ContainsFunc(makers, func(m *task) bool { return m == t || !b.comesLater(m, t) })
}

// isKnown reports whether a file's origin is. A directory is known by any file in it, since many commands make one only
// if it is missing.
func (b *build) isKnown(id disk.ID) bool {
	if b.files.Stat(id).IsDir() {
		names, _ := disk.ReadNames(b.files.Path(id)) // then it is unknown
		if id == b.dir || b.parents[id] || b.mayBeGenerated(id) ||
			slices.ContainsFunc(names, func(name string) bool { return b.isKnown(b.files.Child(id, name)) }) {
			return true
		}
	}
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.phase == done && m.creates(id) }) ||
		b.state.Generator.Write(id) != nil || b.isCache(id) && !b.isOldBytecode(id) || b.isSetting(id) ||
		len(b.makersOf(id)) == 0 && !b.hasGenerator() && b.otherManifests().files[id] ||
		b.isTracked(id)
}

// reportUnverified returns their names.
func (b *build) reportUnverified() []string {
	names := slices.Sorted(maps.Keys(b.unverified))
	for i, name := range names {
		if i == mostListed && !b.options.Explain {
			b.report.Note(fmt.Sprintf("%d more edges are unverified; --explain names them", len(names)-i))
			break
		}
		b.report.Note(name + " is unverified: " + b.unverified[name])
	}
	return names
}
