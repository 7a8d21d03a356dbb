package harness

import (
	"encoding/json"
	"maps"
)

// A Recipe is a recipe file.
type Recipe struct {
	Steps   Steps `json:"steps,omitempty"`
	Outputs Names `json:"outputs"`
}

// Steps are a recipe's steps, by name.
type Steps = map[string]Step

// Names maps names to paths, references or values.
type Names = map[string]string

// Inputs maps a path to a reference (a string) or a list of them.
type Inputs = map[string]any

// A Step is a step of a recipe.
type Step struct {
	Run      []string `json:"run,omitempty"`
	Inputs   Inputs   `json:"inputs,omitempty"`
	Outputs  Names    `json:"outputs,omitempty"`
	Recipes  Names    `json:"recipes,omitempty"`
	Env      Names    `json:"env,omitempty"`
	Platform string   `json:"platform,omitempty"`
	Timeout  string   `json:"timeout,omitempty"`
	CPUs     int      `json:"cpus,omitempty"`
	Memory   string   `json:"memory,omitempty"`
	Attempts int      `json:"attempts,omitempty"`
	Image    string   `json:"image,omitempty"`

	Reports      Names `json:"reports,omitempty"`
	Reproducible *bool `json:"reproducible,omitempty"`

	Fetch *Fetch `json:"fetch,omitempty"`

	Layers    []string       `json:"layers,omitempty"`
	Workspace *StepWorkspace `json:"workspace,omitempty"`
}

// A Fetch is the "fetch" of a step.
type Fetch struct {
	URLs      []string `json:"urls"`
	Integrity string   `json:"integrity"`
}

// A StepWorkspace is the "workspace" of a step.
type StepWorkspace struct {
	Mounts   Names  `json:"mounts,omitempty"`
	Dir      string `json:"dir,omitempty"`
	Portable bool   `json:"portable,omitempty"`
}

// Shell returns a step whose script leaves its output "out" at the path "out".
func Shell(script string, inputs Inputs) Step {
	return Step{Run: []string{"sh", "-ec", script}, Inputs: inputs, Outputs: Names{"out": "out"}}
}

// ShellGenerator is like Shell, but "out" is a recipe.
func ShellGenerator(script string, inputs Inputs) Step {
	step := Shell(script, inputs)
	step.Recipes, step.Outputs = step.Outputs, nil
	return step
}

// Only returns a recipe of one step, "only", whose output "out" is the recipe's "out".
func Only(step Step) Recipe {
	return Recipe{Steps: Steps{"only": step}, Outputs: Names{"out": "only^out"}}
}

// Generator returns a step that runs a script, and whose output "out" is the recipe.
func (w *Workspace) Generator(script string, inputs Inputs, recipe Recipe) Step {
	w.t.Helper()
	step := ShellGenerator(script+"\nprintf %s \"$RECIPE\" >out", inputs)
	step.Env = Names{"RECIPE": w.encode(recipe)}
	return step
}

// WriteRecipe writes a recipe file, and returns its path.
func (w *Workspace) WriteRecipe(path string, recipe Recipe) string {
	w.t.Helper()
	return w.Write(path, w.encode(recipe))
}

// encode puts the workspace's salt in each step's environment, so that a test
// which shares its cluster shares no step with another.
func (w *Workspace) encode(recipe Recipe) string {
	w.t.Helper()
	recipe.Steps = maps.Clone(recipe.Steps)
	for name, step := range recipe.Steps {
		if step.Run != nil {
			env := Names{"SALT": w.Salt}
			maps.Copy(env, step.Env)
			step.Env = env
			recipe.Steps[name] = step
		}
	}
	data, err := json.Marshal(recipe)
	Check(w.t, err)
	return string(data)
}
