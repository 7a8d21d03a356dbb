package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAStepThatIsStillStartingIsNotChargedTheSupervisorsMemory(t *testing.T) {
	f := start(t, Config{Limits: Limits{MemoryBytes: 2 << 20}})
	spec := f.spec("true")
	// The tracer holds each try, so the search outlasts many looks.
	spec.Env = []string{"PATH=" + strings.Repeat(":", 100_000) + "/usr/bin:/bin"}
	spec.Observe, spec.Hindered = new(tracer.Report), true
	f.expect(spec, "")
}

func TestOneLookFindsAMemfdFileThatIsOnlyMapped(t *testing.T) {
	testkit.Need(t, "python3")
	onlyIf(t, true)
	f := start(t, Config{})
	space, err := newTmpfs()
	must(t, err)
	defer release(space)
	var exit Exit
	program := holdMemory + mapMemfds + `os.write(1, b"ready"); time.sleep(600)`
	f.delayOf(f.spec("python3", "-c", program), func(string) {
		step := descendants(f.supervisor.Pid, "python3")
		defer signalAll(step, unix.SIGKILL)
		dog := &watchdog{
			limits:      Limits{MemoryBytes: 100 << 20, DiskBytes: 1 << 30, Processes: DefaultProcesses},
			stepsMemory: &stepsMemory{steps: map[*watchdog]int64{}}, space: space,
			init: step[0], root: fmt.Sprint("/proc/", step[0], "/root"),
		}
		exit = dog.inspectTasks()
	})
	if !exit.OutOfMemory {
		t.Errorf("after the look, the step %v", exit)
	}
}
