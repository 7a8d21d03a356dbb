package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestOneSlowCacheNodeIsNoChokedLink(t *testing.T) {
	if isCongested([]time.Duration{time.Second, time.Millisecond}) || !isCongested([]time.Duration{time.Second, congestedRoundTrip}) {
		t.Error("a link is choked only if the trips to all cache nodes are long")
	}
}

func TestNoRehearsalStartsUnlessACacheNodeAnswersPromptly(t *testing.T) {
	s := &scheduler{roster: cluster.NewRoster(cluster.Members{})} // it has no shard, so a rehearsal would panic
	if rest := s.rehearseOne(t.Context(), &wire.Build{}); rest != congestedRest {
		t.Errorf("it rests for %v", rest)
	}
}
