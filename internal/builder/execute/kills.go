package execute

import (
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
)

// errSuspect reports a success in which a process was killed or stopped, on a builder that cannot tell by whom.
var errSuspect = errors.New("a process of the step was killed or stopped, perhaps from outside")

// cleared reports whether a success counts. A suspect one must agree with the run before it.
// The third counts anyway, since a step may both kill its own children and never repeat its outputs.
func (a *Attempt) cleared() bool {
	return !a.suspect || len(a.suspects) == 2 || len(a.suspects) == 1 && slices.Equal(a.suspects[0], a.result.Outputs)
}

var warnOfKills = sync.OnceFunc(func() {
	if watcher, err := intruders.Open(); watcher == nil {
		slog.Warn("this builder can miss a kill of a step's child from outside, and misses all before Linux 6.15", "reason", err)
	} else if err != nil {
		slog.Info("this builder cannot tell who kills a step's child, and runs such a step again", "reason", err)
	}
})
