package client

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestABackdatedUploadIsNoProofThatTheRetentionTimeIsTooShort(t *testing.T) {
	var past staleness
	for _, upload := range []*content.Upload{
		{Sent: 500, Receipts: []content.Receipt{{Period: 8}}, Backdate: 1},
		{Sent: 400, Receipts: []content.Receipt{{Period: 12}}},
	} {
		if err := past.note(upload, 20*time.Second, 0, "stale"); err != nil {
			t.Fatal(err)
		}
	}
}
