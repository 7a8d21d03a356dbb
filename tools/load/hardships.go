package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

const (
	termGrace = 25 * time.Second // a builder's default
	notice    = 30 * time.Second
)

// hardships are the faults of a Hard Day. It causes them in a cluster that it started. In another, whoever controls the
// machines causes them at the times that it prints, and it checks afterwards that they came.
type hardships struct {
	*benchmark
	before         runner.Status
	takeAt, zoneAt time.Duration // after the start of the round

	zone                string // the leader's at first, and the one to be lost
	taken, replacements []localNode
}

func (b *benchmark) planHardships(ctx context.Context) (*hardships, error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	status, err := b.farm.observer.Status(ctx)
	if err != nil {
		return nil, err
	}
	h, zones := &hardships{benchmark: b, before: status}, map[string]bool{}
	for _, node := range status.Nodes {
		if zones[node.Zone] = true; node.Name == status.Leader {
			h.zone = node.Zone
		}
	}
	if len(zones) != 3 || b.farm.builders < 5 {
		return nil, errors.New("a hard day needs three zones and at least five builders")
	}
	for !status.BearsZoneLoss { // as in a new cluster's first seconds
		status, err = b.farm.observer.Status(ctx)
		if err := errors.Join(err, sleep(ctx, 200*time.Millisecond)); err != nil {
			return nil, fmt.Errorf("waiting until the cluster bears the loss of a zone: %w", err)
		}
	}
	return h, nil
}

// prepare sets the times of the faults in arrivals of some length, chooses their victims, and spoils two builders.
func (h *hardships) prepare(ctx context.Context, length time.Duration, peaks []time.Duration) error {
	h.takeAt = length / 4
	h.zoneAt = max(h.takeAt, min(length, slices.MinFunc(peaks, func(a, b time.Duration) int {
		return cmp.Compare((a - length*2/3).Abs(), (b - length*2/3).Abs())
	})))
	h.printf("builds arrive for %.1f s; a fifth of the builders go at %.1f s, and a zone at %.1f s\n",
		length.Seconds(), h.takeAt.Seconds(), h.zoneAt.Seconds())
	if h.farm.startedIn == 0 {
		if err := h.awaitSignal(ctx, "start a slow builder and a failing one, and send"); err != nil || h.member > 0 {
			return err
		}
		return h.gateFailing(ctx)
	}
	var slow, failing *localNode
	for i, node := range h.farm.nodes {
		switch {
		case node.Role != "builder" || node.Zone == h.zone: // so that the spoiled and the cold ones stay to the end
		case slow == nil:
			slow = &h.farm.nodes[i]
		case failing == nil:
			failing = &h.farm.nodes[i]
		case len(h.taken) < h.farm.builders/5:
			replacement, err := h.prepareReplacement(ctx, node)
			if err != nil {
				return err
			}
			h.taken, h.replacements = append(h.taken, node), append(h.replacements, replacement)
		}
	}
	if err := h.slowDown(ctx, slow); err != nil {
		return err
	}
	if err := h.makeFailing(ctx, failing); err != nil {
		return err
	}
	return errors.Join(h.gateSlow(ctx, slow.Name), h.gateFailing(ctx))
}

// losses are the times at which running steps are lost.
func (h *hardships) losses() []time.Duration {
	return slices.Sorted(slices.Values([]time.Duration{h.takeAt, h.takeAt + termGrace, h.zoneAt}))
}

// strike causes the faults in a round that began at start.
func (h *hardships) strike(ctx context.Context, start time.Time) error {
	if h.farm.startedIn == 0 {
		return nil
	}
	if err := sleep(ctx, h.takeAt-time.Since(start)); err != nil {
		return err
	}
	for i, node := range h.taken {
		if i%2 == 0 {
			node.signal(syscall.SIGKILL)
		} else {
			node.signal(syscall.SIGTERM)
			time.AfterFunc(notice, func() { node.signal(syscall.SIGKILL) })
		}
	}
	for _, node := range h.replacements {
		if err := h.farm.start(&node); err != nil {
			return err
		}
		h.farm.nodes = append(h.farm.nodes, node)
	}
	if err := sleep(ctx, h.zoneAt-time.Since(start)); err != nil {
		return err
	}
	lost := slices.DeleteFunc(slices.Clone(h.farm.nodes), func(node localNode) bool {
		return node.Zone != h.zone || !node.runs()
	})
	for _, node := range lost {
		node.signal(syscall.SIGKILL)
	}
	for _, node := range lost {
		if err := errors.Join(node.awaitEnd(ctx), os.RemoveAll(node.Dir)); err != nil {
			return err
		}
	}
	return nil
}

// gate checks that a zone is gone, and that new builders serve in the others. It gives those a minute to start.
func (h *hardships) gate(ctx context.Context) error {
	known := map[string]bool{}
	for _, node := range h.before.Nodes {
		known[node.Name] = true
	}
	for began := time.Now(); ; {
		status, err := h.farm.observer.Status(ctx)
		if err != nil {
			return err
		}
		zones, slots, newcomers := map[string]bool{}, 0, 0
		for _, node := range status.Nodes {
			if !node.Up {
				continue
			}
			if zones[node.Zone], slots = true, slots+node.Slots; !known[node.Name] {
				newcomers++
			}
		}
		state := fmt.Sprintf("%d zones are left, with %d slots and %d new builders", len(zones), slots, newcomers)
		if len(zones) == 2 && newcomers > 0 {
			h.printf("  %s\n", state)
			return nil
		}
		if time.Since(began) > time.Minute || sleep(ctx, time.Second) != nil {
			return errors.New("gate missed: the faults did not all come: " + state)
		}
	}
}
