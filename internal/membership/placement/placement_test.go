package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

func TestOrderIsEvenAndStable(t *testing.T) {
	nodes := []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "e"}}
	five, four, firsts := placement.New(nodes, false), placement.New(nodes[:4], false), make([]int, 5)
	for i := range 5000 {
		digest := content.Sum(fmt.Append(nil, i))
		order := five.AppendOrder(nil, digest)
		firsts[order[0]]++
		for place, node := range order {
			if five.Owns(node, digest) != (place < placement.Owners) {
				t.Fatalf("Owns disagrees with the order %v about node %d", order, node)
			}
		}
		if !slices.Equal(slices.DeleteFunc(order, func(node int) bool { return node == 4 }), four.AppendOrder(nil, digest)) {
			t.Fatal("removing a node reordered the others")
		}
	}
	if slices.Min(firsts) < 900 || slices.Max(firsts) > 1100 {
		t.Errorf("uneven: %v", firsts)
	}
}

func TestOwnersAreInThreeZonesAndFewMove(t *testing.T) {
	nodes := make([]cluster.Member, 13)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("cache-", i+1)
	}
	plain := placement.New(nodes[:12], false)
	cluster.DealZones(nodes, cluster.NumberedZones(3))
	zoned, grown := placement.New(nodes[:12], true), placement.New(nodes, true)
	const blobs = 10000
	moved := 0
	for i := range blobs {
		digest, zones := content.Sum(fmt.Append(nil, i)), map[string]bool{}
		for node := range 12 {
			owns := zoned.Owns(node, digest)
			if owns {
				zones[nodes[node].Zone] = true
			}
			if owns && !plain.Owns(node, digest) {
				moved++
			}
			if !owns && grown.Owns(node, digest) {
				t.Fatal("a newcomer moves a blob between two others")
			}
		}
		if len(zones) != placement.Owners {
			t.Fatalf("the owners are in %v", zones)
		}
	}
	// Three nodes at random are in 2.24 of three zones of four, so a quarter of the copies must move.
	if share := float64(moved) / (blobs * placement.Owners); share > 0.27 {
		t.Errorf("gaining zones moves %.2f of the copies", share)
	}
}

func TestAnAbsentNodesShareStaysInItsZone(t *testing.T) {
	nodes := []cluster.Member{
		{Name: "a1", Zone: "a", Absent: true}, {Name: "a2", Zone: "a"}, {Name: "b1", Zone: "b", Absent: true},
		{Name: "c1", Zone: "c"}, {Name: "c2", Zone: "c"},
	}
	for i := range 100 {
		order := placement.New(nodes, true).AppendOrder(nil, content.Sum(fmt.Append(nil, i)))
		if !slices.Contains(order[:2], 1) || order[2] != 2 {
			t.Fatalf("the order is %v", order)
		}
	}
}

func TestAShareOwnsWhatTheOrderSays(t *testing.T) {
	for shape := range 300 {
		nodes := make([]cluster.Member, 1+shape%10)
		for i := range nodes {
			nodes[i] = cluster.Member{Name: fmt.Sprint(shape, "-", i), Absent: (shape+i)%7 < shape%3}
			if zones := shape / 10 % 6; zones > 0 {
				nodes[i].Zone = fmt.Sprint(i % zones)
			}
		}
		table := placement.New(nodes, false)
		parsed, id := table.Share(7).Parse()
		for i := range 30 {
			digest := content.Sum(fmt.Append(nil, i))
			for place, node := range table.AppendOrder(nil, digest) {
				if id != 7 || parsed.Owns(node, digest) != (place < placement.Owners) {
					t.Fatalf("among %v, Owns is wrong about place %d", nodes, place)
				}
			}
		}
	}
}
