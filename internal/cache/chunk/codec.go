package chunk

import (
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

type buffer [Bytes + slack]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Buffer returns room for a chunk, with a few bytes of capacity to spare. It is not cleared.
func Buffer() []byte { return buffers.Get().(*buffer)[:Bytes] }

// Recycle takes back what Buffer gave, and ignores other slices. Nobody may still use the bytes.
func Recycle(data []byte) {
	if cap(data) == len(buffer{}) {
		buffers.Put((*buffer)(data[:cap(data)]))
	}
}

// A Carrier receives a message whose one long field goes straight from gRPC's frames to a buffer.
// The usual codec would copy it twice, the second time into new memory.
type Carrier struct {
	Message proto.Message // gets the other fields
	Field   protowire.Number
	Data    []byte // a Buffer, which is taken when needed if there is none, and cut to the field's length
	// Take, if not nil, gives Data instead, for a field of any length.
	Take func(length int) []byte
}

// Codec is gRPC's own, but also decodes into a *Carrier.
type Codec struct{ encoding.CodecV2 }

// NewCodec returns a Codec.
func NewCodec() Codec { return Codec{encoding.GetCodecV2(grpcproto.Name)} }

var errCarried = errors.New("the message does not carry one chunk")

// Unmarshal implements encoding.CodecV2.
func (c Codec) Unmarshal(data mem.BufferSlice, into any) error {
	carrier, carries := into.(*Carrier)
	if !carries {
		return c.CodecV2.Unmarshal(data, into)
	}
	reader := data.Reader()
	defer reader.Close()
	var others []byte
	for carrier.Data = carrier.Data[:0]; reader.Remaining() > 0; {
		head, number, length, err := readHead(reader)
		var value []byte
		switch {
		case err != nil, length > uint64(reader.Remaining()):
			return errCarried
		case number == carrier.Field && carrier.Take != nil:
			carrier.Data = carrier.Take(int(length))
			value = carrier.Data
		case number == carrier.Field && length > Bytes:
			return errCarried
		case number == carrier.Field:
			if carrier.Data == nil {
				carrier.Data = Buffer()
			}
			carrier.Data = carrier.Data[:length]
			value = carrier.Data
		default:
			others = append(append(others, head...), make([]byte, length)...)
			value = others[len(others)-int(length):]
		}
		if _, err := io.ReadFull(reader, value); err != nil {
			return err
		}
	}
	return proto.Unmarshal(others, carrier.Message)
}

// readHead reads a field's varints, and returns how many bytes of the field follow them.
func readHead(reader io.ByteReader) (head []byte, number protowire.Number, length uint64, err error) {
	tag, err := binary.ReadUvarint(reader)
	head = binary.AppendUvarint(nil, tag)
	switch number, kind := protowire.DecodeTag(tag); {
	case err != nil:
	case kind == protowire.Fixed32Type:
		return head, number, 4, nil
	case kind == protowire.Fixed64Type:
		return head, number, 8, nil
	case kind == protowire.VarintType, kind == protowire.BytesType:
		value, err := binary.ReadUvarint(reader)
		if kind == protowire.BytesType {
			length = value
		}
		return binary.AppendUvarint(head, value), number, length, err
	}
	return nil, 0, 0, errCarried
}
