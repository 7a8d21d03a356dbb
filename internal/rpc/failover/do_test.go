package failover

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCallOnADroppedWayIsRepeated(t *testing.T) {
	over, end := context.WithCancel(t.Context())
	defer end()
	r, calls := &reign{way: &contact{}, over: over}, 0
	repeat, _ := r.serve(t.Context(), 0, func() bool { return false }, func(context.Context, *grpc.ClientConn) error {
		if r.way.retired.Store(true); calls > 0 {
			end() // only now does the reign's end arrive
		}
		calls++
		return status.Error(codes.Canceled, "grpc: the client connection is closing")
	})
	if !repeat {
		t.Fatal("the call failed, though another way to the leader was about to be chosen")
	}
}

func TestOnlyAMuchQuickerDetourAvoidsTheQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		direct, detour time.Duration
		want           bool
	}{{900 * ms, ms, true}, {7000 * ms, 2000 * ms, false}, {40 * ms, ms / 10, false}, {900 * ms, 0, false}} {
		if avoidsQueue(c.direct, c.detour) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
