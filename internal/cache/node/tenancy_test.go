package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/bucket"
	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// An imagedDisk has the inodes of its original.
type imagedDisk struct{ provenance.Machine }

func (imagedDisk) Identify(string) string { return "same" }

func TestAClaimOfTheLastReleaseIsEndedOnlyByThoseWhoHeardItsNode(t *testing.T) {
	ctx, server := t.Context(), buckettest.Start(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := &cluster.NodeConfig{Dir: t.TempDir()}
	config.Name = "cache-1"
	open := func() *bucket.Store {
		store, err := bucket.Open(ctx, server.Settings("farm"), "authority")
		must(err)
		return store
	}
	start := func() *tenancy {
		started, err := openTenancy(ctx, open(), vfs.Default, config, imagedDisk{})
		must(err)
		return started
	}
	file, old := filepath.Join(start().dir, tenancyFile), open()
	must(old.Moor(ctx, ""))
	old.BeginClaim(nil)
	must(old.DropClaims(ctx, []string{"none"})) // which writes its own
	note := tenancyNote{Version: 1, Disk: "same", Claims: map[string]string{"cache-1": old.ClaimName(), "cache-2": "a"}}
	note.Checksum = note.sum()
	text, _ := json.Marshal(note)
	must(os.WriteFile(file, text, 0o600))

	image := start()
	if ended := image.hear(map[string]string{"cache-2": "b"}); len(ended) > 0 {
		t.Errorf("on the word of its note, it ends %q", ended)
	}
	image.tell(old.ClaimName())
	must(image.judgeTold(ctx))
	if ended := image.hear(nil); len(ended) > 0 || image.told() != "" {
		t.Errorf("on the word of the ledger, it ends %q, and has yet to judge %q", ended, image.told())
	}
	if ended := image.hear(map[string]string{"cache-2": "c"}); !slices.Equal(ended, []string{"b"}) {
		t.Errorf("after a peer's restart, it ends %q", ended)
	}
}
