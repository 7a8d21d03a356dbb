package offline

// This file has the steps of "quarry test", which runs each test over only some of the edges. One step prepares such a
// tree, and lists its tests. A test then reports what it has looked at, so that the client can tell whether it has
// missed the file of another edge.

import (
	"cmp"
	"errors"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/step"
)

// PreparedOutput is the output of that step's recipe: the tree for its tests.
const PreparedOutput = "tree"

// Paths in the steps' trees:
const (
	// GraphPath is an input with the goal.Graph, for a listing before anything is built.
	GraphPath = PartsMount + "/graph.json"
	// ListPath has a Listed for each test.
	ListPath = PartsMount + "/list.json"
	// PassedPath is an empty directory that a test leaves.
	PassedPath = PartsMount + "/" + passedDir
	// JUnitPath is a test's report, and LooksPath its Looks.
	JUnitPath = PartsMount + "/" + testDir + "/" + suite.ReportFile
	LooksPath = PartsMount + "/" + testDir + "/looks.json"
)

// Alone says which tree to prepare.
type Alone struct {
	Given *big.Int // a bit for each edge whose layer it has
	Only  []string `json:",omitempty"` // if set, the Key of each test that will run
	// Pretends puts an empty program at each output, since CTest tells no command whose program it cannot find.
	Pretends bool `json:",omitempty"`
	// MayBeEmpty says that another tree may have tests, if this one has none.
	MayBeEmpty bool `json:",omitempty"`
}

// Listed is a test, as a client needs to know it.
type Listed struct {
	Name, Declared string
	Names, Needs   []string `json:",omitempty"` // see suite.Test
	// Builds says that it may start a build tool, which can ask for any edge.
	Builds bool `json:",omitempty"`
	// Program is the one that it runs, unless it cannot be split into shards.
	Program string `json:",omitempty"`
}

// Looks are the paths below /build that a test has asked for.
type Looks struct {
	Unknown bool `json:",omitempty"` // the builder cannot tell
	// Partial says that it may have looked at more, as through a link of its own.
	Partial bool   `json:",omitempty"`
	Paths   []Path `json:",omitempty"`
	// New are those of them that were not there, and Absent those of these that the test did not make.
	New, Absent []Path `json:",omitempty"`
	Listed      []Path `json:",omitempty"` // directories, or what it has moved
}

// CheckArgumentsFor is CheckArguments for some edges.
func CheckArgumentsFor(given *big.Int) []string { return append(CheckArguments(), given.String()) }

// A Part is what the step of a test is told.
type Part struct {
	Test  string      // its Key
	Salt  string      `json:",omitempty"` // which makes it another step
	Shard suite.Shard `json:",omitzero"`
}

// Arguments returns its command.
func (p Part) Arguments() []string { return callWith(aloneVerb, p) }

// narrow makes all other edges phony. With nil it keeps all.
func (p *Plan) narrow(given *big.Int) {
	for i, edge := range p.Edges {
		if given != nil && given.Bit(i) == 0 {
			p.Edges[i] = Edge{Name: edge.Name, Phony: true}
		}
	}
}

func part(path string) string { return PartsDir + strings.TrimPrefix(path, PartsMount) }

// begin leaves the tests a plan that has only their edges.
func (a *Alone) begin(plan *Plan) error {
	if a == nil {
		return nil
	}
	plan.narrow(a.Given)
	if err := writeJSON(filepath.Join(PartsDir, PlanFile), plan); err != nil || !a.Pretends {
		return err
	}
	var graph goal.Graph
	err := readJSON(part(GraphPath), &graph)
	for _, edge := range graph.Edges {
		for _, file := range edge.Files {
			if !isCompiled(file) && lookAt(file) == nil && os.MkdirAll(filepath.Dir(file), 0o777) == nil {
				_ = os.WriteFile(file, nil, 0o777) // without it, a test finds out what it needs by missing it
			}
		}
	}
	return err
}

func (a *Alone) choose(tests []suite.Test) []suite.Test {
	return slices.DeleteFunc(tests, func(test suite.Test) bool {
		return a.Only != nil && !slices.Contains(a.Only, Key(test.Name))
	})
}

func (a *Alone) write(tests []suite.Test, surroundings testRun) (err error) {
	list, dir := make([]Listed, len(tests)), filepath.Join(PartsDir, runsDir)
	err = os.MkdirAll(dir, 0o755)
	for i, test := range tests {
		list[i] = Listed{Name: test.Name, Declared: cmp.Or(test.Declared, test.Name), Names: test.Names, Needs: test.Needs}
		list[i].Builds = test.IsOwnTarget || signsOf(test).Builds
		if len(test.Command) > 0 && !test.IsJudgedWhole &&
			!strings.Contains(strings.Join(test.Command, " "), "--gtest_filter") {
			list[i].Program = test.Command[0]
		}
		if !a.Pretends {
			err = errors.Join(err, writeJSON(filepath.Join(dir, Key(test.Name)), surroundings.of(test)))
		}
	}
	return errors.Join(err, writeJSON(part(ListPath), list))
}

func (p Part) run() error {
	var t testRun
	err := errors.Join(readJSON(filepath.Join(PartsDir, runsDir, p.Test), &t), os.MkdirAll(part(PassedPath), 0o755))
	if err != nil {
		return err
	}
	isSplit := p.Shard.Of > 1 && p.Shard.CanSplit()
	if !isSplit && p.Shard.Index > 0 { // the first does all
		return writeJSON(part(LooksPath), Looks{})
	}
	var own []tracer.Access
	t.isShard = isSplit
	before, err := t.try(func(t testRun) error {
		if isSplit {
			if err := t.Test.Launch(callWith(shardVerb, p.Shard), p.Shard); err != nil {
				return err
			}
		}
		earlier, _ := tracer.Recall()
		marks := t.Test.Meson == nil && tracer.Forget(costData) // CTest asks about other tests' programs too
		err := t.runTest()
		all, _ := tracer.Recall() // writeLooks finds out if they are not known
		if marks && all != nil {
			all = all[len(earlier):]
			all = all[1+slices.IndexFunc(all, endsListing):]
		}
		own = append(own, all...)
		if _, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
			if report, _ := os.ReadFile(part(JUnitPath)); t.Test.FailsOnlyForOthers(report) {
				return nil
			}
		}
		return err
	})
	return errors.Join(err, writeLooks(own, before))
}

func writeLooks(accesses []tracer.Access, before survey) error {
	_, known := tracer.Recall()
	looks, made, listed := Looks{Unknown: !known}, map[Path]bool{}, map[Path]bool{}
	for _, access := range accesses {
		looks.Partial = looks.Partial || access.Kind == tracer.Symlink
		if path := resolve(access); step.Within(string(path), step.DefaultDir) {
			made[path] = made[path] || access.Kind != tracer.Look && access.Kind != tracer.List && access.Kind != tracer.Execute
			listed[path] = listed[path] || access.Kind == tracer.List || access.Kind == tracer.Rename
		}
	}
	for path := range made {
		if looks.Paths = append(looks.Paths, path); listed[path] {
			looks.Listed = append(looks.Listed, path)
		}
		if _, existed := before[path]; !existed {
			looks.New = append(looks.New, path)
			if _, err := peek(path); err != nil && !made[path] {
				looks.Absent = append(looks.Absent, path)
			}
		}
	}
	return writeJSON(part(LooksPath), looks)
}
