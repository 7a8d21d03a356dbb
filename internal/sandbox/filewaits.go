package sandbox

// A thread's wait for a served file ends with the server's answer, or with a kill. See journal/timing-sleeps.md.

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/sandbox/intruders"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// waitsForFiles returns when a run has waited for a late server, and when for a builder that had those gaps.
//
// The supervisor takes only samples, and blames every step for a time at which it could not look. So the kernel's sum
// of a timed step's sleeps replaces all that, if it is too small to void the run.
// A wait that a kill has cut short counts for as long as its server stayed silent, however brief it was itself.
// That kill may be a time limit of the step's own.
func waitsForFiles(seen runWaits, gaps []waits.Span, found intruders.Findings, timed bool) (_, _ []waits.Span) {
	forFiles, forBuilder := seen.Servers, waits.Common(seen.Exposed, gaps)
	silences := slices.Concat(forFiles, seen.Silences)
	if suspected := slices.Concat(forFiles, forBuilder); timed && len(suspected) > 0 && found.Blocked < waits.Limit {
		forFiles, forBuilder = []waits.Span{{From: suspected[0].From, To: suspected[0].From + found.Blocked}}, nil
	}
	if found.Cuts == (waits.Span{}) {
		return forFiles, forBuilder
	}
	return slices.Concat(forFiles, around(found.Cuts, silences)), slices.Concat(forBuilder, around(found.Cuts, gaps))
}

// around returns the whole of each silence that may have been under way at a cut. The supervisor asks only once a round.
func around(cuts waits.Span, silences []waits.Span) []waits.Span {
	return slices.DeleteFunc(slices.Clone(silences), func(silence waits.Span) bool {
		return silence.To < cuts.From || silence.From > cuts.To+leastGap
	})
}
