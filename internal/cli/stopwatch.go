package cli

import (
	"fmt"
	"time"
)

// A stopwatch divides a command's time among its phases.
type stopwatch struct {
	start, last time.Time
	phases      []string
	spent       map[string]time.Duration
}

func startStopwatch() stopwatch {
	now := time.Now()
	return stopwatch{start: now, last: now, spent: map[string]time.Duration{}}
}

// lap ends a phase, which began when the one before it ended.
func (s *stopwatch) lap(phase string) {
	now := time.Now()
	if _, known := s.spent[phase]; !known {
		s.phases = append(s.phases, phase)
	}
	s.spent[phase] += now.Sub(s.last)
	s.last = now
}

// laps gives the time of each phase, however often that came.
func (s *stopwatch) laps() (laps []string) {
	for _, phase := range s.phases {
		laps = append(laps, fmt.Sprintf("%s %.3f s", phase, s.spent[phase].Seconds()))
	}
	return laps
}
