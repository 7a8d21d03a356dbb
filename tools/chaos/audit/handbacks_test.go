package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestHandBacksCountOnlyOnceTheFailedStepCouldStart(t *testing.T) {
	for _, c := range []struct {
		job                   workload.Job
		failed, input, beside string
	}{
		{workload.Job{Shape: workload.Timed, Revision: 2, InTurn: true}, "1", "0", ""},
		{workload.Job{Shape: workload.Long, Revision: 2}, "join", "1", ""},
		{workload.Job{Shape: workload.Tree}, "compile-1", "generate-2", "compile-2"},
		{workload.Job{Shape: workload.Tree}, "link", "compile-5", ""},
		{workload.Job{Shape: workload.Witness}, "inner", "generator", "middle"},
		{workload.Job{Shape: workload.Observed}, "join", "configure", ""},
	} {
		entry := func(name string, second float64) record.Event {
			recorded := during(second, second, record.Event{}).End.Format(time.RFC3339Nano)
			return during(61, 62, listed(fmt.Sprintf(`{"name": %q, "id": %[1]q, "recorded": %q}`, name, recorded)))
		}
		sound := func() events {
			build := built("one", c.job, "limit_exceeded")
			build.Stdout = fmt.Sprintf(`{"id": "one", "state": "failed",
				"failure": {"name": "limit_exceeded", "step": %q, "message": "20 builders in turn left"}}`, c.failed)
			all := events{entry(c.input, 10.5), entry(c.beside, 40), during(0, 60, build)}
			for second := 1.0; second <= 30; second++ {
				all = append(all, during(second, second, record.Event{Op: record.OpFault, Args: []string{record.Notice}}))
			}
			return all
		}
		nineteen := edit(0, func(e *record.Event) { *e = entry(c.input, 11.5) })
		expectCaught(t, Clocks{}, sound, forgery{"failed with {Name:limit_exceeded Step:" + c.failed, nineteen})
	}
}
