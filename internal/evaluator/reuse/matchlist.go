package reuse

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A MatchList says which entry each of a finished build's workspace steps took, if not that of its own
// identity. It is a blob in the cache, which the build's result names:
//
//	list = header (identity entry-id)*    sorted by identity
//
// A step that carried its result over has a key in place of its identity.
type MatchList struct {
	blob          *content.Blob
	pairs         []byte
	storedInEpoch atomic.Uint64
}

const (
	matchListHeader = "quarry matches 1\n"
	idBytes         = len(step.ID{})
	pairBytes       = 2 * idBytes
)

// EntryFor returns the id of the entry that an identity took. l may be nil.
func (l *MatchList) EntryFor(id step.ID) step.ID {
	if l == nil {
		return id
	}
	at, found := sort.Find(len(l.pairs)/pairBytes, func(i int) int { return bytes.Compare(id[:], l.pairs[i*pairBytes:][:idBytes]) })
	if !found {
		return id
	}
	return step.ID(l.pairs[at*pairBytes+idBytes:])
}

// newMatchList takes pairs in any order.
func newMatchList(pairs []byte) *MatchList {
	// Sorting by a prefix moves and compares far less.
	type place struct {
		prefix uint64
		at     int
	}
	places := make([]place, len(pairs)/pairBytes)
	for i := range places {
		places[i] = place{binary.BigEndian.Uint64(pairs[i*pairBytes:]), i * pairBytes}
	}
	slices.SortFunc(places, func(a, b place) int {
		if order := cmp.Compare(a.prefix, b.prefix); order != 0 {
			return order
		}
		return bytes.Compare(pairs[a.at:][:idBytes], pairs[b.at:][:idBytes])
	})
	data := append(make([]byte, 0, len(matchListHeader)+len(pairs)), matchListHeader...)
	for _, p := range places {
		data = append(data, pairs[p.at:][:pairBytes]...)
	}
	return &MatchList{blob: content.BytesBlob(data), pairs: data[len(matchListHeader):]}
}

// StoreMatches takes what Graph.Matches gives, and has store make its MatchList durable
// once in each epoch. It returns zero if the build needs none.
func (f *Finder) StoreMatches(pairs []byte, epoch uint64, store func([]*content.Blob) error) (content.Ref, error) {
	if len(pairs) == 0 {
		return content.Ref{}, nil
	}
	// With nothing changed, a build takes the same entries in the same order as the last, and is spared the sort.
	lists, order := f.memo.lists, content.Sum(pairs)
	list, known := lists.Get(order)
	if !known {
		list = newMatchList(pairs)
		list = lists.Add(order, lists.Add(list.blob.Digest, list))
	}
	if list.storedInEpoch.Load() != epoch {
		if err := store([]*content.Blob{list.blob}); err != nil {
			return content.Ref{}, err
		}
		list.storedInEpoch.Store(epoch)
	}
	return list.blob.Ref, nil
}

// LoadMatches returns nil for the zero Ref.
func (f *Finder) LoadMatches(ctx context.Context, ref content.Ref) (list *MatchList, err error) {
	lists := f.memo.lists
	if list, _ = lists.Get(ref.Digest); list != nil || ref == (content.Ref{}) {
		return list, nil
	}
	err = f.loader.Fetch(ctx, []content.Ref{ref}, func(_ content.Ref, data []byte) error {
		pairs, known := bytes.CutPrefix(data, []byte(matchListHeader))
		if !known || len(pairs)%pairBytes != 0 {
			return fmt.Errorf("%s is not a list of matches that this version of Quarry can read", ref.Digest)
		}
		list = lists.Add(ref.Digest, &MatchList{blob: content.BytesBlob(data), pairs: pairs})
		return nil
	})
	return list, err
}
