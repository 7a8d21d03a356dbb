package failover

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file keeps a builder attached to its cell, which the leader names and any scheduler may host.

const (
	// seatPatience is how long a leader has to name the cell. It is as long as a builder bears its cell's silence.
	seatPatience = 3 * time.Second
	// directPatience is how long a host has to answer, before it is also called through the leader.
	directPatience = time.Second
)

var (
	errNoSeat = status.Error(codes.Unavailable, "the leader does not say where the builder's cell is")
	errNoHost = status.Error(codes.Unavailable, "the scheduler of the builder's cell does not answer")
)

// A Conversation holds one stream to a cell. It is done with the builder's state when it returns.
type Conversation func(context.Context, *grpc.ClientConn) error

// A visit is a conversation with a cell that can outlast the leader.
type visit struct {
	seat   *wire.BuilderSeat
	end    context.CancelFunc
	ended  chan struct{}
	err    error
	path   atomic.Pointer[rpc.Path] // nil behind a relay
	narrow atomic.Bool
}

func (v *visit) leave() {
	if v != nil {
		v.end()
		<-v.ended
	}
}

// Attend is Do for a builder. It runs one conversation after another with the builder's cell, until one fails in a way
// that Do would not repeat. One with a cell on another scheduler than the leader goes on through changes of leader.
func (l *Link) Attend(ctx context.Context, state func() *wire.BuilderState, converse Conversation) error {
	var current *visit
	defer func() { current.leave() }()
	return l.Do(ctx, 0, func(reign context.Context, leader *grpc.ClientConn) error {
		seat, lasts, err := l.askForSeat(reign, leader, state())
		if err != nil {
			return err
		}
		if current != nil && !proto.Equal(current.seat, seat) {
			current.leave()
			current = nil
		}
		if seat.GetWithLeader() {
			return echoAsUnavailable(lasts, converse(naming(lasts, seat), leader))
		}
		if current == nil {
			current = l.beginVisit(ctx, seat, leader, converse)
		}
		select {
		case <-lasts.Done():
			return errNoSeat
		case <-current.ended:
			err, current = current.err, nil
			return err
		}
	})
}

// echoAsUnavailable has Do try again at once if a call has failed because ctx was cancelled.
func echoAsUnavailable(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errNoSeat
	}
	return err
}

func naming(ctx context.Context, seat *wire.BuilderSeat) context.Context {
	return metadata.AppendToOutgoingContext(ctx, wire.EpochKey, seat.GetEpoch())
}

// askForSeat also returns a context that ends when the leader no longer vouches for the seat. ctx must end.
func (l *Link) askForSeat(
	ctx context.Context, leader *grpc.ClientConn, state *wire.BuilderState,
) (seat *wire.BuilderSeat, lasts context.Context, err error) {
	lasts, end := context.WithCancel(ctx)
	patience := seatPatience
	if l.leaderIsNarrow() {
		patience = rpc.NarrowSilence
	}
	defer time.AfterFunc(patience, end).Stop()
	stream, err := wire.NewDispatchClient(leader).Seat(lasts, &wire.SeatRequest{State: state})
	if err == nil {
		seat, err = stream.Recv()
	}
	if err != nil {
		defer end()
		return nil, nil, echoAsUnavailable(lasts, err)
	}
	go func() {
		defer end()
		_, _ = stream.Recv() // whatever ends the stream, the leader is asked again
	}()
	return seat, lasts, nil
}

func (l *Link) beginVisit(
	ctx context.Context, seat *wire.BuilderSeat, leader *grpc.ClientConn, converse Conversation,
) *visit {
	ctx, end := context.WithCancel(ctx)
	v := &visit{seat: seat, end: end, ended: make(chan struct{})}
	go func() {
		defer close(v.ended)
		defer end()
		conn, err := l.reachHost(ctx, v, leader)
		if v.err = err; err == nil {
			l.visit.Store(v)
			defer l.visit.Store(nil)
			v.err = converse(naming(ctx, seat), conn)
		}
	}()
	return v
}

// reachHost returns a connection that lasts until ctx ends: a direct one, or else one through the leader.
// It still waits for the first while it tries the second, since a host that is only busy is slower still by a relay.
func (l *Link) reachHost(ctx context.Context, v *visit, leader *grpc.ClientConn) (*grpc.ClientConn, error) {
	path := l.pathTo(ctx, v.seat.GetHost())
	var direct, relayed hail
	if path != nil {
		direct = v.hail(ctx, path.ClientConn, false, directPatience+seatPatience)
	}
	var tunnel *grpc.ClientConn
	for due := time.After(directPatience); direct.answered != nil || relayed.answered != nil || tunnel == nil; {
		if tunnel == nil && (direct.answered == nil || due == nil) {
			var err error
			if tunnel, err = rpc.DialThrough(l.credential, v.seat.GetHost(), leader); err != nil {
				return nil, err
			}
			context.AfterFunc(ctx, func() { _ = tunnel.Close() })
			relayed = v.hail(ctx, tunnel, true, seatPatience)
		}
		select {
		case <-due:
			due = nil
		case answered := <-direct.answered:
			if direct.answered = nil; answered {
				if tunnel != nil {
					go tunnel.Close() // gRPC waits seconds to take leave of a paused node
				}
				v.path.Store(path)
				return path.ClientConn, nil
			}
		case answered := <-relayed.answered:
			if relayed.answered = nil; answered {
				if direct.end != nil {
					direct.end()
				}
				return tunnel, nil
			}
		}
	}
	return nil, errNoHost
}

// pathTo returns nil for a scheduler that it has yet to hear of. One without a vote is dialled until ctx ends.
func (l *Link) pathTo(ctx context.Context, name string) *rpc.Path {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.contacts {
		if c.name == name {
			return c.path
		}
	}
	member := l.roster.Members().Find(trust.RoleScheduler, name)
	if member == nil {
		return nil
	}
	path, err := rpc.DialPath(l.credential, *member, trust.RoleScheduler)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = path.Close() })
	return path
}

// A hail is a call to the host by one way.
type hail struct {
	answered chan bool // gets whether the host has, in time
	end      context.CancelFunc
}

// hail makes a call that, once answered, stays open until ctx ends, as one does at every voter. So the host can tell a
// builder that has hung up from one that has died.
func (v *visit) hail(ctx context.Context, conn *grpc.ClientConn, relayed bool, patience time.Duration) hail {
	ctx, end := context.WithCancel(ctx)
	h, timer := hail{make(chan bool, 1), end}, time.AfterFunc(patience, end)
	go func() {
		defer end()
		stream, err := wire.NewSchedulerClient(conn).WatchLeader(ctx, &wire.WatchLeaderRequest{Relayed: relayed})
		hear := func() bool {
			standing, err := stream.Recv()
			if err == nil {
				v.narrow.Store(standing.GetNarrow())
			}
			return err == nil
		}
		answered := err == nil && hear()
		answered = timer.Stop() && answered
		for h.answered <- answered; answered && hear(); {
		}
	}()
	return h
}
