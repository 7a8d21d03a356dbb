package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

const soakSamples = 30

// soak is load without faults on a new cluster, and a table of what its nodes hold meanwhile.
func (s settings) soak(ctx context.Context) (*audit.Verdict, error) {
	s.loopback = true
	return s.local(ctx, func(cluster *faults.Cluster) proof {
		return func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
			// What is bounded by size must reach its bound early, or it would seem to grow.
			if err := errors.Join(
				cluster.Reconfigure("builder", "cache_bytes", s.builderCache), cluster.Reconfigure("scheduler", "memory_bytes", s.schedulerMemory),
			); err != nil {
				return nil, err
			}
			group, running := errgroup.WithContext(ctx)
			over, l := make(chan struct{}), s.newLoad(client, client.Site)
			group.Go(func() error { return l.until(running, over) })
			group.Go(func() error {
				defer close(over)
				return s.sample(running, cluster, l)
			})
			if err := group.Wait(); err != nil {
				return nil, err
			}
			return s.check(ctx, client)
		}
	})
}

func (s settings) sample(ctx context.Context, cluster *faults.Cluster, l *load) error {
	const megabyte = 1e6
	fmt.Printf("MB on disk / MB resident, with a retention of %s\n%8s %7s", s.clocks.Retention, "time", "builds")
	for _, node := range cluster.Nodes {
		fmt.Printf(" %12s", node.Name)
	}
	fmt.Println()
	began, ticks := time.Now(), time.Tick(s.duration/soakSamples)
	for range soakSamples {
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
		line := fmt.Sprintf("%8s %7d", time.Since(began).Round(time.Second), l.scenarios.Load())
		for _, node := range cluster.Nodes {
			resident, err := node.Resident()
			if err != nil {
				return err
			}
			line += fmt.Sprintf(" %12s", fmt.Sprintf("%.1f/%.0f", float64(node.Stored())/megabyte, float64(resident)/megabyte))
		}
		fmt.Println(line)
	}
	return nil
}
