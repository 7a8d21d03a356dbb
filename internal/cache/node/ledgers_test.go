package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/rejoin"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
)

func TestOnlyItsOwnLedgerHasADirectorysContentDeletedUnderAnotherKey(t *testing.T) {
	const own, founded = 3, 5
	byOperator := uint64(1)
	for rejoin.Era(byOperator) == 0 {
		byOperator *= 2
	}
	type start struct {
		key      string
		ledger   uint64
		admitted bool
	}
	for name, starts := range map[string][]start{
		"another cluster":              {{"other", founded, false}, {"first", own, true}},
		"another that was restored":    {{"other", byOperator, false}, {"first", own, true}},
		"an overrule":                  {{"first", byOperator, true}},
		"a new key":                    {{"new", own, true}, {"new", founded, false}},
		"an overrule after a new key":  {{"new", own, true}, {"new", byOperator, true}},
		"an overrule after a mistake":  {{"other", founded, false}, {"first", byOperator, true}},
		"a mistake that is made again": {{"other", founded, false}, {"other", founded, false}},
	} {
		files := vfs.NewMem()
		if err := files.MkdirAll(files.PathJoin("dir", witness.Dir), 0o700); err != nil {
			t.Fatal(err)
		}
		for i, s := range append([]start{{"first", own, true}}, starts...) {
			l, err := openLedgers(files, "dir", s.key)
			if err != nil {
				t.Fatal(err)
			}
			if got := l.admits(s.ledger); got != s.admitted || l.servesStranger() == got {
				t.Errorf("%s, start %d: the ledger may delete: %t", name, i, got)
			}
		}
	}
}
