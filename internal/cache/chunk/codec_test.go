package chunk

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

func carry(raw []byte) (*wire.WriteLargeRequest, error) {
	var frames mem.BufferSlice
	for frame := range slices.Chunk(raw, 3+len(raw)/100) {
		frames = append(frames, mem.SliceBuffer(frame))
	}
	message := new(wire.WriteLargeRequest)
	carrier := Carrier{Message: message, Field: 3, Data: Buffer()}
	defer Recycle(carrier.Data)
	err := NewCodec().Unmarshal(frames, &carrier)
	message.Data = bytes.Clone(carrier.Data)
	return message, err
}

func TestACarrierDecodesEachPrefixOfAMessageAsProtobufDoes(t *testing.T) {
	raw, _ := proto.Marshal(&wire.WriteLargeRequest{
		Digest: []byte("digest"), Size: 1 << 40, Data: bytes.Repeat([]byte("data"), 50), Packed: true, Once: true,
	})
	raw = append(raw, "\x79fixed 64\x75fx32"...) // fields of a later version
	for end := range len(raw) + 1 {
		want := new(wire.WriteLargeRequest)
		refusal := proto.Unmarshal(raw[:end], want)
		if got, err := carry(raw[:end]); (err == nil) != (refusal == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("%d bytes: got %v (%v), want %v (%v)", end, got, err, want, refusal)
		}
	}
}

func TestACarrierTakesOneChunkAtMost(t *testing.T) {
	for _, length := range []int{Bytes, Bytes + 1} {
		raw, _ := proto.Marshal(&wire.WriteLargeRequest{Data: make([]byte, length)})
		if _, err := carry(raw); (err == nil) != (length == Bytes) {
			t.Errorf("%d bytes: %v", length, err)
		}
	}
}
