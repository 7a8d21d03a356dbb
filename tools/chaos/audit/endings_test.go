package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestBuilderLostIsExcusedOnlyIfFiveCanHaveDiedUnderOneStep(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	failed := record.Event{
		Op: record.OpBuild, Job: &workload.Job{Shape: workload.Nap}, Start: at(0), End: at(60), Exit: record.ExitFailed,
		Stdout: `{"id": "one", "state": "failed", "failure": {"name": "builder_lost"}}`,
	}
	for _, c := range []struct {
		name    string
		mishaps string // each is SECOND:BUILDER/SOUND-BUILDERS
		excused bool
	}{
		{"five builders in turn", "1:a/bcde 2:b/cde 3:c/de 4:d/e 5:e/", true},
		{"two builders by turns", "1:a/b 11:b/a 21:a/b 31:b/a 41:a/b", true},
		{"one builder while the others are away", "1:a/ 2:a/ 3:a/ 4:a/ 5:a/", true},
		{"none", "", false},
		{"four", "1:a/ 2:a/ 3:a/ 4:a/", false},
		{"one builder beside a sound one", "1:a/b 2:a/b 3:a/b 4:a/b 5:a/b 6:a/b 7:a/b", false},
		{"two builders beside a sound one", "1:a/c 2:b/c 3:a/c 4:b/c 5:a/c 6:b/c", false},
		{"three builders at once, twice", "1:a/ 1:b/ 1:c/ 9:a/ 9:b/ 9:c/", false},
		{"some before the build", "-30:a/ -20:a/ 3:a/ 4:a/ 5:a/", false},
		{"some after the build", "1:a/ 2:a/ 3:a/ 4:a/ 61:a/", false},
	} {
		// Other faults excuse nothing, however many there are.
		events := append(slices.Repeat([]record.Event{{Op: record.OpFault, Subject: "all", Start: at(1), End: at(2)}}, 5), failed)
		for _, mishap := range strings.Fields(c.mishaps) {
			var second int
			var builders string
			if _, err := fmt.Sscanf(mishap, "%d:%s", &second, &builders); err != nil {
				t.Fatal(err)
			}
			victim, sound, _ := strings.Cut(builders, "/")
			events = append(events, record.Event{Op: record.OpMishap, Subject: victim, Args: strings.Split(sound, ""), Start: at(second), End: at(second + 5)})
		}
		verdict := Judge(events, Clocks{})
		blamed := slices.ContainsFunc(verdict.Violations, func(v Violation) bool { return strings.Contains(v.Evidence, "failed with {Name:builder_lost") })
		if verdict.Excused == 1 != c.excused || blamed == c.excused {
			t.Errorf("%s: %d builds are excused, with the violations %v", c.name, verdict.Excused, verdict.Violations)
		}
	}
}
