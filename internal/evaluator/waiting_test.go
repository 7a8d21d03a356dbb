package evaluator_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

func TestAWaitingBuildHoldsNoPage(t *testing.T) {
	const compiles, edits, builds, bytesPerStep = 10_000, 30, 20, 40
	f := newFarm(t, 1, hasher)
	f.memo, f.losesNothing = evaluator.NewMemo(64<<20), true
	f.build(layered(compiles, "", 0, 0))
	var all []*build
	for i := range 2 * builds {
		all = append(all, f.submit(layered(compiles, fmt.Sprint(i), edits, uint64(1+i))))
	}
	var before int64
	for i, b := range all {
		if i == builds { // the memo is full by now
			before = liveBytes()
		}
		if b.rest(); b.holds > 2*compiles*bytesPerStep {
			t.Fatalf("build %d is charged %d KiB", i, b.holds>>10)
		}
	}
	if each := (liveBytes() - before) / builds; each > compiles*bytesPerStep {
		t.Errorf("each build holds %d KiB", each>>10)
	}
	runtime.KeepAlive(all)
	f.finish()
	checkOutputs(t, f, all[0].result, model.Interpret(layered(compiles, "0", edits, 1), image))
}

func TestBuildsFetchAndPayForSharedPagesOnce(t *testing.T) {
	const compiles, builds = 5000, 20
	f, commit := newFarm(t, 1, hasher), layered(compiles, "", 0, 0)
	f.build(commit)
	f.forget()
	f.fetched, f.slowCache = 0, true
	var all []*build
	for range builds {
		all = append(all, f.submit(commit))
	}
	f.finish()
	var sum, most int64
	for _, b := range all {
		sum, most = sum+b.occupied, max(most, b.occupied)
	}
	if pages := compiles / pageSteps; f.fetched > pages+10 || sum > 4*most {
		t.Errorf("%d blobs were fetched for %d pages, and the builds held %d KiB, of which one %d", f.fetched, pages, sum>>10, most>>10)
	}
}

// storm has builds of nearly the same cold steps come to rest, one after another.
func storm(t *testing.T, compiles, builds int) (*farm, []*build, []*model.Value) {
	t.Helper()
	f := newFarm(t, 1, hasher)
	f.memo, f.losesNothing = evaluator.NewMemo(int64(compiles)*40_000), true // for which two builds' wants are many, but not too many
	var all []*build
	var commits []*model.Value
	for i := range builds {
		commits = append(commits, layered(compiles, "", 1, uint64(i)))
		all = append(all, f.submit(commits[i]).rest())
	}
	return f, all, commits
}

func TestAStormWantsEachStepAFewTimes(t *testing.T) {
	const compiles, builds = 5000, 12
	f, all, commits := storm(t, compiles, builds)
	if want := compiles + builds; len(f.running) != want {
		t.Errorf("%d steps are wanted before any has ended, want %d", len(f.running), want)
	}
	if f.finish(); f.wants > 2*compiles+builds*300 {
		t.Errorf("%d wants for %d steps", f.wants, len(f.runs))
	}
	for i, b := range all {
		checkOutputs(t, f, b.result, model.Interpret(commits[i], image))
		if total := compiles + compiles/objectsPerArchive + 1; b.result.Progress != (evaluator.Progress{Total: total, Ran: total, Followed: i >= 2}) {
			t.Errorf("build %d: %+v", i, b.result.Progress)
		}
	}
}

func TestBuildsWantAllTheirStepsWhileWantsAreFew(t *testing.T) {
	const compiles, builds = 1500, 5
	f, commit := newFarm(t, 1, hasher), layered(compiles, "", 0, 0)
	for range builds {
		f.submit(commit).rest()
	}
	if f.wants != builds*compiles {
		t.Errorf("%d wants", f.wants)
	}
}

func TestFollowersTakeOverFromCancelledBuilds(t *testing.T) {
	const compiles = 3000
	f, all, commits := storm(t, compiles, 3)
	all[0].cancel()
	all[1].cancel()
	if !all[2].woken || len(all[2].rest().farm.running) != compiles {
		t.Fatalf("%d steps are wanted, want %d", len(f.running), compiles)
	}
	f.finish()
	checkOutputs(t, f, all[2].result, model.Interpret(commits[2], image))
}

func TestFollowersTakeOverFromBuildsThatStartAgain(t *testing.T) {
	f, all, _ := storm(t, 3000, 3)
	for _, b := range all[:2] {
		b.news.Images = map[string]content.Digest{step.DefaultPlatform: content.Sum([]byte("upgraded"))}
		b.rest()
	}
	if before := f.wants; !all[2].woken || all[2].rest().farm.wants == before {
		t.Error("the follower waits for builds that no longer wait for its steps")
	}
}

func TestFollowersRunAFailedStepOnceMore(t *testing.T) {
	const compiles, builds = 3000, 10
	f, all, _ := storm(t, compiles, builds)
	last := slices.IndexFunc(f.running, func(r *run) bool { return r.Name == "components/module9/source999.o" })
	broken := f.running[last].ID
	f.broken = map[step.ID]bool{broken: true}
	for round := range 2 {
		f.complete(slices.IndexFunc(f.running, func(r *run) bool { return r.ID == broken }))
		for _, b := range all {
			if b.result == nil {
				b.rest()
			}
		}
		if failed := len(slices.DeleteFunc(slices.Clone(all), func(b *build) bool { return b.result == nil })); failed != []int{2, builds}[round] {
			t.Fatalf("%d builds have failed after run %d", failed, round)
		}
	}
}

func TestAHeldBackBuildHasWantedItsGenerators(t *testing.T) {
	const width = 2000
	generator := &model.Program{Number: 1, Run: func(content.Digest) map[string]*model.Value {
		return map[string]*model.Value{"out": wide(1, "")}
	}}
	steps := wide(width, "").Recipe.Steps
	steps["tool"] = &model.Step{Program: hasher, Inputs: []model.Input{source("tool")}}
	steps["generator"] = &model.Step{Program: generator, Inputs: []model.Input{{Path: "tool", Reference: from("tool")}}}
	steps["header"].Program = nil
	steps["link"].Inputs = append(steps["link"].Inputs, model.Input{Path: "z", Reference: from("generator", "^out")})
	f, commit := newFarm(t, 1, hasher, generator), seal(steps, from("link"))
	f.memo = evaluator.NewMemo(1 << 20)
	b := f.submit(commit).rest()
	if !b.progress.HeldBack || len(f.running) > width/10 || f.running[len(f.running)-1].Name != "tool" {
		t.Fatalf("%d steps are wanted, with %+v", len(f.running), b.progress)
	}
	f.finish()
	checkOutputs(t, f, b.result, model.Interpret(commit, image))
}

func TestHeavyStepsAreAnnouncedOnceTheyAreNext(t *testing.T) {
	const objects = 400
	commit := func(edit string) *model.Value {
		steps := wide(objects, edit).Recipe.Steps
		steps["objects"] = &model.Step{Inputs: steps["link"].Inputs}
		steps["link"].Inputs = []model.Input{{Path: "in", Reference: from("objects")}}
		steps["package"] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "app", Reference: from("link")}, source(strings.Repeat("x", 8<<20))}}
		return seal(steps, from("package"))
	}
	f := newFarm(t, 1, hasher)
	f.build(commit(""))
	b := f.submit(commit("edited")).rest()
	if len(b.upcoming) != 1 || b.upcoming[0].Name != "link" || len(b.upcoming[0].Inputs) != objects-1 || b.upcoming[0].Inputs[0].Path != "in/obj/0" {
		t.Fatalf("while the last object is made, the hints are %v", b.upcoming)
	}
	f.complete(0)
	if b.rest(); len(b.upcoming) != 2 || b.upcoming[1].Name != "package" || b.upcoming[1].Inputs[0].Path != "source" || b.upcoming[1].Image != image {
		t.Fatalf("during the link there are %d hints", len(b.upcoming))
	}

	f = newFarm(t, 2, hasher)
	cold := f.submit(commit(""))
	if f.finish(); len(cold.upcoming) < 2 || len(cold.upcoming) > 4 {
		t.Errorf("a cold build gave %d hints", len(cold.upcoming))
	}
}

func TestAQuestionCostsItsStepOnceTheBuildIsKnown(t *testing.T) {
	const compiles, name = 2000, "components/module3/lib.a"
	f := newFarm(t, 1, hasher)
	f.memo = evaluator.NewMemo(0)
	b := f.submit(layered(compiles, "", 0, 0)).rest()
	asker := &build{Store: b.Store, farm: f, yield: func(struct{}) bool { return true }}
	record := &wire.Build{Id: "b", AcceptedIndex: b.request.AcceptedIndex, Request: &wire.BuildRequest{Recipe: wire.FromRef(b.request.Recipe)}}
	record.Images = []*wire.PlatformImage{{Platform: step.DefaultPlatform, Image: image[:]}}
	cache := query.NewCache(1<<30, evaluator.NewMemo(0))
	find := func() (found []*query.Resolved) {
		err := cache.Ask(context.Background(), record, asker, func(view *query.View) (err error) {
			found, err = view.Find(context.Background(), name)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return found
	}
	if found := find(); len(found) > 0 {
		t.Fatalf("found %+v before its inputs were made", found[0])
	}
	f.finish()
	if found := find(); len(found) != 1 || found[0].How != query.Ran || len(found[0].Inputs) != objectsPerArchive || found[0].Sources[0] != "components/module3/source300.o" {
		t.Fatalf("found %+v", found)
	}
	if f.fetched = 0; len(find()) != 1 || f.fetched > 4 {
		t.Errorf("asking again fetched %d blobs", f.fetched)
	}
}
