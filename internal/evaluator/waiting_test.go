package evaluator_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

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
	f.losesNothing = true
	var all []*build
	var commits []*model.Value
	for i := range builds {
		commits = append(commits, layered(compiles, "", 1, uint64(i)))
		all = append(all, f.submit(commits[i]).rest())
	}
	return f, all, commits
}

func TestAWantCostsAStormLittle(t *testing.T) {
	const compiles, builds, bytesPerWant = 5000, 12, 150
	f, all, commits := storm(t, compiles, builds)
	if want := compiles + builds; len(f.running) != want || f.wants != builds*compiles {
		t.Errorf("%d wants for %d steps before any has ended, want %d steps", f.wants, len(f.running), want)
	}
	before := liveBytes()
	var heirs []*build
	for range builds {
		heir := f.submit(commits[0]).rest()
		heirs, heir.alone, heir.grouped = append(heirs, heir), nil, nil // those are this farm's, and not the evaluator's
	}
	if each := (liveBytes() - before) / (builds * compiles); each > bytesPerWant {
		t.Errorf("each want holds %d bytes", each)
	}
	for _, heir := range heirs {
		heir.cancel()
	}
	f.finish()
	for i, b := range all {
		checkOutputs(t, f, b.result, model.Interpret(commits[i], image))
		if total := compiles + compiles/objectsPerArchive + 1; b.result.Progress != (evaluator.Progress{Total: total, Ran: total}) {
			t.Errorf("build %d: %+v", i, b.result.Progress)
		}
	}
}

func TestAStormsLastBuildKeepsItsStepsGoing(t *testing.T) {
	const compiles, builds = 3000, 5
	f, all, commits := storm(t, compiles, builds)
	for _, b := range all[:builds-1] {
		b.cancel()
	}
	if len(f.running) != compiles {
		t.Fatalf("%d steps go on, want %d", len(f.running), compiles)
	}
	f.finish()
	checkOutputs(t, f, all[builds-1].result, model.Interpret(commits[builds-1], image))
}

func TestAStormSharesAFailure(t *testing.T) {
	const compiles, builds, name = 3000, 10, "components/module9/source999.o"
	f, all, _ := storm(t, compiles, builds)
	broken := slices.IndexFunc(f.running, func(r *run) bool { return r.Name == name })
	f.broken = map[step.ID]bool{f.running[broken].ID: true}
	f.complete(broken)
	for i, b := range all {
		if b.rest(); b.result == nil || b.result.Failure.Step != name || len(b.result.Failure.Chain) != 3 {
			t.Fatalf("build %d has come to %+v", i, b.result)
		}
	}
}

func TestABuildWaitsWhileWantsFillTheMemory(t *testing.T) {
	const compiles = 10_000
	f, commit := newFarm(t, 1, hasher), layered(compiles, "", 0, 0)
	f.mostWants, f.losesNothing = 100, true
	b := f.submit(commit).rest()
	if len(f.running) > compiles/2 {
		t.Fatalf("%d steps are wanted", len(f.running))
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

func TestALinkIsAnnouncedWhileItsLastInputIsFarOff(t *testing.T) {
	commit := func(edit string) *model.Value {
		steps := wide(10, "").Recipe.Steps
		steps["compile"] = &model.Step{Program: hasher, Inputs: []model.Input{source("text" + edit)}}
		steps["archive"] = &model.Step{Program: hasher, Inputs: []model.Input{{Path: "o", Reference: from("compile")}}}
		steps["link"].Inputs = append(steps["link"].Inputs,
			model.Input{Path: "archive", Reference: from("archive")}, source(strings.Repeat("x", 8<<20)))
		return seal(steps, from("link"))
	}
	f := newFarm(t, 1, hasher)
	f.build(commit(""))
	if b := f.submit(commit("edited")).rest(); len(b.upcoming) != 1 || b.upcoming[0].Name != "link" {
		t.Fatalf("during the compile there are %d hints", len(b.upcoming))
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
