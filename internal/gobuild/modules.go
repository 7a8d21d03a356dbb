package gobuild

// This file finds the modules that a project needs, on disk and at a proxy.

import (
	"fmt"
	"go/version"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"

	"github.com/quarrylabs/quarry/internal/vendoring"
)

// modules is what the go.mod files of a project say, and its go.work.
type modules struct {
	root          string   // the directory of go.work, or else of go.mod
	workspace     bool     // there is a go.work
	unpruned      bool     // a go.mod is from before Go 1.17, so it does not list all that a build needs
	ignoresVendor bool     // the go.mod is from before Go 1.14
	mains         []string // the directories of the main modules
	replacing     []string // the directories that stand for required modules
	required      []module.Version
	replaced      []*modfile.Replace
}

// readModules reads the project in dir. goWork is the path of its go.work, or empty.
func readModules(dir, goWork string) (*modules, error) {
	m := &modules{root: dir, mains: []string{dir}}
	if goWork != "" {
		work, err := parseFile(goWork, modfile.ParseWork)
		if err != nil {
			return nil, err
		}
		m.root, m.workspace, m.mains = filepath.Dir(goWork), true, nil
		for _, use := range work.Use {
			if filepath.IsAbs(use.Path) {
				return nil, fmt.Errorf("go.work uses %s, which steps do not have; write it as a relative path", use.Path)
			}
			m.mains = append(m.mains, filepath.Join(m.root, use.Path))
		}
		if err := m.replace(m.root, work.Replace); err != nil {
			return nil, err
		}
	}
	for _, main := range m.mains {
		file, err := parseFile(filepath.Join(main, "go.mod"), modfile.Parse)
		if err != nil {
			return nil, err
		}
		isBefore := func(release string) bool { return file.Go == nil || version.Compare("go"+file.Go.Version, release) < 0 }
		m.unpruned, m.ignoresVendor = m.unpruned || isBefore("go1.17"), !m.workspace && isBefore("go1.14")
		for _, line := range file.Require {
			m.required = append(m.required, line.Mod)
		}
		if err := m.replace(main, file.Replace); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func parseFile[File any](name string, parse func(string, []byte, modfile.VersionFixer) (*File, error)) (*File, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return parse(name, text, nil)
}

func (m *modules) replace(dir string, lines []*modfile.Replace) error {
	for _, line := range lines {
		if filepath.IsAbs(line.New.Path) {
			return fmt.Errorf("%s is replaced by %s, which steps do not have; write it as a relative path",
				line.Old.Path, line.New.Path)
		} else if line.New.Version == "" {
			m.replacing = append(m.replacing, filepath.Join(dir, line.New.Path))
		}
	}
	m.replaced = append(m.replaced, lines...)
	return nil
}

// patterns match the packages of the main modules that lie in dir.
func (m *modules) patterns(dir string) (patterns []string) {
	for _, main := range m.mains {
		if relative, _ := filepath.Rel(dir, main); within(main, dir) { // both are absolute
			patterns = append(patterns, "./"+path.Join(relative, "..."))
		}
	}
	return patterns
}

// sums returns the lines of go.sum that a build may need. The version in that of a go.mod ends with "/go.mod".
func (m *modules) sums() (map[module.Version]string, error) {
	listed := map[module.Version]bool{}
	for _, required := range m.required {
		isReplaced := false
		for _, line := range m.replaced {
			if line.Old == required || line.Old == (module.Version{Path: required.Path}) {
				isReplaced, listed[line.New] = true, true
			}
		}
		listed[required] = listed[required] || !isReplaced
	}
	needed := map[module.Version]string{}
	for _, main := range m.mains {
		sums, err := vendoring.ReadGoSums(filepath.Join(main, "go.sum"))
		if err != nil {
			return nil, fmt.Errorf("go.sum: %w", err)
		}
		for line, sum := range sums {
			number, isGoMod := strings.CutSuffix(line.Version, "/go.mod")
			if m.unpruned || m.workspace && isGoMod || listed[module.Version{Path: line.Path, Version: number}] {
				needed[line] = sum
			}
		}
	}
	if !m.workspace {
		return needed, nil
	}
	sums, err := vendoring.ReadGoSums(filepath.Join(m.root, "go.work.sum"))
	maps.Copy(needed, sums)
	return needed, err
}

// usesVendor takes the value of the flag -mod.
func (m *modules) usesVendor(mode string) bool {
	list, err := os.ReadFile(filepath.Join(m.root, "vendor/modules.txt"))
	byDefault := err == nil && !m.ignoresVendor && strings.HasPrefix(string(list), "## workspace") == m.workspace
	return mode == "vendor" || mode == "" && byDefault
}

// addFetches returns a step that is a module cache, as "go mod download" would leave it.
func (m *modules) addFetches(o Options, r *Recipe, flags map[string]string) (*recipeStep, error) {
	const hashes = "hashes"
	cache := &recipeStep{Inputs: map[string]any{"cache/download": local(hashes)}}
	if err := os.MkdirAll(hashes, 0o777); err != nil {
		return nil, err
	}
	if m.usesVendor(flags["mod"]) {
		return cache, nil
	}
	sums, err := m.sums()
	if err != nil {
		return nil, err
	}
	byName := func(a, b module.Version) int { return strings.Compare(a.String(), b.String()) }
	for _, line := range slices.SortedFunc(maps.Keys(sums), byName) {
		if module.MatchPrefixPatterns(os.Getenv("GONOPROXY"), line.Path) {
			return nil, fmt.Errorf("GONOPROXY or GOPRIVATE keeps %s from the proxy, and a fetch cannot use git; "+
				"run \"go mod vendor\", or serve it from a proxy and remove GONOPROXY from the recipe", line.Path)
		}
		fetch, err := vendoring.FetchGoSum(line, sums[line], vendoring.GoProxies(os.Getenv("GOPROXY")))
		if err != nil {
			return nil, err
		}
		fetched := r.add("fetch "+line.String(), &recipeStep{Fetch: fetch}) + "^out"
		number, isGoMod := strings.CutSuffix(line.Version, "/go.mod")
		name, _ := module.EscapePath(line.Path) // the fetch has checked both
		number, _ = module.EscapeVersion(number)
		if isGoMod {
			cache.Inputs["cache/download/"+name+"/@v/"+number+".mod"] = fetched + "/go.mod"
			continue
		}
		cache.Inputs[name+"@"+number] = fetched
		// A fetch is a hit by its hash alone, so it may hold another version than the one that go.sum names.
		check, file := o.newWorker("perform"), path.Join("checks", name+"@"+number)
		check.Inputs["module"], check.Inputs[taskInput] = fetched, local(file)
		check.Outputs = map[string]string{"out": "ziphash"}
		cache.Inputs["cache/download/"+name+"/@v/"+number+".ziphash"] = r.add("check "+line.String(), check) + "^out"
		if err := writeJSON(file, task{Commands: []command{
			{Verb: checkVerb, Args: []string{"module", line.String(), sums[line]}},
			{Verb: writeVerb, Args: []string{"ziphash", sums[line]}},
		}}); err != nil {
			return nil, err
		}
	}
	return cache, nil
}
