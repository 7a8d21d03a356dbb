package scheduler

import (
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// forgetPoll is short beside any retention time.
	forgetPoll = time.Second
	// A day's builds go in small facts with pauses between, so that no other fact waits for them.
	buildsPerFact = 256
	forgetPause   = 10 * time.Millisecond
)

// deleteForgotten has the records of forgotten builds deleted, until the term ends.
func (t *term) deleteForgotten() {
	state := t.ledger.State()
	for deleted := content.Period(0); sleep(t.ctx, forgetPoll) == nil; {
		first := state.FirstKept()
		if first == deleted {
			continue
		}
		var ids []string
		err := state.EachForgotten(func(id string) error {
			ids = append(ids, id)
			return t.ctx.Err()
		})
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("could not look for forgotten builds", "error", err)
		}
		for deleted = first; len(ids) > 0 && sleep(t.ctx, forgetPause) == nil; {
			count := min(len(ids), buildsPerFact)
			t.Propose(&wire.Fact{Kind: &wire.Fact_BuildsForgotten{BuildsForgotten: &wire.BuildsForgotten{Ids: ids[:count]}}})
			ids = ids[count:]
		}
	}
}
