package offline

// This file knows the rules that makefiles spell out, and the marks by which a user says that a target is up to date.

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// upToDateVariable has those marks, with spaces between.
const upToDateVariable = "QUARRY_UP_TO_DATE"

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

// shipments are the sources of a trial that a makefile can make from others.
type shipments map[Path]shipment

type shipment struct {
	sources  []string
	mark     string
	isMarked bool
	// hasOldMark says that it is marked as release 0.9 did it for a target whose tool is absent.
	hasOldMark bool
}

// findShipments reads the makefiles beside and above some sources.
func findShipments(tree survey, sources []Path) shipments {
	found, dirs := shipments{}, map[string]bool{}
	upToDate := strings.Fields(os.Getenv(upToDateVariable))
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
				s.hasOldMark = slices.Contains(upToDate, markOf(target, sources))
				found[path] = s
			}
		}
	}
	return found
}

// heedOldMarks follows a failure, which may be that of an absent tool. It reports whether there were any.
func (all shipments) heedOldMarks() (found bool) {
	for target, s := range all {
		if s.hasOldMark && !s.isMarked {
			s.isMarked, found = true, true
			all[target] = s
		}
	}
	return found
}

// files returns the targets that pass a test, and their sources.
func (all shipments) files(isWanted func(Path) bool) map[Path]bool {
	files := map[Path]bool{}
	for target, s := range all {
		if isWanted(target) {
			files[target] = true
			for _, source := range s.sources {
				files[Path(source)] = true
			}
		}
	}
	return files
}

// keepUpToDate makes some targets as new as their sources.
func (all shipments) keepUpToDate(times map[Path]int64, isWanted func(Path) bool) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for target, s := range all {
			for _, source := range s.sources {
				if times[Path(source)] > times[target] && isWanted(target) {
					times[target], hasChanged = times[Path(source)], true
				}
			}
		}
	}
}

// advice ends a refusal. It leaves out products.
func (all shipments) advice(remade map[Path]bool) string {
	var targets []Path
	var marks []string
	for target, s := range all {
		if !s.isMarked && !remade[target] && !isCompiled(string(target)) {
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
