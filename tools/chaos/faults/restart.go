package faults

import (
	"context"
	"errors"
	"math/rand/v2"
)

// RestartSchedulers kills them all, and returns once they are back. That is no reason to run a step again.
func (s Schedule) RestartSchedulers(ctx context.Context, rng *rand.Rand) error {
	b := newBounds(ctx, s.Cluster, s.Client)
	if err := b.settle(); err != nil {
		return err
	}
	return b.strike(rng).record("restart", scheduler, func(s *strike) (err error) {
		nodes := s.nodes(rng, scheduler)
		for _, n := range nodes {
			n.kill()
		}
		for _, n := range nodes {
			s.hold(0, 1000)
			err = errors.Join(err, n.start())
		}
		return errors.Join(err, s.settle())
	})
}
