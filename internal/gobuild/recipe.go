package gobuild

// This file writes recipes.

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/vendoring"
)

const recipeFile = "generated.json"

type recipeStep struct {
	Inputs    map[string]any    `json:"inputs,omitempty"` // a reference, or a list of them
	Run       []string          `json:"run,omitempty"`
	Env       map[string]string `json:"env,omitempty"`
	Outputs   map[string]string `json:"outputs,omitempty"`
	Recipes   map[string]string `json:"recipes,omitempty"`
	Workspace *struct{}         `json:"workspace,omitempty"`
	Platform  string            `json:"platform,omitempty"`
	Attempts  int               `json:"attempts,omitempty"`
	Reports   map[string]string `json:"reports,omitempty"`
	Fetch     *vendoring.Fetch  `json:"fetch,omitempty"`

	Reproducible *bool `json:"reproducible,omitempty"`
}

// A Recipe is ready to be encoded as JSON.
type Recipe struct {
	Image   string                 `json:"image,omitempty"`
	Steps   map[string]*recipeStep `json:"steps"`
	Outputs map[string]string      `json:"outputs"`
}

func newRecipe() *Recipe {
	return &Recipe{Steps: map[string]*recipeStep{}, Outputs: map[string]string{}}
}

// add returns the name that the step got, which has a number if the given one was taken.
func (r *Recipe) add(name string, s *recipeStep) string {
	free := name
	for n := 2; r.Steps[free] != nil; n++ {
		free = fmt.Sprintf("%s (%d)", name, n)
	}
	r.Steps[free] = s
	return free
}

// newStep returns a step that runs this program.
func (o Options) newStep(arguments ...string) *recipeStep {
	return &recipeStep{
		Inputs:   map[string]any{programInput: local(programInput)},
		Run:      append([]string{"./" + programInput, Verb}, arguments...),
		Platform: o.Platform,
	}
}

// frugal makes this program cheaper to start, with few threads and no early collection. See journal/go-packages.md.
var frugal = variables{"GOMAXPROCS": "1", "GOGC": "800"}

// newWorker returns a step that runs this program for a short while, on one thread.
func (o Options) newWorker(work string) *recipeStep {
	s := o.newStep(work)
	s.Env = frugal
	return s
}

// newGenerator returns a step that runs this program with these options, and offers a recipe as "build".
func (o Options) newGenerator(arguments ...string) *recipeStep {
	s := o.newStep(append(arguments, "--dir="+o.Dir)...)
	if o.Platform != "" {
		s.Run = append(s.Run, "--platform="+o.Platform)
	}
	s.Workspace, s.Recipes = &struct{}{}, map[string]string{"build": recipeFile}
	return s
}

// local returns the reference to a path that is relative to the recipe.
func local(path string) string { return "./" + strings.ReplaceAll(path, "^", "^^") }

func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o666)
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeFile(path, text)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// within reports whether a clean path is dir, or lies below it.
func within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}
