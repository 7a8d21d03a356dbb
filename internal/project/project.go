// Package project lets commands treat a recipe of "quarry init" as the project that it builds. It derives the recipes
// for other targets from it, and spells the paths of steps as the user's machine has them.
package project

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Sources is where steps find the project.
const Sources = step.DefaultDir + "/" + answers.Project

// mostBytes is far more than "quarry init" writes. It spares a large recipe a second reading.
const mostBytes = 1 << 20

// Fields are an object of a recipe.
type Fields = map[string]any

// A Project is a recipe whose generator translates a CMake or Meson project, or builds Go.
type Project struct {
	File string // absolute, with no link in it
	Dir  string // likewise: the sources
	IsGo bool
	Text []byte

	whole     Fields
	steps     Fields
	generator string // its name among those
	offers    string // the reference to its recipe
}

var translates = lazy.Regexp(`quarry ninja .*--recipe\b`)

// Open returns nil for any other recipe, and for a file that cannot be used, which sealing will report.
func Open(file string) *Project {
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() || info.Size() > mostBytes {
		return nil
	}
	text, err := os.ReadFile(file)
	if err != nil || !bytes.Contains(text, []byte(recipe.ProgramReference)) {
		return nil
	}
	p := &Project{Text: bytes.TrimPrefix(text, []byte("\ufeff"))}
	if p.File, err = filepath.Abs(file); err == nil {
		p.File, err = filepath.EvalSymlinks(p.File)
	}
	if err != nil || json.Unmarshal(p.Text, &p.whole) != nil {
		return nil
	}
	p.Dir = filepath.Dir(p.File)
	if p.IsGo = gobuild.IsRecipe(p.Text); p.IsGo || p.findGenerator() {
		return p
	}
	return nil
}

// findGenerator reports whether the recipe has exactly one step that translates with the client's program.
func (p *Project) findGenerator() bool {
	p.steps, _ = p.whole["steps"].(Fields)
	for name, value := range p.steps {
		fields, _ := value.(Fields)
		inputs, _ := fields["inputs"].(Fields)
		recipes, _ := fields["recipes"].(Fields)
		run, _ := json.Marshal(fields["run"]) // it came from JSON
		if inputs["quarry"] != recipe.ProgramReference || len(recipes) != 1 || !translates().Match(run) {
			continue
		} else if p.generator != "" {
			return false
		}
		p.generator, p.offers = name, name+"^"+slices.Collect(maps.Keys(recipes))[0]
		if dir, _ := inputs[answers.Project].(string); recipe.IsLocal(dir) {
			p.Dir = filepath.Join(p.Dir, dir)
		}
	}
	return p.generator != ""
}

// Has reports whether the recipe itself offers a name.
func (p *Project) Has(output string) bool {
	outputs, _ := p.whole["outputs"].(Fields)
	return outputs[output] != nil
}

// Offer returns the reference to an output of the generated recipe.
func (p *Project) Offer(output string) string { return p.offers + "^" + output }

// Derive returns the recipe with a goal for its generator, further steps, and other outputs.
func (p *Project) Derive(g goal.Goal, steps Fields, outputs map[string]string) []byte {
	whole, all, env := maps.Clone(p.whole), maps.Clone(p.steps), Fields{}
	generator := maps.Clone(all[p.generator].(Fields))
	own, _ := generator["env"].(Fields)
	maps.Copy(env, own)
	maps.Copy(all, steps)
	if g.Kind != "" {
		env[goal.Variable], generator["env"], all[p.generator] = g.String(), env, generator
	}
	whole["steps"], whole["outputs"] = all, outputs
	text, _ := json.Marshal(whole) // it holds only what JSON can
	return text
}

// Variable returns the value that the recipe gives one of the generator's, or "".
func (p *Project) Variable(name string) string {
	value, _ := p.env()[name].(string)
	return value
}

// SetVariable gives such a variable another value, also in all recipes that are derived later. It returns the new text.
func (p *Project) SetVariable(name, value string) []byte {
	p.env()[name] = value
	p.Text, _ = json.Marshal(p.whole) // it came from JSON
	return p.Text
}

func (p *Project) env() Fields {
	generator, _ := p.steps[p.generator].(Fields)
	env, _ := generator["env"].(Fields)
	return env
}

// Image returns the generator's own, or nil. A derived step must name it, as a generated one need not.
func (p *Project) Image() any { return p.steps[p.generator].(Fields)["image"] }

// OutputName returns the name under which a target is offered.
func OutputName(target string) string {
	return strings.ReplaceAll(strings.TrimPrefix(target, "./"), "/", "-")
}

// ForTarget returns a recipe that offers any target, by its OutputName.
func (p *Project) ForTarget(target string) ([]byte, error) {
	if p.IsGo {
		return gobuild.ForTarget(p.Text, OutputName(target), target)
	}
	if target == goal.BuildOutput || target == goal.AllTests { // which any translation offers
		return p.Derive(goal.Goal{}, nil, map[string]string{target: p.Offer(target)}), nil
	}
	outputs := map[string]string{OutputName(target): p.Offer(goal.Result)}
	return p.Derive(goal.Goal{Kind: goal.Target, Target: target}, nil, outputs), nil
}

// The outputs of ForTree.
const (
	LayoutOutput = "layout"
	TreeOutput   = "tree"
)

// ForTree returns a recipe that offers all that a goal leaves, and its goal.Layout.
func (p *Project) ForTree(g goal.Goal) []byte {
	return p.Derive(g, nil, map[string]string{LayoutOutput: p.Offer(goal.Answer), TreeOutput: p.Offer(goal.Tree)})
}
