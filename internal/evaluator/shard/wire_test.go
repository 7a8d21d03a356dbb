package shard

import (
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// The first task's inputs may have been collected by the time that the second is wanted.
func TestStreamKeepsEachWantsOwnInputs(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for _, layer := range []string{"old", "new", "old"} {
		inputs := []content.Mount{{Path: "in", Node: content.File(content.RefOf([]byte(layer)), false)}}
		want := step.Want{Task: &step.Task{ID: step.ID{1}, Name: "same", Inputs: inputs}}
		report, err := decoder.Decode(encoder.Encode(&Report{Updates: []Update{{Wants: []step.Want{want}}}}))
		if err != nil {
			t.Fatal(err)
		}
		if got := report.Updates[0].Wants[0].Inputs; !slices.Equal(got, inputs) {
			t.Errorf("the want with the %s inputs arrived with %v", layer, got)
		}
	}
}

func TestStreamKeepsTheEarliestIndexAtWhichAWantWasAbsent(t *testing.T) {
	var wants []step.Want
	for _, index := range []uint64{7, 5, 9} {
		wants = append(wants, step.Want{Task: &step.Task{ID: step.ID{byte(index)}}, AbsentAt: index})
	}
	report, err := new(Decoder).Decode(new(Encoder).Encode(&Report{Updates: []Update{{Wants: wants}}}))
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range report.Updates[0].Wants {
		if want.AbsentAt != 5 {
			t.Errorf("a want arrived as absent at %d, want 5", want.AbsentAt)
		}
	}
}
