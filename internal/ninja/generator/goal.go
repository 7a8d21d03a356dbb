package generator

// This file chooses the targets of a translation that has a goal, and answers the client that has set it.

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/project/goal"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// installedDir is the DESTDIR of an installation, in the build directory.
const installedDir = "quarry-installed"

func (x *Translation) chooseTargets() (err error) {
	if x.goal, err = goal.Parse(os.Getenv(goal.Variable)); err != nil {
		return fmt.Errorf("%s: %w", goal.Variable, err)
	} else if x.goal.Kind == goal.Target {
		return x.chooseTarget(x.goal.Target)
	}
	if x.targets, err = x.Graph.Targets(x.Targets); err != nil || x.goal.Kind != goal.Tests {
		return err
	}
	var named []string
	named, x.asksPrograms = suite.SkimCTest(x.Dir)
	for _, file := range named { // "all" need not have a test's program
		relative, _ := filepath.Rel(x.Dir, file) // both are absolute
		if node := x.Graph.Nodes[relative]; node != nil && node.Producer != nil && !node.Producer.Phony {
			x.targets = append(x.targets, node)
		}
	}
	return nil
}

// chooseTarget takes a path in the manifest, or else its OutputName, or else Meson's name for a target.
func (x *Translation) chooseTarget(name string) error {
	found, names := map[*manifest.Node]bool{}, []string{}
	for _, node := range x.Graph.Nodes {
		if node.Producer == nil {
			continue
		} else if names = append(names, translate.OutputName(node.Path)); translate.OutputName(node.Path) == name {
			found[node] = true
		}
	}
	if node := x.Graph.Node(name); node != nil && node.Producer != nil {
		found = map[*manifest.Node]bool{node: true}
	} else if len(found) == 0 {
		for _, file := range suite.MesonTargetFiles(x.Dir, name) {
			relative, _ := filepath.Rel(x.Dir, file) // both are absolute
			found[x.Graph.Nodes[relative]] = true
		}
		delete(found, nil)
	}
	x.targets = slices.SortedFunc(maps.Keys(found), func(a, b *manifest.Node) int {
		return strings.Compare(a.Path, b.Path)
	})
	if slices.Sort(names); len(found) == 0 {
		return fmt.Errorf("the project has no target %q%s", name, recipe.Suggest(name, names))
	} else if len(found) > 1 {
		return fmt.Errorf("%q could mean %s or %s", name, x.targets[0].Path, x.targets[1].Path)
	}
	if x.installs() {
		stage := command.Join(path.Join(x.Dir, installedDir))
		edge := manifest.Files(x.targets)[0].Producer
		x.commands[edge.ID] = fmt.Sprintf("export DESTDIR=%s && mkdir %[1]s && %s", stage, edge.Command())
	}
	return nil
}

// installs reports whether the goal is the tool's own target "install", or one such as "install/strip".
func (x *Translation) installs() bool {
	files := manifest.Files(x.targets)
	return len(files) == 1 && files[0].Producer != nil && files[0].Producer.Console() &&
		step.Within(x.targets[0].Path, "install")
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

// targetFile returns the one file for which the goal stands, or nil. A target that only runs commands has a name that
// no command makes.
func (x *Translation) targetFile() *manifest.Node {
	files := manifest.Files(x.targets)
	if edge := x.targets[0].Producer; edge.Phony && len(edge.Inputs) == 1 {
		// It may have other targets as inputs that only order it.
		files = manifest.Files(edge.Inputs)
	}
	if len(files) != 1 || files[0].Producer == nil || x.targets[0].Path == "all" ||
		files[0].Producer.Rule == "CLEAN" || files[0].Producer.Rule == "HELP" {
		return nil
	} else if dir, name := path.Split(files[0].Path); path.Base(dir) == "CMakeFiles" ||
		strings.HasPrefix(name, "meson-internal__") {
		return nil
	}
	return x.versioned(files[0])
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
		result.Path = path.Join(x.Dir, installedDir)
	} else if node := x.targetFile(); node != nil {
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
	g := &goal.Graph{AsksPrograms: x.asksPrograms, BuildDir: x.Dir}
	for _, edge := range x.plan.Edges {
		g.Edges = append(g.Edges, goal.Edge{Name: edge.Name, Needs: edge.Needs, Custom: !edge.Phony && !edge.Plain})
	}
	for _, u := range x.units {
		edge := &g.Edges[u.index]
		edge.Files, edge.Waits = slices.Concat(x.unitFiles(u), x.plan.Edges[u.index].Others), min(len(u.waits), 1)
		edge.Lists = !u.together && listsTests(u.edges[0])
	}
	return g
}
