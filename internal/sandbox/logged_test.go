package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// logging returns a fixture whose kernel logs look-ups. A held call always switches, so the count of switches tells.
func logging(t *testing.T) fixture {
	onlyIf(t, true)
	f := start(t, Config{})
	const script = `for i in $(seq 1000); do test -e x; done
		perl -lne 'print $1 < 1000 if /^voluntary\D*(\d+)/' /proc/$$/status`
	var output strings.Builder
	spec := f.shell(script)
	spec.Observe, spec.Output = new(tracer.Report), &output
	if _, err := f.Run(t.Context(), spec); errors.Is(err, ErrHindered) || len(tracer.Logged()) == 0 {
		t.Skip("this kernel does not log every look-up")
	} else if output.String() != "1\n" {
		t.Fatal("its look-ups were held:", output.String(), err)
	}
	return f
}

func TestTheLogTellsWhatHoldingDoes(t *testing.T) {
	testkit.Need(t, "gcc")
	f := logging(t)
	for _, place := range []string{"/p", "/home/a \xff/p (deleted)", "/tmp/x/p", "/usr/local/qt", "/dev/shm/p"} {
		for _, script := range []string{
			`echo '#include <stdio.h>' >m.c; gcc -Isub -I../none -E m.c >m.i`,
			`cat a; test -h sub/; test -r no; cd sub; readlink b; realpath ../a; echo >>b`,
			`mkdir d; cd d; test -e x; mv ../d ../moved; test -e x`,
			`cd /; cat etc/passwd nothing; cd usr/lib; test -e ../../opt/x; cd /tmp; test -e y; cd /dev; test -e null`,
			`set -C; echo >new; perl -e 'sysopen F, "a", 0400000; sysopen F, "sub", 010000000;
				-e "x" x $_ for 4095, 4096'`,
			`for i in $(seq 7); do d=$(printf %0255d $i); mkdir $d; cd $d; test -e x; done`,
		} {
			held := f.placed(script+"; true", place)
			held.Hindered = true
			want, _ := f.observe(held)
			got, _ := f.observe(f.placed(script+"; true", place))
			if want.Unsure != "" || !reflect.DeepEqual(got, want) {
				t.Errorf("%s in %s: the log gave\n%+v\nwant\n%+v", script, place, got, want)
			}
		}
	}
}

func TestARunIsHinderedWhereTheLogCannotTell(t *testing.T) {
	f := logging(t)
	for _, script := range []string{
		"cat /proc/self/cwd/a", "cat /dev/fd/3/b 3<sub", "mkdir d; cd d; rmdir ../d; cat ../a",
		"for i in $(seq 60); do mkdir d; cd d; done; test -e x",
		"for i in $(seq 12); do d=$(printf %0255d $i); mkdir $d; cd $d; done; test -e $(printf %04000d 0)",
		fmt.Sprintf(`perl -e 'syscall %d, 3, $n = "b", $s = "x" x 999, %d' 3<sub`,
			unix.SYS_NEWFSTATAT, unix.AT_EMPTY_PATH),
	} {
		spec := f.placed(script, "/p")
		spec.Observe = new(tracer.Report)
		if exit, err := f.Run(t.Context(), spec); !errors.Is(err, ErrHindered) {
			t.Errorf("%s: %v, %v, %+v", script, exit, err, spec.Observe)
		}
	}
}

func TestAFullLogHidesNoLook(t *testing.T) {
	f := logging(t)
	spec := f.shell(`exec perl -e '$0 = "victim"; warn "ready\n"; sleep 1 until -e "go";
		-e "x" x 4000 for 1..10000; -e "y" for 1..1000; -e "last"; $0 = "done"; sleep 1 while 1'`)
	spec.Observe = new(tracer.Report)
	spec.Output = &intruder{dir: spec.Space.Upper(), first: func(pid int) {
		must(t, f.supervisor.Signal(syscall.SIGSTOP))
		await(func() bool { return holding("State:\tT")(fmt.Sprint("/proc/", f.supervisor.Pid, "/status")) })
		must(t, os.WriteFile(spec.Space.Upper()+"/go", nil, 0o644))
		await(func() bool { return holding("done")(fmt.Sprint("/proc/", pid, "/comm")) })
		must(t, errors.Join(f.supervisor.Signal(syscall.SIGCONT), syscall.Kill(pid, syscall.SIGKILL)))
	}}
	_, err := f.Run(t.Context(), spec)
	seen := slices.Contains(spec.Observe.Accesses, glanced(tracer.AtStatus, "/build/last", true))
	if !errors.Is(err, ErrHindered) && (err != nil || !seen) {
		t.Errorf("the last look is missing, and the error is %v", err)
	}
}

func TestAJailForgetsTheLinksOfItsLastRoot(t *testing.T) {
	f := start(t, Config{})
	for _, target := range []string{"/build/one", "/build/two"} {
		spec := f.spec("/link")
		spec.Root, spec.Observe = f.layer(nil), new(tracer.Report)
		must(t, os.Symlink(target, f.path(spec.Root)+"/link"))
		f.fill(spec.Space.Upper()+"/", map[string]string{target[len("/build/"):]: staticTrue(t)})
		exit, _ := f.inTurn(spec)
		if !exit.Success() || !slices.Contains(spec.Observe.Accesses, followed(tracer.Execute, target)) {
			t.Errorf("it %v, with %+v", exit, spec.Observe)
		}
	}
}

func staticTrue(t *testing.T) string {
	path := t.TempDir() + "/true"
	compile := exec.CommandContext(t.Context(), "cc", "-static", "-xc", "-", "-o", path)
	compile.Stdin = strings.NewReader("int main() { return 0; }")
	if err := compile.Run(); err != nil {
		t.Skip("no static program can be linked here:", err)
	}
	program, err := os.ReadFile(path)
	must(t, err)
	return string(program)
}
