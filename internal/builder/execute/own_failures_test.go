package execute

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAGuardedBuilderTakesNoStepsWordForARefusalOfItsOverlay(t *testing.T) {
	r, runs := guarded.newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	_, err := r.try(shell("echo 'Invalid cross-device link'; exit 1", "out"), r.mounts(overlaid(files{}))...)
	if err == nil || runs != 1 {
		t.Errorf("got %v after %d runs", err, runs)
	}
}

func TestAnUnguardedBuilderHidesNoRunThatNamesARefusalOfItsOverlay(t *testing.T) {
	testkit.KnownBug(t, "silent-cross-device", "after 2 runs")
	r, runs := unguarded.newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	_, err := r.try(shell("echo 'Invalid cross-device link'; exit 1", "out"), r.mounts(overlaid(files{}))...)
	if err == nil || runs != 1 {
		t.Errorf("got %v after %d runs", err != nil, runs)
	}
}
