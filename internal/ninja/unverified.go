package ninja

// This file lists the edges that gave no reason for doubt, and that cannot be vouched for either.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// mostListed is how many unverified edges a build names without Options.Explain.
const mostListed = 5

// noteLeftovers lists an action, which is never tried, if it may meet the file of an edge that is gone.
func (b *build) noteLeftovers(t *task) {
	for _, name := range b.oldFiles(t, false) {
		if id := b.files.Below(disk.Root, name); b.files.Stat(id).IsRegular() && slices.ContainsFunc(b.makersOf(id), func(m *task) bool {
			return m.Edge == nil && !m.foreign
		}) {
			t.unverified = "it cannot be tried, and may use " + name + ", which a clean build would not have"
			return
		}
	}
}

// listUnverified finds those among the tasks that are done. Under Options.Strict, the first fails the build.
func (b *build) listUnverified(ctx context.Context) error {
	var first *task
	for _, t := range b.tasks {
		if t.phase == done && t.record != nil && t.unverified == "" {
			if t.unverified = t.record.Unverified; t.unverified != "" {
				t.unverified = "it cannot be checked: " + t.unverified
			} else if id, err := b.findUnknown(ctx, t.record); err != nil {
				return err
			} else if id != disk.Root {
				t.unverified = "it reads " + b.files.Path(id) + ", which neither an edge nor the generator is known to make"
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
		b.failures = append(b.failures, failure{&step.Failure{Name: Unverified, Step: first.name, Message: message}, first.Position})
		b.options.Failures = 1
	}
	return nil
}

// findUnknown returns a file of unknown origin in a separate build directory that a record depends on, or disk.Root.
func (b *build) findUnknown(ctx context.Context, r *state.Record) (disk.ID, error) {
	var files []disk.ID
	for _, look := range r.Found {
		if !b.isScratch(look.File) {
			continue
		}
		if files = append(files, look.File); look.Sight == disk.Listed {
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
	for _, id := range files {
		if stat := b.files.Stat(id); !stat.Exists() || stat.IsDir() || b.isKnown(id) {
			continue
		}
		if err := b.tryGenerator(ctx); err != nil || !b.isKnown(id) {
			return id, err
		}
	}
	return disk.Root, nil
}

func (b *build) isKnown(id disk.ID) bool {
	return slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.creates(id) }) ||
		b.state.Generator.Write(id) != nil || b.isCache(id) || b.isSetting(id) || b.otherManifests().files[id] && !b.hasGenerator() ||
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
