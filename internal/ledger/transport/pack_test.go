package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrylabs/quarry/internal/wire"
)

func entries(data []byte) *wire.LedgerMessage {
	return &wire.LedgerMessage{Kind: &wire.LedgerMessage_Raft{Raft: data}, Bulk: true}
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func unpackerOf(stream chan *wire.LedgerMessage) *unpacker {
	return &unpacker{receive: func() (*wire.LedgerMessage, error) {
		if len(stream) == 0 {
			return nil, io.EOF
		}
		return <-stream, nil
	}}
}

// Sizes near 32 KiB matter, since the inflater pauses at each multiple of that.
func TestPackedMessagesArriveWholeWithoutWaitingForLaterOnes(t *testing.T) {
	sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 300), rapid.IntRange(32<<10-20, 32<<10), rapid.Just(200_000)), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		queue, stream := make(chan *wire.LedgerMessage, 4), make(chan *wire.LedgerMessage, 4)
		var sender packer
		receiver := unpackerOf(stream)
		for _, round := range rapid.SliceOfN(sizes, 1, 6).Draw(t, "rounds") {
			var sent []*wire.LedgerMessage
			for _, size := range round {
				message := entries(rapid.SampledFrom([][]byte{noise(size), make([]byte, size)}).Draw(t, "data"))
				sent = append(sent, message)
				queue <- message
			}
			for len(queue) > 0 {
				message := <-queue
				if rapid.Bool().Draw(t, "packs") {
					var err error
					if message, err = sender.pack(message, queue); err != nil {
						t.Fatal(err)
					}
				}
				stream <- message
			}
			for i, want := range sent {
				if got, err := receiver.next(); err != nil || !proto.Equal(got, want) {
					t.Fatalf("message %d differs, or: %v", i, err)
				}
			}
		}
	})
}

func TestWhatAStreamHasCarriedIsNotSentAgain(t *testing.T) {
	var sender packer
	common := noise(150)
	for i := range 3 {
		packed, err := sender.pack(entries(slices.Concat(noise(64), common)), nil)
		if size := proto.Size(packed); err != nil || i > 0 && size > 120 {
			t.Errorf("pack %d has %d bytes: %v", i, size, err)
		}
	}
}

func TestABadPackEndsTheStream(t *testing.T) {
	var sender packer
	short, _ := sender.pack(entries(nil), nil)
	short.GetPacked().Count++
	garbled := &wire.LedgerMessage{Kind: &wire.LedgerMessage_Packed{Packed: &wire.PackedMessages{Count: 2, Data: bytes.Repeat([]byte{0xff}, 9)}}}
	for _, message := range []*wire.LedgerMessage{short, garbled} {
		stream := make(chan *wire.LedgerMessage, 1)
		stream <- message
		receiver := unpackerOf(stream)
		_, _ = receiver.next()
		if got, err := receiver.next(); err == nil || err == io.EOF { //nolint:errorlint // the stream's own end
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestOnlyAFullLinkHoldsEntriesBack(t *testing.T) {
	const ms = time.Millisecond
	var link congestion
	now := time.Unix(0, 0)
	for _, c := range []struct {
		why                    string
		after, roundTrip, hold time.Duration
	}{
		{"not connected", 0, 0, 0},
		{"long", time.Second, 80 * ms, 0},
		{"a delayed acknowledgement", time.Second, 120 * ms, 0},
		{"a short queue", time.Second, 140 * ms, 30 * ms},
		{"a long queue", time.Second, time.Second, longestHold},
		{"just emptied", time.Second, 80 * ms, shortestHold},
		{"long empty", congestedFor, 80 * ms, 0},
	} {
		now = now.Add(c.after)
		if got := link.hold(now, func() time.Duration { return c.roundTrip }); got != c.hold {
			t.Errorf("%s: held for %v, want %v", c.why, got, c.hold)
		}
	}
}
