package repair

import (
	"math"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
)

const (
	// A page passes at most spanFactor times as many positions as it may have blobs.
	spanFactor = 16
	// A doubtful blob counts for so many, since it costs a census, and better claims may be about to arrive.
	doubtWeight = 16
)

// A Coverage says that a node durably holds each blob of a share that a peer's log has before a cursor.
type Coverage struct {
	Share  placement.Share
	Cursor storage.Cursor
}

// A Query asks for a page from Cursor on. It is also the asker's claim to what it has.
type Query struct {
	Coverage
	// Known is how far it came under an earlier plan, or before it started.
	Known Coverage
	// FirstScan says that the peer's log has not yet been read to its end under the present plan.
	FirstScan bool
	// Recovering says that it has not been under any plan, since the node started.
	Recovering bool
}

// A Log is that of a disk.Store.
type Log interface {
	Resume(storage.Cursor) uint64
	Walk(position, span uint64, visit func(storage.Logged) bool) (next, end uint64)
	Unread() (unread []storage.Logged, end uint64)
	Firm() bool
}

// A Lister answers a node's followers. It is safe for concurrent use.
//
// It lists a blob if the asker owns it and has not had it. To an asker that is recovering, it also lists one that is
// doubtful: not claimed by its owners in two failure domains. Each query replaces the last claim of its node, and
// a node that has lost its disk is not intact until it has asked. So a false claim is of a node that still counts as lost.
type Lister struct {
	log  Log
	self uint64

	mu     sync.Mutex
	claims map[uint64]claim
}

// NewLister returns the Lister of the node with that name.
func NewLister(log Log, name string) *Lister {
	return &Lister{log: log, self: placement.ID(name), claims: map[uint64]claim{}}
}

// A reach is a Coverage of this node's log, ready for use. Its zero value covers nothing.
type reach struct {
	share    placement.Share
	table    placement.Table
	id       uint64
	node     int // in table, or -1
	position uint64
}

func (l *Lister) reachOf(c Coverage) reach {
	r := reach{share: c.Share, node: -1, position: l.log.Resume(c.Cursor)}
	r.table, r.id = c.Share.Parse()
	for node := range r.table.Nodes() {
		if r.table.ID(node) == r.id {
			r.node = node
		}
	}
	return r
}

func (r *reach) owns(digest content.Digest) bool { return r.node >= 0 && r.table.Owns(r.node, digest) }

func (r *reach) covers(e storage.Logged) bool { return e.Position < r.position && r.owns(e.Digest) }

type claim struct{ present, known reach }

// under returns the position before which the node has all that it owns in the table of a share.
// What it knows may be another node's share, since a disk can be copied or moved with its cursors.
func (c claim) under(share placement.Share) (position uint64) {
	for _, r := range []reach{c.present, c.known} {
		if r.id == c.present.id && r.share.SameTable(share) {
			position = max(position, r.position)
		}
	}
	return position
}

// List returns a page of about limit blobs at most.
func (l *Lister) List(query Query, limit int) (listing storage.Listing) {
	asker := claim{l.reachOf(query.Coverage), l.reachOf(query.Known)}
	others, from := l.hear(asker), asker.under(query.Share)
	if query.Recovering {
		from = max(asker.present.position, min(from, others.sureBefore()))
	}
	listing.Next, listing.End = l.log.Walk(from, uint64(limit)*spanFactor, func(e storage.Logged) bool {
		if limit <= 0 {
			return false
		}
		if owned := asker.present.owns(e.Digest); owned && !asker.known.covers(e) {
			listing.Add(e)
			limit--
		} else if !owned && query.Recovering && !others.secure(e) {
			listing.Add(e)
			limit -= doubtWeight
		}
		return true
	})
	// Only a first scan vouches for what the peer had. A later one need not be held up by a copy that nobody can read.
	if query.FirstScan {
		AddUnread(l.log, &listing)
	}
	return listing
}

// AddUnread adds to the log's last page the copies that cannot be read for now, which may be the only ones.
func AddUnread(log Log, listing *storage.Listing) {
	if listing.Next < listing.End {
		return
	}
	var unread []storage.Logged
	unread, listing.End = log.Unread() // one that has just been taken back is further on
	for _, e := range unread {
		listing.Add(e)
	}
}

// holdings are the claims of the nodes in an asker's table.
type holdings struct {
	asker  reach
	claims []claim
	order  []int
}

func (l *Lister) hear(asker claim) *holdings {
	h := &holdings{asker: asker.present, claims: make([]claim, asker.present.table.Nodes())}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claims[asker.present.id] = asker
	for node := range h.claims {
		id := h.asker.table.ID(node)
		if h.claims[node] = l.claims[id]; id == l.self && l.log.Firm() {
			h.claims[node].present = reach{h.asker.share, h.asker.table, id, node, math.MaxUint64}
		}
	}
	return h
}

// secure reports whether owners in two failure domains claim a blob.
func (h *holdings) secure(e storage.Logged) bool {
	table, first := h.asker.table, -1
	h.order = table.AppendOrder(h.order[:0], e.Digest)
	for _, owner := range h.order[:min(placement.Owners, len(h.order))] {
		if c := &h.claims[owner]; !c.present.covers(e) && !c.known.covers(e) {
			continue
		}
		if first >= 0 && table.Domain(owner) != first {
			return true
		}
		first = table.Domain(owner)
	}
	return false
}

// sureBefore returns a position before which each blob is secure, or the asker's own.
// A blob's three owners are in three domains, so the claim of any one node may be done without.
func (h *holdings) sureBefore() uint64 {
	if h.asker.node >= 0 && len(h.claims) <= placement.Owners {
		return math.MaxUint64
	}
	var positions []uint64
	for node, c := range h.claims {
		if node != h.asker.node {
			positions = append(positions, c.under(h.asker.share))
		}
	}
	if slices.Sort(positions); len(positions) < placement.Owners {
		return 0
	}
	return positions[placement.Owners-placement.Quorum]
}
