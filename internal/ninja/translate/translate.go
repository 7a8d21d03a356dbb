// Package translate writes edges of a ninja build as a recipe. It does no I/O.
//
// Each becomes a workspace step. Its tree is a base that all share, under the outputs of the steps that it depends on.
package translate

import (
	"encoding/json"
	"maps"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/parallel"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// The names of steps that are no edge's begin with a bar, which ends a path in a manifest.
const (
	baseStep        = "|base"
	givenStep       = "|given"
	coverStep       = "|cover"
	linksStep       = "|links"
	resultsStep     = "|results"
	treeStep        = "|tree"
	testsStep       = "|tests"
	checkStep       = "|check"
	offerPrefix     = "|offer "
	layersPrefix    = "|layers "
	edgePrefix      = "|edge "
	companionPrefix = "|encore "
	clashPrefix     = "|clash "
)

// stepTimeout is long, since ninja has none.
const stepTimeout = "24h"

// A Step is an edge.
type Step struct {
	Output string // its first, as the manifest spells it
	Needs  []*Step

	Text                    string // "" if it only stands for its Needs
	Env                     map[string]string
	Rspfile, RspfileContent string
	Depfile                 string   // only if ninja would not keep it
	Directories             []string // that it must make first
	Words                   []string // if set, they do all that Text does, and need no shell
	AlsoWrites              []string // absolute: what a plain command names beside its outputs
	NewDirectories, Discard []string // of a plain command's step.Workspace
	Portability             command.Portability
}

// Name returns the name of the step in the recipe: the edge's own, wherever a step may have that.
func (s *Step) Name() string {
	if recipe.CheckStepName(s.Output) != nil || strings.HasPrefix(s.Output, "|") {
		return edgePrefix + strings.NewReplacer("%", "%25", "^", "%5E").Replace(s.Output)
	}
	return s.Output
}

func (s *Step) environment() map[string]string {
	if !s.Portability.Possible {
		return s.Env
	}
	env := map[string]string{step.JudgedVariable: "1"}
	maps.Copy(env, s.Env)
	return env
}

func (s *Step) layer() string {
	if s.Text == "" {
		return ""
	}
	return output(s.Name())
}

type recipeJSON struct {
	Steps   map[string]*stepJSON `json:"steps"`
	Outputs map[string]string    `json:"outputs"`

	layering *layering
}

type stepJSON struct {
	Inputs    map[string]string `json:"inputs,omitempty"`
	Layers    []string          `json:"layers,omitempty"`
	Run       []string          `json:"run,omitempty"`
	Outputs   map[string]string `json:"outputs,omitempty"`
	Recipes   map[string]string `json:"recipes,omitempty"`
	Env       map[string]string `json:"env,omitempty"`
	Platform  string            `json:"platform,omitempty"`
	Timeout   string            `json:"timeout,omitempty"`
	Workspace *workspaceJSON    `json:"workspace,omitempty"`

	Reproducible *bool `json:"reproducible,omitempty"`
}

type workspaceJSON struct {
	Mounts   map[string]string `json:"mounts"`
	Dir      string            `json:"dir"`
	Portable bool              `json:"portable,omitempty"`
	Root     string            `json:"root,omitempty"`

	Directories []string    `json:"directories,omitempty"`
	Discard     []string    `json:"discard,omitempty"`
	Wrapper     wrapperJSON `json:"wrapper,omitzero"`
}

type wrapperJSON struct {
	Run       []string `json:"run"`
	IfPresent []string `json:"if_present"`
	IfTwins   bool     `json:"if_twins,omitempty"`
}

// A Translator is safe for concurrent use.
type Translator struct {
	Workspace *step.Workspace
	platform  string
	spellings []string
	mounts    map[string]string
}

// New takes the workspace and the platform of every step.
func New(workspace *step.Workspace, platform string) *Translator {
	t := &Translator{Workspace: workspace, platform: platform, spellings: workspace.Spellings().Texts(), mounts: map[string]string{}}
	for _, place := range workspace.Mounts {
		t.mounts[place.Name] = place.Path
	}
	return t
}

func output(name string) string { return name + "^" + step.WorkspaceOutput }

// Results returns a recipe whose one output is a directory of every step's result. Each step
// must follow those that it needs. base gives the local path of each part of the base.
func (t *Translator) Results(steps []*Step, base map[string]string) ([]byte, error) {
	r, results := t.translate(steps, base, t.arguments), &stepJSON{Inputs: map[string]string{}}
	for _, s := range steps {
		if s.Text != "" {
			results.Inputs[content.Sum([]byte(s.Output)).Hex()[:32]] = output(s.Name())
		}
	}
	r.Steps[resultsStep], r.Outputs["results"] = results, output(resultsStep)
	return json.Marshal(r)
}

// translate returns the steps without any outputs. A command is given by its step.
func (t *Translator) translate(steps []*Step, base map[string]string, command func(*Step) []string) recipeJSON {
	r := recipeJSON{Steps: map[string]*stepJSON{baseStep: {Inputs: base}}, Outputs: map[string]string{}}
	commands := make([][]string, len(steps))
	parallel.For(len(steps), func(i int) { commands[i] = command(steps[i]) })
	r.layering = newLayering(steps, r.Steps, (*Step).layer)
	for i, s := range steps {
		if before := r.layering.before(i); s.Text != "" {
			r.Steps[s.Name()] = &stepJSON{
				Layers: append([]string{output(baseStep)}, before...), Run: commands[i], Env: s.environment(),
				Platform: t.platform, Timeout: stepTimeout,
				Workspace: &workspaceJSON{
					Mounts: t.mounts, Dir: t.Workspace.Dir, Portable: s.Portability.Possible, Root: t.Workspace.Root,
				},
			}
		}
	}
	return r
}
