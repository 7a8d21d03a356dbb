package node

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrylabs/quarry/internal/cache/inflight"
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

// A sharingCodec encodes the answer to a read without copying its chunks.
type sharingCodec struct{ encoding.CodecV2 }

func (c sharingCodec) Marshal(message any) (mem.BufferSlice, error) {
	switch answer := message.(type) {
	case *wire.ReadResponse:
		return append(encodeChunks(answer), mem.SliceBuffer(appendFlags(nil, answer))), nil
	case inflight.Held:
		read := answer.Message.(*wire.ReadResponse)
		return append(encodeChunks(read), answer.Last(0, func(out []byte) []byte { return appendFlags(out, read) })), nil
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
