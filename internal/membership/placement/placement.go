// Package placement orders the cache nodes for each blob, by rendezvous hashing.
// The order depends on names and zones alone. Once every node has a zone, each zone's first node comes before any
// zone's second, and so on. So the owners are in as many zones as there can be, and a change moves few blobs.
// An absent node comes after the others of its zone, or after all others if there are no zones.
package placement

import (
	"encoding/binary"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

const (
	// Owners is how many nodes should hold each blob: the first in its order.
	Owners = 3
	// Quorum is how many different failure domains must have synced a blob for it to be durable.
	Quorum = 2
)

// usualNodes is how many a table can order without allocating.
const usualNodes = 64

// A Table knows nodes by their index in the list that it was made from.
type Table struct {
	seeds  []uint64
	absent []bool // nil if none is
	zones  []int  // for each node, the first node of its zone; nil unless all have one
	byZone bool
	// rivals has the sets of nodes of which one at most is an owner: the zones, or each node alone. It is nil if there
	// are too few of those, or a node is absent.
	rivals [][]int
}

// New returns the table of some nodes. Their failure domains are their zones if byZone, and otherwise themselves.
func New(nodes []cluster.Member, byZone bool) Table {
	t, labelled := Table{byZone: byZone}, cluster.Labelled(nodes)
	if slices.ContainsFunc(nodes, func(node cluster.Member) bool { return node.Absent }) {
		t.absent = make([]bool, len(nodes))
	}
	for i, node := range nodes {
		if node.Absent {
			t.absent[i] = true
		}
		if t.seeds = append(t.seeds, ID(node.Name)); labelled {
			t.zones = append(t.zones, slices.IndexFunc(nodes, func(m cluster.Member) bool { return m.Zone == node.Zone }))
		}
	}
	t.rivals = t.findRivals()
	return t
}

func (t Table) findRivals() [][]int {
	sets := make([][]int, len(t.seeds))
	for node := range sets {
		set := node
		if t.zones != nil {
			set = t.zones[node]
		}
		sets[set] = append(sets[set], node)
	}
	if sets = slices.DeleteFunc(sets, func(set []int) bool { return set == nil }); len(sets) < Owners || t.absent != nil {
		return nil
	}
	return sets
}

// ID returns the number that stands for a node's name.
func ID(name string) uint64 {
	sum := content.Sum([]byte(name))
	return binary.LittleEndian.Uint64(sum[:])
}

// ID returns that of a node.
func (t Table) ID(node int) uint64 { return t.seeds[node] }

// Domain returns a node's failure domain, as a number below Nodes.
func (t Table) Domain(node int) int {
	if t.byZone {
		return t.zones[node]
	}
	return node
}

// Nodes returns how many nodes there are.
func (t Table) Nodes() int { return len(t.seeds) }

// AppendOrder appends every node to out, the first in line first.
func (t Table) AppendOrder(out []int, digest content.Digest) []int {
	start := len(out)
	scores := make([]uint64, 0, usualNodes)
	for node := range t.seeds {
		scores = append(scores, t.score(node, &digest))
	}
	// A node's place is the number of higher scores. To count them takes no branch that a processor could guess wrong,
	// so it is several times as quick as a sort.
	out = append(out, make([]int, len(scores))...)
	for node, own := range scores {
		place := start
		for _, other := range scores {
			if other > own {
				place++
			}
		}
		out[place] = node
	}
	if t.absent != nil {
		slices.SortStableFunc(out[start:], t.compareAbsence)
	}
	if t.zones != nil {
		t.interleave(out[start:])
	}
	return out
}

// AppendOwners appends the start of what AppendOrder does. With 24 nodes it takes a fifth of the time.
func (t Table) AppendOwners(out []int, digest content.Digest) []int {
	if t.rivals == nil {
		return append(out, t.AppendOrder(make([]int, 0, usualNodes), digest)[:min(Owners, len(t.seeds))]...)
	}
	// The last place takes whoever is pushed out.
	var owners [Owners + 1]int
	var scores [Owners + 1]uint64
	for seen, set := range t.rivals {
		best, highest := set[0], uint64(0)
		for _, node := range set {
			if score := t.score(node, &digest); score > highest {
				best, highest = node, score
			}
		}
		place := min(seen, Owners)
		for ; place > 0 && scores[place-1] < highest; place-- {
			owners[place], scores[place] = owners[place-1], scores[place-1]
		}
		owners[place], scores[place] = best, highest
	}
	return append(out, owners[:Owners]...)
}

func (t Table) compareAbsence(a, b int) int {
	switch {
	case t.absent[a] == t.absent[b]:
		return 0
	case t.absent[a]:
		return 1
	}
	return -1
}

// interleave sorts an order by each node's rank in its zone. It is a counting sort, and so stable.
func (t Table) interleave(order []int) {
	count := len(order)
	lists := append(append(make([]int, 0, 4*usualNodes+1), order...), make([]int, 3*count+1)...)
	nodes, ahead, ranks, starts := lists[:count], lists[count:2*count], lists[2*count:3*count], lists[3*count:]
	for _, node := range nodes {
		ranks[node] = ahead[t.zones[node]]
		ahead[t.zones[node]]++
		starts[ranks[node]+1]++
	}
	for rank := range count {
		starts[rank+1] += starts[rank]
	}
	for _, node := range nodes {
		order[starts[ranks[node]]] = node
		starts[ranks[node]]++
	}
}

// Owns reports whether node is one of the blob's owners.
func (t Table) Owns(node int, digest content.Digest) bool {
	own, ahead, zonesAhead := t.score(node, &digest), 0, make([]int, 0, Owners)
	zones := 0
	for other := range t.seeds {
		before := t.score(other, &digest) > own
		if t.absent != nil && t.absent[other] != t.absent[node] {
			before = t.absent[node]
		}
		if before {
			ahead++
		}
		if t.zones == nil {
			continue
		}
		if t.zones[other] == other {
			zones++
		}
		if before && len(zonesAhead) < Owners && !slices.Contains(zonesAhead, t.zones[other]) {
			zonesAhead = append(zonesAhead, t.zones[other])
		}
	}
	switch {
	case t.zones == nil:
		return ahead < Owners
	case zones >= Owners: // only the first of a zone can be one
		return len(zonesAhead) < Owners && !slices.Contains(zonesAhead, t.zones[node])
	}
	return slices.Index(t.AppendOrder(make([]int, 0, len(t.seeds)), digest), node) < Owners
}

// score is the SplitMix64 finalizer. It is a bijection, so nodes never tie.
func (t Table) score(node int, digest *content.Digest) uint64 {
	x := t.seeds[node] ^ binary.LittleEndian.Uint64(digest[:])
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
