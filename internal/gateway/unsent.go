package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
)

// What has been handed to gRPC cannot be taken back if its client stalls. So a call that answers with the bytes of
// blobs first waits for room, which it holds until they have left. One connection may take half of it.
const (
	maxUnsentBytes = 256 << 20
	// callBytes is what a call costs besides its bytes, and encoderBytes what its compression does.
	callBytes, encoderBytes = 16 << 10, 2 * encoderWindowBytes
)

var errUnread = overloaded("this connection has left too many downloads unread: read those first")

// A sending is one call's room.
type sending struct {
	release func()
	holds   atomic.Int64 // by the call, and by each message that has not left
}

// beginSending waits for as long as the connection takes bytes. A client that takes none may be waiting for this call.
func beginSending(ctx context.Context, bytes int64) (*sending, error) {
	conn := holdingOf(ctx).conn
	for {
		written := conn.written.Load()
		waiting, cancel := context.WithTimeout(ctx, patience)
		release, err := conn.unsent.Send(waiting, callBytes+bytes)
		switch cancel(); {
		case err == nil:
			s := &sending{release: release}
			s.holds.Store(1)
			return s, nil
		case ctx.Err() != nil:
			return nil, err
		case conn.written.Load()-written < pieceBytes:
			return nil, errUnread
		}
	}
}

func (s *sending) end() {
	if s.holds.Add(-1) == 0 {
		s.release()
	}
}

// send has a message keep the room until it has left.
func (s *sending) send(stream grpc.ServerStream, message proto.Message) error {
	s.holds.Add(1)
	held := inflight.Held{Message: message, Release: sync.OnceFunc(s.end)}
	err := stream.SendMsg(held)
	if err != nil || stream.Context().Err() != nil {
		held.Release()
	}
	return err
}

// A holdingCodec also encodes an inflight.Held.
type holdingCodec struct{ encoding.CodecV2 }

func (c holdingCodec) Marshal(value any) (_ mem.BufferSlice, err error) {
	held, holds := value.(inflight.Held)
	if !holds {
		return c.CodecV2.Marshal(value)
	}
	message, _ := held.Message.(proto.Message)
	encoded := held.Last(proto.Size(message), func(out []byte) []byte {
		out, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(out, message)
		return out
	})
	if err != nil {
		encoded.Free()
		return nil, err
	}
	return mem.BufferSlice{encoded}, nil
}
