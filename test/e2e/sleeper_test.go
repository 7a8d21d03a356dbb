package e2e_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStepThatOnlySleepsEndsWithoutItsBuilder(t *testing.T) {
	needFuse(t)
	cluster, w := onOwn(t, small()...)
	builder := cluster.Role("builder")[0]
	id := w.Detach(w.WriteRecipe("build.json", only(shell("sleep 5; echo once >out", nil))))
	// sleeper returns the state of the step's child, and the number of the call that it is in.
	sleeper := func() string {
		return strings.TrimSpace(w.Shell(fmt.Sprintf(`f() { for p in $(cat /proc/$1/task/*/children); do
			read -r _ name state _ </proc/$p/stat; read -r call _ </proc/$p/syscall
			[ "$name" != "(sleep)" ] || echo $state $call; f $p; done; }
			f %d 2>/dev/null || true`, builder.PID)))
	}
	waiting := w.Start("wait", id)
	harness.Await(t, "the step to sleep", func() bool {
		return sleeper() == fmt.Sprint("S ", syscall.SYS_CLOCK_NANOSLEEP) || waiting.Exited()
	})
	if waiting.Exited() {
		t.Skip("the step was never seen in its sleep")
	}
	builder.Signal(t, syscall.SIGSTOP)
	defer builder.Signal(t, syscall.SIGCONT)
	harness.Await(t, "the sleep to end", func() bool { return sleeper() == "" })
}
