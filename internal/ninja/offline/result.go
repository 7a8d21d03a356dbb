package offline

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// ResultArguments returns the command of the last step. That is no workspace step, and the BuildMount is its output.
func ResultArguments() []string { return []string{PartsMount + "/" + ProgramFile, resultVerb} }

// makeResult checks the order of each path's writers, and carries out the removals.
func makeResult() error {
	var plan Plan
	if err := readJSON(filepath.Join(PartsMount, PlanFile), &plan); err != nil {
		return err
	}
	if plan.System != DescribeSystem() {
		return errors.New(`the edges ran on another system than the generator; give "quarry ninja" the generator's platform with --platform`)
	}
	rivals := newWriters(&plan)
	for i, edge := range plan.Edges {
		if edge.Phony {
			continue
		}
		noted, err := plan.notesOf(i, PartsMount)
		if err != nil {
			return err
		}
		acts := actsOf(noted)
		if err := addLayer(acts, filepath.Join(step.DefaultDir, LayersDir, Key(edge.Name), BuildMount)); err != nil {
			return err
		}
		if err := rivals.add(i, acts); err != nil {
			return err
		}
	}
	gone, err := readRemovals(PartsMount)
	if err != nil {
		return err
	}
	var here []string
	root := filepath.Join(step.DefaultDir, BuildMount)
	for _, path := range gone {
		if step.Within(path, step.DefaultDir) {
			here = append(here, moved(path, root))
		}
	}
	return errors.Join(remove(here), plan.removeOwn(root))
}

// addLayer adds what a layer holds for the BuildMount.
func addLayer(acts map[Path]act, dir string) error {
	if lookAt(dir) == nil {
		return nil
	}
	return filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if path := Path(step.DefaultDir + strings.TrimPrefix(name, dir)); err == nil && entry.IsDir() {
			acts[path] = needsDirectory
		} else {
			acts[path] = wrote
		}
		return err
	})
}
