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

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/step"
)

// An age says by how many minutes a source is older than the others. Each is older than what it may be made from.
type age int64

const (
	ofSource age = iota
	ofLeftOver
	ofTarget
	ofObject
	ofArchive
	ofOutput
)

func (a age) time() int64 { return stagedTime - int64(a)*60*tick }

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
	case p.canBeMade(file):
		return ofTarget
	case p.isLeftOver(file):
		return ofLeftOver
	}
	return ofSource
}

// canBeMade is false for a file that a release comes with so that its users need no tool for it.
func (p *products) canBeMade(file string) bool {
	recipe := p.signs.RecipeOf(file)
	return recipe != nil && !p.signs.LacksTool(recipe)
}

// isLeftOver reports whether a path is in a build directory or an output, or is one that git would ignore.
func (p *products) isLeftOver(name string) bool {
	return isAtOrBelow(name, p.isBuilt) || isAtOrBelow(name, p.isIgnored)
}

func (p *products) isBuilt(name string) bool {
	has := func(entry string) bool { _, found := p.found[Path(name+"/"+entry)]; return found }
	return slices.ContainsFunc(buildMarks, has) && !has("CMakeLists.txt") || slices.Contains(p.outputs, name)
}

func isAtOrBelow(name string, matches func(string) bool) bool {
	for ; name != step.DefaultDir; name = path.Dir(name) {
		if matches(name) {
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

// An aging is what ageProducts has done, and what it could not decide.
type aging struct {
	aged   map[Path]bool
	doubts doubts
	ties   []tie
}

// ageProducts follows replay. outputs are those that are declared.
func (h history) ageProducts(signs *skim.Signs, outputs []string) (*aging, error) {
	a := &aging{aged: map[Path]bool{}}
	a.doubts = doubts{map[string][]string{}, map[string]content.Digest{}, map[string]bool{}}
	if !signs.Compares && len(outputs) == 0 {
		return a, nil
	}
	found, err := takeSurvey([]string{step.DefaultDir}, func(Path) bool { return false })
	if err != nil {
		return nil, err
	}
	p, files := products{found, signs, outputs, map[string][]string{}}, slices.Sorted(maps.Keys(found))
	for _, file := range files {
		signs.Consider(string(file))
	}
	canListen := signs.Builds && !signs.Mentions(makefilesVariable) // a makefile's own value would be exported
	for _, file := range files {
		if !found[file].kind.IsRegular() || !h.hasSourcesTime(file) {
			continue
		}
		minutes := p.ageOf(string(file))
		if minutes == ofTarget && p.mayBeHandmade(string(file)) {
			a.doubts.add(string(file), signs.RecipeOf(string(file)).Sources, h)
		} else if name := string(file); minutes != ofSource && canListen && !isAtOrBelow(name, p.isBuilt) {
			a.doubts.remember(name) // make may name it as a prerequisite, too
			if minutes == ofLeftOver && p.mayBeHandmade(name) {
				a.doubts.ignored[name] = true
			}
		}
		if minutes != ofSource {
			if a.aged[file], err = true, setTime(file, minutes.time()); err != nil {
				return nil, err
			}
		}
	}
	for _, pair := range signs.Pairs() {
		if err := h.checkOrder(pair[0], pair[1], &a.ties); err != nil {
			return nil, err
		}
	}
	return a, nil
}

func (h history) hasSourcesTime(file Path) bool {
	was := h[file]
	return was.Path == "" || was.Time != nil && *was.Time == stagedTime
}

// checkOrder fails if the order of two different files was not handed on. Two sources are added to ties instead.
func (h history) checkOrder(a, b string, ties *[]tie) error {
	first, second := lookAt(a), lookAt(b)
	switch {
	case first == nil || second == nil:
		return nil
	case first.IsDir() && second.IsDir():
		var lost error
		err := eachEntry(a, func(below string) error {
			lost = cmp.Or(lost, h.checkOrder(below, path.Join(b, path.Base(below)), ties))
			return nil
		})
		return cmp.Or(err, lost)
	case !first.Mode().IsRegular() || !second.Mode().IsRegular():
		return nil
	}
	one, other := h[Path(a)], h[Path(b)]
	areSources := h.hasSourcesTime(Path(a)) && h.hasSourcesTime(Path(b)) &&
		(first.ModTime().UnixNano() == ofOutput.time()) == (second.ModTime().UnixNano() == ofOutput.time())
	shareTick := first.ModTime().Equal(second.ModTime()) && one.Time == nil && !one.ordered && one.author == other.author
	switch {
	case !areSources && !shareTick || haveSameBytes(a, b):
		return nil
	case areSources:
		if pair := (tie{min(a, b), max(a, b)}); !slices.Contains(*ties, pair) {
			*ties = append(*ties, pair)
		}
		return nil
	}
	return fmt.Errorf("the command asks whether %s or %s is newer; with those that write them, %s", a, b, RunTogether)
}

func haveSameBytes(a, b string) bool {
	first, err := os.ReadFile(a)
	second, otherErr := os.ReadFile(b)
	return err == nil && otherErr == nil && bytes.Equal(first, second)
}
