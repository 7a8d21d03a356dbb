package sandbox

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// An intruder sends a signal to the process named victim, once the step has printed.
type intruder struct {
	dir    string
	signal syscall.Signal
	first  func(pid int) // if set, is called before that
	sent   bool
}

func (i *intruder) Write(text []byte) (int, error) {
	want, _ := os.Stat(i.dir)
	names, _ := filepath.Glob("/proc/[0-9]*/comm")
	for _, name := range names {
		process := filepath.Dir(name)
		if command, _ := os.ReadFile(name); i.sent || string(command) != "victim\n" {
			continue
		}
		if cwd, err := os.Stat(process + "/cwd"); err == nil && os.SameFile(cwd, want) {
			pid, _ := strconv.Atoi(filepath.Base(process))
			if i.first != nil {
				i.first(pid)
			}
			i.sent = syscall.Kill(pid, i.signal) == nil
		}
	}
	return len(text), nil
}

func TestASignalFromOutsideIsToldOf(t *testing.T) {
	onlyIf(t, true)
	f := start(t, Config{})
	const wait = `$0 = "victim"; warn "ready\n"; sleep 1 while 1`
	for _, c := range []struct {
		signal syscall.Signal
		script string
	}{
		{syscall.SIGKILL, `perl -e '` + wait + `' | cat`},
		{syscall.SIGTERM, `perl -e '` + wait + `' | cat`},
		{syscall.SIGKILL, `ulimit -t 1000; perl -e '` + wait + `' | cat`},
		{syscall.SIGSEGV, `perl -e '` + wait + `' | cat`},
		{syscall.SIGTERM, `exec perl -e '$SIG{TERM} = sub { exit 0 }; ` + wait + `'`},
		{syscall.SIGKILL, `mkfifo p; (perl -e '` + wait + `' >p &); exec cat p`}, // nobody waits for it
		{syscall.SIGKILL, `{ sleep 100 & kill -9 $!; wait; timeout -s KILL 0.01 sleep 100; } 2>/dev/null; perl -e '` + wait + `' | cat`},
		{syscall.SIGKILL, `perl -Mthreads -e 'threads->create(sub { system $^X, "-e", q{` + wait + `} })->join'`},
	} {
		bothWays(t, f, c.script, func(t *testing.T, f fixture, spec Spec) {
			spec.Output = &intruder{dir: spec.Space.Upper(), signal: c.signal}
			exit, err := f.Run(context.Background(), spec)
			must(t, err)
			if !exit.Success() || exit.Intruder != c.signal {
				t.Errorf("%s: %#v", c.script, exit)
			}
		})
	}
}

func init() {
	roles["kill"] = func(string) { // by a pidfd
		child := exec.CommandContext(context.Background(), "sleep", "100")
		if child.Start() != nil || child.Process.Kill() != nil || child.Wait() == nil {
			os.Exit(1)
		}
	}
}

func TestAStepsOwnSignalsAreNoIntruders(t *testing.T) {
	f := start(t, Config{})
	layer := f.tools()
	for _, script := range []string{
		`timeout 0.01 sleep 100; timeout -s KILL 0.01 sleep 100; timeout --foreground -s KILL 0.01 sleep 100`,
		`for i in $(seq 40); do sleep 100 & all="$all $!"; true & done; kill -9 $all || exit 1; wait`,
		`setsid -w sh -c 'sleep 100 & kill -9 0'`,
		`sleep 100 & kill -9 -1; wait`,
		`sleep 100 & sleep 100 &`,
		`yes | head -1; sh -c 'kill -ABRT $$'; perl -e 'alarm 1; sleep 100'; sh -c 'exit 9'`,
		`(ulimit -t 1; while :; do :; done)`,
		`mkfifo p; sh -c 'setpriv --pdeathsig KILL sh -c "echo >p; exec sleep 100" & read line <p' | cat`,
		`perl -Mthreads -e 'threads->create(sub { sleep 100 }); exec "true"'`,
		`sleep 100 & kill -STOP $!; until grep -q '^State:.[Tt]' /proc/$!/status; do :; done; kill $!; kill -CONT $!; wait`,
		`./test kill - || exit 1`,
		fmt.Sprintf(`perl -e '$event = pack "Qii x48", 0, 9, 0; $id = "1234"; $time = pack "Q4", 0, 0, 0, 1;
			syscall(%d, 1, $event, $id); syscall(%d, unpack("i", $id), 0, $time, 0); sleep 100'; [ $? = 137 ] || exit 1`, syscall.SYS_TIMER_CREATE, syscall.SYS_TIMER_SETTIME),
	} {
		bothWays(t, f, script+"\ntrue", func(t *testing.T, f fixture, spec Spec) {
			spec.Lower = layer
			if exit, output := f.run(spec); !exit.Success() || exit.Intruder != 0 || exit.Paused || guarded && exit.Suspect {
				t.Errorf("%s: %#v\n%s", script, exit, output)
			}
		})
	}
}

func TestAProcessThatAStepStopsLooksStopped(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell(`sleep 1000 & kill -STOP $!; until grep -q '^State:.T' /proc/$!/status; do :; done`)
	spec.Timeout = time.Minute
	f.expect(spec, "")
}

func TestATimeoutIsNoIntruder(t *testing.T) {
	f := start(t, Config{})
	spec := f.shell("sleep 100 | cat")
	spec.Timeout = 100 * time.Millisecond
	if exit, output := f.run(spec); exit != (Exit{Ending: TimedOut}) {
		t.Errorf("%#v\n%s", exit, output)
	}
}

func TestTheBriefestStopOfOneProcessIsToldOf(t *testing.T) {
	onlyIf(t, true)
	f := start(t, Config{})
	exit := f.meddled(waitingVictim, func(pid int) {
		must(t, syscall.Kill(pid, syscall.SIGSTOP))
		must(t, syscall.Kill(pid, syscall.SIGCONT))
	})
	if exit.Intruder != syscall.SIGSTOP {
		t.Errorf("%#v", exit)
	}
	if exit := f.meddled(waitingVictim, func(int) {}); exit.Intruder != 0 {
		t.Errorf("the stop counted for the next step too: %#v", exit)
	}
}
