package cache

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A node whose room is held by slow transfers asks those who wait to show that their own link is quick.
const (
	trialPieceBytes = 16 << 10
	// The pause after a failed trial triples between these, so that trials take little of a slow link.
	leastTrialPause, longestTrialPause = time.Second, time.Minute
)

// A trial is that of one direction of the link to a node.
type trial struct {
	running sync.Mutex // held through the pause too
	pause   time.Duration
}

// begin runs try, unless one is under way or has lately failed.
func (t *trial) begin(try func() error) {
	if !t.running.TryLock() {
		return
	}
	go func() {
		if t.pause = min(max(3*t.pause, leastTrialPause), longestTrialPause); try() == nil {
			t.pause = 0
		}
		time.AfterFunc(t.pause, t.running.Unlock)
	}()
}

// heed begins the trials that a pulse asks for.
func (n *node) heed(pulse *wire.PulseResponse) {
	if pulse.GetTryWriting() {
		n.writingTrial.begin(func() error { return n.tryLink(sendPadding) })
	}
	if pulse.GetTryReading() {
		n.readingTrial.begin(func() error { return n.tryLink(takePadding) })
	}
}

// tryLink gives up in time, which drops all that gRPC has yet to send.
func (n *node) tryLink(carry func(wire.Cache_TryLinkClient) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), chunk.TrialTime)
	defer cancel()
	call, err := n.TryLink(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(carry(call), call.CloseSend()); err != nil {
		return err
	}
	if _, err := call.Recv(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func sendPadding(call wire.Cache_TryLinkClient) (err error) {
	piece := &wire.TryLinkRequest{Padding: make([]byte, trialPieceBytes)}
	for sent := 0; sent < chunk.Bytes && err == nil; sent += trialPieceBytes {
		err = call.Send(piece)
	}
	return err
}

func takePadding(call wire.Cache_TryLinkClient) error {
	if err := call.Send(&wire.TryLinkRequest{}); err != nil {
		return err
	}
	_, err := call.Recv()
	return err
}
