package offline

// This file makes a step of each test. Some are known only once the project is built, so a second generator, which
// follows all edges, lists them. A test reads no plan, so it runs again only if a file that it uses has changed.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kballard/go-shellquote"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/skim"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/step"
)

// Among the parts:
const (
	// SuiteFile has the first generator's Suite.
	SuiteFile = "suite.json"
	// TestsRecipeFile is the second generator's recipe.
	TestsRecipeFile = "tests.json"

	marksFile = "marks.json" // the history of the files that are more than bytes
	runsDir   = "runs"       // each testRun under its Key, since one may be too long for an argument
	testDir   = "test"       // a test's own
	passedDir = testDir + "/passed"
)

// TestsOutput is the output of that recipe: an empty directory for each test.
const TestsOutput = "tests"

// A Listing is what the second generator is told.
type Listing struct {
	Run  Run            // of each test
	Step map[string]any // the fields that the steps of all tests share
	// Alone, if set, has it only prepare a tree for the steps that a client adds.
	Alone *Alone `json:",omitempty"`
}

// Arguments returns its command.
func (l Listing) Arguments() []string { return callWith(listVerb, l) }

type testRun struct {
	Run   Run
	Test  suite.Test
	Links strayLinks `json:",omitempty"`
	Traps traps      `json:",omitempty"`
	// Timed gives it the times that an edge would find. It then depends on the plan, and on all built files.
	Timed bool `json:",omitempty"`

	isShard bool
}

// A Suite is what the first generator knows of the tests.
type Suite struct {
	OfMeson bool         `json:",omitempty"`
	Tests   []suite.Test `json:",omitempty"` // Meson's
	Error   string       `json:",omitempty"` // for the builds that ask for tests
	Calls   [][]string   `json:",omitempty"` // see suite.OfCMake
	// HasOwnTarget says that the project defines the target "test" itself. That is then its only test.
	HasOwnTarget bool `json:",omitempty"`
}

// CallsMeson reports whether a test needs Meson's private records.
func (s Suite) CallsMeson() bool {
	return slices.ContainsFunc(s.Tests, func(test suite.Test) bool { return signsOf(test).CallsMeson })
}

// Write puts the suite among the parts in a directory.
func (s Suite) Write(parts string) error { return writeJSON(filepath.Join(parts, SuiteFile), s) }

func findTests() ([]suite.Test, error) {
	var known Suite
	switch err := readJSON(filepath.Join(PartsDir, SuiteFile), &known); {
	case err != nil:
		return nil, err
	case known.Error != "":
		return nil, errors.New(known.Error)
	case known.OfMeson:
		return known.Tests, nil
	case known.HasOwnTarget:
		return []suite.Test{suite.OwnTarget()}, nil
	}
	return suite.OfCMake(known.Calls)
}

var errNoTests = errors.New("the project has no tests. Turn them on with the project's options, " +
	"or select another output, or remove this one from the recipe")

func (l Listing) write() error {
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return err
	}
	if _, err := restoreTree(); err != nil {
		return err
	} else if err := l.Alone.begin(&plan); err != nil {
		return err
	}
	past, err := plan.wholeHistory()
	if err != nil {
		return err
	}
	if err := errors.Join(removeOwn(plan.Own, step.DefaultDir), past.writeMarks()); err != nil {
		return err
	}
	links, err := listedLinks()
	if err != nil {
		return err
	}
	borrowed, err := plan.borrowForTests(past)
	if err != nil {
		return err
	}
	var tests []suite.Test
	list := func() (err error) { tests, err = findTests(); return err }
	if err := links.around(func() error { return borrowed.around(list) }); err != nil {
		return err
	} else if len(tests) == 0 && (l.Alone == nil || !l.Alone.MayBeEmpty) {
		return errNoTests
	}
	const tree, all = "|built", "|passed"
	passed, built := map[string]string{}, tree+"^out"
	twice := map[string]string{".": "../", PartsMount + "/" + OriginalsDir: "../" + BuildMount}
	steps := map[string]any{tree: map[string]any{"inputs": twice}, all: map[string]any{"inputs": passed}}
	if l.Alone != nil {
		tests = l.Alone.choose(tests)
	}
	if slices.ContainsFunc(tests, func(test suite.Test) bool { return signsOf(test).Builds }) {
		if built, err = l.addHeaders(steps, built, &plan); err != nil {
			return err
		}
	}
	if l.Alone != nil {
		return errors.Join(l.Alone.write(tests, testRun{Run: l.Run, Links: links, Traps: borrowed}),
			writeRecipe(steps, PreparedOutput, built))
	}
	var added []testStep
	whole := testRun{Run: l.Run, Test: suite.Whole(tests), Links: links, Traps: borrowed}
	for _, test := range tests {
		if test.Tidies { // so the traces would not tell
			if err := writePart(sharersDir, test.Name, []byte(test.Name)); err != nil {
				return err
			}
		}
		run := whole.of(test)
		whole.Timed = whole.Timed || run.Timed && !test.IsOwnTarget
		name, fields := TestStepName(test.Name), maps.Clone(l.Step)
		text, _ := json.Marshal(run) // it has no field that can fail
		if err := writePart(runsDir, string(text), text); err != nil {
			return err
		}
		fields["layers"] = []string{built}
		fields["run"] = []string{PartsDir + "/" + ProgramFile, testVerb, Key(string(text))}
		fields["reports"] = map[string]string{suite.ReportFile: filepath.Join(PartsMount, testDir, suite.ReportFile)}
		fields["reproducible"] = false // all that it writes is its output, and logs hold the clock
		steps[name], passed[EntryName(test.Name)] = fields, partOf(name, passedDir)
		added = append(added, testStep{name, fields})
	}
	if len(added) > 1 {
		steps[all] = map[string]any{"inputs": passed, "layers": []string{l.addOrder(steps, built, added)}}
		if err := writeJSON(filepath.Join(PartsDir, wholeFile), whole); err != nil {
			return err
		}
	}
	return writeRecipe(steps, TestsOutput, all+"^out")
}

func writeRecipe(steps map[string]any, output, reference string) error {
	return writeJSON(filepath.Join(PartsDir, TestsRecipeFile),
		map[string]any{"steps": steps, "outputs": map[string]string{output: reference}})
}

// of returns the run of one test in the same surroundings.
func (t testRun) of(test suite.Test) testRun {
	t.Timed, test.Names, test.Needs = signsOf(test).Compares, nil, nil
	if !test.IsOwnTarget {
		test.Command, test.Dir = nil, ""
	}
	t.Test = test
	return t
}

// TestStepName returns the name of a test's step.
func TestStepName(test string) string { return "test " + stepNames.Replace(test) }

// stepNames makes a text fit for the name of a step.
var stepNames = strings.NewReplacer("%", "%25", "^", "%5E")

// EntryName returns a file name that stands for a test.
func EntryName(test string) string {
	if name := url.PathEscape(test); len(name) < 200 && strings.Trim(name, ".") != "" {
		return name
	}
	return Key(test)
}

// withLast returns the plan with one more edge, which follows all others.
func (p *Plan) withLast() *Plan {
	last := Edge{Needs: make([]int, len(p.Edges))}
	for i := range last.Needs {
		last.Needs[i] = i
	}
	longer := *p
	longer.Edges = append(slices.Clip(p.Edges), last)
	return &longer
}

// wholeHistory returns what that edge would find.
func (p *Plan) wholeHistory() (history, error) { return p.withLast().historyOf(len(p.Edges)) }

// writeMarks notes what tests must find beyond the bytes of files.
func (h history) writeMarks() error {
	var marks []Change
	for _, path := range slices.Sorted(maps.Keys(h)) {
		c := h[path]
		if bytecode := h[Path(filepath.Dir(string(path))+"/"+bytecodeDir)]; bytecode.Path != "" && c.Time == nil &&
			filepath.Ext(string(path)) == ".py" { // that may be of a source which this file has replaced
			c.Time = new(stagedTime + tick)
		}
		if c.isMoreThanBytes() || c.Time != nil && *c.Time != stagedTime ||
			c.Mode.IsDir() && c.Mode != fs.ModeDir|0o755 {
			marks = append(marks, Change{Path: path, Mode: c.Mode, Time: c.Time, Attributes: c.Attributes, Inode: c.Inode})
		}
	}
	return writeJSON(filepath.Join(PartsDir, marksFile), marks)
}

func signsOf(test suite.Test) *skim.Signs {
	return skim.Command(shellquote.Join(test.Command...), test.Dir, step.DefaultDir)
}

func replayMarks() (history, error) {
	var marks []Change
	if err := readJSON(filepath.Join(PartsDir, marksFile), &marks); err != nil {
		return nil, err
	}
	past := history{}
	for _, mark := range marks {
		past[mark.Path] = mark
	}
	return past, past.replay(&clock{start: stagedTime})
}

// replay makes the tree what the edges have left, and returns the history that it has used.
func (t testRun) replay() (history, error) {
	if _, err := restoreTree(); err != nil {
		return nil, err
	} else if err := t.Traps.set(); err != nil {
		return nil, err
	} else if !t.Timed {
		return replayMarks()
	}
	plan, past, times, err := readTimes()
	if err != nil {
		return nil, err
	} else if err := past.replay(&times); err != nil {
		return nil, err
	}
	return past, past.writeLog(plan)
}

// readTimes returns what gives built files the times that an edge would find.
func readTimes() (plan *Plan, past history, times clock, err error) {
	if err = readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return nil, nil, times, err
	} else if past, err = plan.wholeHistory(); err != nil {
		return nil, nil, times, err
	}
	dependOnRanks()
	times, err = past.recentClock()
	return plan, past, times, err
}

// dateBuilt gives their times to the built files whose status a test has asked for, and returns those.
func dateBuilt(l looks) (history, error) {
	_, past, times, err := readTimes()
	dated := history{}
	for path, change := range past {
		if time := times.timeOf(change); l.statted[path] && !change.Removed && change.Mode.IsRegular() && time != stagedTime {
			dated.date(path, time)
		}
	}
	return dated, errors.Join(err, dated.replay(&times))
}

func runListed(key string) error {
	var run testRun
	if err := readJSON(filepath.Join(PartsDir, runsDir, key), &run); err != nil {
		return err
	}
	return run.do()
}

func (t testRun) do() error {
	if isAskedAgain() {
		return admitSharing(t.Test.Name)
	}
	if err := os.MkdirAll(filepath.Join(PartsDir, passedDir), 0o755); err != nil {
		return err
	}
	before, err := t.try(testRun.runOrFollow)
	if err != nil {
		return err
	}
	return noteTraces(before)
}

// try puts a way to run the test on trial, and returns the survey before its last attempt.
func (t testRun) try(run func(testRun) error) (before survey, _ error) {
	dir, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	trial := &trial{originals: stagedOriginals, dir: dir, isTest: true, isUndated: !t.Timed}
	if t.isShard {
		trial.wasFalseStart = listingLeftTraces
	}
	trial.attempt = func(a attempt) (survey, error) {
		if err := a.emptyTemp(); err != nil {
			return nil, err
		}
		past, err := t.replay()
		var dated history
		if err = errors.Join(err, a.begin()); err == nil && !t.Timed && !a.isLevel {
			dated, err = dateBuilt(trial.looks)
		}
		if err == nil {
			before, err = surveyBefore(func(path Path) bool {
				return past[path].Path != "" || dated[path].Path != "" || a.hasChanged(path)
			})
		}
		if err != nil {
			return nil, err
		}
		t.Run.output = a.output
		return before, t.Links.around(func() error { return run(t) })
	}
	_, err = trial.do()
	return before, err
}

func (t testRun) runTest() error {
	execute := t.execute
	if t.Test.IsOwnTarget {
		execute = t.executeOwnTarget
	}
	return t.Traps.around(func() error { return t.Test.Run(filepath.Join(PartsDir, testDir), execute) })
}

// executeOwnTarget goes by what CTest prints, since that succeeds without a test.
func (t testRun) executeOwnTarget(words []string) error {
	var printed bytes.Buffer
	t.Run.output = io.MultiWriter(t.Run.output, &printed)
	err := t.execute(words)
	if err == nil && ctestFoundNone().Match(printed.Bytes()) && !bytes.Contains(printed.Bytes(), []byte("% tests passed")) {
		return fmt.Errorf(`CTest has found nothing to run in the target "test", so %w`, errNoTests)
	}
	return err
}

var ctestFoundNone = lazy.Regexp(`(?m)^No (tests were found!!!|test configuration file found!)$`)

// runOrFollow gives a test that has missed a file one more run, after the earlier tests that may make it.
// That proves nothing, so it leaves a trace for which the whole suite runs in order.
func (t testRun) runOrFollow() error {
	failure := t.runTest()
	if failure == nil {
		return nil
	}
	report, _ := os.ReadFile(filepath.Join(PartsDir, testDir, suite.ReportFile)) // without either, the failure stands
	tests, _ := findTests()
	earlier := suite.Forerunners(tests, t.Test.Name, string(report))
	if len(earlier) == 0 {
		return failure
	}
	fmt.Printf("quarry: %s may need the files of earlier tests, so it runs again after those\n", t.Test.Name)
	for _, test := range earlier {
		dir, err := os.MkdirTemp(temp, "quarry-") // which is that trace
		if err != nil {
			return errors.Join(failure, err)
		}
		_ = test.Run(dir, t.execute) // its own step judges it
	}
	return t.runTest()
}

var shellVariable = lazy.Regexp(`^[A-Za-z_]\w*=`)

// execute brings back the variables that the shell which sets the limits may drop for their names.
func (t testRun) execute(words []string) error {
	if odd := slices.DeleteFunc(os.Environ(), shellVariable().MatchString); len(odd) > 0 {
		words = slices.Concat([]string{"env", "--"}, odd, words)
	}
	return t.Run.execute(words)
}
