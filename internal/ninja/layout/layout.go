// Package layout finds the directories of the project that a build directory belongs to.
//
// They are what may move: a step's result can serve a checkout that has them at other paths.
package layout

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Layout names directories by absolute paths with no link in them.
type Layout struct {
	Build, Source string
	// Mounts are those two, or the one that holds the other.
	Mounts []string
	// Separate says that the build directory holds none of the user's own files.
	Separate bool
	// Checkout is the outermost repository around Source, short of the user's home, or else Source.
	Checkout string
	// Repositories are git's directories for the sources, where those lie elsewhere, as for a linked worktree.
	Repositories []string

	home string // or ""
}

// New takes the source directory from what CMake or Meson has recorded in the build directory.
// For another manifest, it is the directory that holds both that and the sources, short of the user's home.
func New(build string, graph *manifest.Graph) *Layout {
	l := &Layout{Build: build}
	if home, err := filepath.EvalSymlinks(os.Getenv("HOME")); err == nil && path.IsAbs(home) {
		l.home = home
	}
	if source, err := filepath.EvalSymlinks(recordedSource(build)); err == nil && path.IsAbs(source) {
		l.Source, l.Separate = source, !step.Within(source, build)
	} else {
		l.surround(graph)
	}
	l.findCheckout()
	l.findRepositories()
	switch {
	case recipe.CheckMountPath(l.Source) != nil || step.Within(l.Source, build):
		l.Mounts = []string{build}
	case step.Within(build, l.Source):
		l.Mounts = []string{l.Source}
	default:
		l.Mounts = []string{l.Source, build}
	}
	return l
}

func (l *Layout) surround(graph *manifest.Graph) {
	l.Source = l.Build
	seen, inside, outside := map[string]bool{}, false, false
	for _, edge := range graph.Edges {
		for _, input := range edge.Inputs {
			dir := path.Dir(input.Path)
			if input.Producer != nil || edge.Phony || seen[dir] {
				continue
			}
			if seen[dir] = true; !path.IsAbs(dir) {
				dir = l.Build + "/" + dir
			}
			dir, err := filepath.EvalSymlinks(dir)
			if err != nil {
				continue
			}
			common := l.Source
			for !step.Within(dir, common) {
				common = path.Dir(common)
			}
			if step.Within(dir, l.Build) {
				inside = true
			} else if recipe.CheckMountPath(common) == nil {
				if outside = true; !l.holdsHome(common) {
					l.Source = common
				}
			}
		}
	}
	l.Separate = outside && !inside
}

// Holds reports whether a clean absolute path lies in the project.
func (l *Layout) Holds(absolute string) bool {
	return slices.ContainsFunc(l.Mounts, func(mount string) bool { return step.Within(absolute, mount) })
}

// Workspace returns the mounts, each named by its index, and the working directory of every step.
func (l *Layout) Workspace() *step.Workspace {
	w := &step.Workspace{Dir: l.Build}
	for i, mount := range l.Mounts {
		w.Mounts = append(w.Mounts, step.Place{Name: strconv.Itoa(i), Path: mount})
	}
	return w
}
