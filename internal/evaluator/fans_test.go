package evaluator_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

func randomCodebase(t *testing.T, seed uint64, withMistakes bool) (*farm, *model.Codebase) {
	t.Helper()
	f := newFarm(t, seed)
	code := model.NewCodebase(f.random, withMistakes)
	f.programs, f.cold, f.slowCache = code.Program, seed%3 == 0, seed%5 == 0
	if seed%7 == 0 {
		f.memo = evaluator.NewMemo(1 << 20) // it forgets some
	}
	return f, code
}

// checkCounts compares a build that succeeded with one that has no memo cache, and with a query. Neither has fans.
func checkCounts(t *testing.T, b *build, want model.Expectation) {
	t.Helper()
	plain := b.farm
	plain.memo = evaluator.NewMemo(0)
	again := plain.submit(b.commit, func(r *evaluator.Request) { *r = b.request })
	if plain.finish(); again.result.Progress != b.result.Progress {
		t.Fatalf("it counted %+v, and %+v with no memory", b.result.Progress, again.result.Progress)
	}
	listed, plainly := namesOfRan(b.result), namesOfRan(again.result)
	if !slices.Equal(listed, plainly) || len(listed) != b.result.Progress.Ran {
		t.Fatalf("of %d runs it listed %v, and %v with no memory", b.result.Progress.Ran, listed, plainly)
	}
	checkListing(t, b, want)
}

func namesOfRan(result *evaluator.Result) (names []string) {
	for _, ran := range result.Ran {
		names = append(names, ran.Name+" "+ran.Entry.ID.Hex())
	}
	slices.Sort(names)
	return names
}

func TestBuildsThatShareFansMatchTheInterpreter(t *testing.T) {
	members, successes := 0, 0
	for seed := range uint64(seeds / 5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, code := randomCodebase(t, seed, seed%2 == 1)
			expected, allowed := map[*build]model.Expectation{}, map[step.ID]*model.Value{}
			for i := range 8 {
				commit, system := code.Commit(), image
				if f.random.IntN(10) == 0 {
					system = step.StampImage(content.Sum([]byte("another image")))
				}
				want := model.Interpret(commit, system)
				b := f.submit(commit, func(r *evaluator.Request) {
					if !f.slowCache { // or steps would end between a look-up and its wants, and this farm does not look again
						r.Period = 1
					}
					r.KeepGoing, r.Images = i%2 == 0, map[string]content.Digest{step.DefaultPlatform: system}
				})
				maps.Copy(allowed, want.Steps)
				if f.random.IntN(3) > 0 && !f.slowCache { // with which it may wait for another build
					b.rest()
				}
				for range f.random.IntN(1 << (3 + seed%5)) {
					f.move()
				}
				if expected[b] = want; f.random.IntN(8) == 0 {
					b.cancel()
					delete(expected, b)
				}
			}
			f.finish()
			for b, want := range expected {
				if len(want.Failures) == 0 {
					checkOutputs(t, f, b.result, want)
					checkCounts(t, b, want)
					successes++
				} else if b.result.Failure == nil || !want.Failures[b.result.Failure.Name] {
					t.Fatalf("got failure %v, want one of %v", b.result.Failure, want.Failures)
				}
			}
			for id, runs := range f.runs {
				if allowed[id] == nil || (runs > 1 && f.trace[id] != nil) {
					t.Fatalf("step %s ran %d times; needed: %t", id, runs, allowed[id] != nil)
				}
			}
			members += f.members
		})
	}
	if members < seeds || successes < seeds/2 {
		t.Errorf("only %d steps were wanted in groups, and %d builds succeeded", members, successes)
	}
}

func TestBuildsThatShareFansRebuildLostBytes(t *testing.T) {
	for seed := range uint64(seeds / 16) {
		f, code := randomCodebase(t, seed, false)
		f.build(code.Commit())
		expected := map[*build]model.Expectation{}
		for range 4 {
			commit := code.Commit()
			expected[f.submit(commit)] = model.Interpret(commit, image)
			for range f.random.IntN(40) {
				f.move()
			}
			for _, id := range slices.SortedFunc(maps.Keys(f.trace), step.ID.Compare) {
				if out := content.Find(f.trace[id].Outputs, "out"); len(expected) == 2 && f.random.IntN(10) == 0 {
					f.store.Delete(out.Digest)
				}
			}
		}
		f.finish()
		for b, want := range expected {
			if b.result.Failure != nil || !slices.Equal(b.result.Outputs, model.Entries(want.Outputs)) {
				t.Fatalf("seed %d: got %v, %v", seed, b.result.Outputs, b.result.Failure)
			}
		}
	}
}

// heirs returns a build that waits for all compiles of a commit, and one that has inherited them.
func (f *farm) heirs(commit *model.Value) (first, heir *build) {
	return f.submit(commit).rest(), f.submit(commit).rest()
}

func TestAnHeirLooksUpAndWantsNoMemberByItself(t *testing.T) {
	const compiles = 1000
	f, commit := newFarm(t, 1, hasher), layered(compiles, "", 0, 0)
	first := f.submit(commit).rest()
	before := f.lookups
	heir := f.submit(commit).rest()
	if f.members != compiles || f.lookups != before || heir.progress.Wanted != compiles {
		t.Fatalf("%d members were wanted, and %d steps looked up; %+v", f.members, f.lookups-before, heir.progress)
	}
	first.cancel()
	if f.finish(); heir.result.Failure != nil || heir.result.Progress.Ran != heir.result.Progress.Total {
		t.Fatalf("got %+v", heir.result)
	}
}

func TestAMembersFailureNamesItsChain(t *testing.T) {
	f := newFarm(t, 1, hasher)
	first, heir := f.heirs(layered(200, "", 0, 0))
	f.broken = map[step.ID]bool{f.running[7].ID: true}
	f.finish()
	got, want := heir.result.Failure, first.result.Failure
	if got.Step != want.Step || !slices.Equal(got.Chain, want.Chain) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

// A build that does not look a member up may be answered with an entry that it must not use.
func TestAnHeirTakesNoQuarantinedEntryForAMember(t *testing.T) {
	f, commit := newFarm(t, 1, hasher), layered(200, "", 0, 0)
	f.cold = true
	first := f.submit(commit).rest()
	victim := f.running[7]
	f.complete(7)
	f.index++
	f.quarantine = f.quarantine.With(step.Rule{Index: f.index, Steps: []step.ID{victim.ID}})
	heir := f.submit(commit).rest()
	if f.members != 200 {
		t.Fatal("the heir has not wanted the step in a group")
	}
	first.cancel()
	f.finish()
	if f.runs[step.Successor(victim.ID)] != 1 ||
		slices.ContainsFunc(heir.steps(), func(line query.Line) bool { return line.ID == victim.ID }) {
		t.Fatal("the heir has used the entry")
	}
}

// A fan holds hits that were good for earlier builds. Each build still judges them by its own rules.
func TestABuildJudgesTheHitsOfAFan(t *testing.T) {
	for _, earlier := range []int{1, 3} { // the later ones leave what they have judged the hits by
		t.Run(fmt.Sprint(earlier), func(t *testing.T) { judgeHitsAfter(t, earlier) })
	}
}

func judgeHitsAfter(t *testing.T, earlier int) {
	const compiles = 200
	commit := layered(compiles, "", 0, 0)
	warm := func(t *testing.T) (f *farm, compile *step.Entry) {
		t.Helper()
		f = newFarm(t, 1, hasher)
		f.submit(commit, inPeriod(1)).rest()
		id := f.running[7].ID
		f.finish()
		for range earlier {
			f.build(commit, inPeriod(1))
		}
		return f, f.trace[id]
	}
	t.Run("accepted before they ran", func(t *testing.T) {
		f, _ := warm(t)
		got := f.build(commit, inPeriod(1), func(r *evaluator.Request) { r.AcceptedIndex = 0 })
		if got.Progress.Cached > 0 || len(got.Ran) != got.Progress.Total || got.Progress.Total < compiles {
			t.Errorf("it counted %+v, and listed %d runs", got.Progress, len(got.Ran))
		}
	})
	t.Run("told of a failure", func(t *testing.T) {
		f, compile := warm(t)
		told := map[step.ID]bool{compile.ID: true}
		f.build(commit, inPeriod(1), func(r *evaluator.Request) { r.AcceptedIndex, r.ReportedFailures = 0, told })
		if f.runs[compile.ID] != 2 {
			t.Error("it took an entry for a step whose failure its client has heard of")
		}
	})
	t.Run("lost", func(t *testing.T) {
		f, compile := warm(t)
		f.store.Delete(compile.Outputs[0].Digest)
		if got := f.build(commit, inPeriod(1)); got.Failure != nil || f.runs[compile.ID] != 2 {
			t.Errorf("it took an entry whose output it has found lost (%v)", got.Failure)
		}
	})
	t.Run("doubted", func(t *testing.T) {
		f, compile := warm(t)
		delete(f.trace, compile.ID)
		if f.memo.DoubtCache(); f.build(commit, inPeriod(1)).Failure != nil || f.runs[compile.ID] != 2 {
			t.Error("it took an entry that has left the trace")
		}
	})
	t.Run("stamped only briefly", func(t *testing.T) {
		f, compile := warm(t)
		f.build(seal(map[string]*model.Step{"other": {Program: hasher}}, from("other")), inPeriod(8))
		for range earlier {
			f.build(commit, inPeriod(1))
		}
		f.retained = nil
		if f.build(commit, inPeriod(8)).Failure != nil || !slices.Contains(f.retained, compile.Outputs[0].Ref) {
			t.Error("it took a hit that only builds of an earlier period have retained")
		}
	})
	t.Run("quarantine", func(t *testing.T) {
		f, compile := warm(t)
		f.index++
		f.quarantine = f.quarantine.With(step.Rule{Index: f.index, Steps: []step.ID{compile.ID}})
		if f.build(commit, inPeriod(1)); f.runs[step.Successor(compile.ID)] != 1 {
			t.Error("it took an entry in quarantine")
		}
	})
	t.Run("collected", func(t *testing.T) {
		f, compile := warm(t)
		f.store.Delete(compile.Outputs[0].Digest)
		if f.build(commit, inPeriod(9)); f.runs[compile.ID] != 2 {
			t.Error("it took an entry whose output is gone")
		}
	})
	t.Run("expired", func(t *testing.T) {
		f, compile := warm(t)
		delete(f.trace, compile.ID)
		if f.build(commit, inPeriod(9)); f.runs[compile.ID] != 2 {
			t.Error("it took an entry that has left the trace")
		}
	})
	t.Run("audits", func(t *testing.T) {
		f, _ := warm(t)
		audits := f.build(commit, inPeriod(1), func(r *evaluator.Request) { r.AuditShare = 0.1 }).Audits
		if len(audits) < compiles/20 {
			t.Errorf("it offered %d hits for audit", len(audits))
		}
	})
	t.Run("check", func(t *testing.T) {
		f, compile := warm(t)
		if f.build(commit, inPeriod(1), func(r *evaluator.Request) { r.Check = true }); f.runs[compile.ID] != 2 {
			t.Error("a check took a hit")
		}
	})
}
