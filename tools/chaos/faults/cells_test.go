package faults

import (
	"testing"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

func TestBuildersMustFillAsManyCellsAsTheyCan(t *testing.T) {
	for _, c := range []struct {
		a, b, cells int
		want        bool
	}{
		{1, 1, 1, true}, {2, 1, 2, true}, {4, 2, 4, true},
		{1, 1, 2, false}, {1, 2, 1, false}, {1, 3, 2, false}, {0, 1, 2, false},
	} {
		status := record.Status{Nodes: []record.Node{{Name: "a", Cell: c.a}, {Name: "b", Cell: c.b}}}
		if fillsCells(status, []string{"a", "b"}, c.cells) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
