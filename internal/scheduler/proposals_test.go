package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// Facts that are proposed together are applied together, so the state never shows most of them.
func TestAnOrderEndsThoughALaterOneHasReplacedItsValue(t *testing.T) {
	t.Parallel()
	schedulers := foundLedger(t, new(atomic.Bool))
	eventually(t, "a term that lasts", func() bool {
		return slices.ContainsFunc(schedulers, func(s *bareScheduler) bool {
			present := s.current.Load()
			if present == nil {
				return false
			}
			ctx, cancel := context.WithTimeout(present.ctx, time.Minute)
			defer cancel()
			var orders errgroup.Group
			for i := range 64 {
				orders.Go(func() error { return present.setDashboard(ctx, fmt.Sprintf("https://example.com/%d/", i)) })
			}
			err := orders.Wait()
			if errors.Is(err, context.DeadlineExceeded) {
				t.Fatal("an order still waits for its fact")
			}
			return err == nil
		})
	})
}
