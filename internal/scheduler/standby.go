package scheduler

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/shard"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// A follower rests this many times as long as it has rehearsed, within these bounds.
	restPerRehearsal = 9
	// shortestRest keeps quick rehearsals from following every build.
	shortestRest = time.Second
	// longestRest bounds how stale a memo cache is when a failover comes.
	longestRest = 10 * time.Second
	// A rehearsal that makes every round trip to the cache this long holds up the ledger too. The next waits for congestedRest.
	congestedRoundTrip = 100 * time.Millisecond
	congestedRest      = time.Minute
)

func (s *scheduler) noteFinished(outcomes []ledger.Outcome) {
	for _, outcome := range outcomes {
		if outcome.Fact.GetBuildFinished() != nil {
			s.offerRehearsal(outcome.Build, false)
		}
	}
}

func (s *scheduler) offerRehearsal(record *wire.Build, evaluatedHere bool) {
	if result := record.GetResult(); result.GetFailure() == nil && result.GetProgress().GetTotal() >= rehearsedSteps {
		if record.GetKeptFor() == 0 { // or else its content would be kept for the whole retention time
			s.lastLarge.Store(record)
		}
		if !evaluatedHere {
			s.finished.put(record)
		}
	}
}

// rehearsedSteps is the size from which a build takes noticeably longer on a cold scheduler.
const rehearsedSteps = 1000

// rehearse has an idle scheduler evaluate a recent build now and then. That fills its
// memo cache and its hot trace, so that it has only the differences to fetch and merge when builds come.
func (s *scheduler) rehearse(ctx context.Context) {
	for {
		if _, err := receive(ctx, s.finished.ready); err != nil {
			return
		}
		records := s.finished.take()
		if s.shard.Usage().Builds > 0 || len(records) == 0 || s.keepsToCells() || s.leadsBusily(ctx) {
			continue
		}
		if sleep(ctx, s.rehearseOne(ctx, records[len(records)-1])) != nil {
			return
		}
	}
}

// keepsToCells reports whether this scheduler is idle only because it is a follower whose job is to host cells.
func (s *scheduler) keepsToCells() bool {
	return leader.IsLargeGroup(s.roster.Members()) && s.ledger.State().HostsCell(s.config.Name)
}

// leadsBusily reports whether this scheduler is idle only because it leads, and is spared evaluations.
func (s *scheduler) leadsBusily(ctx context.Context) (busy bool) {
	_ = s.lead(ctx, func(ctx context.Context, t *term) (err error) { // a follower is not
		busy, err = ask(ctx, t, t.leader.IsBusy)
		return err
	})
	return busy
}

// stampAhead does for each new period what its first build would otherwise wait for. It uses a build only once, so
// that an idle cluster still empties its cache.
func (s *scheduler) stampAhead(ctx context.Context) {
	for stamped := content.Period(0); sleep(ctx, shortestRest) == nil; {
		period := s.ledger.State().Period()
		if period == stamped {
			continue
		}
		stamped = period
		if record := s.lastLarge.Swap(nil); record != nil && !isCongested(s.cacheRoundTrips()) {
			_ = s.inTurn(ctx, s.storeForQuestions(), func(asker shard.Asker) error { // the first build then does it
				s.shard.StampAhead(ctx, asker, record)
				return nil
			})
		}
	}
}

func isCongested(roundTrips []time.Duration) bool {
	return !slices.ContainsFunc(roundTrips, func(trip time.Duration) bool { return trip < congestedRoundTrip })
}

// rehearseOne returns how long to rest.
func (s *scheduler) rehearseOne(ctx context.Context, record *wire.Build) time.Duration {
	if isCongested(s.cacheRoundTrips()) { // as by that build's own results
		return congestedRest
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		for sleep(ctx, congestedRoundTrip) == nil && !isCongested(s.cacheRoundTrips()) {
		}
	}()
	began := time.Now()
	if err := s.query(ctx, record, func(view *query.View) error { return view.CatchUp(ctx) }); ctx.Err() != nil {
		return congestedRest
	} else if err != nil {
		slog.Warn("could not rehearse a build", "error", err)
	}
	return min(max(restPerRehearsal*time.Since(began), shortestRest), longestRest)
}
