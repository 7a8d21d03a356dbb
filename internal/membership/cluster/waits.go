package cluster

import (
	"cmp"
	"fmt"
	"time"
)

// A Grace is how long a builder goes on with its steps after SIGTERM, such as "90s". The empty one is the default.
type Grace string

// Duration returns the time.
func (g Grace) Duration() (time.Duration, error) {
	grace, err := time.ParseDuration(string(cmp.Or(g, "25s")))
	if err != nil || grace < 0 {
		return 0, fmt.Errorf(`%q is not a time such as "25s"`, string(g))
	}
	return grace, nil
}

// A BuilderWait is how long a step waits for a builder that could run it, such as "10m". The empty one is the default.
type BuilderWait string

// Duration returns the time, or 0 for the default.
func (w BuilderWait) Duration() (time.Duration, error) {
	if w == "" {
		return 0, nil
	}
	wait, err := ParseDuration(string(w))
	if err != nil || wait < time.Second {
		return 0, fmt.Errorf(`%q is not a time of at least 1s, such as "10m"`, string(w))
	}
	return wait, nil
}
