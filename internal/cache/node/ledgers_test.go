package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
)

const ownLedger, foundedLedger = 3, 5

// operatorsLedger is one that an overrule or a restore has begun.
func operatorsLedger() (identity uint64) {
	for identity = 1; rejoin.Era(identity) == 0; {
		identity *= 2
	}
	return identity
}

type ledgerStart struct {
	key      string
	ledger   uint64
	admitted bool
}

// expectStarts begins with a directory that has served its own ledger under the first key.
func expectStarts(t *testing.T, name string, inBucket bool, starts ...ledgerStart) {
	files := vfs.NewMem()
	if err := files.MkdirAll(files.PathJoin("dir", witness.Dir), 0o700); err != nil {
		t.Fatal(err)
	}
	for i, s := range append([]ledgerStart{{"first", ownLedger, true}}, starts...) {
		l, err := openLedgers(files, "dir", s.key, inBucket)
		if err != nil {
			t.Fatal(err)
		}
		if got := l.admits(s.ledger); got != s.admitted || l.servesStranger() == got {
			t.Errorf("%s, start %d: the ledger may delete: %t", name, i, got)
		}
	}
}

func TestOnlyItsOwnLedgerHasADirectorysContentDeletedUnderAnotherKey(t *testing.T) {
	for name, starts := range map[string][]ledgerStart{
		"another cluster":              {{"other", foundedLedger, false}, {"first", ownLedger, true}},
		"an overrule":                  {{"first", operatorsLedger(), true}},
		"a new key":                    {{"new", ownLedger, true}, {"new", foundedLedger, false}},
		"an overrule after a new key":  {{"new", ownLedger, true}, {"new", operatorsLedger(), true}},
		"an overrule after a mistake":  {{"other", foundedLedger, false}, {"first", operatorsLedger(), true}},
		"a mistake that is made again": {{"other", foundedLedger, false}, {"other", foundedLedger, false}},
	} {
		expectStarts(t, name, false, starts...)
		expectStarts(t, name+", with a bucket", true, starts...)
	}
}

func TestARestoredRehearsalDeletesNothingInItsOriginalsDirectory(t *testing.T) {
	rehearsal := ledgerStart{"other", operatorsLedger(), false}
	expectStarts(t, "a rehearsal", false, rehearsal, rehearsal, ledgerStart{"first", ownLedger, true})
}

func TestARestoredClusterCollectsItsOwnFoldersOfABucket(t *testing.T) {
	expectStarts(t, "a restore", true, ledgerStart{"other", operatorsLedger(), true})
}
