package bucket

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

const (
	minWindow = 2
	maxWindow = 256
	// A refusal narrows the window twice as much as any other answer widens it. So under
	// a limit on the rate, it settles where a third of the requests are refused.
	widening  = 1 + 1.0/32
	narrowing = widening * widening

	// The pause after a refusal is half as long as the bucket has refused all, within these bounds.
	minPause = 40 * time.Millisecond
	maxPause = 2 * time.Second
)

// The library sleeps after its last attempt too, and has no setting of a client for that.
func init() { minio.DefaultRetryUnit = 0 }

// A throttle bounds the requests on their way to the bucket, and lowers that bound while the bucket refuses them.
type throttle struct {
	slots *semaphore.Weighted

	mu       sync.Mutex
	window   float64   // the slots that should be in use at most
	withheld int64     // the slots that are kept from use, on the way to that
	refusing time.Time // since when the bucket has refused all, or zero
}

func newThrottle() *throttle {
	return &throttle{slots: semaphore.NewWeighted(maxWindow), window: maxWindow}
}

// do makes one request, and repeats only that while the bucket refuses it. The pause keeps its slot, or another request would fill it.
func (t *throttle) do(ctx context.Context, request func() error) error {
	for {
		if err := t.slots.Acquire(ctx, 1); err != nil {
			return err
		}
		again, err := t.attempt(ctx, request)
		if t.release(); !again {
			return err
		}
	}
}

// doFirst is do without the wait for a slot.
func (t *throttle) doFirst(ctx context.Context, request func() error) error {
	for {
		if again, err := t.attempt(ctx, request); !again {
			return err
		}
	}
}

func (t *throttle) attempt(ctx context.Context, request func() error) (again bool, err error) {
	if err = request(); err != nil && minio.ToErrorResponse(err).StatusCode == 0 && ctx.Err() == nil {
		err = request() // perhaps the bucket had closed an idle connection
	}
	pause := t.note(isRefusal(err))
	if pause == 0 {
		storage.ProgressOf(ctx).Note()
		return false, err
	}
	storage.ProgressOf(ctx).NoteRefusal()
	select {
	case <-time.After(pause):
		return true, err
	case <-ctx.Done():
		return false, err
	}
}

// note takes an answer, and returns the pause before the next attempt, or 0.
func (t *throttle) note(refused bool) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !refused {
		t.window, t.refusing = min(t.window*widening, maxWindow), time.Time{}
		return 0
	}
	if t.refusing.IsZero() {
		t.refusing = time.Now()
	}
	t.window = max(t.window/narrowing, minWindow)
	pause := min(max(time.Since(t.refusing)/2, minPause), maxPause)
	return pause/2 + rand.N(pause/2)
}

// forgive takes back refusals that were no sign of overload.
func (t *throttle) forgive(refusals int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.window = min(t.window*math.Pow(narrowing, float64(refusals)), maxWindow)
}

// release gives back a slot, and as many of the withheld ones as the window allows.
func (t *throttle) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.withheld++
	if spare := t.withheld - (maxWindow - int64(t.window)); spare > 0 {
		t.withheld -= spare
		t.slots.Release(spare)
	}
}

// isRefusal has the answers that the library would repeat, whose lists it does not export.
// It leaves out ExpiredToken, since the same keys would be sent again.
func isRefusal(err error) bool {
	const nginxGaveUp, cloudflareGaveUp = 499, 520
	answer := minio.ToErrorResponse(err)
	return slices.Contains([]int{
		http.StatusRequestTimeout, http.StatusTooManyRequests, nginxGaveUp, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout, cloudflareGaveUp,
	}, answer.StatusCode) || answer.StatusCode != 0 && slices.Contains([]string{ // with no status, it is the library's own
		"RequestError", "RequestTimeout", "Throttling", "ThrottlingException", "RequestLimitExceeded",
		"RequestThrottled", "InternalError", "SlowDown", "SlowDownWrite", "SlowDownRead",
	}, answer.Code)
}
