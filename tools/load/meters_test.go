package main

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAWindowGivesCostsByRoleAndTheBusiestLoop(t *testing.T) {
	node := func(name string, born, cpu, steps, loop float64) meter {
		m, err := parseMeter(strings.NewReader(fmt.Sprintf(`# TYPE quarry_node_info gauge
quarry_node_info{kind="scheduler",name=%q} 1
# TYPE process_start_time_seconds gauge
process_start_time_seconds %g
# TYPE process_cpu_seconds_total counter
process_cpu_seconds_total %g
# TYPE quarry_steps_recorded_total counter
quarry_steps_recorded_total %g
# TYPE quarry_loop_busy_seconds_total counter
quarry_loop_busy_seconds_total{loop="cell-1"} %g
`, name, born, cpu, steps, loop)))
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	now := time.Now()
	w := window{
		reading{at: now, meters: map[string]meter{"a": node("a", 1, 5, 1000, 90), "b": node("b", 1, 5, 0, 0)}},
		reading{at: now.Add(10 * time.Second), meters: map[string]meter{
			"a": node("a", 1, 25, 51000, 93), "b": node("b", 1, 10, 0, 4),
		}},
	}
	costs := strings.Join(strings.Fields(w.costs(40)), " ")
	for _, want := range []string{
		`leader a 2.00 400 500.0 its loop "cell-1" 0.30 60 75.0`, "follower b 0.50 100 125.0", `"cell-1" on b, 0.40 busy`,
	} {
		if !strings.Contains(costs, want) || !w.whole() {
			t.Errorf("want %q in %q", want, costs)
		}
	}
	if w.last.meters["b"] = node("b", 2, 10, 0, 4); w.whole() {
		t.Error("a node that started again has lost its counts")
	}
}
