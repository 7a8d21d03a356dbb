package evaluator_test

import (
	"context"
	"slices"
	"strconv"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

func inPeriod(period content.Period) func(*evaluator.Request) {
	return func(request *evaluator.Request) { request.Period = period }
}

func (b *build) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	b.farm.retained = append(b.farm.retained, refs...)
	if b.farm.slowCache {
		_ = b.pause()
	}
	return b.Store.Retain(ctx, refs)
}

func TestBuildsOfOnePeriodRetainEachBlobOnce(t *testing.T) {
	const width = 1000
	f := newFarm(t, 1, hasher)
	for _, turn := range []struct {
		what        string
		edit        string
		period      content.Period
		least, most int
	}{
		{"a cold build: its sources", "", 1, width, width + 50},
		{"the same again: nothing", "", 1, 0, 0},
		{"an edit: what is new", "edited", 1, 1, 10},
		{"the first of a period: sources and outputs", "", 2, 2 * width, 2*width + 50},
		{"a build that was accepted earlier: nothing", "", 1, 0, 0},
	} {
		f.retained = nil
		if result := f.build(wide(width, turn.edit), inPeriod(turn.period)); result.Failure != nil || len(f.retained) < turn.least || len(f.retained) > turn.most {
			t.Errorf("%s: it retained %d blobs (%v)", turn.what, len(f.retained), result.Failure)
		}
	}
}

func TestStampingAheadSparesAPeriodsFirstBuildAllButWhatIsGone(t *testing.T) {
	const width = 1000
	f, commit := newFarm(t, 1, hasher), wide(width, "")
	first := f.submit(commit, inPeriod(1))
	f.finish()
	f.retained = nil
	if f.memo.StampAhead(t.Context(), &first.request, 2, idle{first}); len(f.retained) < 2*width {
		t.Errorf("only %d blobs were stamped ahead", len(f.retained))
	}
	f.retained = nil
	result := f.build(commit, inPeriod(2))
	if result.Failure != nil || len(f.retained) > 0 {
		t.Fatalf("the first build retained %d blobs (%v)", len(f.retained), result.Failure)
	}
	f.store.Delete(result.Outputs[0].Digest)
	f.memo.StampAhead(t.Context(), &first.request, 3, idle{first})
	gone := []content.Digest{result.Outputs[0].Digest}
	result = f.build(commit, inPeriod(3))
	if sizes, _ := f.store.Sizes(t.Context(), gone); result.Failure != nil || sizes[0] < 0 {
		t.Errorf("an output that was gone is not made again (%v)", result.Failure)
	}
}

func TestBuildsOfANewPeriodRetainEachBlobOnce(t *testing.T) {
	const width = 5000
	f, commit := newFarm(t, 1, hasher), wide(width, "")
	f.losesNothing = true
	f.build(commit)
	f.slowCache = true
	for range 20 {
		f.submit(commit, inPeriod(1))
	}
	if f.finish(); len(f.retained) < 2*width || len(f.retained) > 3*width {
		t.Errorf("20 builds retained %d blobs", len(f.retained))
	}
}

func TestCollectedHitIsRerunThoughNoStepReadsIt(t *testing.T) {
	directory := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": model.Directory(map[string]*model.Value{"file": model.File("deep inside")})}
	}}
	f := newFarm(t, 1, hasher, directory)
	commit := seal(map[string]*model.Step{
		"first": {Program: directory},
		"last":  {Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from("first")}}},
	}, from("last"))
	f.build(commit, inPeriod(1))
	collected := model.File("deep inside").Digest
	f.store.Delete(collected)
	result := f.build(commit, inPeriod(9))
	runs := 0
	for _, count := range f.runs {
		runs += count
	}
	if _, restored := f.store.Get(collected); result.Failure != nil || !restored || runs != 3 {
		t.Errorf("restored: %t, after %d runs (%v)", restored, runs, result.Failure)
	}
}

func TestAFailedCheckRetainsWhatItComparedWith(t *testing.T) {
	text := "recorded"
	random := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": model.File(text)} }}
	f, commit := newFarm(t, 1, random), seal(map[string]*model.Step{"random": {Program: random}}, from("random"))
	f.build(commit, inPeriod(1))
	text, f.retained = "rejected", nil
	if result := f.build(commit, inPeriod(7), check); result.Failure == nil || !slices.Contains(f.retained, model.File("recorded").Ref) {
		t.Errorf("it retained %v (%v)", f.retained, result.Failure)
	}
}

// expectListedRetained runs a check, in a new period, of a long chain and of a step that has changed its result. It lets end cut that short.
func expectListedRetained(t *testing.T, end func(*farm, *build)) {
	text := "recorded"
	random := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": model.File(text)} }}
	steps := map[string]*model.Step{"random": {Program: random}, "0": {Program: hasher}}
	const chain = 20
	for i := range chain {
		steps[strconv.Itoa(i+1)] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from(strconv.Itoa(i))}}}
	}
	steps["last"] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "a", Reference: from("random")}, {Path: "b", Reference: from(strconv.Itoa(chain))}}}
	f, commit := newFarm(t, 1, random, hasher), seal(steps, from("last"))
	f.build(commit, inPeriod(1))
	text, f.retained = "rejected", nil
	b := f.submit(commit, inPeriod(7), check)
	end(f, b)
	for _, line := range b.steps() {
		if line.Entry != nil && !slices.Contains(f.retained, line.Entry.Outputs[0].Ref) {
			t.Fatalf("it lists the output of %s, which it did not retain", line.Name)
		}
	}
}

func TestAFailedCheckRetainsAllThatItLists(t *testing.T) {
	expectListedRetained(t, func(f *farm, _ *build) { f.finish() })
}

func TestABuildWithABadReferenceKeepsItsHitsBeforeAnyoneListsThem(t *testing.T) {
	f, steps := newFarm(t, 1, hasher), map[string]*model.Step{"hit": {Program: hasher}}
	f.build(seal(steps, from("hit")), inPeriod(1))
	f.retained = nil
	bad := model.Reference{Local: model.File("no recipe"), Selections: []string{"/absent"}}
	f.forget()
	f.cold = true
	b := f.submit((&model.Recipe{Steps: steps, Outputs: map[string]model.Reference{"bad": bad, "hit": from("hit")}}).Seal(pageSteps), inPeriod(7))
	f.finish()
	wantFailure(t, *b.result, step.NoSuchPath, "")
	kept := slices.Clone(f.retained) // all else may be collected now
	if lines := b.steps(); len(lines) != 1 || !slices.Contains(kept, lines[0].Entry.Outputs[0].Ref) {
		t.Errorf("it lists %v, and had kept %v", lines, kept)
	}
}

func TestACancelledBuildRetainsAllThatItLists(t *testing.T) {
	expectListedRetained(t, func(f *farm, b *build) {
		f.move()
		b.cancel()
		b.ending = query.Ending{Index: f.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "cancelled")}}
	})
}

func TestACancelledBuildListsTheSameWhateverWasCollected(t *testing.T) {
	maker := func(number int, text string) *model.Program {
		return &model.Program{Number: number, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": model.File(text)} }}
	}
	gone, kept := maker(1, "gone"), maker(2, "kept")
	f, commit := newFarm(t, 1, hasher, gone, kept), seal(map[string]*model.Step{
		"gone": {Program: gone}, "kept": {Program: kept},
		"last": {Program: hasher, Inputs: []model.Input{{Path: "a", Reference: from("gone")}, {Path: "b", Reference: from("kept")}}},
	}, from("last"))
	f.build(commit, inPeriod(1))
	b := f.submit(commit, inPeriod(7))
	b.cancel()
	b.ending = query.Ending{Index: f.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "cancelled")}}
	f.store.Delete(model.File("gone").Digest)
	var names []string
	for _, line := range b.steps() {
		names = append(names, line.Name)
	}
	if slices.Sort(names); !slices.Equal(names, []string{"gone", "kept", "last"}) || !slices.Contains(f.retained, model.File("kept").Ref) {
		t.Errorf("it listed %q, and retained %v", names, f.retained)
	}
}

func TestARestoredBuildMakesNoLaterOneTrustAnotherClustersReceipts(t *testing.T) {
	const width = 100
	for _, period := range []content.Period{0, 3} {
		f := newFarm(t, 1, hasher)
		old := f.submit(wide(width, ""), inPeriod(period))
		f.finish()
		f.memo, f.retained = evaluator.NewMemo(1<<20), nil
		restored := func(r *evaluator.Request) {
			r.Restored, r.Period, r.AcceptedIndex = true, period, old.request.AcceptedIndex
		}
		f.build(seal(map[string]*model.Step{"other": {Program: hasher}}, from("other")), restored)
		f.build(wide(width, ""), func(r *evaluator.Request) {
			if r.Period = period; period == 0 { // a bucket's new cluster skips that period, so only a restored build has it
				restored(r)
			}
		})
		for _, line := range old.steps() {
			if !slices.Contains(f.retained, line.Entry.Outputs[0].Ref) {
				t.Fatalf("in period %d, the output of %s was not retained", period, line.Name)
			}
		}
	}
}

// Merges and match lists are stored once in each epoch.
func TestEachPeriodBeginsAnEpochForRestoredBuildsToo(t *testing.T) {
	f := newFarm(t, 1, hasher)
	for _, turn := range []struct {
		period content.Period
		begins bool
	}{{1, true}, {1, false}, {2, true}, {1, false}} {
		before := f.memo.Graphs.Epoch()
		f.build(wide(3, ""), func(r *evaluator.Request) { r.Restored, r.Period = true, turn.period })
		if began := f.memo.Graphs.Epoch() != before; began != turn.begins {
			t.Errorf("in period %d, an epoch began: %t", turn.period, began)
		}
	}
}

func TestCancelledBuildIsListedAroundACollectedHit(t *testing.T) {
	tree := func(text string) *model.Value {
		return model.Directory(map[string]*model.Value{"file": model.File(text)})
	}
	maker := func(number int, text string) *model.Program {
		return &model.Program{Number: number, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": tree(text)} }}
	}
	reader := func(name string) *model.Step {
		return &model.Step{Program: hasher, Inputs: []model.Input{{Path: "in", Reference: from(name, "/file")}}}
	}
	gone, kept := maker(1, "gone"), maker(2, "kept")
	f := newFarm(t, 1, hasher, gone, kept)
	b := f.submit(seal(map[string]*model.Step{
		"gone": {Program: gone}, "kept": {Program: kept}, "after gone": reader("gone"), "after kept": reader("kept"),
		"last": {Program: hasher, Inputs: []model.Input{{Path: "a", Reference: from("after gone")}, {Path: "b", Reference: from("after kept")}}},
	}, from("last")))
	f.finish()
	f.store.Delete(tree("gone").Digest)
	f.memo, b.ending.Failures = evaluator.NewMemo(1<<20), []*step.Failure{step.Fail(step.Cancelled, "cancelled")}
	var names []string
	for _, line := range b.steps() {
		names = append(names, line.Name)
	}
	if slices.Sort(names); !slices.Equal(names, []string{"after kept", "gone", "kept"}) {
		t.Errorf("listed %q", names)
	}
}

func BenchmarkAllHitsByPeriod(b *testing.B) {
	for name, step := range map[string]content.Period{"same": 0, "next": 1, "ahead": 1} {
		b.Run(name, func(b *testing.B) {
			f := newFarm(b, 1, hasher)
			first := f.submit(wide(40_000, ""), inPeriod(1))
			f.finish()
			for request := first.request; b.Loop(); f.retained = nil {
				request.Period, request.AcceptedIndex = request.Period+step, f.index
				if name == "ahead" {
					b.StopTimer()
					f.memo.StampAhead(b.Context(), &first.request, request.Period, idle{first})
					b.StartTimer()
				}
				if result, err := evaluator.NewBuild(request, f.memo, idle{first}).Run(b.Context()); err != nil || result.Failure != nil {
					b.Fatal(err, result.Failure)
				}
			}
		})
	}
}

func TestACancelledBuildPassesOffNoCollectedOutputAsKept(t *testing.T) {
	f := newFarm(t, 1, hasher)
	first := f.submit(wide(3, ""), inPeriod(1))
	f.finish()
	b := f.submit(wide(3, ""), inPeriod(7))
	b.cancel()
	b.ending = query.Ending{Index: f.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "cancelled")}}
	collected := first.steps()[0]
	f.store.Delete(collected.Entry.Outputs[0].Digest)
	f.retained = nil
	lines := b.steps()
	for _, line := range lines {
		output, lost := line.Entry.Outputs[0], len(line.Lost) > 0
		if lost != (line.ID == collected.ID) || !lost && !slices.Contains(f.retained, output.Ref) {
			t.Errorf("of %s, it calls %q lost, and retained %v", line.Name, line.Lost, f.retained)
		}
		if !line.MaybeUnreached {
			t.Errorf("it passes off %s as reached", line.Name)
		}
	}
	if b.ending.Done = len(lines); len(lines) != len(first.steps()) || b.steps()[0].MaybeUnreached {
		t.Errorf("had it come to all, it would list %v", b.steps())
	}
}

// The scheduler stores a list that is not repeatable.
func TestAListAroundACollectedDirectoryIsNotRepeatable(t *testing.T) {
	tree := model.Directory(map[string]*model.Value{"a": model.File("a")})
	maker := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return map[string]*model.Value{"out": tree} }}
	f, commit := newFarm(t, 1, hasher, maker), seal(map[string]*model.Step{
		"hit": {Program: maker}, "use": {Program: hasher, Inputs: []model.Input{{Path: "a", Reference: from("hit", "/a")}}},
	}, from("use"))
	f.build(commit)
	b := f.submit(commit)
	b.cancel()
	b.ending = query.Ending{Index: f.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "cancelled")}}
	b.yield = func(struct{}) bool { return true }
	expect := func(steps int, repeatable bool) {
		t.Helper()
		view := query.NewView(b.request, b.ending, evaluator.NewMemo(1<<20), b)
		if lines, err := view.List(t.Context()); err != nil || len(lines) != steps || view.Repeatable(lines) != repeatable {
			t.Errorf("it listed %d steps, which is repeatable: %t (%v)", len(lines), view.Repeatable(lines), err)
		}
	}
	expect(2, true)
	f.store.Delete(tree.Digest)
	expect(1, false)
}

func TestAHitKeepsTheLogOfARerunInPlaceOfItsOwn(t *testing.T) {
	f, commit := newFarm(t, 1, hasher), seal(map[string]*model.Step{"hit": {Program: hasher}}, from("hit"))
	f.build(commit, inPeriod(1))
	later := model.File("printed by a rerun")
	f.put(later)
	for id, entry := range f.trace {
		entry.Log, f.laterLogs = model.File("collected").Ref, map[step.ID]content.Ref{id: later.Ref}
	}
	f.memo = evaluator.NewMemo(1 << 20)
	if result := f.build(commit, inPeriod(7)); result.Failure != nil || !slices.Contains(f.retained, later.Ref) {
		t.Errorf("it retained %v (%v)", f.retained, result.Failure)
	}
}

// In a bucket, each miss costs a request for every period.
func TestOneOutputThatIsStillGoneSavesAskingAboutTheOthers(t *testing.T) {
	outputs := map[string]*model.Value{"out": model.File("out")}
	for i := range 100 {
		outputs[strconv.Itoa(i)] = model.File(strconv.Itoa(i))
	}
	many := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value { return outputs }}
	f, commit := newFarm(t, 1, many), seal(map[string]*model.Step{"many": {Program: many}}, from("many"))
	f.build(commit, inPeriod(1))
	for _, output := range outputs {
		f.store.Delete(output.Digest)
	}
	f.retained = nil
	// Once to find them gone, and once after the rerun.
	if result := f.build(commit, inPeriod(9)); result.Failure != nil || len(f.retained) > 2*len(outputs)+10 {
		t.Errorf("it asked about %d blobs (%v)", len(f.retained), result.Failure)
	}
}
