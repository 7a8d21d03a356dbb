package node

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/wire"
)

// The fields of a ReadResponse.
const (
	chunksField   = 1
	intactField   = 2
	refersField   = 3
	unharmedField = 4
	unreadField   = 5
)

// pooledBytes is a capacity at which gRPC hands a buffer back to its pool. It never does with a tiny one.
const pooledBytes = 2 << 10

// A sharingCodec encodes the answer to a read without copying its chunks.
type sharingCodec struct{ encoding.CodecV2 }

func (c sharingCodec) Marshal(message any) (mem.BufferSlice, error) {
	switch answer := message.(type) {
	case *wire.ReadResponse:
		return append(encodeChunks(answer), mem.SliceBuffer(appendFlags(nil, answer))), nil
	case heldAnswer:
		// gRPC frees the last buffer when it has sent the others, or has dropped them.
		last := appendFlags(make([]byte, 0, pooledBytes), answer.ReadResponse)
		return append(encodeChunks(answer.ReadResponse), mem.NewBuffer(&last, onFree{do: answer.release})), nil
	default:
		return c.CodecV2.Marshal(message)
	}
}

func encodeChunks(answer *wire.ReadResponse) mem.BufferSlice {
	parts := make(mem.BufferSlice, 0, 2*len(answer.GetChunks())+1)
	for _, data := range answer.GetChunks() {
		prefix := protowire.AppendVarint(protowire.AppendTag(nil, chunksField, protowire.BytesType), uint64(len(data)))
		parts = append(parts, mem.SliceBuffer(prefix), mem.SliceBuffer(data))
	}
	return parts
}

func appendFlags(out []byte, answer *wire.ReadResponse) []byte {
	out = protowire.AppendVarint(protowire.AppendTag(out, intactField, protowire.VarintType), protowire.EncodeBool(answer.GetIntact()))
	out = protowire.AppendTag(out, unharmedField, protowire.VarintType)
	out = protowire.AppendVarint(out, protowire.EncodeBool(answer.GetUnharmed()))
	out = protowire.AppendTag(out, unreadField, protowire.VarintType)
	out = protowire.AppendVarint(out, protowire.EncodeBool(answer.GetUnread()))
	return protowire.AppendVarint(protowire.AppendTag(out, refersField, protowire.VarintType), protowire.EncodeBool(answer.GetRefers()))
}

// onFree is the pool of one buffer.
type onFree struct {
	mem.NopBufferPool
	do func()
}

func (p onFree) Put(*[]byte) { p.do() }
