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
	"syscall"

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
	ofLibrary
	ofOutput
)

func (a age) time() int64 { return stagedTime - int64(a)*60*tick }

var agesByEnding = map[string]age{
	".o": ofObject, ".lo": ofObject, ".obj": ofObject, ".class": ofObject, ".gch": ofObject,
	".a": ofArchive, ".la": ofArchive, ".so": ofLibrary, ".jar": ofArchive,
}

// buildMarks are the files that tools put at the top of a build directory.
var buildMarks = []string{"CACHEDIR.TAG", ".ninja_log", "CMakeCache.txt"}

// products tells the sources that a build has made.
type products struct {
	found    survey
	signs    *skim.Signs
	outputs  []string
	buildDir string // "" in the generator
	// isDeaf says that the command runs in another process, so nothing can listen to its make.
	isDeaf bool

	ignores ignores
	built   map[string]bool // by directory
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

func (p *products) canBeMade(file string) bool {
	recipe := p.signs.RecipeOf(file)
	return recipe != nil && (!p.signs.LacksTool(recipe) || !isUpToDate(file, recipe))
}

// isLeftOver reports whether a path is in a build directory or an output, or is one that git would ignore.
func (p *products) isLeftOver(name string) bool {
	return isAtOrBelow(name, p.isBuilt) ||
		isAtOrBelow(name, func(name string) bool { return p.ignores.name(name, p.found[Path(name)].kind.IsDir()) })
}

// isBuilt does not go by the survey, since the result depends on what it finds.
func (p *products) isBuilt(name string) bool {
	if _, known := p.built[name]; !known && p.found[Path(name)].kind.IsDir() {
		p.built[name] = isBuildDir(name, func(file string) bool { return syscall.Access(file, syscall.F_OK) == nil })
	}
	return p.built[name] || slices.Contains(p.outputs, name)
}

func isBuildDir(dir string, exists func(string) bool) bool {
	has := func(entry string) bool { return exists(dir + "/" + entry) }
	return slices.ContainsFunc(buildMarks, has) && !has("CMakeLists.txt")
}

func isAtOrBelow(name string, matches func(string) bool) bool {
	for ; name != step.DefaultDir; name = path.Dir(name) {
		if matches(name) {
			return true
		}
	}
	return false
}

// An aging is what ageProducts has done, and what it could not decide.
type aging struct {
	times  map[Path]int64
	doubts doubts
	ties   []tie
}

func (a *aging) has(path Path) bool { return a.times[path] != 0 }

// ageProducts follows replay. outputs are those that are declared.
func (h history) ageProducts(signs *skim.Signs, outputs []string) (*aging, error) {
	const always = "CMAKE_INSTALL_ALWAYS" // or else CMake installs no file over another that has the same time
	if signs.Installs && os.Getenv(always) == "" {
		if err := os.Setenv(always, "1"); err != nil {
			return nil, err
		}
	}
	if !signs.Compares && !signs.Copies && len(outputs) == 0 {
		return &aging{}, nil
	}
	found, err := takeSurvey([]string{step.DefaultDir}, func(Path) bool { return false })
	if err != nil {
		return nil, err
	}
	dir, err := syscall.Getwd()
	if err != nil {
		return nil, err
	}
	a, err := (&products{found: found, signs: signs, outputs: outputs, buildDir: dir}).age(h)
	for _, pair := range signs.Pairs() {
		if err == nil {
			err = h.checkOrder(pair[0], pair[1], &a.ties)
		}
	}
	return a, err
}

func (p *products) age(past history) (_ *aging, err error) {
	a := &aging{times: map[Path]int64{}, doubts: newDoubts()}
	if p.ignores, p.built = (ignores{}), map[string]bool{}; p.signs.Compares || len(p.outputs) > 0 {
		p.choose(past, a)
		p.followRules(a.times)
	}
	if p.signs.Copies {
		p.spread(past, a.times)
	}
	for file, time := range a.times {
		err = cmp.Or(err, setTime(file, time))
	}
	return a, err
}

// choose finds the products, and those of them that may be edits.
func (p *products) choose(past history, a *aging) {
	paths := slices.Sorted(maps.Keys(p.found))
	for _, dir := range paths {
		if p.found[dir].kind.IsDir() {
			p.signs.Consider(string(dir))
		}
	}
	canListen := p.signs.Builds && !p.signs.Mentions(makefilesVariable) // a makefile's own value would be exported
	inTarget := map[string]*skim.Recipe{}                               // for directories that are targets, or in one
	for _, file := range paths {
		name, kind := string(file), p.found[file].kind
		if !past.hasSourcesTime(file) || !kind.IsRegular() && !kind.IsDir() {
			continue
		}
		recipe, minutes := inTarget[path.Dir(name)], ofSource
		if kind.IsRegular() {
			minutes = p.ageOf(name)
		} else if p.canBeMade(name) && len(p.signs.RecipeOf(name).Sources) > 0 {
			minutes = ofTarget
		}
		if minutes == ofTarget {
			if recipe = p.signs.RecipeOf(name); p.signs.LacksTool(recipe) {
				a.doubts.unmakable[name] = markOf(name, recipe)
			}
		}
		switch {
		case kind.IsDir():
			inTarget[name] = recipe
		case (minutes == ofTarget || minutes == ofSource) && recipe != nil && p.mayBeHandmade(name):
			a.doubts.add(name, recipe.Sources, past)
		case minutes == ofSource || !canListen && !p.isDeaf || isAtOrBelow(name, p.isBuilt):
		case minutes != ofLeftOver || !p.mayBeHandmade(name):
			a.doubts.remember(name) // make may name it as a prerequisite
		case p.isDeaf: // an edit would be lost unseen
			continue
		default:
			a.doubts.remember(name)
			a.doubts.ignored[name] = true
		}
		if minutes != ofSource {
			a.times[file] = minutes.time()
		}
	}
}

// followRules makes each product older than those that it is made from, which may be prebuilt and so stay old.
func (p *products) followRules(times map[Path]int64) {
	visited := map[Path]bool{}
	var visit func(Path)
	visit = func(file Path) {
		if visited[file] {
			return
		}
		visited[file] = true
		if recipe := p.signs.RecipeOf(string(file)); recipe != nil {
			for _, source := range recipe.Sources {
				if times[Path(source)] != 0 {
					visit(Path(source))
					times[file] = min(times[file], times[Path(source)]-tick)
				}
			}
		}
	}
	for _, file := range slices.Sorted(maps.Keys(times)) {
		visit(file)
	}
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
