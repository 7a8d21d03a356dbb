package ledger

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestInboxOfAStalledReplicaIsBounded(t *testing.T) {
	in, message := newInbox(), &wire.LedgerMessage{Kind: &wire.LedgerMessage_Raft{Raft: make([]byte, 1<<20)}}
	for range 1000 {
		if !in.receive(1, message) {
			t.Fatal("a full inbox ends the stream")
		}
	}
	messages := len(in.calls)
	if in.post(func(*replica.Replica) {}); messages > maxInboxBytes>>20 || len(in.calls) != messages+1 {
		t.Errorf("it holds %d messages, and %d calls in all", messages, len(in.calls))
	}
}
