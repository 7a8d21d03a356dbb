package execute

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestOnlyShortUnhurriedStepsWaitToStore(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		unhurried     bool
		ran, at, want time.Duration
	}{
		{true, 30 * ms, 1 * ms, 49 * ms}, {true, 30 * ms, 149 * ms, 1 * ms},
		{false, 30 * ms, 1 * ms, 0}, {true, 2 * ms, 1 * ms, 0}, {true, time.Second, 1 * ms, 0},
	} {
		command, now := step.Command{Workspace: &step.Workspace{Dir: step.DefaultDir}}, time.Unix(1e9, int64(c.at))
		task := &step.Task{Unhurried: c.unhurried, Command: command.Encode()}
		if got := untilStoring(task, c.ran, now); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
		if task.Command = new(step.Command).Encode(); untilStoring(task, c.ran, now) != 0 {
			t.Errorf("%+v: an ordinary step waits", c)
		}
	}
}
