package execute

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// visitedLater runs change, and after a pause calls visit with the step's directory. Then the step runs rest.
// It reports whether the first run counted.
func (r *rig) visitedLater(change, rest string, pause time.Duration, visit func(upper string) error) (counted bool) {
	runs := 0
	echo := onPrint(func() {
		time.Sleep(pause)
		for _, waiting := range r.find("b*/u/waiting") {
			if runs == 1 {
				if err := visit(waiting + "/.."); err != nil {
					r.Error(err)
				}
			}
			_ = os.WriteFile(waiting+"/go", nil, 0o644) // or else the step times out
		}
	})
	command := shell("mkdir waiting; "+change+"; echo; until [ $(ls waiting) ]; do sleep 0.01; done; "+rest, "out")
	task := r.taskOf(command, r.mounts(files{"in": "good", "src/a": "a", "src/b": "b"}))
	attempt, err := r.Run(r.Context(), task, Hooks{Printed: &steplog.Buffer{Echo: echo}, Starting: func() { runs++ }})
	if attempt.Release(); err != nil && !errors.Is(err, staging.ErrCopyChanged) {
		r.Fatal(err)
	}
	return err == nil && runs == 1
}

// countsDespiteALaterVisit fails unless a run counts that made change before anybody looked.
func countsDespiteALaterVisit(t *testing.T, change string, longest time.Duration) {
	r := newRig(t, 1<<30)
	// Nothing shows when the builder has asked for visits, and another program may pay one too soon.
	for pause := 100 * time.Millisecond; !r.visitedLater(change, "date +%N >out", pause, func(string) error { return nil }); pause += pause / 2 {
		if pause > longest {
			t.Fatal("the first run never counted")
		}
	}
}

func TestAChangeBeforeTheFirstVisitIsTheStepsOwn(t *testing.T) {
	for _, change := range []string{"chmod +x in", "echo more >>in", "echo more >>src/a"} {
		t.Run(change, func(t *testing.T) { countsDespiteALaterVisit(t, change, 10*time.Second) })
	}
}

func TestAMoveBeforeTheFirstVisitIsTheStepsOwn(t *testing.T) {
	testkit.KnownBug(t, "visitors-rerun-steps", "the first run never counted")
	for _, change := range []string{
		"sed -i s/o/0/ in", "mv in moved", "rm src/a", `echo more >>src/a; perl -e 'rename "src", "moved" or die'`,
	} {
		t.Run(change, func(t *testing.T) { countsDespiteALaterVisit(t, change, 200*time.Millisecond) })
	}
}

func TestAnEarlyChangeHidesNoLaterDamage(t *testing.T) {
	for name, harm := range harms {
		for _, c := range []struct{ change, victim string }{
			{"chmod 700 in", "in"}, {"chmod +x in", "src/a"}, {"sed -i s/o/0/ in", "in"}, {"mv src moved", "moved/a"}, {"rm src/b", "src/a"},
			{"mkdir w; mv src/a w", "w/a"}, {"mkdir w; mv src/a w; echo new >src/a", "w/a"},
		} {
			t.Run(c.change+", then "+name+" "+c.victim, func(t *testing.T) {
				damage := func(upper string) error { return harm(upper + "/" + c.victim) }
				if newRig(t, 1<<30).visitedLater(c.change, ": >out", 100*time.Millisecond, damage) {
					t.Error("the damaged run counted")
				}
			})
		}
	}
}
