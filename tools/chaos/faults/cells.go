package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// division is the kind of fault that changes the number of cells. That moves builders and commands between them.
const division = "divide"

// someCells includes numbers above that of the builders, which leave cells with none.
func (b *bounds) someCells(rng *rand.Rand) int { return 1 + rng.IntN(len(b.nodes(rng, builder))+2) }

// newest is the operator's client, in the latest release that there is.
func (b *bounds) newest() record.Client {
	client := b.client
	client.Program = cmp.Or(b.cluster.next, client.Program)
	return client
}

// redivide changes the number of cells again and again during a storm. The operator gives up on a change that takes
// long, which may still happen later.
func (s *strike) redivide(end time.Time) error {
	for s.hold(0, 3000); time.Now().Before(end); s.hold(200, 5000) {
		cells := fmt.Sprint(s.someCells(s.rng))
		s.note(cells)
		brief, cancel := context.WithDeadline(s.ctx, end)
		_, err := s.newest().Administer(brief, "cells", cells)
		if cancel(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
	return nil
}

// divideUnderLoad divides a whole cluster several times, while long steps run on most of its slots.
func (s *strike) divideUnderLoad() error {
	err := s.offer(workload.Long, s.cluster.slots*2/3)
	for round := 0; round < 3 && err == nil; round++ {
		s.hold(200, 2000)
		err = s.divide(s.someCells(s.rng))
	}
	return err
}

// divide demands that the builders are then in as many of those cells as they can fill. A cluster that is being
// upgraded may refuse.
func (s *strike) divide(cells int) error {
	s.note(fmt.Sprint(cells))
	e, err := s.newest().Administer(s.ctx, "cells", fmt.Sprint(cells))
	if err != nil || s.cluster.upgrading() {
		return err
	}
	for began := time.Now(); e.Exit == 0 && time.Since(began) < s.client.Patience; time.Sleep(200 * time.Millisecond) {
		if e, err = s.newest().Ask(s.ctx, record.OpStatus, ""); err != nil {
			return err
		}
		if fillsCells(record.Answer[record.Status](e), names(s.nodes(s.rng, builder)), cells) {
			return nil
		}
	}
	s.problem(record.Scheduling, "the farm is not divided into %d cells: %s%s", cells, e.Stdout, e.Stderr)
	return nil
}

func fillsCells(status record.Status, builders []string, cells int) bool {
	var used []int
	for _, name := range builders {
		used = append(used, status.Node(name).Cell)
	}
	slices.Sort(used)
	return used[0] >= 1 && used[len(used)-1] <= cells && len(slices.Compact(used)) == min(cells, len(builders))
}

// Unsettle changes the number of cells, or kills one scheduler and starts it again, until stop is closed. Neither is a
// reason to run a step again.
func (s Schedule) Unsettle(ctx context.Context, rng *rand.Rand, stop <-chan struct{}) error {
	b := newBounds(ctx, s.Cluster, s.Client)
	for round := 0; ; round++ {
		if err := b.settle(); err != nil {
			return err
		}
		st, kind, act := b.strike(rng), division, func(s *strike) error { return s.divide(s.someCells(s.rng)) }
		if round%3 == 2 {
			st.victim, kind, act = b.take(rng, scheduler, false), "kill", nodeFaults["kill"].act
		}
		if err := st.record(kind, scheduler, act); err != nil {
			return err
		}
		b.release(st.victim)
		select {
		case <-stop:
			return b.settle()
		default:
		}
	}
}
