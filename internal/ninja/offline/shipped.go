package offline

// This file keeps a generated file that a release comes with, so that its users need no tool for it. To a step that is
// the same as an outdated one. Only the user's disk tells them apart, so "quarry init" notes what it finds there.

import (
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

// UpToDateVariable has the marks of generated files that are known to go with their sources, with spaces between.
const UpToDateVariable = "QUARRY_UP_TO_DATE"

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

// UpToDate returns the value of UpToDateVariable for a project, by the times in its absolute directory.
func UpToDate(project string) string {
	var marks []string
	_ = filepath.WalkDir(project, func(name string, entry fs.DirEntry, err error) error { // a build reports any error
		if err != nil || entry.IsDir() && entry.Name() == ".git" {
			return fs.SkipDir
		} else if !entry.Type().IsRegular() {
			return nil
		}
		for target, sources := range skim.Generated(name, project) {
			if !slices.Contains(productEndings, filepath.Ext(target)) && isNewest(target, sources) {
				marks = append(marks, markOf(target, append(sources, target)))
			}
		}
		return nil
	})
	slices.Sort(marks)
	return strings.Join(slices.Compact(marks), " ")
}

func isNewest(target string, sources []string) bool {
	made, err := os.Stat(target)
	return err == nil && made.Mode().IsRegular() && len(sources) > 0 && !slices.ContainsFunc(sources, func(source string) bool {
		info, err := os.Stat(source)
		return err != nil || !info.Mode().IsRegular() || info.ModTime().After(made.ModTime())
	})
}

// shipments are the sources of a trial that a makefile can make from others.
type shipments map[Path]shipment

type shipment struct {
	sources  []string
	mark     string
	isMarked bool
	// isTrusted says that it is marked, at least as release 0.9 did it for a target whose tool is absent.
	isTrusted bool
}

// findShipments reads the makefiles beside and above some sources.
func findShipments(tree survey, sources []Path) shipments {
	found, dirs, marks := shipments{}, map[string]bool{}, strings.Fields(os.Getenv(UpToDateVariable))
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
			if path := Path(target); isWanted[path] && len(sources) > 0 && !found[path].isTrusted {
				mark := markOf(target, append(sources, target))
				isMarked := slices.Contains(marks, mark)
				found[path] = shipment{sources, mark, isMarked, isMarked || slices.Contains(marks, markOf(target, sources))}
			}
		}
	}
	return found
}

// keepUpToDate makes the sources of each marked target no newer than that. They may be targets themselves.
func (all shipments) keepUpToDate(times map[Path]int64) {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for target, s := range all {
			for _, source := range s.sources {
				if s.isMarked && times[Path(source)] > times[target] {
					times[Path(source)], hasMoved = times[target], true
				}
			}
		}
	}
}

// advice ends a refusal.
func (all shipments) advice() string {
	var targets []Path
	var marks []string
	for target, s := range all {
		if !s.isMarked {
			targets, marks = append(targets, target), append(marks, s.mark)
		}
	}
	if slices.Sort(marks); len(marks) == 0 {
		return ""
	}
	return fmt.Sprintf(`. If these are up to date: %s, add %q to the generator's variable %s, as "quarry init" does`,
		someOf(targets), strings.Join(slices.Compact(marks), " "), UpToDateVariable)
}
