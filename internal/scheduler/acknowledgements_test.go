package scheduler

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOnlyPlainAcknowledgementsWaitAndNoneIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := &builderStream{outbox: newMailbox[*wire.LeaderMessage]()}, time.Now()
		var sent []string
		go b.carry(t.Context(), func() bool { return true }, func(message *wire.LeaderMessage) error {
			sent = append(sent, fmt.Sprint(len(message.GetAcknowledgements()), "@", time.Since(start)))
			return nil
		})
		acknowledging := func(stale, dismissed bool) *wire.LeaderMessage {
			return &wire.LeaderMessage{Acknowledgements: []*wire.Acknowledgement{{Stale: stale}}, Dismissed: dismissed}
		}
		for _, message := range []*wire.LeaderMessage{
			acknowledging(false, false), {Leases: []*wire.Lease{{}}}, acknowledging(true, false), acknowledging(false, true),
			{}, acknowledging(false, false), acknowledging(false, false),
		} {
			b.Send(message)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if synctest.Wait(); fmt.Sprint(sent) != "[1@100ms 1@200ms 1@300ms 0@400ms 2@750ms]" {
			t.Errorf("it sent %v", sent)
		}
	})
}
