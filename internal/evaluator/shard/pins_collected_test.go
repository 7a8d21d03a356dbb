package shard

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (h *host) storeRecipe(runtime *watchedRuntime, text string) content.Node {
	bundle := new(content.Bundle)
	recipe, _, err := seal.NewSealer(loneRecipe(text), bundle).Seal(h.t.Context(), "build.json")
	if err == nil {
		_, err = runtime.Upload(h.t.Context(), bundle, []content.Ref{recipe.Ref})
	}
	if err != nil {
		h.t.Fatal(err)
	}
	return recipe
}

// evaluateNew accepts a build, and evaluates it until it ends or waits.
func (h *host) evaluateNew(runtime Runtime, id string, recipe content.Node) evaluator.Result {
	accepted := &wire.BuildAccepted{Id: id, Request: &wire.BuildRequest{Recipe: wire.FromRef(recipe.Ref)}}
	record := h.apply(&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: accepted}})
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	result, err := h.started[len(h.started)-1].Run(h.t.Context(), runtime)
	if err != nil && !errors.Is(err, errRests) {
		h.t.Fatal(err)
	}
	return result
}

// recordWanted gives the wanted steps entries with that output.
func (h *host) recordWanted(out content.Node) {
	for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
		for _, update := range report.Updates {
			for _, want := range update.Wants {
				entry := wire.FromEntry(&step.Entry{ID: want.ID, Outputs: []content.Entry{{Name: "out", Node: out}}})
				h.apply(&wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: &wire.StepSucceeded{Entry: entry}}})
			}
		}
	}
}

// A rerunningRuntime answers each want with its entry, once it has called rerun.
type rerunningRuntime struct {
	*watchedRuntime
	host  *host
	rerun func()
}

func (r *rerunningRuntime) Wait(context.Context) error {
	h, err := r.host, errRests
	for report := h.Next(h.stream); report != nil; report = h.Next(h.stream) {
		for _, update := range report.Updates {
			for _, want := range update.Wants {
				r.rerun()
				answers := []*step.Answer{{ID: want.ID, Entry: h.ledger.Hot(want.ID)}}
				h.Receive(h.stream, &Orders{Deliveries: []Delivery{{Build: update.Build, Answers: answers}}})
				err = nil
			}
		}
	}
	return err
}

func TestARecipeThatWasCollectedBeforeAFailedBuildMakesNoPinLost(t *testing.T) {
	h, runtime, image := newHost(t), new(watchedRuntime), step.StampImage(content.Digest{})
	h.apply(&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: 9}})
	platform := &wire.PlatformImage{Platform: step.DefaultPlatform, Image: image[:]}
	h.apply(&wire.Fact{Kind: &wire.Fact_PlatformImage{PlatformImage: platform}})
	root := h.storeRecipe(runtime, `{"steps": {"g": {"run": ["generate"], "recipes": {"out": "out"}}},
		"outputs": {"out": "g^out^out/absent"}}`)
	const text = `{"steps": {"s": {"run": ["make"], "outputs": {"out": "out"}}}, "outputs": {"out": "s^out"}}`
	generated := h.storeRecipe(runtime, text)
	h.evaluateNew(runtime, "runs the generator", root)
	h.recordWanted(generated)
	h.evaluateNew(runtime, "runs the generated step", root)
	made := runtime.Put([]byte("made"))
	h.recordWanted(content.File(made, false))

	h.apply(&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: &wire.TimePassed{Age: 20, Period: 20}}})
	runtime.Delete(generated.Digest) // the scheduler still has it in memory
	result := h.evaluateNew(&rerunningRuntime{runtime, h, func() { h.storeRecipe(runtime, text) }}, "a", root)
	if result.Failure == nil || result.Failure.Name != step.NoSuchPath {
		t.Fatalf("the build gave %+v", result)
	}
	ended := &wire.BuildResult{
		Failure: wire.FromFailure(result.Failure), Progress: &wire.Progress{Cached: int64(result.Progress.Cached)},
	}
	h.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: "a", Result: ended}}})

	another := New(h.config, h)
	pin, gone, err := another.Renew(t.Context(), runtime, bareArchive{}, &wire.Pin{Build: "a"})
	if err != nil || gone {
		t.Fatalf("gone is %v: %v", gone, err)
	}
	if pin.GetLost() {
		t.Error("the pin is lost, though nothing on its list is gone")
	}
	kept := false
	err = another.Pinned(t.Context(), runtime, bareArchive{}, pin, func(refs []content.Ref) error {
		kept = kept || slices.Contains(refs, made)
		return nil
	})
	if err != nil || !kept {
		t.Errorf("the generated step's output is not kept: %v", err)
	}
}
