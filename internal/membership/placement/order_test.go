package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// plainOrder spells out the package's comment. Stored blobs lie where it has put them.
func plainOrder(t Table, nodes []cluster.Member, digest content.Digest) (order []int) {
	for node := range nodes {
		order = append(order, node)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(t.score(b, &digest), t.score(a, &digest)) })
	isAbsent := func(node int) bool { return nodes[node].Absent }
	order = slices.Concat(slices.DeleteFunc(slices.Clone(order), isAbsent),
		slices.DeleteFunc(order, func(node int) bool { return !isAbsent(node) }))
	ranks, ahead := map[int]int{}, map[string]int{}
	for _, node := range order {
		ranks[node] = ahead[nodes[node].Zone]
		ahead[nodes[node].Zone]++
	}
	slices.SortStableFunc(order, func(a, b int) int { return ranks[a] - ranks[b] })
	return order
}

func TestOrderIsThePlainOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 500 {
		nodes, zones := make([]cluster.Member, 1+random.IntN(2*usualNodes)), random.IntN(6)
		for i := range nodes {
			if nodes[i] = (cluster.Member{Name: fmt.Sprint("cache-", i), Absent: random.IntN(20) == 0}); zones > 0 {
				nodes[i].Zone = fmt.Sprint("zone-", random.IntN(zones))
			}
		}
		table, digest := New(nodes, true), content.Sum(fmt.Append(nil, trial))
		if got, want := table.AppendOrder([]int{-1}, digest)[1:], plainOrder(table, nodes, digest); !slices.Equal(got, want) {
			t.Fatalf("of %d nodes in %d zones: got %v, want %v", len(nodes), zones, got, want)
		}
	}
}

func TestOwnersBeginThePlainOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 5000 {
		nodes, zones := make([]cluster.Member, 1+random.IntN(30)), random.IntN(6)
		for i := range nodes {
			if nodes[i] = (cluster.Member{Name: fmt.Sprint("cache-", i), Absent: random.IntN(60) == 0}); zones > 0 {
				nodes[i].Zone = fmt.Sprint("zone-", random.IntN(zones))
			}
		}
		table, digest := New(nodes, true), content.Sum(fmt.Append(nil, trial))
		want := plainOrder(table, nodes, digest)[:min(Owners, len(nodes))]
		if got := table.AppendOwners([]int{-1}, digest)[1:]; !slices.Equal(got, want) {
			t.Fatalf("of %d nodes in %d zones: got %v, want %v", len(nodes), zones, got, want)
		}
	}
}

func BenchmarkOrderOf24NodesInThreeZones(b *testing.B) {
	nodes := make([]cluster.Member, 24)
	for i := range nodes {
		nodes[i] = cluster.Member{Name: fmt.Sprint("cache-", i), Zone: fmt.Sprint("zone-", i%3)}
	}
	table, order, digest := New(nodes, true), make([]int, 0, len(nodes)), content.Sum(nil)
	run := func(name string, find func([]int, content.Digest) []int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				digest = content.Sum(digest[:])
				find(order, digest)
			}
		})
	}
	run("all", table.AppendOrder)
	run("owners", table.AppendOwners)
}
