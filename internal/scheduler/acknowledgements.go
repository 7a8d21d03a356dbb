package scheduler

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Acknowledgements would be a third of a large farm's messages from the leader, and only let a builder tidy up.
// So they wait up to acknowledgementDelay for another message.
const acknowledgementDelay = 250 * time.Millisecond

// carry sends a builder's messages in order, until that fails or ctx ends. It owns them.
func (b *builderStream) carry(ctx context.Context, mayDelay func() bool, send func(*wire.LeaderMessage) error) {
	var held *wire.LeaderMessage
	due := time.NewTimer(acknowledgementDelay)
	for due.Stop(); ; {
		select {
		case <-ctx.Done():
			return
		case <-b.outbox.ready:
		case <-due.C:
			if send(held) != nil {
				return
			}
			held = nil
		}
		for _, message := range b.outbox.take() {
			if held != nil {
				message.Acknowledgements = append(held.GetAcknowledgements(), message.GetAcknowledgements()...)
			}
			if mayDelay() && canWait(message) {
				if held == nil {
					due.Reset(acknowledgementDelay)
				}
				held = message
				continue
			}
			due.Stop()
			if held = nil; send(message) != nil {
				return
			}
		}
	}
}

func canWait(message *wire.LeaderMessage) bool {
	all := message.GetAcknowledgements()
	return len(all) > 0 && len(message.GetLeases()) == 0 && !slices.ContainsFunc(all, (*wire.Acknowledgement).GetStale) &&
		proto.Size(message) == proto.Size(&wire.LeaderMessage{Acknowledgements: all})
}
