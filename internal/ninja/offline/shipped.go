package offline

// This file keeps a generated file that a release comes with, so that its users need no tool for it. To a step that is
// the same as an outdated one, which must be made again. Only the user's disk tells them apart, so
// "quarry init" notes what it finds there.

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// These variables have marks, with spaces between: of the generated files that are known to go with their sources, and
// of those that make would write again.
const upToDateVariable, outdatedVariable = "QUARRY_UP_TO_DATE", "QUARRY_OUTDATED"

// markOf stands for a target's name and the bytes of some files, so it no longer holds after an edit to those.
// They are its sources and the target itself. The marks of release 0.9 leave out the target.
func markOf(target string, files []string) string {
	text := filepath.Base(target)
	for _, file := range files {
		if data, err := os.ReadFile(file); err == nil {
			text += Key(string(data))
		}
	}
	return Key(text)[:12]
}

// Marks returns the generator's variables for a project, by the times in its absolute directory.
func Marks(project string) map[string]string {
	marks := map[string][]string{}
	_ = filepath.WalkDir(project, func(name string, entry fs.DirEntry, err error) error { // a build reports any error
		if err != nil || entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		} else if !entry.Type().IsRegular() {
			return nil
		}
		for target, sources := range skim.Generated(name, project) {
			if variable := variableFor(target, sources); variable != "" {
				marks[variable] = append(marks[variable], markOf(target, append(sources, target)))
			}
		}
		return nil
	})
	variables := map[string]string{}
	for variable, list := range marks {
		slices.Sort(list)
		variables[variable] = strings.Join(slices.Compact(list), " ")
	}
	return variables
}

// variableFor returns "" for a target that needs no mark, or that a mark could not describe.
func variableFor(target string, sources []string) string {
	made, err := os.Stat(target)
	if err != nil || !made.Mode().IsRegular() || len(sources) == 0 ||
		slices.Contains(productEndings, filepath.Ext(target)) {
		return ""
	}
	variable := upToDateVariable
	for _, source := range sources {
		if info, err := os.Stat(source); err != nil || !info.Mode().IsRegular() {
			return ""
		} else if info.ModTime().After(made.ModTime()) {
			variable = outdatedVariable
		}
	}
	return variable
}

// shipments are the sources of a trial that a makefile can make from others.
type shipments map[Path]shipment

type shipment struct {
	sources              []string
	mark                 string
	isMarked, isOutdated bool
	// isTrusted says that it is marked, at least as release 0.9 did it for a target whose tool is absent.
	isTrusted bool
}

// findShipments reads the makefiles beside and above some sources.
func findShipments(tree survey, sources []Path) shipments {
	found, dirs := shipments{}, map[string]bool{}
	upToDate, outdated := strings.Fields(os.Getenv(upToDateVariable)), strings.Fields(os.Getenv(outdatedVariable))
	isWanted := map[Path]bool{}
	for _, path := range sources {
		isWanted[path] = tree[path].kind.IsRegular()
		for dir := filepath.Dir(string(path)); dir != "/" && !dirs[dir]; dir = filepath.Dir(dir) {
			dirs[dir] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(tree)) {
		if !dirs[filepath.Dir(string(path))] || !tree[path].kind.IsRegular() {
			continue
		}
		for target, sources := range skim.Generated(string(path), step.DefaultDir) {
			if path := Path(target); isWanted[path] && len(sources) > len(found[path].sources) { // the fullest rule counts
				s := shipment{sources: sources, mark: markOf(target, append(sources, target))}
				s.isMarked = slices.Contains(upToDate, s.mark)
				s.isTrusted = s.isMarked || slices.Contains(upToDate, markOf(target, sources))
				s.isOutdated = !s.isTrusted && slices.Contains(outdated, s.mark)
				found[path] = s
			}
		}
	}
	return found
}

// leaders joins each marked target with its sources, and returns one path for each such group. All of a group get that
// one's time, so no marked rule fires, while any other file is still seen before and after them.
func (all shipments) leaders() map[Path]Path {
	leaders := map[Path]Path{}
	all.eachMarked(func(target, source Path) bool {
		a, b := cmp.Or(leaders[target], target), cmp.Or(leaders[source], source)
		leaders[target], leaders[source] = min(a, b), min(a, b)
		return a != b
	})
	return leaders
}

// outdated returns the targets that make would write again on the user's disk, and so those that it makes of them.
func (all shipments) outdated() map[Path]bool {
	found := map[Path]bool{}
	all.eachMarked(func(target, source Path) bool {
		isNew := !found[target] && (all[target].isOutdated || found[source])
		if isNew {
			found[target] = true
		}
		return isNew
	})
	return found
}

// keepUpToDate makes each target that is marked as up to date as new as its sources.
func (all shipments) keepUpToDate(times map[Path]int64) {
	all.eachMarked(func(target, source Path) bool {
		was := times[target]
		if all[target].isMarked {
			times[target] = max(was, times[source])
		}
		return times[target] != was
	})
}

// eachMarked visits each source of each target that has either mark, again and again while that changes anything.
func (all shipments) eachMarked(change func(target, source Path) bool) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for target, s := range all {
			for _, source := range s.sources {
				hasChanged = (s.isMarked || s.isOutdated) && change(target, Path(source)) || hasChanged
			}
		}
	}
}

// advice ends a refusal. It leaves out products.
func (all shipments) advice(remade map[Path]bool) string {
	var targets []Path
	var marks []string
	for target, s := range all {
		if !s.isMarked && (s.isOutdated || !remade[target]) &&
			!slices.Contains(productEndings, filepath.Ext(string(target))) {
			targets, marks = append(targets, target), append(marks, s.mark)
		}
	}
	if slices.Sort(marks); len(marks) == 0 {
		return ""
	}
	return fmt.Sprintf(`. If these are up to date: %s, add %q to the generator's variable %s. `+
		`A new recipe from "quarry init" goes by the times on your disk`,
		someOf(targets), strings.Join(slices.Compact(marks), " "), upToDateVariable)
}
