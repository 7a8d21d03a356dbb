package leader

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// youngTerm is half of an evaluation's patience with the cache. One that gives up earlier in a term has mostly
// waited without a leader, and so for cache nodes that none could take back.
const youngTerm = 30 * time.Second

// gaveUp counts the evaluations of a build that could not use the cache, since it last got any further.
type gaveUp struct {
	by    map[*Evaluator]int // how often each has given up
	times int                // the tries that count towards a majority: see acceptGivingUp
	done  int                // the most steps that any had behind it
}

// acceptGivingUp notes that a build's evaluator could not use the cache, and reports whether the build must end for that.
// The fault may be that scheduler's alone, and may be over. So it takes as many tries as make a majority, each on another
// scheduler if there is one, unless the leader sees for itself that the cache is at fault. A scheduler without a vote
// is no part of a majority, so its tries count only from the second, when no other was left to try.
func (l *Leader) acceptGivingUp(b *Build) bool {
	if b.Inherited && l.now < youngTerm {
		return false
	}
	if own := l.evaluator(l.config.Name); l.config.Caches.isFailing() && own != nil && own.serves() && !l.isBlind(own) {
		return true
	}
	g := &b.gaveUp
	if done := b.Status.Progress.Ran + b.Status.Progress.Cached; g.by == nil || done > g.done {
		*g = gaveUp{by: map[*Evaluator]int{}, done: done}
	}
	g.by[b.evaluator]++
	voters := l.config.Caches.members().Voters()
	if g.by[b.evaluator] > 1 || slices.ContainsFunc(voters, func(m cluster.Member) bool { return m.Name == b.evaluator.name }) {
		g.times++
	}
	if g.times > len(voters)/2 {
		return true
	}
	slog.Warn("a scheduler could not use the cache, so its build is evaluated again", "scheduler", b.evaluator.name, "build", b.Record.GetId())
	return false
}
