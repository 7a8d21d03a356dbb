package scheduler

import (
	"testing"
	"time"
)

func TestOneSlowCacheNodeIsNoChokedLink(t *testing.T) {
	if isChoked([]time.Duration{time.Second, time.Millisecond}) || !isChoked([]time.Duration{time.Second, chokedRoundTrip}) {
		t.Error("a link is choked only if the trips to all cache nodes are long")
	}
}
