package execute

import (
	"errors"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/staging"
)

const changeAndLook = "echo more >>src/twin/a; " + lookAtDirectories

func TestAVisitorChangesNoOutcome(t *testing.T) {
	for _, script := range []string{changeAndLook, `echo more >>src/twin/a; perl -e 'rename "src/twin", "moved" or die'; `} {
		r := newRig(t, 1<<30)
		inputs := r.mounts(files{"src/twin/a": "a"})
		usual := r.output(printing(script), inputs...)
		r.starting = sync.OnceFunc(func() { r.find("*") })
		if got := r.output(printing(script), inputs...); got != usual {
			t.Errorf("after a visit the step saw\n%swant\n%s", r.bytes(got.Ref), r.bytes(usual.Ref))
		}
		r.starting = func() { r.find("*") }
		if _, err := r.try(printing(script), inputs...); !errors.Is(err, staging.ErrCopyChanged) {
			t.Errorf("with a visit to every run, got %v", err)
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
