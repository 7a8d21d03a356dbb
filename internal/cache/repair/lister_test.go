package repair_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

// A numberLog has so many blobs.
type numberLog uint64

func numbered(position uint64) content.Ref { return content.RefOf(fmt.Append(nil, position)) }

func (numberLog) Resume(cursor storage.Cursor) uint64  { return cursor.Position }
func (l numberLog) Unread() ([]storage.Logged, uint64) { return nil, uint64(l) }
func (numberLog) Firm() bool                           { return true }

func (l numberLog) Walk(position, _ uint64, visit func(storage.Logged) bool) (next, end uint64) {
	for position < uint64(l) && visit(storage.Logged{Ref: numbered(position), Position: position}) {
		position++
	}
	return position, uint64(l)
}

func TestAPageHasOnlyWhatItsReaderHasAUseFor(t *testing.T) {
	const blobs = 1000
	tableOf := func(nodes int) placement.Table {
		return placement.New(cluster.NewMembers(nil, make([]string, nodes)).Caches, false)
	}
	six, seven, lister := tableOf(6), tableOf(7), repair.NewLister(numberLog(blobs), "cache-1")
	upTo := func(table placement.Table, node int, position uint64) repair.Coverage {
		return repair.Coverage{Share: table.Share(table.ID(node)), Cursor: storage.Cursor{Position: position}}
	}
	expect := func(what string, query repair.Query, listed func(uint64, content.Digest) bool) {
		t.Helper()
		var want []content.Ref
		for position := range uint64(blobs) {
			if listed(position, numbered(position).Digest) {
				want = append(want, numbered(position))
			}
		}
		if got := lister.List(query, 1<<20).Refs; !slices.Equal(got, want) {
			t.Errorf("%s: %d blobs are listed, want %d", what, len(got), len(want))
		}
	}
	restart := repair.Query{Coverage: upTo(six, 5, 0), Known: upTo(six, 5, 900), Recovering: true}
	expect("before any claim", restart, func(at uint64, d content.Digest) bool { return at >= 900 || !six.Owns(5, d) })
	for node := 1; node < 5; node++ {
		lister.List(repair.Query{Coverage: upTo(six, node, blobs)}, 1)
	}
	expect("a restart", restart, func(at uint64, d content.Digest) bool { return at >= 900 && six.Owns(5, d) })
	restart.Known = upTo(six, 4, blobs)
	expect("on another node's disk", restart,
		func(_ uint64, d content.Digest) bool { return six.Owns(5, d) && !six.Owns(4, d) })
	lister.List(repair.Query{Coverage: upTo(six, 5, blobs)}, 1)
	expect("a newcomer", repair.Query{Coverage: upTo(seven, 6, 0), Recovering: true},
		func(_ uint64, d content.Digest) bool { return seven.Owns(6, d) })
	expect("an heir", repair.Query{Coverage: upTo(six, 1, 0), Known: upTo(seven, 1, blobs)},
		func(_ uint64, d content.Digest) bool { return six.Owns(1, d) && !seven.Owns(1, d) })

	lister.List(repair.Query{Coverage: upTo(six, 1, 0), Recovering: true}, 1)
	lister.List(repair.Query{Coverage: upTo(six, 2, 0), Recovering: true}, 1)
	restart.Known = upTo(six, 5, blobs)
	expect("beside two wiped nodes", restart, func(_ uint64, d content.Digest) bool {
		return six.Owns(1, d) && six.Owns(2, d) && !six.Owns(5, d)
	})
}
