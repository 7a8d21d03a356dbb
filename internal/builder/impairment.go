package builder

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/builder/health"
	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/monitor"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// A slow probe is soon repeated, to see whether it was chance.
	probeInterval, eagerProbeInterval = time.Second, 100 * time.Millisecond
	// probeTimeout lets a probe start afresh, on the cache nodes of the newest list.
	probeTimeout = 5 * time.Second
)

// probe keeps asking whether enough cache nodes answer, until ctx ends.
func (b *builder) probe(ctx context.Context, reach func(context.Context) error) {
	once := func() error {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return reach(ctx)
	}
	for ctx.Err() == nil {
		began, end := time.Now(), b.monitor.Begin(health.Probe)
		for once() != nil && pause(ctx, eagerProbeInterval) {
		}
		end()
		interval := beat.Until(probeInterval)
		if b.monitor.Probed(time.Since(began)) {
			interval = eagerProbeInterval
		}
		select {
		case <-time.After(interval):
		case <-b.doubts:
		case <-ctx.Done():
		}
	}
}

// judge keeps the builder's state in step with its monitor, until ctx ends.
func (b *builder) judge(ctx context.Context) {
	for pause(ctx, beat.Until(health.TickInterval)) {
		doubtful := b.monitor.InDoubt()
		b.lookAtLinks(doubtful)
		verdict := b.monitor.Tick(b.backlog())
		if doubtful {
			signal(b.doubts, struct{}{})
		}
		if (doubtful || verdict.Impairment != "") && machineIsOverloaded() {
			if b.monitor.Overloaded(); b.hasBadLink() {
				b.monitor.SawBadLink()
			}
		}
		b.update(func() {
			if verdict.Impairment != b.verdict.Impairment {
				slog.Info("the builder's health has changed", "impairment", verdict.Impairment)
			}
			b.table.SetImpairment(verdict.Impairment, verdict.CutOff, verdict.Uploads)
			if verdict.BadLink && !b.verdict.BadLink {
				b.returnUnstarted()
			}
			b.verdict = verdict
		})
	}
}

// watchLinks returns a function that tells the monitor what the kernel has seen. It looks at the connection to each
// cache node only while a transfer or a probe is in doubt.
func (b *builder) watchLinks(store *cache.Client) func(doubtful bool) {
	var last map[string]int64
	return func(doubtful bool) {
		b.monitor.SawRoundTrip(b.link.RoundTrip())
		var received map[string]int64
		if doubtful || b.monitor.AwaitsProbe() {
			received = store.Received()
			for node, before := range last {
				b.monitor.SawBytes(received[node] - before)
			}
		}
		last = received
	}
}

func machineIsOverloaded() bool {
	const threadsPerProcessor = 3
	return monitor.RunQueue() > threadsPerProcessor
}

// recall gives back those of the leases that the impairment holds up, with b.mu held.
func (b *builder) recall(names []*wire.LeaseName) {
	for _, name := range names {
		if j := b.jobs[leases.NameOf(name)]; j != nil && b.verdict.Impairment != "" && (j.started.IsZero() || b.verdict.Severe) {
			b.giveBack(leases.NameOf(name))
		}
	}
}

// returnUnstarted is recall that does not wait to be asked. If no builder is better off, the leases come back for good.
func (b *builder) returnUnstarted() {
	for name, j := range b.jobs {
		if j.returnable && j.started.IsZero() {
			b.giveBack(name)
		}
	}
}

func (b *builder) giveBack(name leases.Name) {
	if j := b.jobs[name]; j != nil && !j.started.IsZero() {
		slog.Warn("giving up a step that has started", "ran", time.Since(j.started), "impairment", b.verdict.Impairment)
	}
	effects := b.table.HandBack(name)
	if b.apply(effects); len(effects.Discard) > 0 {
		b.monitor.GaveBack()
	}
}
