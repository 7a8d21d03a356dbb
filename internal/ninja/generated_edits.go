package ninja

// Ninja would not run the generator where --redo does. So whatever that run may overwrite is copied first.

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// filesAtRisk returns those that may have an edit which a run of the generator would undo.
func (c *comparison) filesAtRisk() []disk.ID {
	var files []disk.ID
	for id, staged := range c.try.staged {
		if c.files.Stat(id).IsRegular() && c.isConfigured(id) && describeFile(staged) != describeFile(c.files.Path(id)) {
			files = append(files, id)
		}
	}
	if made := c.asRedone(); made != nil {
		return append(files, c.filesBelow(slices.Concat(made.result.Written, made.result.Removed), func(id disk.ID) bool {
			name := c.files.Path(id)
			return describeFile(made.result.Locate(name)) != describeFile(name)
		})...)
	}
	// Nobody knows what it writes, but any edit is later than its first run.
	firstRun := cmp.Or(disk.Born(c.pathOf("CMakeFiles")), disk.Born(c.pathOf("meson-private")), disk.Born(c.runner.Dir))
	return append(files, c.filesBelow(append([]string{c.layout.Checkout}, c.layout.Mounts...), func(id disk.ID) bool {
		return c.files.Stat(id).Changed >= firstRun && !c.isAsAnEdgeLeft(id)
	})...)
}

// filesBelow returns the regular files in some trees that match, and that may hold the user's work.
func (b *build) filesBelow(tops []string, matches func(disk.ID) bool) (files []disk.ID) {
	for _, top := range tops {
		_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error { // which returns no error
			if err != nil {
				return nil
			}
			switch id := b.files.Below(disk.Root, filepath.Clean(name)); {
			case entry.IsDir() && (name == b.layout.Checkout+"/.git/objects" || b.isBookkeeping(id) || b.isOtherBuildDir(id)):
				return fs.SkipDir
			case entry.Type().IsRegular() && !b.isBookkeeping(id) &&
				(b.isConfigured(id) || strings.Contains(name, "/.git/")) && matches(id):
				files = append(files, id)
			}
			return nil
		})
	}
	return files
}

// dropNeedlessCopies follows the generator's run, and removes the copies of the files that it has spared.
func (p *Project) dropNeedlessCopies() {
	for name, copied := range p.precautions {
		if disk.StatOf(name) == copied.original {
			_ = os.Remove(copied.at) // it only takes room
		}
	}
	p.precautions = nil
}

// A precaution is the copy of a file that the generator may overwrite.
type precaution struct {
	at       string
	original disk.Stat
}

// takePrecautions copies the files that are at risk.
func (c *comparison) takePrecautions(kept string) error {
	c.precautions = map[string]precaution{}
	for _, id := range c.endangered {
		if name, at := c.files.Path(id), c.copyOf(id, kept); !disk.StatOf(at).Exists() {
			c.precautions[name] = precaution{at, disk.StatOf(name)}
		}
	}
	return c.keepCopies(c.endangered, kept)
}

func (b *build) isOtherBuildDir(dir disk.ID) bool {
	holds := func(name string) bool { return b.files.Stat(b.files.Child(dir, name)).Exists() }
	return holds(".ninja_log") &&
		!slices.ContainsFunc(b.mounts, func(mount disk.ID) bool { return b.files.Within(mount, dir) })
}
