package backup_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A restored cluster takes up its builds at once, so no operator could allow their fetches in time.
func TestARestoredLedgerAllowsTheSamePrefixes(t *testing.T) {
	s, _ := filled(t, 2)
	prefixes := []string{"https://mirror.example/go/", "https://mirror.example/npm/"}
	apply(t, s, &wire.Fact{Kind: &wire.Fact_FetchAllowed{FetchAllowed: &wire.FetchAllowed{Prefixes: prefixes}}})
	file, err := write(s, func() {})
	must(t, err)
	files := vfs.NewMem()
	must(t, backup.Restore(files, "dir", bytes.NewReader(file)))
	if restored, _ := open(t, files); !slices.Equal(restored.FetchFrom(), prefixes) {
		t.Errorf("it allows %q", restored.FetchFrom())
	}
}

// Release 0.10 can restore a backup from the midst of an upgrade. It then allows no prefix, and keeps the marked row.
func TestARowThatTheLastReleaseTookForAnotherComesBackInNoBackup(t *testing.T) {
	s, d := filled(t, 2)
	row, err := proto.Marshal(&wire.FetchAllowed{Prefixes: []string{"https://mirror.example/"}})
	must(t, err)
	batch := d.NewBatch()
	batch.Set(slices.Concat(disk.MetaKey("protocol 11/"), disk.Key(disk.PrefixMirrors, "present")), row)
	must(t, d.Commit(batch, false))
	file, err := write(s, func() {})
	must(t, err)
	files := vfs.NewMem()
	must(t, backup.Restore(files, "dir", bytes.NewReader(file)))
	if restored, _ := open(t, files); len(restored.FetchFrom()) > 0 {
		t.Errorf("it allows %q", restored.FetchFrom())
	}
}
