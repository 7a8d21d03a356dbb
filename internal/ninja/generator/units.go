package generator

// This file deals the edges into steps, and orders those.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// A unit is the edges of one step.
type unit struct {
	edges    []*manifest.Edge // each after its needs
	together bool             // the project has named them; else there is one
	job      *command.Job     // if that one is understood
	compiles bool             // or looks as if it did
	needs    []*unit          // by the manifest
	waits    []*unit          // see orderCompiles

	builds, usesCaches bool // see skim.Signs

	entered, sorted, added bool
	index                  int // in the plan, once it is added
}

func (x *Translation) findUnits() error {
	edges, err := x.Graph.Needed(x.targets)
	if err != nil {
		return err
	}
	for _, target := range x.targets {
		if target.Producer == nil && !x.exists(target.Path) {
			return fmt.Errorf("%q is missing, and no edge makes it", target.Path)
		}
	}
	x.unitOf = make(map[*manifest.Edge]*unit, len(edges))
	for _, patterns := range x.Together {
		if err := x.addGroup(edges, patterns); err != nil {
			return fmt.Errorf("--together %s: %w", patterns, err)
		}
	}
	for _, edge := range edges {
		if x.unitOf[edge] == nil {
			u := &unit{edges: []*manifest.Edge{edge}}
			u.job, u.compiles = x.tools.understand(edge)
			x.unitOf[edge] = u
		}
	}
	for _, edge := range edges {
		if err := x.connect(x.unitOf[edge]); err != nil {
			return err
		}
	}
	return nil
}

// addGroup makes one unit of the edges that some patterns name, and of all that come between two of those.
func (x *Translation) addGroup(edges []*manifest.Edge, patterns string) error {
	named, needed := map[*manifest.Edge]bool{}, map[*manifest.Edge]bool{}
	for _, edge := range edges {
		needed[edge] = true
	}
	isIdle := func(node *manifest.Node) bool { return !needed[node.Producer] }
	for pattern := range strings.SplitSeq(patterns, ",") {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("%q: %w", pattern, err)
		}
		var found []*manifest.Node
		for _, edge := range x.Graph.Edges { // the targets need no alias
			found = append(found, slices.DeleteFunc(edge.AllOutputs(), func(output *manifest.Node) bool {
				return !matches(manifest.Canonical(pattern), output.Path)
			})...)
		}
		if found = slices.DeleteFunc(manifest.Files(found), isIdle); len(found) == 0 && x.goal.Kind == "" {
			return fmt.Errorf("%q names no edge that the targets need", pattern)
		}
		for _, output := range found {
			named[output.Producer] = true
		}
	}
	before, after := map[*manifest.Edge]bool{}, map[*manifest.Edge]bool{}
	for _, edge := range slices.Backward(edges) {
		if before[edge] = before[edge] || named[edge]; before[edge] {
			for _, input := range edge.AllInputs() {
				before[input.Producer] = true
			}
		}
	}
	u := &unit{together: true}
	for _, edge := range edges {
		after[edge] = named[edge] ||
			slices.ContainsFunc(edge.AllInputs(), func(input *manifest.Node) bool { return after[input.Producer] })
		if !before[edge] || !after[edge] {
			continue
		} else if x.unitOf[edge] != nil {
			return fmt.Errorf("an earlier --together has %s too; join the two with a comma", edge.Name())
		}
		x.unitOf[edge], u.edges = u, append(u.edges, edge)
	}
	return nil
}

// matches reports whether a valid pattern matches a path, or a directory above it.
func matches(pattern, name string) bool {
	for ; ; name = path.Dir(name) {
		if matched, _ := path.Match(pattern, name); matched || name == path.Dir(name) {
			return matched
		}
	}
}

// connect gives a unit its needs, and lists it after them. Only groups can close a cycle.
func (x *Translation) connect(u *unit) error {
	if u.sorted {
		return nil
	} else if u.entered {
		return fmt.Errorf("two groups of --together wait for each other, by way of %s; join them with a comma",
			u.edges[0].Name())
	}
	u.entered = true
	for _, edge := range u.edges {
		for _, input := range edge.AllInputs() {
			if need := x.unitOf[input.Producer]; need != nil && need != u {
				if err := x.connect(need); err != nil {
					return err
				}
				u.needs = append(u.needs, need)
			} else if need == nil && !x.exists(input.Path) {
				return fmt.Errorf("%s: %q, needed by %q, is missing, and no edge makes it", edge.Position, input.Path, edge.Name())
			}
		}
	}
	u.sorted, x.units = true, append(x.units, u)
	return nil
}

// ancestors returns a unit and all that it needs at any remove.
func (u *unit) ancestors() map[*unit]bool {
	found := map[*unit]bool{}
	for pending := []*unit{u}; len(pending) > 0; pending = pending[1:] {
		if next := pending[0]; !found[next] {
			found[next], pending = true, append(append(pending, next.needs...), next.waits...)
		}
	}
	return found
}

// compiledEndings are those of files that are compiled or linked on their own.
var compiledEndings = []string{".c", ".cc", ".cpp", ".cxx", ".o", ".a", ".so"}

// orderCompiles has compiles wait for every generated file that they could include. Ninja might choose that order too,
// and many manifests that forget a header count on it.
func (x *Translation) orderCompiles() {
	for _, maker := range x.units {
		if !x.makesHeaders(maker) || x.isExtra(maker) {
			continue
		}
		earlier := maker.ancestors()
		if len(x.goal.Broken) > 0 && x.followsBroken(earlier) {
			continue
		}
		for _, u := range x.units {
			if u.compiles && !earlier[u] {
				u.waits = append(u.waits, maker)
			}
		}
	}
}

func (x *Translation) makesHeaders(u *unit) bool {
	return (u.job == nil || u.job.Copies) && slices.ContainsFunc(u.edges, func(edge *manifest.Edge) bool {
		return x.hasWork(edge) && !listsTests(edge) &&
			slices.ContainsFunc(edge.AllOutputs(), func(output *manifest.Node) bool {
				return !slices.Contains(compiledEndings, path.Ext(output.Path))
			})
	})
}

// listsTests reports whether an edge links a program, and then has it write its tests for CTest. If compiles waited for
// those, a project's test programs would be built one after another.
func listsTests(edge *manifest.Edge) bool {
	outputs := edge.AllOutputs()
	return linksProgram(edge) && len(outputs) > 1 &&
		!slices.ContainsFunc(outputs[1:], func(output *manifest.Node) bool { return path.Ext(output.Path) != ".cmake" })
}

// linksProgram knows only CMake's links.
func linksProgram(edge *manifest.Edge) bool { return strings.Contains(edge.Rule, "_EXECUTABLE_LINKER") }
