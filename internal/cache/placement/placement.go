// Package placement orders the cache nodes for each blob, by rendezvous hashing.
// The order depends on names alone, and removing a node keeps that of the others.
package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// Owners is how many nodes should hold each blob: the first in its order.
	Owners = 3
	// Quorum is how many different nodes must have synced a blob for it to be durable.
	Quorum = 2
)

// A Table knows nodes by their index in the list that it was made from.
type Table struct{ seeds []uint64 }

// New returns the table of the nodes with those names.
func New(names []string) Table {
	seeds := make([]uint64, len(names))
	for i, name := range names {
		sum := content.Sum([]byte(name))
		seeds[i] = binary.LittleEndian.Uint64(sum[:])
	}
	return Table{seeds}
}

// Nodes returns how many nodes there are.
func (t Table) Nodes() int { return len(t.seeds) }

// AppendOrder appends every node to out, the first in line first.
func (t Table) AppendOrder(out []int, digest content.Digest) []int {
	start := len(out)
	for node := range t.seeds {
		out = append(out, node)
	}
	slices.SortFunc(out[start:], func(a, b int) int { return cmp.Compare(t.score(b, &digest), t.score(a, &digest)) })
	return out
}

// Owns reports whether node is one of the blob's owners.
func (t Table) Owns(node int, digest content.Digest) bool {
	own, ahead := t.score(node, &digest), 0
	for other := range t.seeds {
		if t.score(other, &digest) > own {
			ahead++
		}
	}
	return ahead < Owners
}

// score is the SplitMix64 finalizer. It is a bijection, so nodes never tie.
func (t Table) score(node int, digest *content.Digest) uint64 {
	x := t.seeds[node] ^ binary.LittleEndian.Uint64(digest[:])
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
