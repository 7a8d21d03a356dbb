package cluster

import (
	"fmt"
	"math"
	"time"
)

const (
	// defaultRepairDelay outlasts a reboot.
	defaultRepairDelay = 10 * time.Minute
	minRepairDelay     = 5 * time.Second
)

// A RepairDelay is a time such as "30m", or "never". The empty one is the default.
type RepairDelay string

// Duration returns the time, which for "never" is the longest that there is.
func (r RepairDelay) Duration() (time.Duration, error) {
	switch r {
	case "":
		return defaultRepairDelay, nil
	case "never":
		return math.MaxInt64, nil
	}
	delay, err := ParseDuration(string(r))
	if err != nil || delay < minRepairDelay {
		return 0, fmt.Errorf(`%q is neither "never" nor a time of at least %v, such as "30m"`, string(r), minRepairDelay)
	}
	return delay, nil
}
