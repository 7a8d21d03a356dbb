package execute

import (
	"runtime"
	"testing"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

func TestASampleSparesTheNextSealItsWorkAndChangesNoResult(t *testing.T) {
	r := newRig(t, 1<<30)
	generator := shell(`echo written >w; { printf '{"steps":{"w":{"inputs":{"w":"./w"}}'
		seq -f ',"step%g":{"inputs":{"f":"./src/f"},"run":["cp","f","o"],"outputs":{"out":"o"}}' 30000; echo '}}'; } >out`, "out")
	generator.Outputs[0].Recipe = true
	first, next := r.mount("src", files{"f": "first"}), r.mount("src", files{"f": "next"})
	attempt, err := r.try(generator, first)
	if err != nil || len(attempt.Sample) != 1 {
		t.Fatalf("got the samples %v, and %v", attempt.Sample, err)
	}
	attempt.StoreSample(t.Context())
	if again, _ := r.try(generator, next); again.Sample != nil {
		t.Error("a second sample is offered at once")
	}

	// The sample is sealed among the inputs of one commit, or not at all, and then a step of that or another commit runs.
	sealAfter := func(sampled *content.Mount, input content.Mount) (output content.Node, allocations uint64) {
		r.sealed, r.samples = seal.NewMemory(), newSamples()
		if sampled != nil {
			inputs, err := r.trees.Load(t.Context(), []content.Mount{*sampled})
			if err != nil {
				t.Fatal(err)
			}
			r.warmUp(t.Context(), attempt.Sample[0], inputs, false, func(*outputs.Rehearsal) {})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run, err := r.try(generator, input)
		if runtime.ReadMemStats(&after); err != nil {
			t.Fatal(err)
		}
		return run.Outputs[0].Node, after.TotalAlloc - before.TotalAlloc
	}
	want, cold := sealAfter(nil, next)
	if got, warm := sealAfter(&next, next); got != want || warm > cold/2 {
		t.Errorf("got %v for %d bytes of memory, and without the sample %v for %d", got, warm, want, cold)
	}
	if got, _ := sealAfter(&first, next); got != want {
		t.Errorf("after a sample among other inputs, got %v, want %v", got, want)
	}

	third := r.mount("src", files{"f": "third"})
	inputs, err := r.trees.Load(t.Context(), []content.Mount{third})
	if err != nil {
		t.Fatal(err)
	}
	r.warmUp(t.Context(), attempt.Sample[0], inputs, true, func(*outputs.Rehearsal) {})
	guess := r.sealSample(t.Context(), attempt.Sample[0], inputs, true).Sealed
	if _, stored := r.store.Get(guess.Digest); !stored {
		t.Error("beside a long generator, a known sample was not sealed and stored again")
	}
	ahead := r.output(generator, third)
	if alone, _ := sealAfter(nil, third); ahead != alone {
		t.Errorf("after that, got %v, want %v", ahead, alone)
	}

	task := r.taskOf(generator, []content.Mount{next})
	r.sealed, r.samples, task.Sample = seal.NewMemory(), newSamples(), attempt.Sample
	beside, err := r.Run(t.Context(), task, Hooks{})
	if beside.Release(); err != nil || beside.Outputs[0].Node != want || beside.Sample != nil {
		t.Errorf("with a sample in its lease: got %v and the sample %v, %v", beside.Outputs, beside.Sample, err)
	}
}
