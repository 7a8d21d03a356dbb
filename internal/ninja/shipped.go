package ninja

// Actions that install or pack often take whole directories, and so files that are no edge's.

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
)

var shipper = lazy.Regexp(`\b(cmake_install\.cmake|cpack|meson install)( |$)`)

// checkShipped lists such an action if it takes a file that an unseen run of the generator may have left.
func (b *build) checkShipped(ctx context.Context, t *task) error {
	if !shipper().MatchString(t.command()) {
		return nil
	}
	unknown := b.leftByGenerator()
	if unknown == nil {
		return nil
	}
	job := b.viewJob(t, nil)
	job.Env = append(os.Environ(), "DESTDIR="+path.Join(os.TempDir(), "quarry-destination")) // which a view can write
	result, obstacle, err := b.enterView(ctx, job, actionPatience)
	var files map[string]*local.Seen
	if result != nil {
		defer result.Close()
		files = result.Observation.Files
	} else {
		files = obstacle.Observation.Files
	}
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		switch id := b.files.Below(disk.Root, name); {
		case !files[name].Opened || !files[name].First.IsRegular() || files[name].Changed:
		case slices.Contains(unknown, id):
			t.unverified = cmp.Or(t.unverified, b.readsUnknown(id))
		}
	}
	return nil
}

// leftByGenerator returns the files of unknown origin in the generator's directories that are older than the manifest.
func (b *build) leftByGenerator() (files []disk.ID) {
	if b.state.Generator == nil {
		return nil
	}
	for _, w := range append([]state.Write{{File: b.dir}}, b.state.Generator.Wrote...) {
		if !b.files.Stat(w.File).IsDir() || strings.Contains(b.files.Path(w.File), "/CMakeFiles") {
			continue
		}
		names, _ := disk.ReadNames(b.files.Path(w.File)) // the action cannot list it either
		for _, name := range names {
			id := b.files.Child(w.File, name)
			if stat := b.files.Stat(id); stat.IsRegular() && stat.Changed <= b.statOf(b.options.File).Changed &&
				b.isScratch(id) && !b.isNote(id) && !b.isBookkeeping(id) && !b.isKnown(id) && len(b.makersOf(id)) == 0 {
				files = append(files, id)
			}
		}
	}
	return files
}
