package sandbox

import (
	"fmt"
	"testing"
)

func TestStepsGoUnmeasuredOnlyWhileTheMachineIsBelowTheirLimits(t *testing.T) {
	limits := Limits{MemoryBytes: 100 << 10, Processes: 50}
	memory := func(anonymous, shared, swapped int) string {
		return fmt.Sprintf("MemTotal: 900 kB\nSwapTotal: 500 kB\nSwapFree: %d kB\nAnonPages: %d kB\nShmem: %d kB\n", 500-swapped, anonymous, shared)
	}
	const few, many = "0.10 0.20 0.30 2/50 999\n", "0.10 0.20 0.30 2/51 9\n"
	for _, c := range []struct {
		meminfo, loadavg string
		want             bool
	}{
		{memory(33, 33, 33), few, true},
		{memory(34, 33, 33), few, false},
		{memory(1, 99, 0), few, false},
		{memory(1, 0, 99), few, false},
		{memory(1, 0, 0), many, false},
		{memory(1, 0, 0), "0.00 0.00 0.00 0/0 0\n", false},
		{memory(1, 0, 0), "", false},
		{"", few, false},
	} {
		if got := limits.cover(parseUsage([]byte(c.meminfo), []byte(c.loadavg))); got != c.want {
			t.Errorf("with %q and %q: got %v", c.meminfo, c.loadavg, got)
		}
	}
}
