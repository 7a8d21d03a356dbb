package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"
)

// runStraggler plays two halves of one history. Before the second, a builder becomes slow.
func runStraggler(ctx context.Context, b *benchmark) error {
	slow, err := b.farm.victim(ctx, "builder")
	if err != nil {
		return err
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	history := m.repo.History(2*b.builds, b.lag)
	sound, err := m.playDay(ctx, history[:b.builds])
	if err != nil {
		return err
	}
	if err := b.slowDown(ctx, slow); err != nil {
		return err
	}
	if err := b.gateSlow(ctx, slow.Name); err != nil {
		return err
	}
	probes, _, err := b.farm.executions(ctx)
	if err != nil {
		return err
	}
	b.disturbed = true // by backups
	slowed, err := m.playDay(ctx, history[b.builds:])
	if err != nil {
		return err
	}
	executions, _, err := b.farm.executions(ctx)
	if err != nil {
		return err
	}
	b.printf("  the slow builder started %d steps\n", executions[slow.Name]-probes[slow.Name])
	with, without := addedWaits(slowed).percentile(99), addedWaits(sound).percentile(99)
	b.printf("straggler: added p99 %.3f s ÷ %.3f s = %.2f\n", with, without, with/without)
	return nil
}

func runBatch(ctx context.Context, b *benchmark) (err error) {
	m, err := b.newBuiltMonorepo(ctx)
	if err != nil {
		return err
	}
	before, err := b.farm.observer.Status(ctx)
	if err != nil {
		return err
	}
	for range 3 { // so they ask for 150% of the slots
		id, failure := b.submitLongBatch(ctx, (b.farm.slots+1)/2)
		if failure != nil {
			return failure
		}
		defer func() {
			_, _, failure := b.farm.observer.Run(context.WithoutCancel(ctx), "cancel", id)
			err = errors.Join(err, failure)
		}()
	}
	filling, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	for status := before; status.Executions < before.Executions+b.farm.slots; {
		status, err = b.farm.observer.Status(filling)
		if err := errors.Join(err, sleep(filling, 200*time.Millisecond)); err != nil {
			return fmt.Errorf("waiting for the batch builds to fill the farm: %w", err)
		}
	}
	b.disturbed = true // by the steps that are stopped
	r, err := m.measure(ctx, b.arrivals(m.repo.Branches(b.builds)), b.checkouts)
	if err != nil {
		return err
	}
	if err := m.explain(ctx, r.jobs); err != nil {
		return err
	}
	b.printf("  %d batch steps started meanwhile, in place of those that were stopped\n", r.executions-r.needed)
	b.printf("batch: normal builds' added p99 %.3f s\n", addedWaits(r.jobs).percentile(99))
	return nil
}

// submitLongBatch submits a batch build of new steps that outlast the run, and returns its id.
func (b *benchmark) submitLongBatch(ctx context.Context, count int) (string, error) {
	l := b.newListing()
	all := listedStep{Inputs: map[string]string{}}
	steps := map[string]listedStep{"all": all}
	for i := range count {
		command := []string{"sh", "-c", "exec sleep 3000", l.checkout, strconv.Itoa(i)}
		steps[copyName(i)] = listedStep{Inputs: map[string]string{}, Run: command}
		all.Inputs[copyName(i)] = copyName(i) + "^out"
	}
	if err := errors.Join(os.Mkdir(l.checkout, 0o755), l.writeRecipe(steps, "all^out")); err != nil {
		return "", err
	}
	out, _, err := b.newClient().Run(ctx, "build", l.recipe(), "--priority", "batch", "--detach")
	if err != nil {
		return "", err
	}
	var build struct{ ID string }
	err = json.Unmarshal(out, &build)
	return build.ID, err
}
