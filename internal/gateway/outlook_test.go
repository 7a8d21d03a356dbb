package gateway

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestAnOutlookAmendsOrReplacesTheLists(t *testing.T) {
	root := func(name, text string) content.Entry {
		return content.Entry{Name: name, Node: content.Node{Kind: content.KindDirectory, Ref: content.RefOf([]byte(text))}}
	}
	o := newLookout().now()
	expect := func(told *wire.ClusterOutlook, revoked map[string]uint64, roots ...content.Entry) {
		t.Helper()
		if o = o.next(told, time.Now()); !slices.Equal(o.roots, roots) || !maps.Equal(o.GetRevocations(), revoked) {
			t.Errorf("got %v and %v, want %v and %v", o.roots, o.GetRevocations(), roots, revoked)
		}
	}
	first, ada := []content.Entry{root("b", "1"), root("c", "1"), root("d", "1")}, map[string]uint64{"ada": 1}
	expect(&wire.ClusterOutlook{Roots: wire.FromOutputs(first), Revocations: ada}, ada, first...)
	expect(&wire.ClusterOutlook{Amends: true}, ada, first...)
	expect(&wire.ClusterOutlook{
		Amends: true, Roots: wire.FromOutputs([]content.Entry{root("a", "1"), root("d", "2")}),
		Unpinned: [][]byte{[]byte("c")}, Revocations: map[string]uint64{"bob": 2},
	}, map[string]uint64{"ada": 1, "bob": 2}, root("a", "1"), root("b", "1"), root("d", "2"))
	expect(&wire.ClusterOutlook{}, nil)
}
