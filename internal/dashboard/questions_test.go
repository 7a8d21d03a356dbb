package dashboard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestManyTabsAskOnce(t *testing.T) {
	var asked atomic.Int64
	double := share(time.Hour, func(time.Duration) time.Duration { return time.Hour }, func(_ context.Context, n int) (int, error) {
		asked.Add(1)
		return 2 * n, nil
	})
	var tabs sync.WaitGroup
	for tab := range 100 {
		tabs.Go(func() {
			if got, err := double(tab % 2); got != tab%2*2 || err != nil {
				t.Errorf("tab %d got %d, %v", tab, got, err)
			}
		})
	}
	if tabs.Wait(); asked.Load() != 2 {
		t.Errorf("two questions were asked %d times", asked.Load())
	}
}

func TestSilenceIsAnError(t *testing.T) {
	silent := share(time.Millisecond, long, func(ctx context.Context, _ int) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	})
	if _, err := silent(0); !errors.Is(err, errNoAnswer) {
		t.Errorf("got %v", err)
	}
}
