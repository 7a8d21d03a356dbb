package sandbox

import (
	"fmt"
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
