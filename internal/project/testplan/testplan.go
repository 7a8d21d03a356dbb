// Package testplan decides which builds "quarry test" needs for a CMake or Meson project. It does no I/O.
//
// A recipe cannot go on past a failed input, so the plan goes in rounds, each one build. The first gets the graph of
// the edges, and the second the list of tests. In the third, each test runs over its whole tree: all of "all" that can
// be built, and its own programs. If the user has chosen some tests, each first gets only the edges that it names. Its
// verdict then counts only if it has looked at nothing that the whole tree could have otherwise. Or else it runs again
// in a further round. See journal/daily-tests.md.
//
// If the recipe has commands beyond "all", one more round lists the tests after those. Only a test that is new in that
// list gets what they have done.
package testplan

import (
	"encoding/json"
	"fmt"
	"math/big"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/project/junit"
)

// AnswerOutput is the one output of a round that runs no test.
const AnswerOutput = "answer"

// A Choice is what the user asks for.
type Choice struct {
	Pattern                *regexp.Regexp // nil for all
	Target                 string         // if set, only the tests that name it
	Attempts, Runs, Shards int            // 0 if not given
	Nonce                  string         // makes the steps of Runs new
	// OneRound gives each test its whole tree, so that one build has the verdict.
	OneRound bool
}

func (c Choice) isAll() bool { return c.Pattern == nil && c.Target == "" }

// A Round is one build, which must keep going.
type Round struct {
	Recipe    []byte
	RunsTests bool
	Again     int // how many of its tests have run before, and missed a file
}

// An Outcome is how that has ended.
type Outcome struct {
	Answer []byte          // of a round that runs no test, if it has succeeded
	Steps  map[string]Step // by name
}

// A Step has ended in a round.
type Step struct {
	Failed       bool
	FailedRuns   int
	JUnit, Looks []byte // its reports
}

// looks are unknown without their report.
func (s Step) looks() (looks offline.Looks) {
	if json.Unmarshal(s.Looks, &looks) != nil {
		// A run that was ended, as at its timeout, may have waited for a file. But a broken edge is no excuse for it.
		return offline.Looks{Unknown: !s.Failed, Partial: true}
	}
	return looks
}

type test struct {
	offline.Listed
	misses  int      // how often it has looked for more
	wants   []string // the declared files that it has missed
	isWide  bool     // it needs its whole tree
	isAdded bool     // by a command beyond "all"
	other   string   // a path that it has missed, and that only a broken custom edge could make
	given   *big.Int // in its last round
	results []junit.Run
	isDone  bool
}

// A Plan is the state of one command.
type Plan struct {
	project     *project.Project
	choice      Choice
	goal        goal.Goal
	graph       *graph           // nil until the next round has got it
	broken      []string         // the edges that have failed
	targetFiles []string         // those of the chosen program
	firstList   []offline.Listed // without the commands beyond "all"; nil until then
	names       []string         // of all tests; nil until then
	tests       []*test          // the chosen ones
	running     []*test          // those that the present round judges
	stuck       bool             // a round has failed, and the next would be the same
}

// New returns a plan that has had no round.
func New(p *project.Project, choice Choice) *Plan {
	return &Plan{project: p, choice: choice, goal: goal.Goal{Kind: goal.Tests}}
}

// Next returns nil once each test has its result. An error is the user's.
func (p *Plan) Next() (*Round, error) {
	if p.graph != nil && p.waitsInVain() {
		p.graph, p.goal.Broken = nil, slices.Sorted(slices.Values(p.broken))
	} else if p.graph != nil && p.lacksTarget() {
		p.graph, p.goal.Target = nil, p.targetFiles[len(p.targetFiles)-1] // with a version, the name that is made last
	}
	switch {
	case p.stuck:
		return nil, nil
	case p.graph == nil:
		outputs := map[string]string{AnswerOutput: p.project.Offer(goal.Answer)}
		return &Round{Recipe: p.project.Derive(p.goal, nil, outputs)}, nil
	case p.choice.Target != "" && len(p.targetFiles) == 0:
		return nil, fmt.Errorf("the project builds no program %q", p.choice.Target)
	case p.names == nil:
		return p.nextListing(), nil
	}
	return p.nextTests(), nil
}

func (p *Plan) nextListing() *Round {
	edges, alone := union(p.toList(), p.changers()), offline.Alone{Pretends: !p.graph.AsksPrograms}
	if p.choice.OneRound && p.listsOnPart() {
		edges = union(edges, p.graph.all)
	}
	for _, t := range p.tests {
		edges = union(edges, without(p.wanted(t), p.graph.aside))
	}
	if p.firstList == nil {
		alone.MayBeEmpty = p.graph.aside.Sign() != 0
	} else {
		edges = union(edges, p.graph.aside)
	}
	alone.Given = p.graph.withNeeds(without(edges, p.graph.blocked(p.broken, true)))
	return &Round{Recipe: p.newWriter().listRecipe(alone)}
}

// listsOnPart reports whether a program may be asked for its tests without all of "all".
func (p *Plan) listsOnPart() bool { return p.graph.AsksPrograms && p.choice.Target != "" }

// lacksTarget reports whether the chosen program may list tests, and is not in the graph. The goal names it only then,
// since the project is configured again for each goal.
func (p *Plan) lacksTarget() bool {
	return p.graph.AsksPrograms && p.goal.Target == "" && len(p.targetFiles) > 0 && p.toList().Sign() == 0
}

// toList returns the edges that the list of tests may depend on.
func (p *Plan) toList() *big.Int {
	if !p.graph.AsksPrograms {
		return new(big.Int)
	} else if p.choice.Target != "" {
		return without(p.graph.makers(p.targetFiles), p.graph.aside)
	}
	return union(p.graph.all, p.graph.extra) // CTest tells no command whose program it cannot find
}

// waitsInVain reports whether something that is wanted is held up only as a compile waits for a broken edge that it
// has not declared. Ninja would build it.
func (p *Plan) waitsInVain() bool {
	if len(p.broken) == len(p.goal.Broken) {
		return false
	}
	wanted := new(big.Int)
	if p.names == nil {
		wanted.And(union(p.toList(), p.graph.aside), p.graph.custom)
	}
	for _, t := range p.tests {
		if !t.isDone {
			wanted = union(wanted, p.wanted(t))
		}
	}
	return meet(wanted, without(p.graph.blocked(p.broken, true), p.graph.blocked(p.broken, false)))
}

// whole returns the edges of a test's whole tree, broken or not.
func (p *Plan) whole(t *test) *big.Int {
	own := common(p.graph.makers(t.Needs), p.graph.extra)
	if t.isAdded {
		own = union(own, p.graph.aside)
	}
	if own.Sign() != 0 {
		return union(p.graph.all, p.graph.withNeeds(p.graph.withListings(own)))
	}
	return p.graph.all
}

// required returns those of them without which it has no verdict.
func (p *Plan) required(t *test) *big.Int {
	edges := p.graph.makers(slices.Concat(t.Names, t.wants))
	if t.other != "" {
		edges = union(edges, p.graph.custom)
	}
	return common(edges, p.whole(t))
}

// wanted returns those that it gets if they can be built.
func (p *Plan) wanted(t *test) *big.Int {
	if t.isWide {
		return p.whole(t)
	}
	return common(union(p.required(t), union(p.toList(), p.changers())), p.whole(t))
}

// changers returns the custom edges. Unlike a compile or a link, those can change any file that is there, even the list
// of tests, and no look would show that.
func (p *Plan) changers() *big.Int {
	return without(common(p.graph.custom, p.graph.all), p.graph.listing)
}

func (p *Plan) nextTests() *Round {
	round, blocked := &Round{RunsTests: true}, p.graph.blocked(p.broken, true)
	var all []*test
	p.running = nil
	trees := map[string]*big.Int{}
	for _, t := range p.tests {
		required := p.required(t)
		if t.isDone && !t.hasPassed() {
			continue
		} else if !t.isDone && meet(required, blocked) {
			t.end(junit.Run{Name: t.Name, Verdict: junit.NotBuilt, Why: p.whyNotBuilt(t, required)})
			continue
		}
		edges := p.wanted(t)
		key := string(edges.Bytes())
		if trees[key] == nil {
			trees[key] = p.graph.withNeeds(without(edges, blocked))
		}
		if t.given, all = trees[key], append(all, t); !t.isDone { // those that have passed are hits, and complete the build
			p.running, round.Again = append(p.running, t), round.Again+min(t.misses, 1)
		}
	}
	if len(p.running) == 0 {
		return nil
	}
	round.Recipe = p.newWriter().testsRecipe(all)
	return round
}

func (p *Plan) whyNotBuilt(t *test, required *big.Int) string {
	var failed []string
	needed := p.graph.withNeeds(required)
	for i, edge := range p.graph.Edges {
		if needed.Bit(i) == 1 && slices.Contains(p.broken, edge.Name) {
			failed = append(failed, edge.Name)
		}
	}
	declared := common(p.graph.makers(slices.Concat(t.Names, t.wants)), required)
	if t.other != "" && !meet(declared, p.graph.blocked(p.broken, true)) {
		return fmt.Sprintf("it looks for %s, which a command may make that needs %s, and that has failed", t.other, failed[0])
	}
	return fmt.Sprintf("it needs %s, which has failed", failed[0])
}

func (t *test) end(results ...junit.Run) { t.results, t.isDone = results, true }

func (t *test) hasPassed() bool {
	return !slices.ContainsFunc(t.results, func(r junit.Run) bool { return r.Verdict != junit.Passed })
}

// Take follows each round. It returns the steps whose failures are no verdict, since those tests have missed a file.
func (p *Plan) Take(o Outcome) (void []string, err error) {
	if p.graph == nil {
		var g goal.Graph
		if p.stuck = o.Answer == nil; !p.stuck {
			err = json.Unmarshal(o.Answer, &g)
			p.graph = newGraph(g)
			p.targetFiles = p.graph.Programs[path.Clean(p.choice.Target)]
		}
		return nil, err
	}
	known := len(p.broken)
	for _, edge := range p.graph.Edges {
		if o.Steps[edge.Step].Failed || o.Steps["|encore "+edge.Step].Failed {
			p.broken = append(p.broken, edge.Name)
		}
	}
	if p.names != nil {
		if void = p.judge(o); void != nil && p.listsOnPart() { // the program may have more cases with what it has missed
			p.firstList, p.names = nil, nil
		}
		return void, nil
	} else if o.Answer == nil {
		p.stuck = len(p.broken) == known
		return nil, nil
	}
	list := []offline.Listed{}
	if err = json.Unmarshal(o.Answer, &list); p.firstList != nil {
		p.choose(list)
	} else if p.firstList = list; p.graph.aside.Sign() == 0 {
		p.choose(nil)
	}
	return nil, err
}

// choose takes the list that follows the commands beyond "all".
func (p *Plan) choose(second []offline.Listed) {
	p.names = []string{}
	isFirst, isChosen := map[string]bool{}, map[string]bool{}
	for _, t := range p.tests {
		isChosen[t.Name] = true
	}
	for _, listed := range p.firstList {
		isFirst[listed.Name] = true
	}
	added := slices.DeleteFunc(second, func(listed offline.Listed) bool { return isFirst[listed.Name] })
	isTarget := func(file string) bool { return slices.Contains(p.targetFiles, file) }
	for _, listed := range slices.Concat(p.firstList, added) {
		p.names = append(p.names, listed.Declared)
		if p.matches(listed) && !isChosen[listed.Name] &&
			(p.choice.Target == "" || slices.ContainsFunc(listed.Names, isTarget)) {
			t := &test{Listed: listed, isAdded: !isFirst[listed.Name]}
			t.isWide = p.choice.isAll() || listed.Builds || p.choice.OneRound || t.isAdded || len(isChosen) > 0
			p.tests = append(p.tests, t)
		}
	}
}

func (p *Plan) matches(t offline.Listed) bool {
	pattern := p.choice.Pattern
	return pattern == nil || pattern.MatchString(t.Name) || pattern.MatchString(t.Declared)
}

func (p *Plan) judge(o Outcome) (void []string) {
	blocked := p.graph.blocked(p.broken, true)
	for _, t := range p.running {
		if meet(t.given, blocked) {
			continue
		}
		var results []junit.Run
		var steps []string
		var missed miss
		lacking := without(p.whole(t), t.given)
		for _, r := range p.runsOf(t) {
			name := offline.TestStepName(r.name)
			s, ended := o.Steps[name]
			if steps = append(steps, name); !ended {
				results = append(results, junit.Run{Name: r.name, Verdict: junit.NotBuilt, Why: "a step before it has failed"})
				continue
			} else if s.Failed || s.JUnit != nil || r.shard == 0 { // or else the program has no shards
				results = append(results, ResultOf(t.Declared, r.name, s))
			}
			if lacking.Sign() != 0 {
				missed.add(p.graph, s.looks(), t.Names, lacking)
			}
		}
		switch {
		case missed.files != nil: // which may be all that it lacks
			t.wants, t.isWide = append(t.wants, missed.files...), t.isWide || t.misses > 0
		case missed.unsure && without(lacking, blocked).Sign() != 0:
			t.isWide = true
		case missed.other != "" && meet(lacking, p.graph.custom):
			t.other = missed.other
		default:
			t.end(results...)
			continue
		}
		void, t.misses = append(void, steps...), t.misses+1
	}
	return void
}

// ResultOf returns the result of one run of a test.
func ResultOf(test, run string, s Step) junit.Run {
	result := junit.Run{Name: run, Test: test, Report: s.JUnit, FailedRuns: s.FailedRuns,
		Suffix: strings.TrimPrefix(run, test)}
	if s.Failed {
		result.Verdict = junit.Failed
	}
	return result
}

// Results returns those of the chosen tests, and the names of all.
func (p *Plan) Results() (results []junit.Run, names []string) {
	for _, t := range p.tests {
		if results = append(results, t.results...); !t.isDone {
			results = append(results, junit.Run{Name: t.Name, Verdict: junit.NotBuilt, Why: "the build has ended before it"})
		}
	}
	return results, p.names
}

// MayLackTests reports whether a broken edge may have kept chosen tests from being listed. The modules that list tests
// put one with NOT_BUILT in its name in their place.
func (p *Plan) MayLackTests() bool {
	if p.graph == nil || p.names == nil {
		return false
	}
	blocked := p.graph.blocked(p.broken, true)
	wouldPass := !slices.ContainsFunc(p.tests, func(t *test) bool { return !t.hasPassed() })
	if wouldPass && p.choice.isAll() && meet(p.graph.adding, blocked) {
		return true
	}
	lacking := common(p.toList(), blocked)
	if lacking.Sign() == 0 || p.choice.Pattern == nil {
		return lacking.Sign() != 0
	}
	for i, edge := range p.graph.Edges {
		isScript := func(file string) bool { return strings.HasSuffix(file, ".cmake") }
		if lacking.Bit(i) == 1 && slices.ContainsFunc(edge.Files, isScript) {
			return true
		}
	}
	return slices.ContainsFunc(p.names, func(name string) bool { return strings.Contains(name, "_NOT_BUILT") })
}
