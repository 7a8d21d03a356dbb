package execute

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// meddled runs a script, and calls meddle when that first prints. It returns the output, or nothing if the run did not count.
func (r *rig) meddled(script string, meddle func()) string {
	hooks := Hooks{Printed: &steplog.Buffer{Echo: onPrint(sync.OnceFunc(meddle))}}
	attempt, err := r.Run(r.Context(), r.taskOf(shell(script, "out"), nil), hooks)
	if attempt.Release(); err != nil {
		return ""
	}
	return string(r.bytes(attempt.Outputs[0].Ref))
}

// workingIn returns the process of that name whose working directory is dir, or 0.
func workingIn(dir, name string) int {
	want, _ := os.Stat(dir)
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if cwd, err := os.Stat(process + "/cwd"); err == nil && os.SameFile(cwd, want) {
			if command, _ := os.ReadFile(process + "/comm"); string(command) == name+"\n" {
				pid, _ := strconv.Atoi(filepath.Base(process))
				return pid
			}
		}
	}
	return 0
}

func TestRotInAFileThatTheStepWroteSpoilsTheRun(t *testing.T) {
	testkit.KnownBug(t, "unverified-files", "a result of rotten bytes")
	r := newRig(t, 1<<30)
	got := r.meddled("printf good >part; echo ready; until [ -e go ]; do sleep 0.01; done; cat part >out", func() {
		part := r.find("b*/u/part")[0]
		if err := errors.Join(flipAndHide(part), os.WriteFile(filepath.Dir(part)+"/go", nil, 0o644)); err != nil {
			t.Error(err)
		}
	})
	if got == "!ood" {
		t.Error("a result of rotten bytes was taken")
	}
}

func TestDirectoriesLookAlikeOnEveryFileSystem(t *testing.T) {
	testkit.KnownBug(t, "directories-by-staging", "one identity had two results")
	var disk syscall.Statfs_t
	if err := syscall.Statfs(os.TempDir(), &disk); err != nil || disk.Type == unix.TMPFS_MAGIC {
		t.Skip("it takes another file system than tmpfs")
	}
	const script = "mkdir d; touch d/a d/b d/c; { stat -c '%s %h' d; ls -U d; } >out"
	var usual string
	t.Run("on the disk", func(t *testing.T) { usual = newRig(t, 1<<30).meddled(script, func() {}) })
	if r := onSmallDisk(t, "size=64m"); r != nil && r.meddled(script, func() {}) != usual {
		t.Error("one identity had two results")
	}
}

func TestAVisitorWhoOnlyLooksRunsNoStepTwice(t *testing.T) {
	testkit.KnownBug(t, "visitors-rerun-steps", "a step ran twice")
	r, runs := newRig(t, 1<<30), 0
	r.starting = func() { runs++; r.find("*") }
	if r.output(shell("cp in out; echo more >>in", "out"), r.mounts(files{"in": "good"})...); runs > 1 {
		t.Error("a step ran twice")
	}
}
