package sandbox

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A background step has printed its first line, and still runs.
type background struct {
	output *bufio.Reader
	cancel context.CancelFunc
	ended  chan error
}

func (f fixture) background(spec Spec) background {
	f.t.Helper()
	reader, writer := io.Pipe()
	spec.Output = writer
	ctx, cancel := context.WithCancel(f.t.Context())
	b := background{bufio.NewReader(reader), cancel, make(chan error, 1)}
	go func() {
		_, err := f.Run(ctx, spec)
		_ = writer.CloseWithError(err)
		b.ended <- err
	}()
	_, err := b.output.ReadString('\n')
	must(f.t, err)
	return b
}

func TestEndings(t *testing.T) {
	f := start(t, Config{})
	tools := f.layer(map[string]string{"bin/tool": "#!/bin/sh\nexit 7", "text": "no interpreter"})
	for _, c := range []struct {
		argv []string
		want string
	}{
		{[]string{"true"}, "exited with code 0"},
		{[]string{"tool"}, "exited with code 7"},
		{[]string{"bin/tool"}, "exited with code 7"},
		{[]string{"sh", "-c", "kill $$"}, "was ended by signal 15"},
		{[]string{"sh", "-c", "kill -HUP 0"}, "was ended by signal 1"},
		{[]string{"sh", "-c", "sleep 1000 & setsid sleep 1000 & exit 3"}, "exited with code 3"},
		{[]string{"absent"}, `could not start: "absent": no such file`},
		{[]string{"./text"}, "exec format error"},
		{[]string{"./bin"}, "permission denied"},
		{[]string{"true", strings.Repeat("x", 1<<20)}, "argument list too long"},
		{[]string{"true", "a\x00b"}, "NUL"},
		{nil, "no program"},
	} {
		spec := f.spec(c.argv...)
		spec.Lower, spec.Env = tools, []string{"PATH=/absent:bin:/usr/bin:/bin"}
		if exit, _ := f.run(spec); !strings.Contains(exit.String(), c.want) {
			t.Errorf("%.40q %v, want %s", c.argv, exit, c.want)
		}
	}
	f.expect(f.spec("echo", "\xff\n,"), "\xff\n,")
}

func TestTimeoutCancelAndClose(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell("kill -STOP $$")
	spec.Timeout = 20 * time.Millisecond
	if exit, _ := f.run(spec); exit.Ending != TimedOut {
		t.Errorf("the step %v", exit)
	}
	cancelled, closed := f.background(f.shell("echo; sleep 1000")), f.background(f.shell("echo; sleep 1000"))
	cancelled.cancel()
	if err := <-cancelled.ended; !errors.Is(err, context.Canceled) {
		t.Errorf("after cancel: %v", err)
	}
	must(t, f.Close())
	if err := <-closed.ended; !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestUpperTakesTheChangesToLower(t *testing.T) {
	f := start(t, Config{})
	base := f.layer(map[string]string{"a": "base\n", "b": "base\n", "gone": "", "dir/old": "", "merged/old": ""})
	for _, f := range []fixture{f, f.disk()} {
		spec := f.shell(`cat a b; ls; echo spoilt >b; rm -r gone dir; mkdir dir; echo out >dir/out; touch merged/new
			chmod 0 dir/out dir .`, base)
		upper := spec.Space.Upper()
		f.fill(upper, map[string]string{"a": "top\n"})
		f.expect(spec, "top\nbase\na\nb\ndir\ngone\nmerged")
		f.expect(f.shell("cat b", base), "base")

		must(t, Unlock(upper))
		out, err := os.ReadFile(upper + "/dir/out")
		must(t, err)
		gone, err := os.Lstat(upper + "/gone")
		must(t, err)
		if string(out) != "out\n" || !IsWhiteout(gone.Mode()) || !IsOpaque(upper+"/dir") || IsOpaque(upper+"/merged") {
			t.Errorf("Upper holds %q and %v, or the wrong directory is opaque", out, gone.Mode())
		}
		spec.Space.Release()
		if _, err := os.Stat(upper); err == nil {
			t.Error("the files outlasted their space")
		}
	}
}

func TestFaultsOfTheMachineAreErrors(t *testing.T) {
	f := start(t, Config{})
	for _, name := range []string{"absent", strings.Repeat("long/", 1000)} {
		asLower, asRoot := f.shell("true", Dir{Shelf: true, Name: name}), f.shell("true")
		asRoot.Root = asLower.Lower
		for _, spec := range []Spec{asLower, asRoot} {
			if exit, err := f.Run(t.Context(), spec); err == nil {
				t.Errorf("with %.60s the step %v", name, exit)
			}
			spec.Space.Release()
		}
	}
	f.expect(f.shell("echo well"), "well")
}

func TestADeadSupervisorIsToldOf(t *testing.T) {
	f := start(t, Config{})
	step := f.background(f.shell("echo; sleep 1000"))
	must(t, f.supervisor.Signal(syscall.SIGKILL))
	if err := <-step.ended; err == nil {
		t.Error("the step was blamed")
	}
	<-f.ended
	if _, err := f.NewSpace(false); !errors.Is(err, ErrGone) {
		t.Error(err)
	}
}

func TestAnIdleJailThatWasKilledCostsNoRun(t *testing.T) {
	f := start(t, Config{})
	f.diskOnly = false // a jail on a volume is never idle
	f.inTurn(f.spec("true"))
	l := f.idle[len(f.idle)-1]
	must(t, unix.PidfdSendSignal(descriptorOf(l.init), unix.SIGKILL, nil, 0))
	await(func() bool { return !l.alive() })
	f.expect(f.shell("echo well"), "well")
}

func TestManyStepsAtOnce(t *testing.T) {
	f := start(t, Config{})
	var steps []background
	for range 320 {
		steps = append(steps, f.background(f.shell("echo; exec sleep 1000")))
	}
	f.expect(f.shell("echo well"), "well")
	for _, step := range steps {
		step.cancel()
	}
	for _, step := range steps {
		if err := <-step.ended; !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
}

func TestFreshToolsAreNeverBusy(t *testing.T) {
	f := start(t, Config{})
	tool, err := os.ReadFile("/bin/sh")
	must(t, err)
	var group sync.WaitGroup
	for i := range 64 {
		group.Go(func() {
			spec := f.spec("./sh", "-c", "echo ran")
			if files := map[string]string{"sh": string(tool)}; i%2 == 0 {
				spec.Lower = f.layer(files)
			} else {
				f.fill(spec.Space.Upper(), files)
			}
			f.expect(spec, "ran")
		})
	}
	group.Wait()
}

func TestGreedyStepsFailAlone(t *testing.T) {
	f := start(t, Config{Limits: Limits{MemoryBytes: 32 << 20, DiskBytes: 40 << 20, Processes: 20}})
	lower := f.layer(nil)
	if f.diskOnly { // here an overlay would put every step's files on disk
		f.diskOnly, lower = false, Dir{}
	}
	neighbour := f.background(f.shell("echo; sleep 1000"))
	for script, want := range map[string]string{
		`x=$(head -c 40000000 /dev/zero | tr '\0' x); sleep 1000; echo $x`:    "32 MiB of memory",
		`head -c 39000000 /dev/zero >/tmp/x; sleep 1000`:                      "32 MiB of memory",
		`for i in $(seq 30); do sleep 1000 & done; wait`:                      "20 processes and threads",
		`for i in 1 2 3; do head -c 20000000 /dev/zero >$i; done; sleep 1000`: "40 MiB of disk",
		`exec fallocate -l 1G x`:                                              "40 MiB of disk",
	} {
		f.onDisk = strings.HasSuffix(want, "disk")
		spec := f.shell(script, lower)
		spec.Timeout = time.Minute
		if exit, output := f.run(spec); exit.Ending != LimitPassed || exit.Reason != want {
			t.Errorf("%s: %v, want %s\n%s", script, exit, want, output)
		}
	}
	if neighbour.cancel(); !errors.Is(<-neighbour.ended, context.Canceled) {
		t.Error("the neighbour did not survive")
	}
}

func TestAPingWaitsForTheSupervisor(t *testing.T) {
	f := start(t, Config{})
	must(t, f.supervisor.Signal(syscall.SIGSTOP))
	var news unix.Siginfo
	for unix.Waitid(unix.P_PID, f.supervisor.Pid, &news, unix.WSTOPPED|unix.WNOWAIT, nil) == unix.EINTR {
		continue
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		f.Ping()
	}()
	select {
	case <-answered:
		t.Error("a stopped supervisor answered")
	case <-time.After(100 * time.Millisecond):
	}
	must(t, f.supervisor.Signal(syscall.SIGCONT))
	<-answered
}

func TestStandardErrorCanBeKeptApartInADirectoryBelowBuild(t *testing.T) {
	f := start(t, Config{})
	const script = "head -c 3000000 /dev/zero >&2; pwd; cat in; echo >/dev/stderr"
	spec := f.shell(script, f.layer(map[string]string{"a/b/in": "read"}))
	var errors strings.Builder
	spec.Dir, spec.Errors = "/build/a/b", &errors
	if f.expect(spec, "/build/a/b\nread"); errors.Len() != 3000001 {
		t.Errorf("standard error had %d bytes", errors.Len())
	}
}
