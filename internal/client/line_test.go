package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A crowdedScheduler answers after a long line. Its list then halts, unless it ends.
type crowdedScheduler struct{ haltingScheduler }

func waitInLine(ctx context.Context) {
	rpc.AnnounceLine(ctx)
	time.Sleep(5 * Patience)
}

func (crowdedScheduler) Submit(ctx context.Context, _ *wire.SubmitRequest) (*wire.SubmitResponse, error) {
	waitInLine(ctx)
	return new(wire.SubmitResponse), nil
}

func (s crowdedScheduler) Steps(name *wire.BuildName, stream grpc.ServerStreamingServer[wire.StepsBatch]) error {
	waitInLine(stream.Context())
	return s.haltingScheduler.Steps(name, stream)
}

func TestACallThatWaitsItsTurnIsNotGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := unary(t.Context(), dialSlowly(t, crowdedScheduler{}).Submit, &wire.SubmitRequest{}); err != nil {
			t.Errorf("a question: %v", err)
		}
		for ends, want := range map[bool]error{true: nil, false: ErrStalled} {
			scheduler := dialSlowly(t, crowdedScheduler{haltingScheduler{names: []string{"a"}, ends: ends}})
			batches := 0
			err := drain(t.Context(), scheduler.Steps, &wire.BuildName{}, func(*wire.StepsBatch) error { batches++; return nil })
			if !errors.Is(err, want) || batches != 1 {
				t.Errorf("a list gave %d batches and %v, want one and %v", batches, err, want)
			}
		}
	})
}
