package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

func TestJudgeRefusals(t *testing.T) {
	refusal := func(user string, took time.Duration, after int) record.Event {
		return record.Event{
			Job: &workload.Job{User: user}, Exit: record.ExitOverloaded, End: time.Time{}.Add(took),
			Stdout: fmt.Sprintf(`{"state": "refused", "retry_after_s": %d}`, after),
		}
	}
	for name, c := range map[string]struct {
		events     []record.Event
		violations int
	}{
		"good":           {[]record.Event{refusal(floodUser, 0, 4)}, 0},
		"none":           {nil, 1},
		"slow":           {[]record.Event{refusal(floodUser, time.Minute, 4)}, 1},
		"no retry-after": {[]record.Event{refusal(floodUser, 0, 0)}, 1},
		"light user":     {[]record.Event{refusal(floodUser, 0, 4), refusal(lightUser, 0, 4)}, 1},
	} {
		var v audit.Verdict
		if judgeRefusals(&v, c.events); len(v.Violations) != c.violations {
			t.Errorf("%s: got %v, want %d violations", name, v.Violations, c.violations)
		}
	}
}

func TestJudgeMemory(t *testing.T) {
	for name, c := range map[string]struct {
		samples    []int64
		violations int
	}{
		"level":   {[]int64{50 << 20, 100 << 20, 110 << 20}, 0},
		"growing": {[]int64{100 << 20, 200 << 20, 300 << 20}, 1},
		"huge":    {[]int64{1 << 30, 1 << 30, 1 << 30}, 1},
	} {
		var v audit.Verdict
		if judgeMemory(&v, map[string][]int64{name: c.samples}); len(v.Violations) != c.violations {
			t.Errorf("%s: got %v, want %d violations", name, v.Violations, c.violations)
		}
	}
}
