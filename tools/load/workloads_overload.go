package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/load/standin"
)

// runOverload takes --rate for the capacity. It plays a day at that rate, and then one at --times the rate that ends in
// a calm at half of it. Those that are refused give up, so the calm shows when the schedulers have recovered.
func runOverload(ctx context.Context, b *benchmark) error {
	if b.times < 1 || b.builds < 6*b.times {
		return errors.New("an overload needs a --times of at least 1, and six times as many builds")
	}
	// The first day lasts a third as long as the overload, and the calm a sixth.
	capacity, usual, calm := b.rate, b.builds/(3*b.times), (b.builds-1)/(12*b.times)+1
	history := b.history(usual + b.builds + calm)
	b.fitSlots(history, float64(b.times)*capacity)
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	before, err := m.measure(ctx, m.watchAs(m.arrivals(history[:usual]), byEvents, atTerminal), 0)
	if err != nil {
		return err
	}

	b.rate = float64(b.times) * capacity
	jobs := m.watchAs(m.arrivals(history[usual:]), byEvents, atTerminal)
	end := jobs[b.builds-1].due
	for _, j := range jobs {
		if j.givesUp = true; j.due > end {
			j.due = end + (j.due-end)*time.Duration(2*b.times)
		}
	}
	var peak window
	m.beside = func(ctx context.Context, start time.Time) error {
		err := sleep(ctx, end/4-time.Since(start))
		peak.first = readMeters(ctx, b.farm.meters)
		err = errors.Join(err, sleep(ctx, end-time.Since(start)))
		peak.last = readMeters(ctx, b.farm.meters)
		return err
	}
	r, err := m.measure(ctx, jobs, 0)
	if err != nil {
		return err
	}
	accepted := slices.DeleteFunc(slices.Clone(r.jobs), func(j *job) bool { return j.due > end })
	b.printf("  %d of the overload's %d builds were accepted; their added wait: %s s\n",
		len(accepted), b.builds, addedWaits(accepted))
	b.printf("overload at %g builds/s%s: carried %.2f of the %.0f steps a second at %g builds/s; "+
		"added p99 %.3f s; recovered after %.1f s\n", b.rate, b.farm.label(),
		peak.stepsPerSecond()/before.window.stepsPerSecond(), before.window.stepsPerSecond(), capacity,
		addedWaits(accepted).percentile(99), recovery(jobs, end).Seconds())
	return nil
}

// gaveUp reports whether the job was refused, and was not to try again.
func (j *job) gaveUp() bool { return j.givesUp && j.build.State == standin.Refused }

// recovery returns how long after the end of an overload a build was last due that was refused, or waited too long.
func recovery(jobs []*job, end time.Duration) (took time.Duration) {
	for _, j := range jobs {
		if j.gaveUp() || j.added() >= carried*time.Second {
			took = max(took, j.due-end)
		}
	}
	return took
}
