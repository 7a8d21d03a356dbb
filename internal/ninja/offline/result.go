package offline

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// These three commands are of ordinary steps, which have the two mounts as directories.

// CheckArguments returns the command that checks the order of each path's writers.
func CheckArguments() []string { return []string{PartsMount + "/" + ProgramFile, checkVerb} }

// RemoveArguments returns the command that removes from the BuildMount what edges have, and the translation's own files.
func RemoveArguments(own []string) []string {
	return append([]string{PartsMount + "/" + ProgramFile, removeVerb}, own...)
}

// ResultArguments returns the command that does both.
func ResultArguments() []string { return []string{PartsMount + "/" + ProgramFile, resultVerb} }

func makeResult() error {
	plan, err := check(nil)
	if err != nil {
		return err
	}
	return carryOutRemovals(plan.Own)
}

// check needs the layer of each edge that is not plain. Without that of a plain one, it goes by its outputs.
// Unless given is nil, only those edges count.
func check(given *big.Int) (*Plan, error) {
	plan := new(Plan)
	if err := readJSON(filepath.Join(PartsMount, PlanFile), plan); err != nil {
		return nil, err
	}
	if plan.narrow(given); plan.System != DescribeSystem() {
		return nil, errors.New("the edges ran on another system than the generator; " +
			`give "quarry ninja" the generator's platform with --platform`)
	}
	rivals, last, replacers := newWriters(plan), history{}, map[Path]string{}
	last.add(notes{Changes: plan.Generator}, 0, "the generator")
	for i, edge := range plan.Edges {
		if edge.Phony {
			continue
		}
		layer := filepath.Join(step.DefaultDir, LayersDir, Key(edge.Name))
		noted, err := plan.notesOf(i, filepath.Join(layer, PartsMount))
		if err != nil {
			return nil, err
		}
		for _, output := range edge.Outputs {
			if was := last[Path(output)]; was.isMoreThanBytes() {
				return nil, fmt.Errorf("%s leaves %s with a mode or a link of its own, which %s may keep or not; %s",
					was.author, output, edge.Name, RunTogether)
			}
		}
		last.add(noted, 0, edge.Name)
		acts := actsOf(noted.Changes)
		if lookAt(layer) == nil {
			addOutputs(acts, edge.Outputs)
			for _, file := range edge.Others {
				acts[Path(file)] = overwrote
			}
		} else {
			err = errors.Join(addLayer(acts, filepath.Join(layer, BuildMount), step.DefaultDir),
				addLayer(acts, filepath.Join(layer, PartsMount, TempDir), temp))
		}
		if err = cmp.Or(err, rivals.add(i, acts), checkKinds(edge.Name, noted.Changes, last, replacers)); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// checkKinds refuses a directory where an earlier edge has put a file in the place of one that was not empty.
// Only then would it matter in which groups the layers are merged. replacers has those edges, by path.
func checkKinds(edge string, changes []Change, last history, replacers map[Path]string) error {
	for _, change := range changes {
		dir := last[Path(filepath.Dir(string(change.Path)))]
		if change.Removed && dir.Path != "" && !dir.Removed && !dir.Mode.IsDir() {
			replacers[dir.Path] = edge
		} else if other := replacers[change.Path]; other != "" && change.Mode.IsDir() {
			return fmt.Errorf("%s replaces the directory %s, and %s makes it one again; %s",
				other, change.Path, edge, RunTogether)
		}
	}
	return nil
}

func addOutputs(acts map[Path]act, outputs []string) {
	for _, output := range outputs {
		acts[Path(output)] = wrote
		for dir := filepath.Dir(output); dir != "/"; dir = filepath.Dir(dir) {
			acts[Path(dir)] = needsDirectory
		}
	}
}

func carryOutRemovals(own []string) error {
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
	return errors.Join(os.MkdirAll(root, 0o755), remove(here), removeOwn(own, root))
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
