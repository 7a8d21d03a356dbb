package node_test

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
)

// newClaimants returns two nodes with a bucket, and a way to list its claims.
func newClaimants(t *testing.T) (*farm, func() []string) {
	server, f := buckettest.Start(t), newFarm(t, 2)
	for _, m := range f.nodes {
		m.stop()
		m.fs, m.config.Bucket = vfs.NewMem(), server.Settings("farm")
	}
	for _, m := range f.nodes {
		m.start()
		m.record()
	}
	claims := func() []string { return server.Keys("farm/claims/") }
	eventually(t, "each has a claim", func() bool { return len(claims()) == 2 })
	return f, claims
}

func TestANodeThatHasMetNoPeerKeepsItsLastClaim(t *testing.T) {
	t.Parallel()
	f, claims := newClaimants(t)
	known := claims()
	for _, m := range f.nodes {
		m.stop()
	}
	f.nodes[0].start()
	f.nodes[0].probe(0)
	time.Sleep(bucket.ClaimPatience) // in which nothing may happen
	if now := claims(); !slices.Equal(now, known) {
		t.Errorf("the claims are %v, and its peer knows %v", now, known)
	}
}

func TestAWipedNodeLeavesNoClaimThoughNoPeerCouldAskIt(t *testing.T) {
	t.Parallel()
	f, claims := newClaimants(t)
	known, unheard := claims(), f.nodes[1]
	unheard.stop()
	unheard.fs = vfs.NewMem()
	unheard.paused.Store(true) // which leaves it its own calls
	unheard.start()
	var fresh []string
	eventually(t, "it has a new claim", func() bool {
		fresh = slices.DeleteFunc(claims(), func(key string) bool { return slices.Contains(known, key) })
		return len(fresh) > 0
	})
	unheard.wipe()
	eventually(t, path.Base(fresh[0])+" is deleted", func() bool { return !slices.Contains(claims(), fresh[0]) })
}
