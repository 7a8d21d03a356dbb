package scheduler

import (
	"context"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/order"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An admitted order may act only in one term, whose book has let it in.
type admitted struct {
	term *term
	turn *order.Turn
}

type admittedKey struct{}

// takeOrder comes between every unary call and its handler. See package rpc/order.
func (s *scheduler) takeOrder(
	ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (response any, err error) {
	sent, described := order.CopyOf(ctx)
	if !described || !order.IsOrder(call.FullMethod) {
		return handle(ctx, request)
	}
	t, _ := s.standing()
	if t == nil {
		return nil, errNotLeading
	}
	caller := rpc.Caller(ctx).Name
	turn, err := t.orders.Admit(caller, sent, order.SubjectOf(request, caller))
	if err != nil {
		return nil, err
	}
	defer turn.End()
	if _, err := receive(ctx, turn.Come()); err != nil {
		return nil, err
	}
	if response, err = handle(context.WithValue(ctx, admittedKey{}, admitted{t, turn}), request); err != nil && ctx.Err() != nil {
		t.outwaitProposals()
	}
	return response, err
}

// outwaitProposals returns once what a handler left on its way when it was cancelled is applied, or the term has ended.
func (t *term) outwaitProposals() {
	if do(t.ctx, t, t.flush) == nil {
		_ = t.apply(t.ctx, &wire.Fact{}) // it fails only with the term
	}
}

// mayActIn reports whether a call may act in a term.
func mayActIn(ctx context.Context, t *term) bool {
	a, isOrder := ctx.Value(admittedKey{}).(admitted)
	return !isOrder || a.term == t
}

// endTurn lets the next order about the same subject go ahead, once a call has changed all that it will.
func endTurn(ctx context.Context) {
	if a, isOrder := ctx.Value(admittedKey{}).(admitted); isOrder {
		a.turn.End()
	}
}
