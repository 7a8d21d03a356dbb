package dispatcher

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/dispatcher/likes"
)

// What a step's likes once took is the wrong measure while they are as late on other builders. Then an edit or the
// load has slowed them all, so the run says nothing of its builder, and gets no backup.

// lateness returns how many times its usual time a run has taken.
func lateness(took time.Duration, like likes.Record) float64 {
	return float64(took+jitter) / float64(like.Usual+jitter)
}

// isCommon reports whether a late run's likes have been at least half as late on other builders.
func (a *attempt) isCommon(late float64) bool { return a.widespread || late <= 2*a.elsewhere }

// markWidespread finds the steps that take long on several builders at once, for different commits.
func markWidespread(long []*attempt) {
	only := map[likes.Key]*builder{}
	for _, a := range long {
		if b, seen := only[a.task.likeKey]; !seen {
			only[a.task.likeKey] = a.builder
		} else if b != a.builder {
			only[a.task.likeKey] = nil
		}
	}
	for _, a := range long {
		a.widespread = a.widespread || only[a.task.likeKey] == nil
	}
}

// compareByCommand notes for each run the lateness that its command has reached on half of the pool's other builders.
// Fewer could be stragglers too.
func (wd *watchdog) compareByCommand(long []*attempt) {
	type kind struct {
		pool    *pool
		command likes.Key
	}
	kinds := map[kind][]*attempt{}
	for _, a := range long {
		if k := (kind{a.task.pool, a.task.likeKey.Command()}); a.began > 0 {
			kinds[k] = append(kinds[k], a)
		}
	}
	for k, runs := range kinds {
		worst := map[*builder]float64{}
		for _, a := range runs {
			if like, _ := wd.likes.Times(a.task.likeKey); like.Runs > 0 {
				worst[a.builder] = max(worst[a.builder], lateness(wd.now-a.began, like))
			}
		}
		ranked, half := slices.Sorted(maps.Values(worst)), max(len(k.pool.Members)/2, 1)
		for _, a := range runs {
			at := len(ranked) - half
			if at >= 0 && worst[a.builder] >= ranked[at] {
				at-- // past its own builder
			}
			if at >= 0 {
				a.elsewhere = max(a.elsewhere, ranked[at])
			}
		}
	}
}
