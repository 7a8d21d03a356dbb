package offline

// This file prepares the sources for a command that goes by their times. All have one, so make would take whatever
// a build on the user's disk has left for new. Such products become older than the rest, and are made again.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// An age says by how many minutes a source is older than the others. Each is older than what it may be made from.
type age int64

const (
	ofSource age = iota
	ofProduct
	ofObject
	ofArchive
	ofOutput
)

var agesByEnding = map[string]age{
	".o": ofObject, ".lo": ofObject, ".obj": ofObject, ".class": ofObject, ".gch": ofObject,
	".a": ofArchive, ".la": ofArchive, ".so": ofArchive, ".jar": ofArchive,
}

// buildMarks are the files that tools put at the top of a build directory.
var buildMarks = []string{"CACHEDIR.TAG", ".ninja_log", "CMakeCache.txt"}

// products tells the sources that a build has made.
type products struct {
	found   survey
	signs   *skim.Signs
	outputs []string
	ignores map[string][]string // the lines of .gitignore, by directory
}

func (p *products) ageOf(file string) age {
	switch byEnding := agesByEnding[path.Ext(file)]; {
	case slices.Contains(p.outputs, file):
		return ofOutput
	case byEnding != ofSource:
		return byEnding
	case p.isLeftOver(file) || p.signs.Makes(file):
		return ofProduct
	}
	return ofSource
}

// isLeftOver reports whether a path is in a build directory or an output, or is one that git would ignore.
func (p *products) isLeftOver(name string) bool {
	for ; name != step.DefaultDir; name = path.Dir(name) {
		has := func(entry string) bool { _, found := p.found[Path(name+"/"+entry)]; return found }
		if slices.ContainsFunc(buildMarks, has) && !has("CMakeLists.txt") || slices.Contains(p.outputs, name) ||
			p.isIgnored(name) {
			return true
		}
	}
	return false
}

// isIgnored knows "**" only at the start of a pattern.
func (p *products) isIgnored(name string) bool {
	for dir := path.Dir(name); dir != "/"; dir = path.Dir(dir) {
		if _, found := p.found[Path(dir+"/.gitignore")]; found && p.ignores[dir] == nil {
			text, _ := os.ReadFile(dir + "/.gitignore") // git too passes over one that it cannot read
			p.ignores[dir] = strings.Split(string(text), "\n")
		}
		for _, line := range slices.Backward(p.ignores[dir]) {
			pattern, keeps := strings.CutPrefix(strings.TrimRight(line, "/ \r"), "!")
			pattern, subject := strings.TrimPrefix(pattern, "**/"), path.Base(name)
			if strings.Contains(pattern, "/") {
				pattern, subject = strings.TrimPrefix(pattern, "/"), name[len(dir)+1:]
			}
			if matches, _ := path.Match(pattern, subject); matches {
				return !keeps
			}
		}
	}
	return false
}

// ageProducts follows replay, and returns the sources that it has made older. outputs are those that are declared.
func (h history) ageProducts(signs *skim.Signs, outputs []string) (map[Path]bool, error) {
	if !signs.Compares && len(outputs) == 0 {
		return nil, nil
	}
	found, err := takeSurvey([]string{step.DefaultDir}, func(Path) bool { return false })
	if err != nil {
		return nil, err
	}
	p, aged := products{found, signs, outputs, map[string][]string{}}, map[Path]bool{}
	for _, file := range slices.Sorted(maps.Keys(found)) {
		if was := h[file]; !found[file].kind.IsRegular() || was.Path != "" && !was.hasSourcesTime() {
			continue
		}
		if minutes := p.ageOf(string(file)); minutes != ofSource {
			if aged[file], err = true, setTime(file, stagedTime-int64(minutes)*60*tick); err != nil {
				return nil, err
			}
		}
	}
	for _, pair := range signs.Pairs() {
		if err := h.checkOrder(pair[0], pair[1]); err != nil {
			return nil, err
		}
	}
	return aged, nil
}

func (c Change) hasSourcesTime() bool { return c.Time != nil && *c.Time == stagedTime }

// checkOrder fails if two different files have one time only since theirs were not handed on.
func (h history) checkOrder(a, b string) error {
	first, second := lookAt(a), lookAt(b)
	switch {
	case first == nil || second == nil:
		return nil
	case first.IsDir() && second.IsDir():
		var tie error
		err := eachEntry(a, func(below string) error {
			tie = cmp.Or(tie, h.checkOrder(below, path.Join(b, path.Base(below))))
			return nil
		})
		return cmp.Or(err, tie)
	case !first.Mode().IsRegular() || !second.Mode().IsRegular() || !first.ModTime().Equal(second.ModTime()) ||
		haveSameBytes(a, b):
		return nil
	}
	if was := h[Path(a)]; was.Path == "" || was.hasSourcesTime() {
		return fmt.Errorf("the command asks whether %s or %s is newer, and sources keep no times; "+
			"have it compare their bytes, or choose one", a, b)
	} else if was.Time == nil && !was.real && was.author == h[Path(b)].author {
		return fmt.Errorf("the command asks whether %s or %s is newer; with those that write them, %s", a, b, RunTogether)
	}
	return nil
}

func haveSameBytes(a, b string) bool {
	first, err := os.ReadFile(a)
	second, otherErr := os.ReadFile(b)
	return err == nil && otherErr == nil && bytes.Equal(first, second)
}
