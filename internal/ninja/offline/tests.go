package offline

// This file makes a step of each test. Some are known only once the project is built, so a second generator, which
// follows all edges, lists them. A test reads no plan, so it runs again only if a file that it uses has changed.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/step"
)

// Among the parts:
const (
	// MesonTestsFile has the tests that the first generator found.
	MesonTestsFile = "meson-tests.json"
	// TestsRecipeFile is the second generator's recipe.
	TestsRecipeFile = "tests.json"

	marksFile = "marks.json" // the history of the files that are more than bytes
	testDir   = "test"       // a test's own
)

// TestsOutput is the output of that recipe: an empty directory for each test.
const TestsOutput = "tests"

// A Listing is what the second generator is told.
type Listing struct {
	Run  Run            // of each test
	Step map[string]any // the fields that the steps of all tests share
}

// Arguments returns its command.
func (l Listing) Arguments() []string { return callWith(listVerb, l) }

type testRun struct {
	Run  Run
	Test suite.Test
}

// mesonTests keeps an error for the builds that ask for tests.
type mesonTests struct {
	Tests []suite.Test
	Error string `json:",omitempty"`
}

// ListMesonTests returns the text of the MesonTestsFile. It must come before Settle.
func ListMesonTests(dir string) []byte {
	var listed mesonTests
	var err error
	if listed.Tests, err = suite.OfMeson(dir); err != nil {
		listed.Error = err.Error()
	}
	text, _ := json.Marshal(listed) // it has no field that can fail
	return text
}

func findTests() ([]suite.Test, error) {
	var listed mesonTests
	switch err := readJSON(filepath.Join(PartsDir, MesonTestsFile), &listed); {
	case errors.Is(err, fs.ErrNotExist):
		return suite.OfCMake()
	case listed.Error != "":
		return nil, errors.New(listed.Error)
	default:
		return listed.Tests, err
	}
}

func (l Listing) write() error {
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return err
	}
	if _, err := restoreTree(); err != nil {
		return err
	}
	if err := errors.Join(removeOwn(plan.Own, step.DefaultDir), plan.writeMarks()); err != nil {
		return err
	}
	tests, err := findTests()
	if err != nil {
		return err
	}
	const tree, all = "|built", "|passed"
	passed := map[string]string{}
	steps := map[string]any{tree: map[string]any{"inputs": map[string]string{".": "../"}}, all: map[string]any{"inputs": passed}}
	for _, test := range tests {
		name, fields := "test "+strings.NewReplacer("%", "%25", "^", "%5E").Replace(test.Name), maps.Clone(l.Step)
		fields["layers"], fields["run"] = []string{tree + "^out"}, callWith(testVerb, testRun{l.Run, test})
		fields["reports"] = map[string]string{suite.ReportFile: filepath.Join(PartsMount, testDir, suite.ReportFile)}
		fields["reproducible"] = false // all that it writes is its output, and logs hold the clock
		steps[name], passed[entryName(test.Name)] = fields, name+"^out/"+filepath.Join(PartsMount, testDir, "passed")
	}
	return writeJSON(filepath.Join(PartsDir, TestsRecipeFile),
		map[string]any{"steps": steps, "outputs": map[string]string{TestsOutput: all + "^out"}})
}

// entryName returns a file name that stands for a test.
func entryName(test string) string {
	if name := url.PathEscape(test); len(name) < 200 && strings.Trim(name, ".") != "" {
		return name
	}
	return Key(test)
}

// writeMarks notes what tests must find beyond the bytes of files.
func (p *Plan) writeMarks() error {
	last := Edge{Needs: make([]int, len(p.Edges))}
	for i := range last.Needs {
		last.Needs[i] = i
	}
	p.Edges = append(p.Edges, last)
	past, err := p.historyOf(len(last.Needs))
	var marks []Change
	for _, path := range slices.Sorted(maps.Keys(past)) {
		if c := past[path]; c.isMoreThanBytes() || c.Time != nil && *c.Time != stagedTime ||
			c.Mode.IsDir() && c.Mode != fs.ModeDir|0o755 {
			marks = append(marks, Change{Path: path, Mode: c.Mode, Time: c.Time, Attributes: c.Attributes, Inode: c.Inode})
		}
	}
	return errors.Join(err, writeJSON(filepath.Join(PartsDir, marksFile), marks))
}

func (t testRun) do() error {
	var marks []Change
	_, err := restoreTree()
	if err = errors.Join(err, readJSON(filepath.Join(PartsDir, marksFile), &marks)); err != nil {
		return err
	}
	past, dir := history{}, filepath.Join(PartsDir, testDir)
	for _, mark := range marks {
		past[mark.Path] = mark
	}
	if err := errors.Join(past.replay(&clock{start: stagedTime}), os.MkdirAll(dir+"/passed", 0o755)); err != nil {
		return err
	}
	return t.Test.Run(dir, t.Run.execute)
}
