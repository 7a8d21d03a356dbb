package scheduler

import (
	"bytes"
	"slices"
	"sync"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// sharedResultBytes is the size from which a build's result is shared.
const sharedResultBytes = 256 << 10

// A resultCodec gives all who wait for one large result the same bytes, since gRPC holds an answer until its reader has taken it.
type resultCodec struct {
	encoding.CodecV2
	mu     sync.Mutex // so that there is one spare copy at most
	unsent []weak.Pointer[[]byte]
}

func shareResults() grpc.ServerOption {
	return grpc.ForceServerCodecV2(&resultCodec{CodecV2: encoding.GetCodecV2(grpcproto.Name)})
}

func (c *resultCodec) Marshal(message any) (mem.BufferSlice, error) {
	var answer proto.Message
	switch m := message.(type) {
	case *wire.BuildUpdate:
		answer = m
	case *wire.CancelResponse:
		answer = m
	}
	if proto.Size(answer) < sharedResultBytes {
		return c.CodecV2.Marshal(message)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(answer)
	if err != nil {
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(c.share(&encoded), mem.NopBufferPool{})}, nil
}

// share returns equal bytes that a buffer still points to, or else its argument.
func (c *resultCodec) share(encoded *[]byte) *[]byte {
	c.unsent = slices.DeleteFunc(c.unsent, func(p weak.Pointer[[]byte]) bool { return p.Value() == nil })
	for _, p := range c.unsent {
		if known := p.Value(); known != nil && bytes.Equal(*known, *encoded) {
			return known
		}
	}
	c.unsent = append(c.unsent, weak.Make(encoded))
	return encoded
}
