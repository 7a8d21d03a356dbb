package ninja

// Ninja would not run the generator where --redo does. So that run is watched, and each file is copied before it
// changes, wherever it is.

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// A watch is that over one run of the generator. Once it has an error or an obstacle, all calls of that run fail.
type watch struct {
	local.Observation
	err      error  // why a file could not be copied
	obstacle string // why the generator must run unwatched
}

func (p *Project) newWatch() *watch {
	w := &watch{Observation: local.Observation{Required: true}}
	var ended int64
	for _, name := range runEnders {
		ended = max(ended, disk.StatOf(p.runner.Path(name)).Modified)
	}
	w.Changing = func(name string) {
		stat := disk.StatOf(name)
		if w.err == nil && (stat.IsRegular() || stat.IsLink()) && p.mayHoldAnEdit(name, ended) {
			w.err = p.takePrecaution(name)
		}
	}
	w.Refusal = func(access tracer.Access) unix.Errno {
		if access.Kind == tracer.Execute && local.GainsRights(access.Path) {
			w.obstacle = "it runs " + access.Path + ", which gains rights"
		}
		if w.err != nil || w.obstacle != "" {
			return unix.EPERM
		}
		return 0
	}
	return w
}

// mayHoldAnEdit is false of what the build tools keep for themselves, and of the notes from a run that ended then.
func (p *Project) mayHoldAnEdit(name string, ended int64) bool {
	inside, within := strings.CutPrefix(name, p.runner.Dir+"/")
	switch {
	case !within || strings.Contains(name, "/.git/") || path.Ext(name) == ".ninja":
		return true
	case notes().MatchString("/" + inside):
		return disk.StatOf(name).Modified > ended
	}
	isBookkeeping := func(part string) bool { return slices.Contains(bookkeeping, part) }
	return !slices.ContainsFunc(strings.Split(inside, "/"), isBookkeeping)
}

// takePrecaution copies a file that the generator may change. If it does not, the copy goes again.
func (p *Project) takePrecaution(name string) error {
	if p.keeping.copies[name].original == disk.StatOf(name) {
		return nil
	}
	_, err := p.keepCopy(name)
	if err == nil {
		p.precautions = append(p.precautions, name)
		p.noteOnce("the files that the generator overwrites are kept in " + p.runner.Path(replacedDir))
	}
	return err
}

// hindrance says why the generator could not run under the watch, or is "".
func (w *watch) hindrance() string {
	if w.Unsure == local.Unobservable {
		return w.Unsure
	}
	return w.obstacle
}

// leaveToUser makes a generator that cannot be watched due for ninja, and fails the build.
func (p *Project) leaveToUser(why string) (*Outcome, error) {
	edges, _ := p.manifestEdges() // a cycle has been reported
	edge := edges[len(edges)-1]
	err := cmp.Or(p.leaveDue(edge, []string{p.pathOf(edge.Name())}, false), os.RemoveAll(p.runner.Path(unfinishedFile)))
	message := edge.Name() + " is out of date, and now due. Quarry cannot keep all that its generator overwrites, " +
		"since " + why + ". Save your edits of the files that it writes, and build again."
	p.report.Note(message)
	return &Outcome{Failure: &step.Failure{Name: Stale, Step: edge.Name(), Message: message}, Position: edge.Position}, err
}

// filesAtRisk is for a generator that cannot be tried. It may have a server write for it, as Docker's does, which no
// watch sees. Any edit of the checkout is later than its first run.
func (c *comparison) filesAtRisk() (files []disk.ID) {
	if c.try.isWhole() && c.try.failed == nil {
		return nil
	}
	firstRun := cmp.Or(disk.Born(c.pathOf("CMakeFiles")), disk.Born(c.pathOf("meson-private")), disk.Born(c.runner.Dir))
	for _, top := range append([]string{c.layout.Checkout}, c.layout.Mounts...) {
		_ = filepath.WalkDir(top, func(name string, entry fs.DirEntry, err error) error { // which returns no error
			if err != nil {
				return nil
			}
			switch id := c.files.Below(disk.Root, filepath.Clean(name)); {
			case entry.IsDir() && (name == c.layout.Checkout+"/.git/objects" || c.isBookkeeping(id) || c.isOtherBuildDir(id)):
				return fs.SkipDir
			case entry.Type().IsRegular() && !c.isBookkeeping(id) && c.files.Stat(id).Changed >= firstRun &&
				(c.isConfigured(id) || strings.Contains(name, "/.git/")) && !c.isAsAnEdgeLeft(id):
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
