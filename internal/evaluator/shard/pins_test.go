package shard

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A bareArchive stores no answers.
type bareArchive struct{}

func (bareArchive) Parts(_ context.Context, record *wire.Build) ([]*wire.Build, error) {
	return []*wire.Build{record}, nil
}

func (bareArchive) Timings(context.Context, *wire.Build) (*wire.StoredSpans, error) { return nil, nil }

func (bareArchive) Fix(context.Context, *wire.Build, *query.View) ([]content.Node, error) {
	return nil, nil
}

// A watchedRuntime is an eagerRuntime that counts evaluations, and can refuse stamps.
type watchedRuntime struct {
	eagerRuntime
	computed   int
	unwritable bool
	asleep     func()
}

func (r *watchedRuntime) Compute(ctx context.Context, work func()) error {
	r.computed++
	return r.eagerRuntime.Compute(ctx, work)
}

func (r *watchedRuntime) Sleep(context.Context, time.Duration) error {
	r.asleep()
	return nil
}

func (r *watchedRuntime) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	if r.unwritable {
		return nil, nil, content.ErrUnavailable
	}
	return r.eagerRuntime.Retain(ctx, refs)
}

func (h *host) apply(fact *wire.Fact) *wire.Build {
	return statetest.Apply(h.t, h.ledger, h.term, fact)[0].Build
}

// submit accepts a build whose one output selects a path that is not there.
func (h *host) submit(runtime *watchedRuntime) *wire.Build {
	bundle := new(content.Bundle)
	const text = `{"steps": {"s": {"inputs": {}}}, "outputs": {"out": "s^out/absent"}}`
	recipe, _, err := seal.NewSealer(loneRecipe(text), bundle).Seal(h.t.Context(), "build.json")
	if err == nil {
		_, err = runtime.Upload(h.t.Context(), bundle, []content.Ref{recipe.Ref})
	}
	if err != nil {
		h.t.Fatal(err)
	}
	accepted := &wire.BuildAccepted{Id: "a", Request: &wire.BuildRequest{Recipe: wire.FromRef(recipe.Ref)}}
	return h.apply(&wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: accepted}})
}

func TestNoPinHasABuildEvaluatedThatCrashesSchedulers(t *testing.T) {
	for _, failure := range []*step.Failure{Conviction(3), step.Fail(step.Cancelled, "by its user")} {
		h, runtime := newHost(t), new(watchedRuntime)
		record, convicted := h.submit(runtime), failure.Name != step.Cancelled
		if !convicted {
			h.config.Deaths = [][]Mark{{MarkOf(record)}, {MarkOf(record)}}
		}
		finished := &wire.BuildFinished{Id: "a", Result: &wire.BuildResult{Failure: wire.FromFailure(failure)}}
		h.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: finished}})
		pin, _, err := h.Renew(t.Context(), runtime, bareArchive{}, &wire.Pin{Build: "a"})
		if runtime.computed > 0 || convicted != (err == nil && pin.GetLost() && pin.GetSize() > 0) {
			t.Errorf("%s: %d evaluations gave %v and %v", failure.Name, runtime.computed, pin, err)
		}
	}
}

func TestABuildWaitsForItsCopyToHaveARerun(t *testing.T) {
	h, runtime := newHost(t), new(watchedRuntime)
	record, _ := h.begin("a", 0)
	entry, later := &step.Entry{ID: step.ID{1}, Reports: content.RefOf([]byte("first"))}, content.RefOf([]byte("later"))
	run := func(reports content.Ref) {
		result := &wire.StepSucceeded{Entry: wire.FromEntry(&step.Entry{ID: entry.ID, Reports: reports})}
		h.apply(&wire.Fact{Kind: &wire.Fact_StepSucceeded{StepSucceeded: result}})
	}
	run(entry.Reports)
	w := &world{runtime, h.ledger, h.started[0]}
	w.Want([]step.Want{{Task: &step.Task{ID: entry.ID, Rerun: true}}})
	answered := []Delivery{{record.GetAcceptedIndex(), []*step.Answer{{ID: entry.ID, Entry: entry}}}}
	h.Receive(h.stream, ToOrders((&Orders{Applied: h.ledger.Position().Facts + 1, Deliveries: answered}).Wire()))
	runtime.asleep = func() { run(later) }
	standIns, err := w.StandIns(t.Context(), []*step.Entry{entry}, step.Sight{Until: query.SoFar.Index})
	if err != nil || standIns[0].Reports != later {
		t.Errorf("got %v and %v", standIns, err)
	}
}

func TestAFailedBuildDropsNoErrorOfStamping(t *testing.T) {
	h, runtime := newHost(t), &watchedRuntime{unwritable: true}
	record := h.submit(runtime)
	record.AcceptedPeriod = 5
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	result, err := h.started[0].Run(t.Context(), runtime)
	if err != nil || result.Failure.Name != step.NoSuchPath || !result.GaveUp ||
		len(result.LaterFailures) != 1 || result.LaterFailures[0].Name != step.CacheUnavailable {
		t.Errorf("got %+v and %v", result, err)
	}
}

// A stamp in a bucket is a copy, so one that is past its quota takes none.
func TestAPinStopsNoCollectionInABucketPastItsQuota(t *testing.T) {
	h, runtime := newHost(t), &watchedRuntime{unwritable: true}
	pin := wire.PinOf(content.File(runtime.Put([]byte("a release")), false))
	h.apply(&wire.Fact{Kind: &wire.Fact_PinAdded{PinAdded: pin}})
	for period := range int64(20) {
		passed := &wire.TimePassed{Age: period, Period: uint32(period), ForgetBefore: period - 7}
		h.apply(&wire.Fact{Kind: &wire.Fact_TimePassed{TimePassed: passed}})
		for _, due := range h.ledger.DuePins() {
			if renewed, _, err := h.Renew(t.Context(), runtime, bareArchive{}, due); err == nil {
				h.apply(&wire.Fact{Kind: &wire.Fact_PinRenewed{PinRenewed: renewed}})
			} else if !errors.Is(err, content.ErrUnavailable) {
				t.Fatal(err)
			}
		}
	}
	horizon, pins := h.ledger.HorizonWithoutPins()
	if horizon == 0 || len(pins) != 1 {
		t.Fatalf("collection may go up to %d, around %v", horizon, pins)
	}
	var spared []content.Ref
	err := h.Pinned(t.Context(), runtime, bareArchive{}, pins[0], func(refs []content.Ref) error {
		spared = append(spared, refs...)
		return nil
	})
	if err != nil || !slices.Equal(spared, []content.Ref{pin.Node().Ref}) {
		t.Errorf("it spares %v: %v", spared, err)
	}
}

func TestAPinKeepsWhatWasOnlyAwayAtItsSurvey(t *testing.T) {
	h, runtime := newHost(t), new(watchedRuntime)
	h.submit(runtime)
	report := []byte("a report")
	entry := content.Entry{Name: "a", Node: content.File(content.RefOf(report), false)}
	reports := (&content.Directory{Entries: []content.Entry{entry}}).Encode()
	failure := step.Fail(step.StepFailed, "it failed")
	failure.Reports = content.RefOf(reports)
	finished := &wire.BuildFinished{Id: "a", Result: &wire.BuildResult{Failure: wire.FromFailure(failure)}}
	h.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: finished}})
	h.apply(&wire.Fact{Kind: &wire.Fact_ProtocolRaised{ProtocolRaised: 9}})
	pin, _, err := h.Renew(t.Context(), runtime, bareArchive{}, &wire.Pin{Build: "a"})
	if err != nil || pin.GetLost() || len(pin.GetLists()) != 1 {
		t.Fatalf("got %v and %v", pin, err)
	}
	runtime.Put(reports)
	came, kept := runtime.Put(report), false
	err = h.Pinned(t.Context(), runtime, bareArchive{}, pin, func(refs []content.Ref) error {
		kept = kept || slices.Contains(refs, came)
		return nil
	})
	if err != nil || !kept {
		t.Errorf("it is not kept: %v", err)
	}
}

// A fullArchive can store no answers.
type fullArchive struct{ bareArchive }

func (fullArchive) Fix(context.Context, *wire.Build, *query.View) ([]content.Node, error) {
	return nil, content.ErrUnavailable
}

func TestThePinOfAnUnlistedBuildIsNamedWithoutRoom(t *testing.T) {
	h, runtime := newHost(t), new(watchedRuntime)
	recipe, named := wire.ToRef(h.submit(runtime).GetRequest().GetRecipe()), false
	result := &wire.BuildResult{Failure: wire.FromFailure(step.Fail(step.Cancelled, "by its user"))}
	h.apply(&wire.Fact{Kind: &wire.Fact_BuildFinished{BuildFinished: &wire.BuildFinished{Id: "a", Result: result}}})
	runtime.unwritable = true
	err := h.Pinned(t.Context(), runtime, fullArchive{}, &wire.Pin{Build: "a"}, func(refs []content.Ref) error {
		named = named || slices.Contains(refs, recipe)
		return nil
	})
	if err != nil || !named {
		t.Errorf("its recipe is not named: %v", err)
	}
}
