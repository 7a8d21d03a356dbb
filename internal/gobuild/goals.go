package gobuild

// This file derives recipes for "quarry build", "quarry run" and "quarry test" from that of "quarry init".

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// A Choice says which tests to run, and how often. Each step of a chosen test leaves a JUnit report.
type Choice struct {
	Pattern        string // for import paths, and for the names of test functions
	Attempts, Runs int    // 0 if not given
	Nonce          string // keeps runs from being hits
}

type object = map[string]any

// readRecipe also returns the step that plans the programs. It keeps all that the user has added.
func readRecipe(text []byte) (whole, configure object, err error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	decoder.UseNumber()
	if err := decoder.Decode(&whole); err != nil {
		return nil, nil, err
	}
	steps, _ := whole["steps"].(object)
	configure, _ = steps[configureStep].(object)
	run, _ := configure["run"].([]any)
	if _, hasOutputs := whole["outputs"].(object); !hasOutputs || len(run) < 3 || run[1] != Verb || run[2] != "plan" {
		return nil, nil, errors.New(`this is not a recipe that "quarry init" has written for Go`)
	}
	return whole, configure, nil
}

// IsRecipe reports whether [Setup] has written a recipe.
func IsRecipe(text []byte) bool {
	_, _, err := readRecipe(text)
	return err == nil
}

// Modules is where steps find the modules that a project needs.
const Modules = top + modulesInput

// Sources returns the directory that steps see as the project, for a recipe that lies in dir. With a workspace or a
// replaced module, it may lie above.
func Sources(text []byte, dir string) string {
	_, configure, _ := readRecipe(text)
	run, _ := configure["run"].([]any)
	for _, word := range run {
		if place, ok := strings.CutPrefix(fmt.Sprint(word), "--dir="); ok {
			up, _ := filepath.Rel(place, ".") // it leads down
			return filepath.Join(dir, up)
		}
	}
	return dir
}

// ForTarget returns a recipe that has an output of that name. A target with a slash is a program's directory.
// Any other is an output of the recipe, or else a program's name.
func ForTarget(text []byte, name, target string) ([]byte, error) {
	whole, _, err := readRecipe(text)
	if err != nil {
		return nil, err
	}
	if outputs := whole["outputs"].(object); strings.Contains(target, "/") {
		outputs[name] = generated + ProgramOutput(target)
	} else if outputs[name] == nil {
		outputs[name] = generated + name
	}
	return json.Marshal(whole)
}

// ForTests returns a recipe whose only output is [TestsOutput], with the chosen tests.
func ForTests(text []byte, choice Choice) ([]byte, error) {
	whole, configure, err := readRecipe(text)
	if err != nil {
		return nil, err
	}
	told, _ := json.Marshal(choice) // it has only strings and numbers
	configure["run"] = append(configure["run"].([]any), "--tests", "--choice="+string(told))
	whole["outputs"] = object{TestsOutput: generated + TestsOutput}
	return json.Marshal(whole)
}

// A chooser is a Choice in the generator.
type chooser struct {
	Choice
	pattern *regexp.Regexp
}

func readChoice(text string) (c chooser, err error) {
	if text != "" {
		err = json.Unmarshal([]byte(text), &c.Choice)
	}
	if err == nil {
		c.pattern, err = regexp.Compile(c.Pattern)
	}
	return c, err
}

var listedTest = lazy.Regexp(`\{"((?:Test|Fuzz|Example)[^"]*)", _x?test\.`)

// choose says whether any test of a package is to run, and gives the flags for its program.
// If go cannot list the tests, one of them may match.
func (p *planner) choose(root *goPackage) (flags []string, isChosen bool) {
	if isChosen = p.choice.pattern.MatchString(root.ImportPath); isChosen || !root.hasTests() {
		return nil, isChosen
	}
	main := p.packages[root.ImportPath+".test"+testMark]
	if main == nil || main.Error != nil || len(main.GoFiles) == 0 {
		return nil, true
	}
	text, err := os.ReadFile(main.GoFiles[0])
	var names []string
	for _, match := range listedTest().FindAllStringSubmatch(string(text), -1) {
		if p.choice.pattern.MatchString(match[1]) {
			names = append(names, match[1])
		}
	}
	return []string{"-test.run=^(" + strings.Join(names, "|") + ")$"}, len(names) > 0 || err != nil
}

// addRuns adds the step whose last command runs the tests of a package, as often as was chosen.
func (d *draft) addRuns(importPath string, flags ...string) (verdicts []string) {
	name, choice := "test "+importPath, d.planner.choice
	d.step.Reproducible = new(false) // whatever a test leaves in the project, such as a log, is part of its output
	if d.planner.Choice == "" {
		return []string{d.add(name)}
	}
	last := &d.Commands[len(d.Commands)-1]
	last.Args = slices.Concat(last.Args, flags, []string{"-test.v=test2json"})
	d.Suite, d.step.Attempts, d.step.Reports = importPath, choice.Attempts, variables{reportFile: reportFile}
	if choice.Runs == 0 {
		return []string{d.add(name)}
	}
	for run := 1; run <= choice.Runs; run++ {
		d.Nonce = fmt.Sprint(choice.Nonce, " ", run)
		verdicts = append(verdicts, d.add(fmt.Sprintf("%s (run %d)", name, run)))
	}
	return verdicts
}
