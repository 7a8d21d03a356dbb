package dispatcher

import "time"

// Results enter the ledger in the order of their arrival. If steps ended faster than it records them, every
// build would wait behind the largest. So steps wait for a lease instead, where shares are fair, while
// more results are on their way than the ledger has lately applied in commitTarget.
const (
	commitTarget = 200 * time.Millisecond
	// minPendingResults may always be on their way, so that an idle ledger is not taken for a slow one.
	minPendingResults = 256
	// A build with only fewClaims steps in line is not what fills the ledger, and goes on.
	fewClaims = 64
	// maxPassedOver bounds the search for such builds.
	maxPassedOver = 256
)

// A commitRate counts the results that the ledger applies.
type commitRate struct {
	since             time.Duration
	current, previous int // in this period of commitTarget, and the one before
}

func (r *commitRate) tick(now time.Duration) {
	if now-r.since >= commitTarget {
		*r = commitRate{since: now, previous: r.current}
	}
}

func (rc *recorder) ledgerIsBehind() bool {
	return len(rc.proposals) > max(minPendingResults, rc.commits.current, rc.commits.previous)
}
