package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestAReaderWithAnOldListNeverCallsABlobMissingWrongly(t *testing.T) {
	f := newFarm(t, 7)
	// Three nodes are the blob's owners and one has stood in, so three others never get it.
	// It needs both copies: a reader need not wait for a late node that would have the only one.
	data := []byte("only on the new nodes")
	blob := content.BytesBlob(data)
	order := ordered(f, blob.Digest)
	for _, index := range order[2:4] {
		_, err := f.nodes[index].put(data)
		check(t, err)
	}
	var old cluster.Members
	for _, index := range order[4:] {
		old.Caches = append(old.Caches, f.Caches[index])
	}
	roster, noLeader := cluster.NewRoster(old), errors.New("no leader")
	verdict := noLeader
	client, err := cache.Follow(f.Credential("ada", trust.RoleUser), roster, func(context.Context) error {
		if verdict == nil {
			roster.Learn(cluster.Members{Revision: 1, Caches: f.Caches})
		}
		return verdict
	}, time.Minute)
	check(t, err)
	defer client.Close()

	if sizes, err := client.Sizes(t.Context(), []content.Digest{blob.Digest}); !errors.Is(err, noLeader) {
		t.Fatalf("with a list that nobody could confirm: %v, %v", sizes, err)
	}
	verdict = nil
	sizes, err := client.Sizes(t.Context(), []content.Digest{blob.Digest, content.Sum([]byte("nowhere"))})
	if check(t, err); sizes[0] != blob.Size || sizes[1] != -1 {
		t.Fatalf("got the sizes %v", sizes)
	}
}

func TestAnUploadThatIsStuckOnAnOldListGoesOnWithTheNew(t *testing.T) {
	f := newFarm(t, 4)
	f.nodes[0].stop()
	roster := cluster.NewRoster(cluster.Members{Caches: f.Caches[:2]})
	client, err := cache.Follow(f.Credential("ada", trust.RoleUser), roster, nil, time.Minute)
	check(t, err)
	defer client.Close()
	var bundle content.Bundle
	blob := content.BytesBlob([]byte("needs two nodes"))
	bundle.Add(blob)
	uploaded := make(chan error)
	go func() {
		_, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref})
		uploaded <- err
	}()
	f.nodes[1].awaitHolds(blob.Ref)
	roster.Learn(cluster.Members{Revision: 1, Caches: f.Caches[1:]})
	check(t, <-uploaded)
}

func ordered(f *farm, digest content.Digest) []int {
	return placement.New(f.Caches, false).AppendOrder(nil, digest)
}

func TestAWriterThatKnowsOfNoZonesGetsNoReceiptUntilItDoes(t *testing.T) {
	f := newFarm(t, 3)
	zoned := f.Explicit()
	cluster.DealZones(zoned.Caches, cluster.NumberedZones(3))
	f.stop()
	for _, m := range f.nodes {
		m.config.Members = zoned
	}
	f.start()
	roster := cluster.NewRoster(f.Members)
	client, err := cache.Follow(f.Credential("ada", trust.RoleUser), roster, nil, 2*time.Second)
	check(t, err)
	defer client.Close()
	var bundle content.Bundle
	blob := content.BytesBlob([]byte("needs two zones"))
	bundle.Add(blob)
	if _, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref}); !errors.Is(err, content.ErrUnavailable) {
		t.Fatalf("the upload gave %v", err)
	}
	if _, _, err := client.Retain(t.Context(), []content.Ref{blob.Ref}); !errors.Is(err, content.ErrUnavailable) {
		t.Fatalf("stamping gave %v", err)
	}
	zoned.Revision++
	roster.Learn(zoned)
	eventually(t, "the upload succeeds", func() bool {
		_, err := client.Upload(t.Context(), &bundle, []content.Ref{blob.Ref})
		return err == nil
	})
}
