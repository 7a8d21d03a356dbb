package bucket

import (
	"bytes"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestARenewedBlobTakesItsRoomOnce(t *testing.T) {
	testkit.KnownBug(t, "pins-copies-fill-a-bucket", "copies")
	b := serve(t)
	s, copies := open(t, b.settings), 0
	ref, data := b.plant(s, 100, now-3, now-4) // the last is rotten, and is collected
	if !keep(t, s, ref, now) || s.Collect(t.Context(), now-3) != nil {
		t.Fatal("it was not renewed, or nothing was collected")
	}
	b.change(func() {
		for _, object := range b.objects {
			if bytes.Equal(object, data) {
				copies++
			}
		}
	})
	if copies > 1 {
		t.Errorf("it has %d copies", copies)
	}
}
