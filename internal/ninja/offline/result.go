package offline

import (
	"errors"
	"fmt"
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
	rivals, last := newWriters(&plan), history{}
	last.add(notes{Changes: plan.Generator}, 0, "the generator")
	for i, edge := range plan.Edges {
		if edge.Phony {
			continue
		}
		noted, err := plan.notesOf(i, PartsMount)
		if err != nil {
			return err
		}
		for _, output := range edge.Outputs {
			if was := last[Path(output)]; was.isMoreThanBytes() {
				return fmt.Errorf("%s leaves %s with a mode or a link of its own, which %s may keep or not; %s",
					was.author, output, edge.Name, RunTogether)
			}
		}
		last.add(noted, 0, edge.Name)
		acts, layer := actsOf(noted.Changes), filepath.Join(step.DefaultDir, LayersDir, Key(edge.Name))
		err = errors.Join(addLayer(acts, filepath.Join(layer, BuildMount), step.DefaultDir),
			addLayer(acts, filepath.Join(layer, PartsMount, TempDir), temp))
		if err != nil {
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

// isMoreThanBytes reports whether a file is unlike one that a plain edge makes.
func (c Change) isMoreThanBytes() bool {
	return c.Path != "" && !c.Removed && !c.plain && c.Mode.IsRegular() &&
		(c.Mode != 0o644 && c.Mode != 0o755 || c.Inode != "" || len(c.Attributes) > 0)
}

// addLayer adds what a directory of a layer holds for the tree at root.
func addLayer(acts map[Path]act, dir, root string) error {
	if lookAt(dir) == nil {
		return nil
	}
	return filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		path := Path(root + strings.TrimPrefix(name, dir))
		if entry.IsDir() {
			acts[path] = needsDirectory
		} else if root != temp || !isLock(path, lookAt(name)) {
			acts[path] = wrote
		}
		return nil
	})
}
