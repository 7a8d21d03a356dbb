package dispatcher

import (
	"cmp"
	"slices"
	"time"
)

// An edit to a core header makes tens of thousands of steps ready at once. Starting them all would fill every
// processor and cache node for seconds, and hold up each other build, though only the longest few decide when
// this one ends. So the others start at an even pace, over a part of their slack. The pace is
// reckoned from the whole line, so it hardly binds where slots are scarce.
const (
	// A build is paced while it has more than minClaimsToPace steps in line.
	minClaimsToPace = 1024
	// A build's longest path is taken to be that of the step at longestRank, since a generator's is only a guess.
	longestRank = 64
	// Paths are estimates. So a step whose own is near the longest has no slack, and others spend one part in slackParts.
	nearLongest = 0.75
	slackParts  = 3
	maxPatience = 8 * time.Second
	// paceCredit is how far the pace may fall behind, and be made up at once.
	paceCredit = 200 * time.Millisecond
)

// notePaths takes the steps that a build has just joined, which come longest first. Those that are
// running count too, since another build may have wanted the longest a moment sooner.
func (b *build) notePaths(joined []*task) {
	if len(joined) < longestRank {
		return
	}
	long := slices.MinFunc(joined[:longestRank], func(a, b *task) int { return cmp.Compare(a.remaining, b.remaining) })
	if ends := long.created + time.Duration(nearLongest*float64(long.remaining)); ends > b.slackEnds || !b.waitsForLongest() {
		b.longest, b.slackEnds = long, ends
	}
}

// waitsForLongest is false once the step that gave the others their slack has ended: its path may have been a guess.
func (b *build) waitsForLongest() bool { return b.longest != nil && b.longest.state != ended }

// patience returns how long after its creation t may start without holding up the build that first wanted it.
func (t *task) patience() time.Duration {
	return min((t.waiters[0].build.slackEnds-t.created-t.remaining)/slackParts, maxPatience)
}

func (tm *term) hasSlack(t *task, s *share) bool {
	return s.Len() > minClaimsToPace && t.waiters[0].build.waitsForLongest() && tm.now-t.created < t.patience()
}

// isEarly reports whether t should wait although a slot is free.
func (tm *term) isEarly(t *task, s *share) bool {
	return t.pool.Work.nextStart > tm.now && tm.hasSlack(t, s)
}

// keepPace notes that t starts.
func (tm *term) keepPace(t *task, s *share) {
	if w := &t.pool.Work; tm.hasSlack(t, s) {
		w.nextStart = max(w.nextStart, tm.now-paceCredit) + t.patience()/time.Duration(max(w.line.longest, t.pool.Slots))
	}
}
