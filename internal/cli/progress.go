package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/client"
)

// progressInterval is well below the silence after which CI systems end a job.
const progressInterval = time.Minute

func describeProgress(p client.Progress) string {
	return fmt.Sprintf("%d of %d done (%d cached), %d running, %d waiting", p.Done(), p.Total, p.Cached, p.Running,
		p.Waiting())
}

// A progressSource is a client.Client.
type progressSource interface {
	Wait(ctx context.Context, id string, progress func(client.Progress)) (*client.Result, error)
}

// noteProgress prints a line at each interval, where no line can be redrawn. It asks only then, so a short build costs
// the schedulers nothing.
func (c *console) noteProgress(
	ctx context.Context, farm progressSource, id string, interval time.Duration,
) (stop func()) {
	if c.terminal != nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var noting sync.WaitGroup
	noting.Go(func() {
		began, ticker := time.Now(), time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			state := "the cluster has not said how far it is"
			asking, answered := context.WithTimeout(ctx, interval/2)
			result, _ := farm.Wait(asking, id, func(p client.Progress) { state = describeProgress(p); answered() })
			if answered(); result == nil && ctx.Err() == nil {
				c.notef("Build %s after %v: %s.", id, time.Since(began).Round(time.Second), state)
			}
		}
	})
	return func() { cancel(); noting.Wait() }
}
