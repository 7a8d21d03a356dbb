package suite

// This file finds the files that tests and targets name, before anything is built.

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

const testsFile = "CTestTestfile.cmake"

var (
	subdirectory = lazy.Regexp(`(?m)^subdirs\("(.*)"\)$`)
	inclusion    = lazy.Regexp(`(?m)^\s*include\(`)
	addedTest    = lazy.Regexp(`(?m)^\s*add_test\((?:\[=*\[.*?\]=*\]|\S+) "([^"\n]+)"`)
	quoted       = lazy.Regexp(`"([^"\n]+)"`)
)

// SkimCTest returns the tests' programs in CTest's files, and the other paths that those spell in full. It reports
// whether they include scripts, by which projects ask their programs for tests.
func SkimCTest(dir string) (paths []string, includes bool) {
	text, _ := os.ReadFile(filepath.Join(dir, testsFile)) // without it there are no tests
	for _, word := range addedTest().FindAllSubmatch(text, -1) {
		paths = append(paths, pathsIn(dir, string(word[1]))[0])
	}
	for _, word := range quoted().FindAllSubmatch(text, -1) {
		paths = append(paths, fullPathsIn(string(word[1]))...)
	}
	includes = inclusion().Match(text)
	for _, below := range subdirectory().FindAllSubmatch(text, -1) {
		if next := pathsIn(dir, string(below[1]))[0]; next != dir {
			more, alsoIncludes := SkimCTest(next)
			paths, includes = append(paths, more...), includes || alsoIncludes
		}
	}
	return paths, includes
}

func fullPathsIn(words ...string) []string {
	return slices.DeleteFunc(pathsIn("", words...), func(path string) bool { return !filepath.IsAbs(path) })
}

// pathsIn returns the absolute paths for which some words may stand, each as a whole and then in parts.
func pathsIn(dir string, words ...string) (paths []string) {
	for _, word := range slices.Concat(words, pathWord().FindAllString(strings.Join(words, " "), -1)) {
		if !filepath.IsAbs(word) {
			word = filepath.Join(dir, word)
		}
		paths = append(paths, filepath.Clean(word))
	}
	return paths
}

type mesonTarget struct {
	Name, ID, Type string
	Filename       []string
}

// mesonTargets returns none for a directory that is not Meson's.
func mesonTargets(dir string) (targets []mesonTarget) {
	text, _ := os.ReadFile(filepath.Join(dir, "meson-info/intro-targets.json"))
	_ = json.Unmarshal(text, &targets)
	return targets
}

// MesonTargetFiles returns the first file of each target, by its name in meson.build. A program goes before its
// library, with which it often shares that.
func MesonTargetFiles(dir string) map[string][]string {
	programs, files := map[string][]string{}, map[string][]string{}
	for _, target := range mesonTargets(dir) {
		if len(target.Filename) == 0 {
			continue
		} else if target.Type == "executable" {
			programs[target.Name] = append(programs[target.Name], target.Filename[0])
		} else {
			files[target.Name] = append(files[target.Name], target.Filename[0])
		}
	}
	maps.Copy(files, programs)
	return files
}
