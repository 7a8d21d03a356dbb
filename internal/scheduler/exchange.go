package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// This file holds what all streams to a cell's host need: a connection, and a way to notice that it is silent.

// colleagues are the connections to the other schedulers that cells' streams share.
type colleagues struct {
	credential trust.Credential
	roster     *cluster.Roster

	mu    sync.Mutex
	conns map[[2]string]*grpc.ClientConn // by name and address
}

// dial also closes the connections to members that have gone.
func (c *colleagues) dial(name string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	members := c.roster.Members()
	for key, conn := range c.conns {
		if member := members.Find(trust.RoleScheduler, key[0]); member == nil || member.Address != key[1] {
			go conn.Close() // gRPC waits seconds to take leave of a paused node
			delete(c.conns, key)
		}
	}
	member := members.Find(trust.RoleScheduler, name)
	if member == nil {
		return nil, fmt.Errorf("%s is not among the schedulers", name)
	}
	key := [2]string{name, member.Address}
	if c.conns[key] == nil {
		conn, err := rpc.Dial(c.credential, *member, trust.RoleScheduler)
		if err != nil {
			return nil, err
		}
		c.conns[key] = conn
	}
	return c.conns[key], nil
}

func (c *colleagues) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		go conn.Close()
	}
}

// A stream ends after six missed heartbeats. The leader judges a cell sooner, by its reports.
const exchangeHeartbeat, exchangeSilence = 500 * time.Millisecond, 3 * time.Second

type pieceStream interface {
	Send(piece *wire.Piece) error
	Recv() (*wire.Piece, error)
}

// An unencodable is an item that has met a wire.ErrContent.
type unencodable[T any] struct {
	item T
	err  error
}

// exchange sends what comes into outbox, and passes on what arrives, until the stream fails or is silent, or ctx ends.
// The caller must then end the stream, since neither Recv nor Send heeds ctx. The result is nil, unless an item is why
// the stream has failed.
func exchange[Out any, Encoded proto.Message, In any, Pointer interface {
	*In
	proto.Message
}](
	ctx context.Context, stream pieceStream, outbox *mailbox[Out], encode func(Out) Encoded, hear func(Pointer),
) *unencodable[Out] {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(exchangeSilence, hangUp)
	defer silence.Stop()
	var refused atomic.Pointer[unencodable[Out]]
	go func() {
		defer hangUp()
		var err error
		for due := beat.After(exchangeHeartbeat); err == nil; {
			select {
			case <-ctx.Done():
				return
			case <-due:
				due, err = beat.After(exchangeHeartbeat), stream.Send(&wire.Piece{Last: true})
			case <-outbox.ready:
				for items := outbox.take(); len(items) > 0 && err == nil; items = items[1:] {
					if err = wire.SendInPieces(stream, encode(items[0])); errors.Is(err, wire.ErrContent) {
						refused.Store(&unencodable[Out]{items[0], err})
					}
				}
			}
		}
	}()
	go func() {
		defer hangUp()
		alive := func() { silence.Reset(exchangeSilence) }
		for {
			arrived := Pointer(new(In))
			if wire.ReceivePieces(stream, arrived, alive) != nil {
				return
			}
			alive()
			hear(arrived) // a heartbeat is an empty message, which changes nothing
		}
	}()
	<-ctx.Done()
	return refused.Load()
}
