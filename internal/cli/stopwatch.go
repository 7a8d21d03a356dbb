package cli

import (
	"fmt"
	"time"
)

// A stopwatch divides a command's time among its phases.
type stopwatch struct {
	start, last time.Time
	laps        []string
}

func startStopwatch() stopwatch {
	now := time.Now()
	return stopwatch{start: now, last: now}
}

// lap ends a phase, which began when the one before it ended.
func (s *stopwatch) lap(phase string) {
	now := time.Now()
	s.laps, s.last = append(s.laps, fmt.Sprintf("%s %.3f s", phase, now.Sub(s.last).Seconds())), now
}
