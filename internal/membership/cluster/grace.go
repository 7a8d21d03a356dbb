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
