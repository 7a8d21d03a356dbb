package cluster

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// The default and the limits of a Retention.
const (
	DefaultRetention = 7 * day
	MinRetention     = 5 * time.Second
	MaxRetention     = 36500 * day
)

// A Retention is how long a build, and all that it needed, is kept after it ends.
// As text it is a number of days, such as "30d", or a duration such as "36h" or "90s".
type Retention string

// Duration returns the time that r stands for, or 0 if r is empty.
func (r Retention) Duration() (time.Duration, error) {
	if r == "" {
		return 0, nil
	}
	duration, err := ParseDuration(string(r))
	if err != nil || duration < MinRetention || duration > MaxRetention {
		return 0, fmt.Errorf("%q is not a time from %v to %dd, such as 30d, 36h or 90s", string(r), MinRetention, MaxRetention/day)
	}
	return duration, nil
}

// ParseDuration reads a whole number of days, such as "30d", or what time.ParseDuration does.
func ParseDuration(text string) (time.Duration, error) {
	if count, inDays := strings.CutSuffix(text, "d"); inDays {
		days, err := strconv.ParseUint(count, 10, 16)
		return time.Duration(days) * day, err
	}
	return time.ParseDuration(text)
}
