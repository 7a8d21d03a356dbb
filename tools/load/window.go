package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// steadyPart returns the second half of a round's arrivals, when the load has built up and has not begun to drain.
// Builds that come all at once have none, and get 0 and 0.
func steadyPart(jobs []*job) (from, to time.Duration) {
	last := jobs[len(jobs)-1].due
	return last / 2, last
}

// measureWindow reads the nodes' meters around the steady part of a round, or else around all of it.
func (b *benchmark) measureWindow(ctx context.Context, jobs []*job, ended <-chan struct{}) (w window, err error) {
	from, to := steadyPart(jobs)
	start := jobs[0].start.Add(-jobs[0].due)
	if err := sleep(ctx, from-time.Since(start)); err != nil {
		return w, err
	}
	var profiling errgroup.Group
	for _, node := range b.farm.profiled {
		profiling.Go(func() error { return b.saveProfile(ctx, node, max(to-from, time.Second)) })
	}
	if w.first = readMeters(ctx, b.farm.meters); to > 0 {
		err = sleep(ctx, to-time.Since(start))
	} else {
		<-ended
	}
	w.last = readMeters(ctx, b.farm.meters)
	if failure := profiling.Wait(); failure != nil { // as when a fault hit that node
		b.printf("  a profile is missing: %v\n", failure)
	}
	return w, err
}

// A profiled node serves Go's profiles at an address.
type profiled struct{ name, address string }

func (b *benchmark) saveProfile(ctx context.Context, node profiled, length time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, length+10*time.Second)
	defer cancel()
	file, err := os.Create(filepath.Join(b.profilesDir, node.name+".pprof"))
	if err != nil {
		return err
	}
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", node.address, math.Floor(length.Seconds()))
	return errors.Join(download(ctx, url, file), file.Close())
}

// narrate prints a line every few seconds until ctx ends, which shows when a farm falls behind and when it recovers.
func (b *benchmark) narrate(ctx context.Context, start time.Time) {
	for w := (window{last: readMeters(ctx, b.farm.meters)}); sleep(ctx, 5*time.Second) == nil; {
		if w = (window{w.last, readMeters(ctx, b.farm.meters)}); ctx.Err() == nil {
			now := slices.Collect(maps.Values(w.last.meters))
			b.printf("  at %.0f s: %.0f builds in flight, %.0f slots busy, %.0f steps a second; %s\n",
				w.last.at.Sub(start).Seconds(), total(now, "quarry_builds_unfinished"), total(now, "quarry_slots_busy"),
				w.stepsPerSecond(), w.busiestLoop())
		}
	}
}

func (m *monorepo) printWindow(r *round) {
	if r.window.first.meters == nil {
		return
	}
	from, to := steadyPart(r.jobs)
	if !r.window.whole() {
		m.printf("  no costs from %.0f s on, since a node stopped or started, or no step was recorded\n", from.Seconds())
		return
	}
	var builds, steps int
	for _, j := range r.jobs {
		if j.due > from || to == 0 {
			builds, steps = builds+1, steps+len(j.forecast.New)
		}
	}
	seconds := r.window.seconds()
	m.printf("  from %.0f s to %.0f s (Unix times %d %d)%s: %.0f steps a second were offered, and %.0f carried\n  %s\n",
		from.Seconds(), from.Seconds()+seconds, r.window.first.at.Unix(), r.window.last.at.Unix(), m.farm.label(),
		float64(steps)/seconds, r.window.stepsPerSecond(), r.window.costs(builds))
}
