package shard

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAForeignBuildIsEvaluatedLikeARestoredOne(t *testing.T) {
	h := newHost(t)
	h.config.Foreign = func(build *wire.Build) bool { return build.GetId() == "foreign" }
	for _, id := range []string{"foreign", "own"} {
		record, _ := h.begin(id, 0)
		if restored := h.builds[record.GetAcceptedIndex()].request.Restored; restored != (id == "foreign") {
			t.Errorf("%s: restored is %t", id, restored)
		}
	}
}
