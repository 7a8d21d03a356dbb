package main

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

func TestAHardDayHasItsShares(t *testing.T) {
	b := &benchmark{shape: shape{steps: 30000, rate: 5}, farm: &farm{slots: 32000}}
	b.settings = plan.Settings{Seed: 1, TimeScale: 1, ConfigureScale: 1, TestSeconds: 1, Memory: 100}
	m := &monorepo{benchmark: b, repo: b.newRepo(1)}
	counts := map[string]int{}
	count := func(what string, is bool) {
		if is {
			counts[what]++
		}
	}
	for _, step := range m.repo.Root(m.repo.Modules).Steps {
		count("steps", step.Verb != plan.Group)
		count("tests", step.Verb == plan.Test)
		count("flaky", step.Flaky)
		count("long", step.Duration == 100*time.Second)
		count("hungry", step.Memory >= 800 && step.Memory <= 3000)
	}
	ci, peaks := m.bursts(b.arrivals(m.repo.History(10, 5)), 300)
	for _, j := range ci {
		count("builds", true)
		count("superseded", j.rival != nil && j.rival.due > j.due+5*time.Second)
	}
	counts["bursts"] = len(peaks)
	for what, bounds := range map[string][2]int{"steps": {38000, 40000}, "tests": {9400, 9600}, "flaky": {141, 144},
		"long": {3, 6}, "hungry": {350, 450}, "builds": {300, 300}, "superseded": {100, 100}, "bursts": {2, 3}} {
		if counts[what] < bounds[0] || counts[what] > bounds[1] {
			t.Errorf("%s: %d, not within %v", what, counts[what], bounds)
		}
	}
}
