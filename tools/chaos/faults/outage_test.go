package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

func TestOnlyFaultsBeyondTheBoundsAreAnOutage(t *testing.T) {
	for _, c := range []struct{ away, lost, want []string }{
		{away: []string{"scheduler0", "cache0", "builder0", "builder1"}},
		{away: []string{"builder0", "builder1"}, lost: []string{"scheduler0", "cache0", "builder2"}},
		{away: []string{"builder0", "builder1", "builder2"}, want: []string{builder}},
		{away: []string{"cache0"}, lost: []string{"cache1"}, want: []string{cache}},
		{away: []string{"scheduler0"}, lost: []string{"scheduler1"}, want: []string{cache, builder}},
	} {
		var cluster Cluster
		for i := range 9 {
			role := []string{scheduler, cache, builder}[i/3]
			cluster.Nodes = append(cluster.Nodes, &Node{Name: fmt.Sprint(role, i%3), Role: role})
		}
		b := newBounds(t.Context(), &cluster, record.Client{})
		for _, n := range cluster.Nodes {
			if n.alive.Store(!slices.Contains(c.away, n.Name)); slices.Contains(c.lost, n.Name) {
				b.lost[n] = time.Now()
			}
		}
		if got := b.lacks(); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
