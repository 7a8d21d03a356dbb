package scheduler

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAnOutlookHasOnlyWhatItsGatewayLacks(t *testing.T) {
	root := func(name, text string) content.Entry {
		return content.Entry{Name: name, Node: content.Node{Kind: content.KindDirectory, Ref: content.RefOf([]byte(text))}}
	}
	type shape struct {
		amends                       bool
		roots, unpinned, revocations int
	}
	lists, revoked := new(sentLists), trust.Revocations{"ada": 1}
	roots := []content.Entry{root("a", "1"), root("b", "1"), root("c", "1")}
	expect := func(what string, has []byte, want shape) []byte {
		t.Helper()
		o := new(wire.ClusterOutlook)
		lists.tell(o, has, roots, revoked)
		if got := (shape{o.GetAmends(), len(o.GetRoots()), len(o.GetUnpinned()), len(o.GetRevocations())}); got != want {
			t.Errorf("%s: got %+v, want %+v", what, got, want)
		}
		return o.GetLists()
	}
	first := expect("the first", nil, shape{false, 3, 0, 1})
	expect("for release 0.8", nil, shape{false, 3, 0, 1})
	expect("without a change", first, shape{amends: true})
	roots, revoked = []content.Entry{root("a", "1"), root("b", "2"), root("d", "1")}, trust.Revocations{"ada": 1, "bob": 1}
	second := expect("after changes", first, shape{true, 2, 1, 1})
	expect("after a lost answer", first, shape{false, 3, 0, 2})
	lists = new(sentLists)
	expect("from another leader", second, shape{amends: true})
}
