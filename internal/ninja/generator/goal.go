package generator

// This file chooses the targets of a translation that has a goal, and answers the client that has set it.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// installedDir is the DESTDIR of an installation. A project may install all of its build directory, so it lies outside.
const installedDir = step.DefaultDir + "/quarry-installed"

func (x *Translation) chooseTargets() (err error) {
	if x.goal, err = goal.Parse(os.Getenv(goal.Variable)); err != nil {
		return fmt.Errorf("%s: %w", goal.Variable, err)
	} else if x.goal.Kind == goal.Target {
		return x.chooseTarget(x.goal.Target)
	}
	names := x.Targets
	if x.goal.Kind == goal.Tests && slices.Contains(names, "all") { // the recipe's other targets may only add tests
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != "all" && name != MesonsTests })
	}
	if x.targets, err = x.Graph.Targets(names); err != nil || x.goal.Kind != goal.Tests {
		return err
	}
	if x.inAll, err = x.neededEdges(); err != nil {
		return err
	}
	names, x.asksPrograms = suite.SkimCTest(x.Dir)
	if x.goal.Target != "" {
		names = append(names, x.goal.Target)
	}
	for _, file := range names { // "all" need not have a test's program
		if node := x.nodeAt(file); node != nil && node.Producer != nil && isLinked(node) {
			x.targets = append(x.targets, node)
		}
	}
	var others []*manifest.Edge // what the recipe builds beyond "all"
	for _, name := range x.Targets {
		targets, _ := x.Graph.Targets([]string{name}) // one that the manifest cannot build has no edges
		edges, _ := x.Graph.Needed(targets)
		others = append(others, slices.DeleteFunc(edges, func(edge *manifest.Edge) bool { return x.inAll[edge.ID] })...)
	}
	x.addPrograms(others)
	x.forTests, err = x.neededEdges()
	x.hasFixedTests = x.exists(suite.MesonListing)
	for _, edge := range others {
		if x.mayAddTests(edge) {
			x.targets = append(x.targets, edge.AllOutputs()[0])
		}
	}
	return err
}

// neededEdges says of each edge whether the targets so far need it.
func (x *Translation) neededEdges() ([]bool, error) {
	edges, err := x.Graph.Needed(x.targets)
	isNeeded := make([]bool, len(x.Graph.Edges))
	for _, edge := range edges {
		isNeeded[edge.ID] = true
	}
	return isNeeded, err
}

// isLinked reports whether CMake makes a file as a program or a library, or as another name of one with a version.
func isLinked(node *manifest.Node) bool {
	return strings.Contains(node.Producer.Rule, "_LINKER_") || strings.HasPrefix(node.Producer.Rule, "CMAKE_SYMLINK_")
}

// addPrograms adds the programs and scripts among some edges, if they may add tests.
func (x *Translation) addPrograms(edges []*manifest.Edge) {
	for _, edge := range edges {
		// The commands that follow a link with a version are on the edge of its other name.
		links := linksProgram(edge) || strings.HasPrefix(edge.Rule, "CMAKE_SYMLINK_EXECUTABLE")
		if !links && !slices.ContainsFunc(edge.AllOutputs(), isCMakeScript) {
			continue
		} else if x.asksPrograms = x.asksPrograms || !onlyLists(edge); x.asksPrograms {
			x.targets = append(x.targets, edge.AllOutputs()[0])
		}
	}
}

// mayAddTests reports whether an edge has a command that the project has written. Only running that tells what it does.
// The outputs of CMake's own targets, such as "test" and "package", end with .util.
func (x *Translation) mayAddTests(edge *manifest.Edge) bool {
	isCommand := edge.Rule == "CUSTOM_COMMAND" && path.Ext(edge.AllOutputs()[0].Path) != ".util"
	return !x.hasFixedTests && (isCommand || strings.Trim(edge.Binding("PRE_LINK")+edge.Binding("POST_BUILD"), ":") != "")
}

func isCMakeScript(node *manifest.Node) bool { return path.Ext(node.Path) == ".cmake" }

// MesonsTests is the target that Meson builds before it runs its tests.
const MesonsTests = "meson-test-prereq"

// nodeAt takes an absolute path, and may return nil.
func (x *Translation) nodeAt(file string) *manifest.Node {
	relative, _ := filepath.Rel(x.Dir, file) // both are absolute
	return cmp.Or(x.Graph.Nodes[relative], x.Graph.Nodes[file])
}

// isExtra reports whether a unit is only there for the tests that name it.
func (x *Translation) isExtra(u *unit) bool {
	return x.inAll != nil && !slices.ContainsFunc(u.edges, func(edge *manifest.Edge) bool { return x.inAll[edge.ID] })
}

// targetsByName returns what each name may mean: a path in the manifest, or else all that have it as their OutputName
// or as Meson's name.
func (x *Translation) targetsByName() map[string][]*manifest.Node {
	meanings := map[string][]*manifest.Node{}
	add := func(name string, node *manifest.Node) {
		if node != nil && node.Producer != nil && !slices.Contains(meanings[name], node) {
			meanings[name] = append(meanings[name], node)
		}
	}
	for name, files := range suite.MesonTargetFiles(x.Dir) {
		for _, file := range files {
			add(name, x.nodeAt(file))
		}
	}
	for _, node := range x.Graph.Nodes {
		add(translate.OutputName(node.Path), node)
	}
	for _, node := range x.Graph.Nodes {
		if node.Producer != nil {
			meanings[node.Path] = []*manifest.Node{node}
		}
	}
	return meanings
}

func (x *Translation) chooseTarget(name string) error {
	meanings := x.targetsByName()
	x.targets = slices.SortedFunc(slices.Values(meanings[path.Clean(name)]), func(a, b *manifest.Node) int {
		return strings.Compare(a.Path, b.Path)
	})
	if len(x.targets) == 0 {
		return fmt.Errorf("the project has no target %q%s", name, recipe.Suggest(name, slices.Sorted(maps.Keys(meanings))))
	} else if len(x.targets) > 1 {
		return fmt.Errorf("%q could mean %s or %s", name, x.targets[0].Path, x.targets[1].Path)
	}
	if x.installs() {
		edge := manifest.Files(x.targets)[0].Producer
		x.commands[edge.ID] = fmt.Sprintf("export DESTDIR=%s && mkdir %[1]s && %s", installedDir, edge.Command())
	}
	return nil
}

// installs reports whether the goal is the tool's own target "install", or one of its kin.
func (x *Translation) installs() bool {
	files := manifest.Files(x.targets)
	return len(files) == 1 && files[0].Producer != nil && files[0].Producer.Console() &&
		files[0] != x.targets[0] && goal.IsInstall(x.targets[0].Path)
}

// isGoal reports whether the user has asked for this very edge. Nothing runs beside it then, as in the console pool.
func (x *Translation) isGoal(edge *manifest.Edge) bool {
	return x.goal.Kind == goal.Target && slices.ContainsFunc(manifest.Files(x.targets), func(node *manifest.Node) bool {
		return node.Producer == edge
	})
}

// narrowToHeaders leaves only the units that compiles wait for.
func (x *Translation) narrowToHeaders() error {
	x.targets = nil
	for _, u := range x.units {
		if x.makesHeaders(u) && (len(x.goal.Broken) == 0 || !x.followsBroken(u.ancestors())) {
			x.targets = append(x.targets, u.edges[len(u.edges)-1].AllOutputs()...)
		}
	}
	x.units = nil
	return x.findUnits()
}

// followsBroken reports whether a unit needs one of the edges that the goal calls broken.
func (x *Translation) followsBroken(ancestors map[*unit]bool) bool {
	for u := range ancestors {
		if slices.Contains(x.goal.Broken, u.edges[len(u.edges)-1].Name()) {
			return true
		}
	}
	return false
}

// targetFile returns the one file for which a target stands, or nil.
func (x *Translation) targetFile(target *manifest.Node) *manifest.Node {
	files := manifest.Files([]*manifest.Node{target})
	if edge := target.Producer; edge.Phony && len(edge.Inputs) == 1 {
		// It may have other targets as inputs that only order it.
		files = manifest.Files(edge.Inputs)
	}
	if len(files) != 1 || files[0].Producer == nil || target.Path == "all" || isCommandsName(files[0]) {
		return nil
	}
	return files[0]
}

// isCommandsName reports whether CMake or Meson declares an output only so that its command has a name.
func isCommandsName(output *manifest.Node) bool {
	dir, name := path.Split(output.Path)
	return output.Producer != nil && (output.Producer.Rule == "CLEAN" || output.Producer.Rule == "HELP" ||
		path.Base(dir) == "CMakeFiles" || strings.HasPrefix(name, "meson-internal__"))
}

// describeGoal completes a build, and returns a function that writes the answer once the recipe is made.
func (x *Translation) describeGoal(b *translate.Build, parts string) (write func() error) {
	if x.goal.Kind == "" {
		return func() error { return nil }
	}
	const file = "answer.json"
	b.Goal = &translate.Goal{Answer: path.Join(parts, file)}
	var answer any
	if x.goal.Kind == goal.Tests {
		b.Goal.Graph = x.graph()
		answer = b.Goal.Graph
	} else {
		answer = x.layout(b)
	}
	return func() error {
		text, err := json.Marshal(answer)
		return errors.Join(err, os.WriteFile(b.Goal.Answer, text, 0o666))
	}
}

func (x *Translation) layout(b *translate.Build) goal.Layout {
	layout, result := goal.Layout{BuildDir: x.Dir}, translate.Offer{Name: goal.Result, Path: x.Dir}
	for _, u := range x.units {
		for _, file := range x.unitFiles(u) {
			if !step.Within(file, x.Dir) {
				layout.Outside = append(layout.Outside, file)
			}
		}
	}
	if x.goal.Kind != goal.Target {
		return layout
	} else if x.installs() {
		result.Path = installedDir
	} else if node := x.targetFile(x.targets[0]); node != nil {
		node = x.versioned(node)
		layout.File = x.locate(node.Path)
		result.Path, result.Exists = layout.File, x.exists(node.Path)
		result.Maker = x.steps[x.unitOf[x.targets[0].Producer].index]
	}
	b.Offers = []translate.Offer{result}
	return layout
}

func (x *Translation) unitFiles(u *unit) (files []string) {
	for _, edge := range u.edges {
		if x.hasWork(edge) {
			files = append(files, x.filesOf(edge)...)
		}
	}
	return files
}

func (x *Translation) graph() *goal.Graph {
	g := &goal.Graph{AsksPrograms: x.asksPrograms, BuildDir: x.Dir, Programs: map[string][]string{}}
	for name, targets := range x.targetsByName() {
		if target := targets[0]; len(targets) == 1 && target.Producer != nil && !isNoProgram(target) {
			if node := x.targetFile(target); node != nil {
				g.Programs[name] = []string{x.locate(x.versioned(node).Path), x.locate(node.Path)}
			}
		}
	}
	for _, edge := range x.plan.Edges {
		g.Edges = append(g.Edges, goal.Edge{Name: edge.Name, Needs: edge.Needs, Custom: !edge.Phony && !edge.Plain})
	}
	hasProgram := map[*unit]bool{}
	for _, u := range x.units {
		edge := &g.Edges[u.index]
		hasProgram[u] = slices.ContainsFunc(u.edges, linksProgram) ||
			slices.ContainsFunc(u.needs, func(need *unit) bool { return hasProgram[need] })
		edge.Asks = edge.Custom && hasProgram[u]
		edge.Aside = !slices.ContainsFunc(u.edges, func(edge *manifest.Edge) bool { return x.forTests[edge.ID] })
		edge.Files, edge.Waits = slices.Concat(x.unitFiles(u), x.plan.Edges[u.index].Others), min(len(u.waits), 1)
		edge.Lists, edge.Extra = !u.together && listsTests(u.edges[0]) && onlyLists(u.edges[0]), x.isExtra(u)
	}
	return g
}

// onlyLists reports whether such a link has no command of the project's before or after it.
func onlyLists(edge *manifest.Edge) bool {
	calls := strings.Split(edge.Binding("PRE_LINK")+" && "+edge.Binding("POST_BUILD"), " && ")
	return !slices.ContainsFunc(calls, func(call string) bool {
		return call != ":" && !strings.HasPrefix(call, "cd ") && !strings.Contains(call, "TEST_EXECUTABLE=")
	})
}

// isNoProgram keeps the bulk of a manifest out of a Graph.
func isNoProgram(target *manifest.Node) bool {
	return path.Ext(target.Path) == ".o" || strings.HasPrefix(target.Path, "cmake_object_order_depends_")
}
