package scheduler

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestABuildOnABucketThatIsOlderThanTheProcessIsForeign(t *testing.T) {
	started := time.Now()
	for name, c := range map[string]struct {
		answer  *wire.ProbeResponse
		age     time.Duration
		foreign bool
	}{
		"older, on a bucket": {&wire.ProbeResponse{Bucket: true}, time.Second, true},
		"older, unheard of":  {nil, time.Second, true},
		"older, on disks":    {&wire.ProbeResponse{}, time.Second, false},
		"newer, on a bucket": {&wire.ProbeResponse{Bucket: true}, -time.Second, false},
	} {
		s := &scheduler{roster: cluster.NewRoster(cluster.Members{Caches: []cluster.Member{{Name: "a"}}})}
		s.caches = leader.NewCacheWatch(s.roster.Members, func() {})
		s.caches.Probe("a", statetest.New(t), nil).Answered(c.answer, 0)
		if foreign := s.foreignBefore(started)(&wire.Build{Accepted: started.Add(-c.age).UnixMicro()}); foreign != c.foreign {
			t.Errorf("%s: got %t", name, foreign)
		}
	}
}
