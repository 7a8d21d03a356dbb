package content

import (
	"cmp"
	"crypto/sha256"
	"encoding"
	"hash"
	"slices"
	"sort"
	"strings"
)

// Thousands of steps may each add a file to one large directory. A merge then settles only the names that
// the others claim, and hashes the large directory's bytes with those spliced in, from the first of them on.

const (
	leastSplicedEntries = 64
	// A directory is spliced if it has so many times as many entries as all the other claims.
	splicedRatio = 4
	// A listing saves the hash's state after each so many bytes.
	checkpointBytes = 4 << 10
	keptListings    = 4
)

// A listing is a directory's encoding, prepared for splicing.
type listing struct {
	directory   *Directory
	data        []byte
	order       []int32  // of the entries in data: by kind, and then by name
	offsets     []int    // of each of those, and of the end
	checkpoints [][]byte // as far as they have been needed
}

func newListing(directory *Directory) *listing {
	l := &listing{directory: directory, data: make([]byte, 0, directory.Size)}
	l.order, l.offsets = make([]int32, 0, len(directory.Entries)), make([]int, 1, 1+len(directory.Entries))
	for kind := KindFile; kind <= KindLink; kind++ {
		for i := range directory.Entries {
			if entry := &directory.Entries[i]; entry.Kind == kind {
				l.data = appendField(l.data, entry)
				l.order, l.offsets = append(l.order, int32(i)), append(l.offsets, len(l.data))
			}
		}
	}
	return l
}

// place returns where in order an entry is, or would go.
func (l *listing) place(kind Kind, name string) int {
	return sort.Search(len(l.order), func(i int) bool {
		other := &l.directory.Entries[l.order[i]]
		return other.Kind > kind || other.Kind == kind && other.Name >= name
	})
}

// hashUpTo returns a hash that has been given so many bytes of the listing.
func (l *listing) hashUpTo(end int) hash.Hash {
	h, done := sha256.New(), min(end/checkpointBytes, len(l.checkpoints))
	if done > 0 {
		_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(l.checkpoints[done-1]) // it takes what it gave
	}
	for ; done < end/checkpointBytes; done++ {
		h.Write(l.data[done*checkpointBytes:][:checkpointBytes])
		state, _ := h.(encoding.BinaryMarshaler).MarshalBinary()
		l.checkpoints = append(l.checkpoints, state)
	}
	h.Write(l.data[done*checkpointBytes : end])
	return h
}

// refWith returns the Ref of the directory with changes, which are sorted by name, in place of its entries of those names.
func (l *listing) refWith(changes []Entry) Ref {
	type edit struct {
		place  int
		insert *Entry // nil to drop the entry at place
	}
	edits := make([]edit, 0, 8)
	for i := range changes {
		change := &changes[i]
		old := Find(l.directory.Entries, change.Name)
		if old != nil && *old == change.Node {
			continue
		}
		if edits = append(edits, edit{l.place(change.Kind, change.Name), change}); old != nil {
			edits = append(edits, edit{place: l.place(old.Kind, change.Name)})
		}
	}
	if len(edits) == 0 {
		return l.directory.Ref
	}
	rank := func(e edit) Kind {
		if e.insert == nil {
			return KindLink + 1
		}
		return e.insert.Kind
	}
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(rank(a), rank(b))) })
	var field []byte
	at := l.offsets[edits[0].place]
	h, ref := l.hashUpTo(at), Ref{Size: int64(len(l.data))}
	for _, e := range edits {
		h.Write(l.data[at:l.offsets[e.place]])
		if at = l.offsets[e.place]; e.insert != nil {
			field = appendField(field[:0], e.insert)
			h.Write(field)
			ref.Size += int64(len(field))
		} else {
			ref.Size -= int64(l.offsets[e.place+1] - at)
			at = l.offsets[e.place+1]
		}
	}
	h.Write(l.data[at:])
	h.Sum(ref.Digest[:0])
	return ref
}

// entriesWith returns the entries of which refWith gives the Ref.
func entriesWith(entries, changes []Entry) []Entry {
	all := make([]Entry, 0, len(entries)+len(changes))
	for _, change := range changes {
		at, found := slices.BinarySearchFunc(entries, change.Name, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
		if all = append(append(all, entries[:at]...), change); found {
			at++
		}
		entries = entries[at:]
	}
	return append(all, entries...)
}

// listingOf keeps the last few, for the merges that follow.
func (w *workspace) listingOf(directory *Directory) *listing {
	at := slices.IndexFunc(w.listings[:], func(l *listing) bool { return l != nil && l.directory.Ref == directory.Ref })
	if at < 0 {
		at = keptListings - 1
		w.listings[at] = newListing(directory)
	}
	l := w.listings[at]
	copy(w.listings[1:], w.listings[:at])
	w.listings[0] = l
	return l
}

// dominant returns the claim whose directory dwarfs all the others, or nil.
func (m *merger) dominant(claims []claim) (*claim, *Directory) {
	var largest *claim
	var bytes int64
	for i := range claims {
		c := &claims[i]
		if bytes += leastFileBytes; c.rest == "" {
			if bytes += c.node.Size; largest == nil || c.node.Size > largest.node.Size {
				largest = c
			}
		}
	}
	if largest == nil || largest.node.Size < max(leastSplicedEntries*leastFileBytes, splicedRatio*(bytes-largest.node.Size)) {
		return nil, nil
	}
	if directory := m.directories(largest.node.Ref); directory != nil {
		return largest, directory
	}
	return nil, nil
}

// pushContested adds the claims of a dominant directory on those names that others, from a place in the stack on, claim.
func (m *merger) pushContested(c *claim, directory *Directory, from int) {
	sortClaims(m.stack[from:])
	for i, end := from, len(m.stack); i < end; i++ {
		name := m.stack[i].name
		if i > from && name == m.stack[i-1].name {
			continue
		}
		if node := Find(directory.Entries, name); node != nil {
			m.stack = append(m.stack, claim{name: name, node: node, layer: c.layer})
		}
	}
}
