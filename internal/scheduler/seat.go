package scheduler

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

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

// cellOfBuilder returns the cell that a call of Work names.
func (s *scheduler) cellOfBuilder(ctx context.Context) (*cellHost, error) {
	named := metadata.ValueFromIncomingContext(ctx, wire.EpochKey)
	if len(named) != 1 {
		return nil, status.Error(codes.InvalidArgument, "the builder names no cell: it must ask for a seat first")
	}
	if c := s.cells.await(ctx, func(c *cellHost) bool { return c.name.epoch.String() == named[0] }); c != nil {
		return c, nil
	}
	return nil, errEpochEnded
}
