package offline

// This file keeps a suite from passing only because its tests ran apart.
//
// Each test notes its traces: a tree with a link at every path that it has changed. Its step is then asked for again,
// over the traces of all other tests. That is a hit unless the test has looked at one of those paths. If it is no hit,
// it only says so, and one last step has the project's tool run the whole suite in order.

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/step"
)

// Among the parts:
const (
	tracesDir  = testDir + "/traces" // in the shape of a layer
	tracedDir  = "traced"            // has an entry for each test whose traces are among the layers
	sharersDir = "sharers"           // has one for each test that may have looked at another's
	wholeFile  = "whole.json"        // the testRun of the suite as one test
)

// inOrderStep is the name of that last step.
const inOrderStep = "all tests in order"

// A testStep is a test in the second generator's recipe.
type testStep struct {
	name   string
	fields map[string]any
}

func partOf(name, part string) string { return name + "^out/" + PartsMount + "/" + part }

// addOrder adds the steps that follow two or more tests, and returns a reference to an empty directory.
func (l Listing) addOrder(steps map[string]any, built string, tests []testStep) string {
	var answers []string
	var ask func(tests []testStep, others []string)
	ask = func(tests []testStep, others []string) {
		if half := len(tests) / 2; half > 0 {
			ask(tests[:half], append(slices.Clip(others), mergeTraces(steps, tests[half:])))
			ask(tests[half:], append(slices.Clip(others), mergeTraces(steps, tests[:half])))
			return
		}
		name, again := "|beside "+tests[0].name, maps.Clone(tests[0].fields)
		again["layers"] = append([]string{built, partOf(tests[0].name, passedDir)}, others...) // it waits for its hit
		steps[name], answers = again, append(answers, partOf(name, passedDir))
	}
	ask(tests, nil)
	last := maps.Clone(l.Step)
	last["layers"], last["inputs"] = []string{built}, map[string]any{PartsMount + "/" + sharersDir: answers}
	last["run"], last["reproducible"] = []string{PartsDir + "/" + ProgramFile, inOrderVerb}, false
	last["reports"], steps[inOrderStep] = tests[0].fields["reports"], last
	return partOf(inOrderStep, passedDir)
}

// mergeTraces returns a reference to those of some tests.
func mergeTraces(steps map[string]any, tests []testStep) string {
	if len(tests) == 1 {
		return partOf(tests[0].name, tracesDir)
	}
	name, half := fmt.Sprintf("|traces of %d from %s", len(tests), tests[0].name), len(tests)/2
	if steps[name] == nil {
		steps[name] = map[string]any{"layers": []string{mergeTraces(steps, tests[:half]), mergeTraces(steps, tests[half:])}}
	}
	return name + "^out"
}

// isAskedAgain reports whether a test's step has traces among its layers. The builder must not see this look, or the
// test's own run could be no hit here.
func isAskedAgain() bool {
	_, err := peek(PartsDir + "/" + tracedDir)
	return err == nil
}

// admitSharing takes the place of a test. The builder sees it list the traces, so this is never a hit without them.
func admitSharing(test string) error {
	_, err := os.ReadDir(filepath.Join(PartsDir, tracedDir))
	return errors.Join(err, writePart(passedDir, test, []byte(test)))
}

// noteTraces follows a test.
func noteTraces(before survey) error {
	changed := []Path{temp + "/unknown"}                  // every test looks at all that it is given in /tmp
	if after, err := before.again(writable); err == nil { // a test may leave a directory that cannot be listed
		dir, _ := os.Getwd() // without one there are no logs
		changed = slices.DeleteFunc(after.differences(before), func(path Path) bool {
			return suite.IsLog(strings.TrimPrefix(string(path), dir+"/")) || isBytecode(string(path))
		})
	}
	return writeTraces(changed)
}

const bytecodeDir = "__pycache__"

func isBytecode(path string) bool {
	return filepath.Base(path) == bytecodeDir || filepath.Base(filepath.Dir(path)) == bytecodeDir
}

// writeTraces takes sorted paths.
func writeTraces(changed []Path) error {
	root := filepath.Join(PartsDir, tracesDir)
	if len(changed) == 0 {
		return os.MkdirAll(root, 0o755)
	}
	covered := map[string]bool{}
	for _, path := range changed {
		name := string(path)
		if covered[name] = true; covered[filepath.Dir(name)] {
			continue
		}
		link := moved(name, filepath.Join(root, BuildMount))
		if step.Within(name, temp) {
			link = filepath.Join(root, PartsMount, name) // in TempDir
		} else if dir, _ := os.Getwd(); step.Within(dir, name) { // no step could start in a link
			link, covered[name] = filepath.Join(root, PartsMount, TempDir, Key(name)), false
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o755), os.Symlink("changed by a test", link)); err != nil {
			return err
		}
	}
	return writePart(filepath.Join(tracesDir, PartsMount, tracedDir), fmt.Sprint(changed), nil)
}

func runInOrder() error {
	var sharers []string
	err := eachEntry(filepath.Join(PartsDir, sharersDir), func(file string) error {
		name, err := os.ReadFile(file)
		sharers = append(sharers, string(name))
		return err
	})
	if err = errors.Join(err, os.MkdirAll(filepath.Join(PartsDir, passedDir), 0o755)); err != nil || len(sharers) == 0 {
		return err
	}
	var whole testRun
	if err := readJSON(filepath.Join(PartsDir, wholeFile), &whole); err != nil {
		return err
	} else if _, err := whole.try(testRun.runTest); err != nil {
		return fmt.Errorf("each test passes alone, but not all in order (%s); %q may share a file with another",
			err.Error(), slices.Min(sharers))
	}
	return nil
}
