package evaluator_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

func check(r *evaluator.Request) { r.Check = true }

// forget stands for a failover to a scheduler that has nothing in memory.
func (f *farm) forget() { f.memo = evaluator.NewMemo(1 << 30) }

func (b *build) sortedSteps() []query.Line {
	lines := b.steps()
	for _, line := range lines {
		if line.Entry != nil && line.ID != line.Entry.ID {
			b.farm.tb.Fatalf("the line %+v has another step's entry", line)
		}
	}
	return slices.SortedFunc(slices.Values(lines), func(a, b query.Line) int { return a.ID.Compare(b.ID) })
}

func projectFarm(t *testing.T, seed uint64, withMistakes bool) (*farm, *model.Project) {
	t.Helper()
	f, _ := randomFarm(t, seed, false)
	project := model.NewProject(f.random, withMistakes)
	f.programs = project.Program
	return f, project
}

func TestOverlappingWorkspaceBuildsMatchTheInterpreter(t *testing.T) {
	for seed := range uint64(seeds / 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, project := projectFarm(t, seed, seed%2 == 1)
			expected, listed := map[*build]model.Expectation{}, map[*build][]query.Line{}
			for range 16 {
				commit := project.Commit()
				expected[f.submit(commit, func(r *evaluator.Request) { r.Check = f.random.IntN(8) == 0 })] = model.Interpret(commit, image)
				for range f.random.IntN(60) {
					f.move()
				}
				for b := range expected {
					if b.result != nil && listed[b] == nil {
						listed[b] = b.sortedSteps()
					}
				}
			}
			f.finish()
			f.forget()
			for b, want := range expected {
				lines := b.sortedSteps()
				if listed[b] != nil && !reflect.DeepEqual(lines, listed[b]) {
					t.Fatalf("the steps were %+v, and now are %+v", listed[b], lines)
				}
				if len(want.Failures) > 0 {
					wantFailure(t, *b.result, step.StepFailed, "")
					if !slices.ContainsFunc(lines, func(line query.Line) bool { return line.How == query.Failed }) {
						t.Fatal("the step that failed is not listed")
					}
					continue
				}
				checkOutputs(t, f, b.result, want)
				checkWorkspaceLines(t, b, lines, want)
			}
		})
	}
}

func checkWorkspaceLines(t *testing.T, b *build, lines []query.Line, want model.Expectation) {
	t.Helper()
	got, ran := map[string]content.Node{}, 0
	for _, line := range lines {
		for _, name := range append(line.Also, line.Name) {
			if got[name] = line.Entry.Outputs[0].Node; line.How == query.Ran {
				ran++
			}
		}
	}
	if !maps.Equal(got, want.Workspaces) || ran != b.result.Progress.Ran {
		t.Fatalf("listed %v with %d runs; want %v with %d", got, ran, want.Workspaces, b.result.Progress.Ran)
	}
}

// No run may repeat what an earlier one saw, whatever the scheduler remembers.
func TestNothingRunsWhoseObservationsHold(t *testing.T) {
	for seed := range uint64(seeds / 8) {
		f, project := projectFarm(t, seed, false)
		for range 16 {
			before := maps.Clone(f.matches)
			f.filed = nil
			if f.build(project.Commit()); f.random.IntN(4) == 0 {
				f.forget()
			}
			if slices.ContainsFunc(f.filed, func(key content.Digest) bool { return before[key] != step.ID{} }) {
				t.Fatalf("seed %d: a step ran although an entry matched", seed)
			}
		}
	}
}

func TestLostWorkspaceBytesAreRebuilt(t *testing.T) {
	for seed := range uint64(seeds / 4) {
		f, project := projectFarm(t, seed, false)
		f.build(project.Commit())
		f.build(project.Commit())
		for _, id := range slices.SortedFunc(maps.Keys(f.trace), step.ID.Compare) {
			if entry := f.trace[id]; f.random.IntN(2) == 0 {
				f.store.Delete(entry.Outputs[0].Digest)
			} else if f.random.IntN(2) == 0 {
				f.store.Delete(entry.Observed.Digest)
			}
		}
		if f.memo.DoubtCache(); seed%2 == 0 {
			f.forget()
		}
		commit := project.Commit()
		result := f.build(commit)
		checkOutputs(t, f, &result, model.Interpret(commit, image))
	}
}

// A solo is one workspace step, whose second look depends on the file "index".
type solo struct {
	*farm
	program *model.Program
	noise   string // the step's output holds it, but no look sees it
}

func newSolo(t *testing.T) *solo {
	t.Helper()
	s := &solo{}
	s.program = &model.Program{Workspace: &step.Workspace{Dir: step.DefaultDir}, Work: func(run *model.Sighting) *model.Value {
		name := run.Look("index", observe.Node)
		return model.At("copy", model.File(name+run.Look(name, observe.Node)+s.noise))
	}}
	s.farm = newFarm(t, 1, s.program)
	return s
}

func (s *solo) commit(index, unrelated string) *model.Value {
	tree := model.Directory(map[string]*model.Value{"index": model.File(index), "unrelated": model.File(unrelated)})
	return seal(map[string]*model.Step{"s": {Program: s.program, Inputs: []model.Input{{Path: ".", Reference: model.Reference{Local: tree}}}}}, from("s"))
}

// line builds a commit, and returns the result with its one line.
func (s *solo) line(index, unrelated string, adjust ...func(*evaluator.Request)) (evaluator.Result, query.Line) {
	b := s.submit(s.commit(index, unrelated), adjust...)
	s.finish()
	return *b.result, b.sortedSteps()[0]
}

func wantLine(t *testing.T, line query.Line, id step.ID, how string) {
	t.Helper()
	if line.ID != id || line.How != how {
		t.Fatalf("got %s %s, want %s %s", line.ID, line.How, id, how)
	}
}

func TestCheckComparesWithTheMatchedEntry(t *testing.T) {
	s := newSolo(t)
	first, made := s.line("a", "1")
	_, line := s.line("a", "2", check)
	wantLine(t, line, made.ID, query.Ran)

	s.noise = "changed"
	result, line := s.line("a", "3", check)
	wantFailure(t, result, step.Nondeterministic, "")
	wantLine(t, line, made.ID, query.Failed)

	result, line = s.line("a", "3")
	wantLine(t, line, made.ID, query.Cached)
	if !slices.Equal(result.Outputs, first.Outputs) || len(s.runs) != 3 || len(s.trace) != 1 {
		t.Fatalf("got %v after runs in %d trees, and %d entries", result.Outputs, len(s.runs), len(s.trace))
	}
}

func TestRacingBuildsKeepTheirOwnEntries(t *testing.T) {
	s := newSolo(t)
	racers := []*build{s.submit(s.commit("a", "1")), s.submit(s.commit("a", "2"))}
	for _, b := range racers {
		for !b.waiting {
			b.resume()
		}
	}
	s.complete(0)
	s.noise = "changed"
	// This one takes the first entry, and ends after its own identity has got another.
	late := s.submit(s.commit("a", "2"))
	for late.result == nil {
		late.resume()
	}
	s.finish()
	late.ending.Index = s.index
	first, second := racers[0].sortedSteps()[0], racers[1].sortedSteps()[0]
	if first.ID == second.ID || second.How != query.Ran {
		t.Fatalf("got %+v and %+v", first, second)
	}
	wantLine(t, late.sortedSteps()[0], first.ID, query.Cached)
	s.forget()
	wantLine(t, late.sortedSteps()[0], first.ID, query.Cached)
	_, line := s.line("a", "3")
	wantLine(t, line, first.ID, query.Cached)
	_, line = s.line("a", "2")
	wantLine(t, line, second.ID, query.Cached)
}

func TestLostRecordIsAMiss(t *testing.T) {
	s := newSolo(t)
	_, first := s.line("a", "1")
	s.store.Delete(first.Entry.Observed.Digest)
	// The run restores the record, which must not change what this build lists.
	if _, line := s.line("a", "2"); line.ID == first.ID || line.How != query.Ran {
		t.Fatalf("got %+v", line)
	}
	_, line := s.line("a", "3")
	wantLine(t, line, first.ID, query.Cached)
}

func TestCancelledBuildListsItsMatches(t *testing.T) {
	s := newSolo(t)
	_, first := s.line("a", "1")
	cancelled := s.submit(s.commit("a", "2"))
	s.finish()
	cancelled.ending = query.Ending{Index: s.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "")}}
	for i := range 100 {
		s.line(fmt.Sprint(i), "")
	}
	wantLine(t, cancelled.sortedSteps()[0], first.ID, query.Cached)
}

// A monorepo has compiles that share their headers, a link for each directory of them, and one edit.
type monorepo struct {
	*farm
	steps   map[string]*model.Step
	sources *model.Value
}

func newMonorepo(tb testing.TB, compiles, headers int) *monorepo {
	tb.Helper()
	const perDirectory = 50
	m := &monorepo{farm: newFarm(tb, 1), steps: map[string]*model.Step{"all": {}}}
	m.losesNothing = true
	programs := map[step.EncodedCommand]*model.Program{}
	m.programs = func(command step.EncodedCommand) *model.Program { return programs[command] }
	layer := func(name string) model.Input { return model.Input{Path: content.LayerPath, Reference: from(name)} }
	define := func(name string, inputs func() []string) *model.Step {
		workspace := &step.Workspace{Mounts: []step.Place{{Name: "0", Path: "/p"}}, Dir: "/p/build", Portable: true}
		program := &model.Program{Number: len(programs), Workspace: workspace, Work: func(s *model.Sighting) *model.Value {
			var seen []byte
			for _, input := range inputs() {
				seen = append(seen, s.Look(input, observe.Node)...)
			}
			return model.At(name, model.File(name+content.Sum(seen).Hex()))
		}}
		programs[program.Command()], m.steps[name] = program, &model.Step{Program: program, Inputs: []model.Input{layer("base")}}
		return m.steps[name]
	}
	top := map[string]*model.Value{}
	for d := range compiles / perDirectory {
		directory, files := fmt.Sprint("component", d), map[string]*model.Value{}
		var objects []string
		link := define("0/build/lib/"+directory, func() []string { return objects })
		view := &model.Step{}
		m.steps[directory], link.Inputs = view, append(link.Inputs, layer(directory))
		for i := range perDirectory {
			files[fmt.Sprint("source", i)], files[fmt.Sprint("header", i)] = model.File(fmt.Sprint(d, "c", i)), model.File(fmt.Sprint(d, "h", i))
			objects = append(objects, fmt.Sprint("0/build/", directory, "/object", i))
			view.Inputs = append(view.Inputs, layer(objects[i]))
			define(objects[i], func() []string {
				inputs := []string{fmt.Sprint("0/src/", directory, "/source", i)}
				for h := range headers {
					inputs = append(inputs, fmt.Sprint("0/src/component", (d+h/30)%(compiles/perDirectory), "/header", (i+h)%perDirectory))
				}
				return inputs
			})
		}
		top[directory], m.steps["all"].Inputs = model.Directory(files), append(m.steps["all"].Inputs, layer("0/build/lib/"+directory))
	}
	m.sources = model.At("0/src", model.Directory(top))
	return m
}

func (m *monorepo) commit(edit string) *model.Value {
	sources := model.Cover(m.sources, model.At("0/src/component1/source1", model.File(edit)))
	m.steps["base"] = &model.Step{Inputs: []model.Input{{Path: ".", Reference: model.Reference{Local: sources}}}}
	return seal(maps.Clone(m.steps), from("all"))
}

func TestEditLooksUpOnlyTheStepsThatItReaches(t *testing.T) {
	m := newMonorepo(t, 1000, 5)
	m.build(m.commit(""))
	m.build(m.commit("first"))
	m.lookups = 0
	if got := m.build(m.commit("second")).Progress; got.Ran != 2 || m.lookups > 20 {
		t.Errorf("%+v took %d look-ups", got, m.lookups)
	}
}

func TestEditAfterAColdBuildReadsFewRecords(t *testing.T) {
	m := newMonorepo(t, 200, 5)
	m.build(m.commit(""))
	m.asked = 0
	// The last few runs of a build are not worth a fetch of their own.
	if got := m.build(m.commit("edited")).Progress; got.Ran != 2 || m.asked > 2*(32+2) {
		t.Fatalf("got %+v, after asking for %d families", got, m.asked)
	}
	m.asked = 0
	if got := m.build(m.commit("edited")).Progress; got.Ran != 0 || m.asked > 0 {
		t.Fatalf("with nothing changed, got %+v after asking for %d families", got, m.asked)
	}
}

func TestRecordsCountAsMemoryAndAreReadInParts(t *testing.T) {
	const steps, recordBytes = 24, 1 << 20
	var programs []*model.Program
	recipe := map[string]*model.Step{"all": {}}
	for i := range steps {
		name := fmt.Sprint(i)
		programs = append(programs, &model.Program{Number: i, Workspace: &step.Workspace{Dir: step.DefaultDir}, Work: func(s *model.Sighting) *model.Value {
			s.Look(strings.Repeat("x", recordBytes)+name, observe.Node)
			return model.At(name, model.File(""))
		}})
		recipe[name] = &model.Step{Program: programs[i]}
		recipe["all"].Inputs = append(recipe["all"].Inputs, model.Input{Path: ".", Reference: from(name)})
	}
	f := newFarm(t, 1, programs...)
	f.build(seal(recipe, from("all")))
	for i := range steps {
		recipe[fmt.Sprint(i)].Inputs = []model.Input{source("unrelated")}
	}
	b := f.submit(seal(recipe, from("all")))
	if f.finish(); b.result.Progress.Cached != steps || b.occupied < recordBytes || b.occupied > 2*steps*recordBytes {
		t.Fatalf("got %+v in %d bytes", b.result.Progress, b.occupied)
	}
}

// Only the evaluator's own time counts.
func BenchmarkWorkspace(b *testing.B) {
	for _, compiles := range []int{2_000, 30_000} {
		b.Run(fmt.Sprint(compiles), func(b *testing.B) {
			m, edits := newMonorepo(b, compiles, 300), 0
			m.build(m.commit(""))
			for _, name := range []string{"edit", "nothing changed", "edit, nothing in memory"} {
				b.Run(name, func(b *testing.B) {
					m.evaluating = 0
					for b.Loop() {
						if name != "nothing changed" {
							edits++
						}
						if strings.HasSuffix(name, "memory") {
							m.forget()
						}
						m.build(m.commit(fmt.Sprint(edits)))
					}
					b.ReportMetric(float64(m.evaluating.Nanoseconds())/float64(b.N), "ns/op")
				})
			}
		})
	}
}
