package offline

// This file keeps a generated file that a release comes with, so that its users need no tool for it. To a step that is
// the same as an outdated one. Only the user's disk tells them apart, so "quarry init" notes what it finds there.

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
)

// UpToDateVariable has the marks of generated files that are known to go with their sources, with spaces between.
const UpToDateVariable = "QUARRY_UP_TO_DATE"

// markOf stands for a target's name and the bytes of its sources, so it no longer holds after an edit to those.
func markOf(target string, recipe *skim.Recipe) string {
	text := filepath.Base(target)
	for _, source := range recipe.Sources {
		if data, err := os.ReadFile(source); err == nil {
			text += Key(string(data))
		}
	}
	return Key(text)[:12]
}

func isUpToDate(target string, recipe *skim.Recipe) bool {
	return slices.Contains(strings.Fields(os.Getenv(UpToDateVariable)), markOf(target, recipe))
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
		for target, recipe := range skim.Generated(name, project) {
			if agesByEnding[filepath.Ext(target)] == ofSource && isNewest(target, recipe.Sources) {
				marks = append(marks, markOf(target, recipe))
			}
		}
		return nil
	})
	slices.Sort(marks)
	return strings.Join(slices.Compact(marks), " ")
}

func isNewest(target string, sources []string) bool {
	made, err := os.Stat(target)
	return err == nil && len(sources) > 0 && !slices.ContainsFunc(sources, func(source string) bool {
		info, err := os.Stat(source)
		return err != nil || !info.Mode().IsRegular() || info.ModTime().After(made.ModTime())
	})
}
