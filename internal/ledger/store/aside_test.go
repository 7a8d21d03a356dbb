package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
)

type plainMachine struct{}

func (plainMachine) Cluster() string              { return "a" }
func (plainMachine) Identify(string) string       { return "" }
func (plainMachine) Remember(provenance.Bookmark) {}
func (plainMachine) Recall() provenance.Bookmark  { return provenance.Bookmark{} }

func TestALedgerThatWasSetAsideGoesOnlyForOneThatHasCaughtUp(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	files := vfs.NewMem()
	s, err := Lock(Config{FS: files, Dir: "/data", Machine: plainMachine{}})
	must(err)
	_, err = s.Load()
	must(errors.Join(err, files.MkdirAll("/data/store/first", 0o700)))
	defer s.Disk.Close()
	survives := func() bool {
		must(s.SetAside(disk.ErrDamaged))
		_, err := s.Load()
		must(err)
		names, err := files.List("/data")
		must(err)
		return slices.ContainsFunc(names, func(name string) bool {
			_, err := files.Stat(files.PathJoin("/data", name, "first"))
			return err == nil
		})
	}
	for empty := range 4 {
		if !survives() {
			t.Fatalf("the ledger was deleted for empty store %d", empty)
		}
	}
	if must(s.Trust(nil)); survives() {
		t.Error("the ledger outlasted one that had caught up")
	}
}
