package scheduler

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/insight/usage"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A usageKeeper holds the farm's usage for one term.
type usageKeeper struct {
	*usage.Log
	restored  chan struct{} // closed once it has the pages of earlier leaders
	closing   sync.Mutex    // so that changes reach the ledger in order
	salvaging sync.Mutex
}

func (t *term) moment() usage.Moment {
	return usage.Moment{Clock: time.Now(), Stopwatch: t.Stopwatch()}
}

// resumeUsage is for the loop, before any build can end in this term.
func (t *term) resumeUsage() {
	unsummed, err := t.ledger.State().Unsummed()
	go func() {
		warn := func(err error) {
			if err != nil && t.ctx.Err() == nil {
				slog.Warn("some of the farm's usage cannot be read", "error", err)
			}
		}
		warn(err)
		warn(t.ledger.State().EachUsagePage(func(number uint64, page []byte) error {
			warn(t.usage.Restore(number, page))
			return t.ctx.Err()
		}))
		close(t.usage.restored)
		go t.sampleUsage()
		var records []*wire.Build
		for _, index := range slices.Sorted(maps.Keys(unsummed)) {
			if record, _ := t.ledger.State().Build(unsummed[index]); record.GetFinishedIndex() == index {
				records = append(records, record)
				t.usage.Ended(record)
			} else {
				t.usage.Skip(index)
			}
		}
		for _, record := range records {
			t.salvageRuns(record)
		}
	}()
}

// countBuild takes a finished build, and its runs unless those were lost with its owner.
func (t *term) countBuild(record *wire.Build, runs *wire.BuildRuns) {
	<-t.usage.restored
	if t.usage.Ended(record); runs == nil {
		t.salvageRuns(record)
	} else {
		t.usage.Ran(record, runs)
	}
}

// salvageRuns counts what the trace and the record know of a build's runs. That takes an evaluation. So the ledger
// first hears that the build is counted, and no later leader tries again one that was too much for this one.
func (t *term) salvageRuns(record *wire.Build) {
	result := record.GetResult()
	if failure := wire.ToFailure(result.GetFailure()); failure == nil && result.GetProgress().GetRan() == 0 ||
		failure != nil && failure.FailedRunsInAll() == 0 {
		return
	}
	t.usage.salvaging.Lock() // one at a time, beside a failover's own evaluations
	defer t.usage.salvaging.Unlock()
	ctx, cancel := context.WithTimeout(t.ctx, timingsPatience)
	defer cancel()
	timings := new(wire.BuildTimeline)
	if t.keepUsage() == nil && t.finishedTimeline(ctx, record, timings) == nil {
		t.usage.Ran(record, usage.Condense(record, timings.GetSpans(), t.isRecorded))
	}
}

func (s *scheduler) isRecorded(id step.ID) bool {
	entries, err := s.ledger.State().Lookup([]step.ID{id})
	return err == nil && entries[0] != nil
}

func (t *term) sampleUsage() {
	labelsOf := func(id string) []string {
		record, _ := t.ledger.State().Build(id) // a run of Bazel has none
		return record.GetLabels()
	}
	for ticks, last := time.Tick(usage.SampleInterval), time.Now(); ; {
		if _, err := receive(t.ctx, ticks); err != nil {
			return
		}
		snapshot, err := t.queues(t.ctx)
		now := time.Now()
		if err == nil {
			t.usage.Sample(now, now.Sub(last), snapshot, labelsOf)
		}
		last, _ = now, t.keepUsage() // that fails only when the term ends
	}
}

// keepUsage closes the open page if that is due, and returns once the ledger has it.
func (t *term) keepUsage() error {
	t.usage.closing.Lock()
	defer t.usage.closing.Unlock()
	return t.closePage(false)
}

// closePage is keepUsage for one who holds the lock. With early, the page need not be due.
func (t *term) closePage(early bool) error {
	changes := t.usage.Close(t.moment(), t.ledger.State().Retention(), early)
	if changes == nil {
		return nil
	}
	return t.apply(t.ctx, &wire.Fact{Kind: &wire.Fact_UsageNoted{UsageNoted: changes}})
}

// Usage implements wire.InsightServer.
func (s *scheduler) Usage(ctx context.Context, request *wire.UsageRequest) (answer *wire.FarmUsage, err error) {
	window := time.Duration(min(max(request.GetMinutes(), 1), int64(cluster.MaxRetention/time.Minute))) * time.Minute
	if request.GetWindow() > 0 {
		window = wire.Micros(min(request.GetWindow(), cluster.MaxRetention.Microseconds()))
	}
	err = s.lead(ctx, func(ctx context.Context, t *term) error {
		select {
		case <-t.usage.restored:
		case <-ctx.Done():
			return ctx.Err()
		}
		// The next leader must know all that this one tells, so no further page may close before the answer is read.
		t.usage.closing.Lock()
		defer t.usage.closing.Unlock()
		if err := t.closePage(true); err != nil {
			return err
		}
		answer = t.usage.Since(time.Now(), window, int(request.GetRows()))
		answer.Lasting = true
		return nil
	})
	return answer, err
}
