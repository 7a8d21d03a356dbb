package execute

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAStepThatIsHeldUpInEachRunIsHandedBack(t *testing.T) {
	runs, held := 0, 0
	holdUp := func() {
		if held < runs {
			held++
			time.Sleep(3 * waits.Limit)
		}
	}
	hooks := Hooks{Starting: func() { runs++ }, Printed: &steplog.Buffer{Echo: onPrint(holdUp)}}
	_, err := newRig(t, 1<<30).tryWith(hooks, shell(`perl -e 'syswrite STDOUT, "x" x 1e6'; exit 1`, "out"))
	if !errors.Is(err, errHeldUp) || runs != 1+mostHoldUps {
		t.Errorf("after %d runs, got %.100v", runs, err)
	}
}

func TestAStepThatOnlyWaitsForABusyBuilderRunsOnce(t *testing.T) {
	testkit.KnownLimit(t, "held-up-steps-run-twice", "it ran more than once")
	runs, holdUp := 0, sync.OnceFunc(func() { time.Sleep(3 * waits.Limit) })
	hooks := Hooks{Starting: func() { runs++ }, Printed: &steplog.Buffer{Echo: onPrint(holdUp)}}
	_, err := newRig(t, 1<<30).tryWith(hooks, shell(`perl -e 'syswrite STDOUT, "x" x 1e6'; : >out`, "out"))
	if err != nil {
		t.Fatal(err)
	} else if runs > 1 {
		t.Error("it ran more than once")
	}
}
