package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestALoweredStepIsHeldUpByAnotherProgramOnItsProcessor(t *testing.T) {
	testkit.Need(t, "taskset")
	if niceness() > 0 {
		t.Skip("the other program would be lowered too")
	}
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	pinned := func(program string) []string {
		return []string{"taskset", "-c", fmt.Sprint(processor), "perl", "-e", program}
	}
	busy := pinned("1 while 1")
	other := exec.CommandContext(t.Context(), busy[0], busy[1:]...)
	must(t, other.Start())
	t.Cleanup(func() { _ = other.Wait() })

	f := start(t, Config{})
	spec := f.spec(pinned("$end = time + 5; 1 while time < $end")...)
	spec.Lowered = true
	if delay := f.delayOf(spec, func(string) {}); delay < waits.Limit {
		t.Errorf("it was held up for %v", delay)
	}
}

// The files stand for /proc, since a process is in the first state only for a few microseconds of its setsid.
func TestLoweringSparesTheBuildersOwnSession(t *testing.T) {
	own, _ := os.ReadFile("/proc/self/autogroup") // or else it is in none
	for autogroup, want := range map[string]string{string(own): string(own), "/autogroup-0 nice 0\n": "19"} {
		root := t.TempDir()
		dir := root + "/proc/3"
		must(t, os.MkdirAll(dir, 0o755))
		must(t, os.WriteFile(dir+"/status", []byte("Name:\tperl\nNSsid:\t3\n"), 0o644))
		must(t, os.WriteFile(dir+"/autogroup", []byte(autogroup), 0o644))
		(&lowering{root: root}).lowerSessions()
		if got, _ := os.ReadFile(dir + "/autogroup"); string(got) != want {
			t.Errorf("%q became %q", autogroup, got)
		}
	}
}
