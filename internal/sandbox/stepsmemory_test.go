package sandbox

import (
	"context"
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func holdFor(mebibytes int, seconds float64) string {
	return fmt.Sprintf("python3 -c 'import time; held = b\"x\" * (%d << 20); time.sleep(%v)'", mebibytes, seconds)
}

func TestThePeakOfMemoryIsTold(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{})
	f.diskOnly = false // files on a volume take no memory
	if exit, err := f.Run(t.Context(), f.shell("true")); err != nil || exit.PeakMemory > 8<<20 {
		t.Errorf("a trivial step: %#v, %v", exit, err)
	}
	for _, script := range []string{
		holdFor(400, 0), "head -c 400M /dev/zero >/tmp/f", holdFor(200, 8) + " & " + holdFor(200, 8) + "; wait",
	} {
		exit, err := f.Run(t.Context(), f.shell(script))
		if must(t, err); !exit.Success() || exit.PeakMemory < 400<<20 || exit.PeakMemory > 700<<20 {
			t.Errorf("%s: %#v", script, exit)
		}
	}
}

func TestWhatIsSetAsideRaisesTheLimitOfOneRun(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{MemoryBytes: 64 << 20}})
	spec := f.shell(holdFor(128, 1))
	spec.SetAside = 256 << 20
	if exit, output := f.inTurn(spec); !exit.Success() {
		t.Error(exit, output)
	}
	if exit, _ := f.inTurn(f.shell(holdFor(128, 100))); exit.Ending != LimitPassed || !exit.OutOfMemory {
		t.Errorf("%#v", exit)
	}
}

func TestInACrowdTheStepFurthestBeyondItsShareEnds(t *testing.T) {
	testkit.Need(t, "python3")
	f := start(t, Config{Limits: Limits{TotalMemoryBytes: 400 << 20}})
	large, greedy := f.shell(holdFor(300, 100)), f.shell(holdFor(200, 100))
	large.SetAside, greedy.SetAside = 290<<20, 10<<20
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan Exit)
	go func() {
		exit, _ := f.Run(ctx, large)
		ended <- exit
	}()
	if exit, _ := f.run(greedy); exit.Ending != LimitPassed || !exit.OutOfMemory {
		t.Errorf("the greedy step: %#v", exit)
	}
	stop()
	if exit := <-ended; exit.Ending != 0 {
		t.Errorf("the large step %v", exit)
	}
}
