package restore

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	cachedisk "github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestARestoreTakesNoBlobsForANodeWithABucket(t *testing.T) {
	dir := t.TempDir()
	store, err := cachedisk.Open(vfs.Default, dir)
	if err != nil {
		t.Fatal(err)
	}
	store.Close()
	err = new(Backup).Into(t.Context(), []Node{{Role: trust.RoleCache, Dir: dir, Bucket: true}})
	if _, refused := errors.AsType[Refusal](err); !refused || !strings.Contains(err.Error(), "cannot move to a bucket") {
		t.Errorf("got %v", err)
	}
}
