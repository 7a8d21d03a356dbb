package transport

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// packLevel is the fastest that finds repeats across short flushes.
	packLevel = 2
	// A pack is closed at packBytes, since none of it is delivered before all has arrived.
	packBytes = 16 << 10
)

// A packer compresses messages for one stream, each against the earlier ones. Its zero value is ready.
type packer struct {
	complete func(*wire.LedgerMessage) // if set, it sees each message first
	deflated bytes.Buffer
	deflater *flate.Writer
}

// pack returns one message in place of first and those that wait in the queue, of which it is the only reader.
func (p *packer) pack(first *wire.LedgerMessage, queue <-chan *wire.LedgerMessage) (_ *wire.LedgerMessage, err error) {
	if p.deflater == nil {
		if p.deflater, err = flate.NewWriter(&p.deflated, packLevel); err != nil {
			return nil, err
		}
	}
	packed := &wire.PackedMessages{}
	for message, total := first, 0; ; message = <-queue {
		if p.complete != nil {
			p.complete(message)
		}
		size, err := protodelim.MarshalTo(p.deflater, message)
		if err != nil {
			return nil, err
		}
		if packed.Count, total = packed.Count+1, total+size; total >= packBytes || len(queue) == 0 {
			break
		}
	}
	err = p.deflater.Flush()
	packed.Data = bytes.Clone(p.deflated.Next(p.deflated.Len()))
	return &wire.LedgerMessage{Kind: &wire.LedgerMessage_Packed{Packed: packed}}, err
}

// An unpacker returns a stream's messages as they were before any packing.
type unpacker struct {
	receive  func() (*wire.LedgerMessage, error)
	deflated bytes.Buffer
	inflated *bufio.Reader
	left     uint32 // messages of the last pack
}

func (u *unpacker) next() (*wire.LedgerMessage, error) {
	for u.left == 0 {
		message, err := u.receive()
		packed := message.GetPacked()
		if packed == nil {
			return message, err
		}
		if u.inflated == nil {
			u.inflated = bufio.NewReader(flate.NewReader(&u.deflated))
		}
		u.deflated.Write(packed.GetData())
		u.left = packed.GetCount()
	}
	u.left--
	message := &wire.LedgerMessage{}
	if err := (protodelim.UnmarshalOptions{MaxSize: rpc.MaxMessageSize}).UnmarshalFrom(u.inflated, message); err != nil {
		return nil, fmt.Errorf("unpacking the ledger's messages: %w", err)
	}
	return message, nil
}
