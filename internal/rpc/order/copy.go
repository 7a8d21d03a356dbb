package order

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/wire"
)

const header = "quarry-order-bin"

// A Stamp is a moment at a leader. Whatever has one was sent after that.
type Stamp struct {
	Term   uint64
	Orders uint64 // how many copies the leader had let in
}

func stampOf(standing *wire.Standing) Stamp { return Stamp{standing.GetTerm(), standing.GetOrders()} }

func (s Stamp) before(other Stamp) bool {
	return s.Term < other.Term || s.Term == other.Term && s.Orders < other.Orders
}

// A Copy is one sending of an order.
type Copy struct {
	Command uint64 // random
	Number  uint64 // from 1
	Stamp
}

func (c Copy) attach(ctx context.Context) context.Context {
	data, _ := binary.Append(nil, binary.BigEndian, c) // it has a fixed size
	return metadata.AppendToOutgoingContext(ctx, header, string(data))
}

// CopyOf returns the copy that a handler is serving, if its caller has described one.
func CopyOf(ctx context.Context) (c Copy, described bool) {
	values := metadata.ValueFromIncomingContext(ctx, header)
	if len(values) == 0 {
		return c, false
	}
	_, err := binary.Decode([]byte(values[0]), binary.BigEndian, &c)
	return c, err == nil
}

func refusal(now Stamp) error {
	refused := status.New(codes.Unavailable, "the leader has changed, or other commands about the same thing came first")
	refused, _ = refused.WithDetails(&wire.Standing{Term: now.Term, Orders: now.Orders}) // numbers always encode
	return refused.Err()
}

// standingIn returns that of a refusal, or nil for any other outcome.
func standingIn(err error) *wire.Standing {
	for _, detail := range status.Convert(err).Details() {
		if standing, is := detail.(*wire.Standing); is {
			return standing
		}
	}
	return nil
}
