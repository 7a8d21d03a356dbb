package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/test/harness"
)

// signalBelow signals the processes so many levels below pid: a builder's
// supervisor is one down, its inits two, and the steps' main processes three.
func signalBelow(t *testing.T, pid, levels int, signal syscall.Signal) {
	t.Helper()
	if levels == 0 {
		_ = syscall.Kill(pid, signal) // it may have ended by itself
		return
	}
	lists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	harness.Check(t, err)
	for _, list := range lists {
		children, _ := os.ReadFile(list) // the thread may have ended
		for word := range strings.FieldsSeq(string(children)) {
			child, err := strconv.Atoi(word)
			harness.Check(t, err)
			signalBelow(t, child, levels-1, signal)
		}
	}
}

func TestAStoppedSupervisorIsReplacedAndNoStepTimesOut(t *testing.T) {
	builder, w := alone(t)
	gate := harness.NewGate(t)
	s := shell(gate.Then("touch out"), nil)
	s.Timeout = "10s" // less than it takes to give up on a supervisor
	id := w.Detach(w.WriteRecipe("build.json", only(s)))
	pid := gate.AwaitArrival()
	signalBelow(t, builder.PID, 1, syscall.SIGSTOP)
	harness.AwaitDeath(t, pid)
	finish(t, w, gate, id)
}

func TestAStoppedInitHoldsNoStepUp(t *testing.T) {
	builder, w := alone(t)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	signalBelow(t, builder.PID, 2, syscall.SIGSTOP)
	finish(t, w, gate, id)
	log, err := os.ReadFile(builder.Log)
	harness.Check(t, err)
	if _, err := intruders.Open(); err != nil || strings.Contains(string(log), "a stopped init is taken for a stopped step") {
		return // without the tracepoints, or some of their events, the step rightly runs again
	}
	harness.Await(t, "a count of one run", func() bool { return w.Status().Executions == 1 })
}

func TestAStepThatIsKilledFromOutsideRunsAgainElsewhere(t *testing.T) {
	cluster, w := onOwn(t, small("--builders=2")...)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("touch out"), nil))))
	pid := gate.AwaitArrival()
	first := cluster.BuilderOf(t, pid)
	signalBelow(t, first.PID, 3, syscall.SIGKILL)
	harness.AwaitDeath(t, pid)
	if cluster.BuilderOf(t, gate.AwaitArrival()) == first {
		t.Errorf("it ran on %s again", first.Name)
	}
	finish(t, w, gate, id)
}
