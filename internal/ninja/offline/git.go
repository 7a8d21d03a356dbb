package offline

// This file tells the stand-in for git what a step has looked at, and what the build has written in the project.

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/standin"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/step/traced"
)

// pathsLookedUp implements standin.Looks.
func pathsLookedUp() (sought, listed []string) {
	accesses, _ := tracer.Recall()
	for _, access := range accesses {
		if sought = append(sought, access.Path); access.Kind == traced.List {
			listed = append(listed, access.Path)
		}
	}
	return sought, listed
}

// pathsWritten implements standin.Place.Written.
var pathsWritten = sync.OnceValues(func() (paths []string, _ error) {
	earlier, err := writtenEarlier()
	if err != nil {
		return nil, err
	}
	isTouched := map[string]bool{}
	found, err := takeSurvey([]string{ProjectDir}, func(path Path) bool {
		dir := filepath.Dir(string(path))
		if _, known := isTouched[dir]; !known {
			info, err := peek(Path(dir))
			isTouched[dir] = err != nil || changeTime(info) != stagedTime
		}
		return isTouched[dir]
	})
	for path, seen := range found {
		if seen.info != nil && !seen.kind.IsDir() && !isAsStaged(seen.info) {
			earlier = append(earlier, path)
		}
	}
	for _, path := range slices.Concat(earlier, found.disguised()) {
		paths = append(paths, string(path))
	}
	return paths, err
})

// writtenEarlier returns what the generator and the edges before this step may have written. The step depends on that.
func writtenEarlier() (paths []Path, _ error) {
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); errors.Is(err, fs.ErrNotExist) {
		return nil, nil // this is the generator
	} else if err != nil {
		return nil, err
	}
	add := func(noted notes) {
		paths = append(paths, noted.Disguised...)
		for _, change := range noted.Changes {
			paths = append(paths, change.Path)
		}
	}
	add(notes{Changes: plan.Generator, Disguised: plan.Disguised})
	for _, edge := range plan.Edges {
		for _, output := range slices.Concat(edge.Outputs, edge.Others) {
			paths = append(paths, Path(output))
		}
	}
	err := eachEntry(filepath.Join(PartsDir, notesDir), func(file string) error {
		var noted notes
		err := readJSON(file, &noted)
		add(noted)
		return err
	})
	return paths, err
}

// disguised returns the files in the project that the running command has changed, and that still have the time and
// mode of a source, as after cp -p. No Change tells of those.
func (s survey) disguised() (paths []Path) {
	began, isGuarded := standin.Began()
	for path, seen := range s {
		if isGuarded && isDisguised(path, seen) && changeTime(seen.info) >= began.UnixNano() {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// disguisedSince is disguised for a command that has ended.
func (s survey) disguisedSince(before survey) []Path {
	return slices.DeleteFunc(s.differences(before), func(path Path) bool { return !isDisguised(path, s[path]) })
}

func isDisguised(path Path, seen sight) bool {
	return seen.info != nil && seen.kind.IsRegular() && isAsStaged(seen.info) && step.Within(string(path), ProjectDir)
}
