package state

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Verdict says what became of a fact.
type Verdict uint8

// The verdicts.
const (
	// Recorded: the fact took effect.
	Recorded Verdict = iota + 1
	// Repeated: the same request or result is there already, or the build had finished.
	Repeated
	// Differs: the id is taken by another request, or by other outputs.
	Differs
	// Stale: a receipt is from an earlier incarnation of its cache node, or too early a period. Nothing was recorded.
	Stale
	// Unknown: there is no such build, or the fact is empty.
	Unknown
)

func (v Verdict) String() string {
	return [...]string{"none", "recorded", "repeated", "differs", "stale", "unknown"}[v]
}

// An Outcome is an applied fact. Nothing in it may be modified.
type Outcome struct {
	Fact    *wire.Fact
	Index   uint64 // rises by one with each fact
	Verdict Verdict
	Build   *wire.Build         // the ledger's record after the fact, if it concerns a build that exists
	Entry   *step.Entry         // the trace's entry after the fact, if it concerns a step that has one
	Pinned  []string            // the builds that took a PlatformImage
	Image   *wire.PlatformImage // that an unfinished build has after a BuildRestarted
	Horizon content.Period      // after a TimePassed
}
