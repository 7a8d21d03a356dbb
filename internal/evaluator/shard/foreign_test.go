package shard

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestABuildOnABucketThatIsOlderThanTheProcessIsEvaluatedLikeARestoredOne(t *testing.T) {
	for _, bucket := range []bool{true, false} {
		h := newHost(t)
		older := h.accept("older")
		h.config.MayHaveBucket = func() bool { return bucket }
		h.Shard = New(h.config, h)
		h.elect()
		newer := h.accept("newer")
		h.elect() // a later leader has the same key
		h.Receive(h.stream, &Orders{Assigned: []*wire.Build{older, newer}})
		for record, want := range map[*wire.Build]bool{older: bucket, newer: false} {
			if restored := h.builds[record.GetAcceptedIndex()].request.Restored; restored != want {
				t.Errorf("%s, with a bucket %t: restored is %t", record.GetId(), bucket, restored)
			}
		}
	}
}
