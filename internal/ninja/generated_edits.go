package ninja

// Ninja would not run the generator where --redo does. So whatever that run may overwrite is copied first.

import (
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// filesAtRisk returns those that may have an edit which a run of the generator would undo.
func (c *comparison) filesAtRisk() []disk.ID {
	var files []disk.ID
	for _, made := range []*configuration{c.try, c.asRedone()} {
		if made == nil {
			files = append(files, c.changedSinceRun()...)
			continue
		}
		for id, staged := range made.staged {
			if c.isConfigured(id) && describeFile(staged) != describeFile(c.files.Path(id)) {
				files = append(files, id)
			}
		}
	}
	slices.Sort(files)
	return slices.DeleteFunc(slices.Compact(files), func(id disk.ID) bool { return !c.files.Stat(id).IsRegular() })
}

// changedSinceRun stands in for the files of a generator that cannot be tried. Any edit is later than its last run.
func (c *comparison) changedSinceRun() (files []disk.ID) {
	for _, top := range append([]string{c.layout.Checkout}, c.layout.Mounts...) {
		_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error { // which returns no error
			if err != nil {
				return nil
			}
			switch id := c.files.Below(disk.Root, name); {
			case entry.IsDir() && (entry.Name() == ".git" || c.isBookkeeping(id) || c.isOtherBuildDir(id)):
				return fs.SkipDir
			case c.files.Stat(id).Changed >= c.try.record.Logged && c.isConfigured(id) && !c.isBookkeeping(id) &&
				!c.isAsAnEdgeLeft(id):
				files = append(files, id)
			}
			return nil
		})
	}
	return files
}

func (b *build) isOtherBuildDir(dir disk.ID) bool {
	holds := func(name string) bool { return b.files.Stat(b.files.Child(dir, name)).Exists() }
	return holds(".ninja_log") &&
		!slices.ContainsFunc(b.mounts, func(mount disk.ID) bool { return b.files.Within(mount, dir) })
}
