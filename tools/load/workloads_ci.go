package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// busyShare is how much of the slots the builds of a busy day need.
const busyShare = 0.8

// runBusyDay plays a Day in which the builds that follow events are CI's, at batch. Durations grow or shrink until
// all need busyShare of the slots, unless --time-scale was given.
func runBusyDay(ctx context.Context, b *benchmark) error {
	if b.builds < 2 || b.unwatched {
		return errors.New("a busy day needs at least 2 builds, and no --unwatched")
	}
	history := b.history(b.builds)
	b.settings.ConfigureScale, b.settings.PackageScale = b.settings.TimeScale, b.packageScale
	work, _ := meanWork(b.newRepo(b.settings.Seed), history)
	if b.fitTime {
		share := work.Seconds() * b.rate / float64(b.farm.slots)
		b.settings.TimeScale = roundToThousandths(b.settings.TimeScale * busyShare / share)
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	var engineers, ci []*job
	for _, j := range b.watchAs(b.arrivals(history), byEvents, atTerminal) {
		if j.batch = j.watch == byEvents; j.batch {
			ci = append(ci, b.byService(j, "ci"))
		} else {
			engineers = append(engineers, j)
		}
	}
	b.disturbed = true // by the steps that are stopped
	small, err := m.playBeside(ctx, engineers, ci)
	if err != nil {
		return err
	}
	var needed time.Duration
	for _, j := range m.played {
		needed += j.forecast.NewWork
	}
	b.printf("  all builds needed %.0f%% of the slots; total wait of %d builds of CI: %s s\n",
		100*needed.Seconds()*b.rate/float64(b.builds*b.farm.slots), len(ci), totalWaits(ci))
	b.printf("busy day at %g builds/s%s: engineers' added p99 %.3f s\n",
		b.rate, b.farm.label(), addedWaits(small).percentile(99))
	return nil
}

// byService has a job submitted under one name for all of its kind, if the credential may act for others.
func (b *benchmark) byService(j *job, name string) *job {
	if b.users > 0 {
		j.user = name
	}
	return j
}

// runMergeQueue plays a Day in which each commit also joins a merge queue. That builds the trunk as it will be once
// the commit has landed, which is --lag commits later. Arrivals stay open loop, so it says how many landed unbuilt.
func runMergeQueue(ctx context.Context, b *benchmark) error {
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	history, trunks := m.repo.HistoryAndTrunk(b.builds, b.lag, cmp.Or(b.part, 1))
	engineers, queue := b.watchAs(b.arrivals(history), byEvents, atTerminal), make([]*job, b.builds)
	for i, j := range engineers {
		queue[i] = b.byService(&job{commit: trunks[i], due: j.due}, "merge-queue")
	}
	small, err := m.playBeside(ctx, engineers, b.watchAs(queue, byEvents))
	if err != nil {
		return err
	}
	unbuilt, onLanded := 0, engineers[min(b.lag, b.builds):]
	for i, j := range onLanded {
		if queue[i].build.End.After(j.start) {
			unbuilt++
		}
	}
	b.printf("  the queue's total wait: %s s; %d of %d states landed before they were built\n",
		totalWaits(queue), unbuilt, len(onLanded))
	settled := slices.DeleteFunc(slices.Clone(small), func(j *job) bool { return !slices.Contains(onLanded, j) })
	b.printf("  total wait of the %d small builds that began after the first landing: %s s\n",
		len(settled), totalWaits(settled))
	b.printf("merge queue at %g builds/s%s: median total wait %.3f s\n",
		b.rate, b.farm.label(), totalWaits(small).percentile(50))
	return nil
}
