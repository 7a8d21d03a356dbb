package scheduler

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/ledger/state/statetest"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestTheCacheMayBeABucketUntilANodeDeniesIt(t *testing.T) {
	for name, c := range map[string]struct {
		answer *wire.ProbeResponse
		bucket bool
	}{"on a bucket": {&wire.ProbeResponse{Bucket: true}, true}, "unheard of": {nil, true}, "on disks": {&wire.ProbeResponse{}, false}} {
		s := &scheduler{roster: cluster.NewRoster(cluster.Members{Caches: []cluster.Member{{Name: "a"}}})}
		s.caches = leader.NewCacheWatch(s.roster.Members, func() {})
		s.caches.Probe("a", statetest.New(t), nil).Answered(c.answer, 0)
		if bucket := s.mayHaveBucket(); bucket != c.bucket {
			t.Errorf("%s: got %t", name, bucket)
		}
	}
}
