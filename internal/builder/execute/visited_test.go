package execute

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/staging"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

const changeAndLook = "echo more >>src/twin/a; " + lookAtDirectories

// visitedIn returns a step's output, with a visit to so many of its runs. Any program on the machine may
// add a visit of its own, so a step that is handed back is tried again, as a leader would have it.
func (r *rig) visitedIn(runs int, command step.Command, inputs []content.Mount) content.Node {
	r.Helper()
	for tries := 1; ; tries++ {
		left := runs
		r.starting = func() {
			if left--; left >= 0 {
				r.find("*")
			}
		}
		if attempt, err := r.try(command, inputs...); err == nil {
			return attempt.Outputs[0].Node
		} else if !errors.Is(err, staging.ErrCopyChanged) || tries == 5 {
			r.Fatal(err)
		}
	}
}

func TestAVisitorChangesNoOutcome(t *testing.T) {
	for _, script := range []string{changeAndLook, `echo more >>src/twin/a; perl -e 'rename "src/twin", "moved" or die'; `} {
		r := newRig(t, 1<<30)
		inputs := r.mounts(files{"src/twin/a": "a"})
		usual := r.visitedIn(0, printing(script), inputs)
		if got := r.visitedIn(1, printing(script), inputs); got != usual {
			t.Errorf("after a visit the step saw\n%swant\n%s", r.bytes(got.Ref), r.bytes(usual.Ref))
		}
		r.starting = func() { r.find("*") }
		// That it may be handed back is a known bug, which the tests below show.
		if got, err := r.try(printing(script), inputs...); !errors.Is(err, staging.ErrCopyChanged) && (err != nil || got.Outputs[0].Node != usual) {
			t.Errorf("with a visit to every run, got %v, %v", got.Outputs, err)
		}
	}
}

func TestADiskWithoutAccessTimesShowsStepsTheSame(t *testing.T) {
	r := onSmallDisk(t, "size=64m")
	if r == nil {
		return
	}
	usual := r.output(printing(changeAndLook), r.mounts(files{"src/twin/a": "a"})...)
	if err := unix.Mount("", os.TempDir(), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOATIME, ""); err != nil {
		t.Fatal(err)
	}
	r, runs := newRig(t, 1<<30), 0
	r.starting = func() { runs++ }
	if got := r.output(printing(changeAndLook), r.mounts(files{"src/twin/a": "a"})...); got != usual || runs != 1 {
		t.Errorf("in %d runs the step saw\n%s", runs, r.bytes(got.Ref))
	}
	r.starting = sync.OnceFunc(func() {
		if err := flipAndHide(r.find("b*/u/in")[0]); err != nil {
			t.Error(err)
		}
	})
	if got := r.bytes(r.output(shell("cat in >out", "out"), r.mounts(files{"in": "good"})...).Ref); string(got) != "good" {
		t.Errorf("after damage to a copy, got %q", got)
	}
}

func TestAStepThatNeverRepeatsSucceedsDespiteSteadyVisits(t *testing.T) {
	r := newRig(t, 1<<30)
	r.starting = func() { r.find("*") }
	r.output(shell("chmod +x in; head -c 16 /dev/urandom >out", "out"), r.mounts(files{"in": "good"})...)
}

func TestAStepThatRenamesAnInputSucceedsDespiteSteadyVisits(t *testing.T) {
	testkit.KnownBug(t, "visitors-rerun-steps", staging.ErrCopyChanged.Error())
	r := newRig(t, 1<<30)
	r.starting = func() { r.find("*") }
	r.output(shell(`echo more >>src/a; perl -e 'rename "src", "moved" or die' >out`, "out"), r.mounts(files{"src/a": "a"})...)
}

func TestSteadyVisitsChangeNoOutcome(t *testing.T) {
	testkit.KnownBug(t, "visitors-rerun-steps", staging.ErrCopyChanged.Error())
	r := newRig(t, 1<<30)
	inputs := r.mounts(files{"src/twin/a": "a"})
	usual := r.visitedIn(0, printing(changeAndLook), inputs)
	r.starting = func() { r.find("*") }
	if r.output(printing(changeAndLook), inputs...) != usual {
		t.Error("one identity had two results")
	}
}

func TestSteadyVisitsShowAStepThatNeverRepeatsItsUsualDirectories(t *testing.T) {
	testkit.KnownBug(t, "visitors-rerun-steps", "only an overlay gave")
	r := newRig(t, 1<<30)
	r.starting = func() { r.find("*") }
	got := r.output(printing("head -c 16 /dev/urandom | od; "+changeAndLook), r.mounts(files{"src/twin/a": "a"})...)
	if !strings.Contains(string(r.bytes(got.Ref)), "renamed") {
		t.Error("a result counted that only an overlay gave")
	}
}

func TestAFileThatAnotherUserAddsReachesNoResult(t *testing.T) {
	if os.Chown(t.TempDir(), os.Geteuid()+1, -1) != nil {
		t.Skip("only root can make a file of another user's")
	}
	for _, inputs := range []files{{"src/a": "a"}, overlaid(files{"src/a": "a"})} {
		r := newRig(t, 1<<30)
		r.starting = sync.OnceFunc(func() {
			stray := r.find("b*/u/src")[0] + "/stray"
			if err := errors.Join(os.WriteFile(stray, nil, 0o644), os.Chown(stray, os.Geteuid()+1, -1)); err != nil {
				t.Error(err)
			}
		})
		if got := r.bytes(r.output(shell("ls src >src/out", "src/out"), r.mounts(inputs)...).Ref); string(got) != "a\nout\n" {
			t.Errorf("got %q", got)
		}
	}
}

func TestAFileThatAVisitorAddsReachesNoResult(t *testing.T) {
	testkit.KnownBug(t, "visitors-add-files", "a result that lists the visitor's file")
	r := newRig(t, 1<<30)
	r.starting = sync.OnceFunc(func() {
		if err := os.WriteFile(r.find("b*/u/src")[0]+"/stray", nil, 0o644); err != nil {
			t.Error(err)
		}
	})
	got, err := r.try(shell("ls src >out", "out"), r.mounts(files{"src/a": "a"})...)
	if err == nil && string(r.bytes(got.Outputs[0].Ref)) != "a\n" {
		t.Error("a result that lists the visitor's file was taken")
	}
}
