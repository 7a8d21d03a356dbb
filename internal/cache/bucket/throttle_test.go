package bucket

import (
	"context"
	mathrand "math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

func TestABucketThatAsksForLessIsNotSentMore(t *testing.T) {
	const objects = 3000
	var admitted atomic.Int64
	for name, c := range map[string]struct {
		refuses func(elapsed time.Duration) bool
		most    int64
	}{
		"a share":   {func(time.Duration) bool { return mathrand.Float64() < 0.15 }, objects * 5 / 4},
		"a half":    {func(time.Duration) bool { return mathrand.Float64() < 0.5 }, objects * 9 / 4},
		"an outage": {func(elapsed time.Duration) bool { return elapsed < 30*time.Second }, objects * 5 / 4},
		"100 a second": {func(elapsed time.Duration) bool {
			before := admitted.Load()
			return before > int64(elapsed/(10*time.Millisecond)) || !admitted.CompareAndSwap(before, before+1)
		}, objects * 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle, start := newThrottle(), time.Now()
			var requests atomic.Int64
			var batches errgroup.Group
			for range 8 {
				batches.Go(func() error {
					return each(t.Context(), objects/8, func(ctx context.Context, _ int) error {
						return throttle.do(ctx, func() error {
							requests.Add(1)
							if time.Sleep(5 * time.Millisecond); c.refuses(time.Since(start)) {
								return minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
							}
							return nil
						})
					})
				})
			}
			check(t, batches.Wait())
			if t.Logf("%s: %d requests in %v", name, requests.Load(), time.Since(start)); requests.Load() > c.most {
				t.Errorf("%s: %d would do", name, c.most)
			}
		})
	}
}
