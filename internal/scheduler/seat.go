package scheduler

import (
	"context"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file tells builders where their cells are.

// A seat is a builder's cell, and the context with which that epoch ends for the leader.
type seat struct {
	leader.Appointment
	lasts context.Context
}

func (t *term) seat(ctx context.Context, state *wire.BuilderState) (seat, error) {
	return await(ctx, t, func(reply func(seat)) {
		t.leader.Seat(rpc.Caller(ctx).Name, state, func(a leader.Appointment) { reply(seat{a, t.epochs[a.Epoch]}) })
	})
}

// Seat implements wire.DispatchServer.
func (s *scheduler) Seat(request *wire.SeatRequest, stream wire.Dispatch_SeatServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		given, err := t.seat(ctx, request.GetState())
		if err != nil {
			return err
		}
		err = stream.Send(&wire.BuilderSeat{Host: given.Host, Epoch: given.Epoch.String(), WithLeader: !given.Lasting})
		if err == nil {
			_, err = receive(ctx, given.lasts.Done())
		}
		if err == nil {
			err = errEpochEnded
		}
		return err
	})
}

// oldBuilderStay is for how long a cell stays with the leader once a builder of 0.9 has come to it: for the
// rest of the term.
const oldBuilderStay = 365 * 24 * time.Hour

// cellOfBuilder returns the cell that a call of Work names. A builder of 0.9 names none, and speaks only to the leader.
func (s *scheduler) cellOfBuilder(ctx context.Context, state *wire.BuilderState) (c *cellHost, err error) {
	if named := metadata.ValueFromIncomingContext(ctx, wire.EpochKey); len(named) == 1 {
		c = s.cells.await(ctx, func(c *cellHost) bool { return c.name.epoch.String() == named[0] })
	} else {
		err = s.lead(ctx, func(ctx context.Context, t *term) error {
			given, err := t.seat(ctx, state)
			if err == nil {
				t.post(func() { t.leader.Recall(given.Epoch, oldBuilderStay) })
				c = s.cells.find(given.Epoch)
			}
			return err
		})
	}
	if c == nil && err == nil {
		err = errEpochEnded
	}
	return c, err
}
