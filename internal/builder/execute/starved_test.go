package execute

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/shortage"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
)

// onSmallDisk runs the test again in namespaces of its own, with a small tmpfs for the disk that its steps write to.
// It returns nil outside.
func onSmallDisk(t *testing.T, options string) *rig {
	const inside = "QUARRY_TEST_SMALL_DISK"
	if os.Getenv(inside) != "" {
		if err := unix.Mount("small", os.TempDir(), "tmpfs", 0, options); err != nil {
			t.Fatal(err)
		}
		r := unguarded.newRig(t, 1<<30)
		r.useDisk()
		return r
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env = append(os.Environ(), inside+"=1", "TMPDIR="+t.TempDir())
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return nil
}

// requireRightOrFault takes what the script writes on a roomy disk.
func (r *rig) requireRightOrFault(want, script string) {
	r.Helper()
	attempt, err := r.try(shell(script, "out"))
	if !blamesFullDisk(err) && (err != nil || string(r.bytes(attempt.Outputs[0].Ref)) != want+"\n") {
		r.Errorf("%s: got %v, %v", script, attempt.Outputs, err)
	}
}

func blamesFullDisk(err error) bool {
	_, blamed := errors.AsType[*step.Failure](err)
	return err != nil && !blamed && strings.Contains(err.Error(), syscall.ENOSPC.Error())
}

func TestASuccessThatMetAFullDiskIsAFault(t *testing.T) {
	r := onSmallDisk(t, "size=32m,nr_inodes=2000")
	if r == nil {
		return
	}
	filler := os.TempDir() + "/filler"
	if err := os.WriteFile(filler, make([]byte, 28<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	r.requireRightOrFault("8000000",
		"(head -c 8000000 /dev/zero >part || true; cat part; rm part) | wc -c >out")
	r.requireRightOrFault("8000000",
		"(head -c 8000000 /dev/zero >part || true; cat part; rm part) 2>/dev/null | wc -c >out")
	r.requireRightOrFault("3000",
		"mkdir d; (cd d; seq 3000 | xargs touch || true); n=$(ls d | wc -l); rm -r d; echo $n >out")
	r.requireRightOrFault("8388608",
		"fallocate -l 8M part 2>/dev/null || true; n=$(wc -c <part); rm part; echo $n >out")
	r.output(shell("head -c 1000000 /dev/zero >out", "out"))
}

func TestOnlyTheBuildersRefusalOfAReservationFailsAStep(t *testing.T) {
	r := newRig(t, 1<<30)
	r.useDisk()
	r.output(shell(`(trap '' XFSZ; ulimit -f 1; fallocate -l 1M part) || : >out`, "out"))
	_, err := r.try(shell("fallocate -l 1P part || : >out", "out"))
	if failure, ok := errors.AsType[*step.Failure](err); !ok || failure.Name != step.LimitExceeded {
		t.Errorf("got %v", err)
	}
}

type onPrint func()

func (f onPrint) Write(text []byte) (int, error) { f(); return len(text), nil }

func TestAShortageThatANeighbourCausedCountsAfterItHasPassed(t *testing.T) {
	r := onSmallDisk(t, "size=32m")
	if r == nil {
		return
	}
	filler := os.TempDir() + "/filler"
	r.starting = func() { _ = os.WriteFile(filler, make([]byte, 32<<20), 0o600) }
	// The step goes on only once there is room again.
	const script = "head -c 100000 /dev/zero >part 2>/dev/null && sync part || true; echo tried; until echo >>probe; do sleep 0.01; done 2>/dev/null; wc -c <part >out"
	makeRoom := onPrint(sync.OnceFunc(func() { _ = os.Remove(filler) }))
	_, err := r.tryWith(Hooks{Starting: r.starting, Printed: &steplog.Buffer{Echo: makeRoom}}, shell(script, "out"))
	if !blamesFullDisk(err) {
		t.Errorf("got %v", err)
	}
}

func TestARunIsJudgedByWhatWasMeasured(t *testing.T) {
	const (
		sound, fault, failed, again = "a success", "a fault", "a failure", "a failure with another try"
		unsure                      = "another try only if the builder is unguarded"
		full, noFork                = "cat: write error: No space left on device", "sh: 0: Cannot fork"
	)
	limits := sandbox.Limits{DiskBytes: 1 << 30, Processes: 4096}
	exited := func(code int) sandbox.Exit { return sandbox.Exit{Ending: sandbox.Exited, Code: code} }
	type findings = shortage.Findings
	unheld := sandbox.Exit{Ending: sandbox.Exited, Unheld: true}
	roomy, tight := findings{}, findings{Burst: 10}
	for i, c := range []struct {
		exit  sandbox.Exit
		log   string
		found findings
		want  string
	}{
		{exited(0), full + noFork, roomy, sound},
		{exited(1), full, roomy, unsure},
		{exited(1), full, tight, unsure},
		{exited(1), noFork, roomy, unsure},
		{exited(1), noFork, tight, again},
		{exited(1), "", tight, failed},
		{exited(0), "", tight, sound},
		{exited(0), full, tight, sound},
		{exited(0), noFork, tight, fault},
		{sandbox.Exit{Ending: sandbox.Exited, Forks: 9}, "", tight, sound},
		{sandbox.Exit{Ending: sandbox.Exited, Forks: 10}, "", tight, fault},
		{sandbox.Exit{Ending: sandbox.Exited, Forks: 100000}, "", roomy, sound},
		{exited(0), "", findings{Shortage: shortage.ErrNoProcesses}, fault},
		{exited(0), "", findings{Shortage: shortage.ErrNoMemory}, fault},
		{exited(1), "", findings{Shortage: shortage.ErrNoMemory}, again},
		{unheld, "fallocate: fallocate failed: No buffer space available", roomy, failed},
		{exited(0), "ok 2 - fallocate reports No buffer space available", roomy, sound},
		{exited(0), "ok 3 - fallocate reports No space left on device", roomy, sound},
		{unheld, "fallocate: fallocate failed: No space left on device", roomy, failed},
		{unheld, "    os.posix_fallocate(fd, 0, n)\n    ~~~^^^\nOSError: [Errno 28] No space left on device", roomy, failed},
		{unheld, "checking for fallocate... yes\nsend: No buffer space available", roomy, sound},
		{sandbox.Exit{Ending: sandbox.Exited, Intruder: syscall.SIGTERM}, "", roomy, fault},
		{sandbox.Exit{Ending: sandbox.Exited, Code: 1, Intruder: syscall.SIGUSR1}, "", roomy, again},
		{unheld, "checking for fallocate... yes\n" + full, roomy, sound},
		{sandbox.Exit{Ending: sandbox.Signalled, Signal: syscall.SIGTERM}, "", roomy, unsure},
		{exited(128 + int(syscall.SIGHUP)), "", roomy, unsure},
		{sandbox.Exit{Ending: sandbox.Signalled, Signal: syscall.SIGSEGV}, "", roomy, failed},
	} {
		for isGuarded, ifUnsure := range map[bool]string{false: again, true: failed} {
			want := c.want
			if want == unsure {
				want = ifUnsure
			}
			output := &log{Buffer: new(steplog.Buffer)}
			_, _ = output.Write([]byte(c.log))
			err, got := judge(c.exit, output, c.found, limits, isGuarded), fault
			switch _, own := errors.AsType[*step.Failure](err); {
			case err == nil:
				got = sound
			case errors.Is(err, ErrKilled):
				got = again
			case own:
				got = failed
			}
			if got != want {
				t.Errorf("case %d (guarded: %t) is %s (%v), want %s", i, isGuarded, got, err, want)
			}
		}
	}
}

func TestAFullDiskIsNothingToAStepInMemory(t *testing.T) {
	r := onSmallDisk(t, "size=32m")
	if r == nil {
		return
	}
	r = withoutFuse.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{DiskBytes: 1 << 30}})
	r.starting = func() { _ = os.WriteFile(os.TempDir()+"/filler", make([]byte, 32<<20), 0o600) }
	attempt, err := r.try(shell("head -c 40000000 /dev/zero >part; wc -c <part >out", "out"))
	if attempt.stage.Space.OnDisk() {
		t.Skip("this kernel keeps an unguarded step's files on disk")
	} else if err != nil || string(r.bytes(attempt.Outputs[0].Ref)) != "40000000\n" {
		t.Errorf("got %v, %v", attempt.Outputs, err)
	}
}

func TestAStepWhoseFilesOutgrowItsMemoryRunsAgainOnDisk(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 64 << 20}})
		for _, tree := range []files{{"in": "x"}, overlaid(files{"in": "x"})} {
			const script = "head -c 200000000 /dev/zero >part 2>/dev/null || true; cat in part | wc -c >out"
			if m == withoutFuse {
				r.requireRefusal(shell(script, "out"), r.mounts(tree)...)
				continue
			}
			attempt, err := r.try(shell(script, "out"), r.mounts(tree)...)
			if err != nil || !attempt.stage.Space.OnDisk() || string(r.bytes(attempt.Outputs[0].Ref)) != "200000001\n" {
				t.Errorf("got %v, %v", attempt.Outputs, err)
			}
		}
		runs := 0
		r.starting = func() { runs++ }
		_, err := r.try(shell(`perl -e '$x = "x" x 200e6; sleep 60'`, "out"))
		if failure, ok := errors.AsType[*step.Failure](err); !ok || failure.Name != step.LimitExceeded || runs != 1 {
			t.Errorf("a step that wrote nothing ran %d times, and gave %v", runs, err)
		}
	})
}

func TestTheHolesOfAnOutputCountAsDisk(t *testing.T) {
	r := mode(*chosenMode).openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{DiskBytes: 16 << 20}})
	r.output(shell("truncate -s 8M out", "out"))
	_, err := r.try(shell("truncate -s 64M out", "out"))
	if failure, ok := errors.AsType[*step.Failure](err); !ok || failure.Name != step.LimitExceeded {
		t.Errorf("got %v", err)
	}
}
