package evaluator_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// quarantineSome adds a rule for one in so many entries.
func (f *farm) quarantineSome(oneIn int) {
	ids := slices.DeleteFunc(slices.SortedFunc(maps.Keys(f.trace), step.ID.Compare), func(step.ID) bool { return f.random.IntN(oneIn) > 0 })
	f.index++
	f.quarantine = f.quarantine.With(step.Rule{Index: f.index, Steps: ids})
}

// Rules arrive while builds that share pages run, and are listed.
func TestEachBuildGoesByTheRulesFromBeforeIt(t *testing.T) {
	for seed := range uint64(seeds / 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, universe := randomFarm(t, seed, false)
			next, workspaces := universe.Commit, seed%5 < 2
			if workspaces {
				project := model.NewProject(f.random, false)
				f.programs, next = project.Program, project.Commit
			} else if seed%5 == 2 {
				code := model.NewCodebase(f.random, false)
				f.programs, next = code.Program, code.Commit
			}
			expected, listed := map[*build]model.Expectation{}, map[*build][]query.Line{}
			commit := next()
			for range 12 {
				if f.random.IntN(2) == 0 {
					commit = next()
				}
				expected[f.submit(commit)] = model.Interpret(commit, image)
				for range f.random.IntN(200) {
					if f.move() && f.random.IntN(50) == 0 {
						f.quarantineSome(3)
					}
				}
				for b := range expected {
					if b.result != nil && listed[b] == nil {
						listed[b] = b.sortedSteps()
					}
				}
			}
			f.finish()
			f.quarantineSome(2)
			for b, want := range expected {
				checkOutputs(t, f, b.result, want)
				checkQuarantinedLines(t, b, want, listed[b])
			}
			for id, runs := range f.runs {
				if runs > 1 && !workspaces { // a search can miss an entry that is recorded meanwhile
					t.Fatalf("step %s ran %d times", id, runs)
				}
			}
		})
	}
}

func checkQuarantinedLines(t *testing.T, b *build, want model.Expectation, before []query.Line) {
	t.Helper()
	lines, rules := b.sortedSteps(), b.Quarantine(b.request.AcceptedIndex)
	if before != nil && !reflect.DeepEqual(lines, before) {
		t.Fatalf("the steps were %+v, and now are %+v", before, lines)
	}
	if slices.ContainsFunc(lines, func(line query.Line) bool { return rules.Holds(line.Entry) }) {
		t.Fatal("the build took an entry that was in quarantine")
	}
	if len(want.Workspaces) > 0 {
		checkWorkspaceLines(t, b, lines, want)
		return
	}
	var ids []step.ID
	for id := range want.Steps {
		for rules.Holds(b.farm.trace[id]) {
			id = step.Successor(id)
		}
		ids = append(ids, id)
	}
	if slices.SortFunc(ids, step.ID.Compare); !slices.EqualFunc(lines, ids, func(line query.Line, id step.ID) bool { return line.ID == id }) {
		t.Fatalf("listed %+v, want the ids %v", lines, ids)
	}
}

func TestReuseByObservationGoesOnAfterAQuarantine(t *testing.T) {
	for seed := range uint64(seeds / 8) {
		f, project := projectFarm(t, seed, false)
		for range 16 {
			if f.random.IntN(3) == 0 {
				f.quarantineSome(2)
			}
			before := maps.Clone(f.matches)
			f.filed = nil
			if f.build(project.Commit()); f.random.IntN(4) == 0 {
				f.forget()
			}
			if slices.ContainsFunc(f.filed, func(key content.Digest) bool { return before[key] != step.ID{} }) {
				t.Fatalf("seed %d: a step ran although an entry outside quarantine matched", seed)
			}
		}
	}
}

func TestAuditsAreABoundedShareOfTheHits(t *testing.T) {
	f, commit := newFarm(t, 1, hasher), wide(2000, "")
	for _, c := range []struct {
		share       float64
		least, most int
	}{{1, 0, 0}, {0, 0, 0}, {0.05, 60, 140}, {1, graph.MaxAudits / 2, graph.MaxAudits}} {
		audits := f.build(commit, func(r *evaluator.Request) { r.AuditShare = c.share }).Audits
		if len(audits) < c.least || len(audits) > c.most {
			t.Errorf("a share of %v gave %d audits, want %d to %d", c.share, len(audits), c.least, c.most)
		}
		for _, audit := range audits {
			if answer := f.execute(step.Want{Task: audit.Task}); !audit.Rerun || answer.Entry == nil {
				t.Fatalf("the audit %+v gave %+v", audit.Task, answer)
			}
		}
	}
}

// Each of 100 rules covers one in 400 entries, so about a fifth of the steps have a successor.
func BenchmarkAllHitsUnder100Rules(b *testing.B) {
	f, commit := newFarm(b, 1, hasher), wide(40_000, "")
	f.build(commit)
	for range 100 {
		f.quarantineSome(400)
	}
	f.benchmarkHits(b, commit)
}
