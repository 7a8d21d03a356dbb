package cache

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// raceReads makes 40 reads at once, whose two ways take those times. It returns how many the cache nodes served.
func raceReads(t *testing.T, race *siteRace, site, nodes time.Duration) int64 {
	take := func(ctx context.Context, duration time.Duration) ([]outcome[[]byte], error) {
		select {
		case <-time.After(duration):
			return []outcome[[]byte]{{held: true}}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	read := siteRead{
		bytes:     500_000,
		fromNodes: func(ctx context.Context) ([]outcome[[]byte], error) { return take(ctx, nodes) },
		fromSite: func(ctx context.Context) []outcome[[]byte] {
			outcomes, _ := take(ctx, site)
			return outcomes
		},
	}
	var served atomic.Int64
	var reading sync.WaitGroup
	for range 40 {
		reading.Go(func() {
			if _, passed := race.run(t.Context(), read); passed {
				served.Add(1)
			}
		})
	}
	reading.Wait()
	return served.Load()
}

func TestASiteThatFillsOverASharedLinkIsNotPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 500 * time.Millisecond
		race := new(siteRace)
		if twice := raceReads(t, race, 40*each, each); twice > 10 {
			t.Errorf("%d of 40 reads crossed the link twice", twice)
		}
		if again := raceReads(t, race, time.Millisecond, each); again > 0 {
			t.Errorf("%d reads of what the site holds crossed the link", again)
		}
	})
}

func TestASlowSiteIsPassedOnlyWhileTheNodesAreQuicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		race, began := new(siteRace), time.Now()
		for range 10 {
			raceReads(t, race, time.Hour, 30*time.Millisecond)
		}
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("the reads took %v of simulated time", took)
		}
		if served := raceReads(t, race, time.Millisecond, time.Hour); served > 0 {
			t.Errorf("%d reads waited for slow cache nodes", served)
		}
	})
}
