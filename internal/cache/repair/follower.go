// Package repair decides what a cache node copies from its peers, and when it
// is intact and synced. It has no I/O, clock or goroutine.
//
// Each node lists what it holds as a log, and follows the log of every peer. A
// cursor passes a page only when the node has all that it should of that page.
// Cursors are stored with the blobs, and a page leaves out what its reader has no use for (see Lister).
//
// Why an intact node has made good the loss of its disk: following begins only
// once the ledger has the node's new incarnation, so every receipt of the old one
// that will ever count was accepted earlier, and the blob's second copy was by
// then in some peer's log. The first scan of that log finds it. The node copies
// it if it is an owner, and also if fewer than two peers have it, since the node
// may have been standing in. A copy with an earlier stamp counts as none, since it is collected sooner,
// and so does one on a draining node.
//
// A drain rests on the same argument. The ledger refuses the leaver's receipts before
// any node adopts the plan without it, and each then scans every log again. Only owners copy then, and the drain
// waits for them all. Were every node to take what is in danger, as after its own loss, most would end up with it.
//
// So does a change of zones. A writer with an older list cannot rely on a node that has the new one (quorum.Agree), and
// each node scans every log again after its peer has that list. Under zones, "two peers" means peers of two zones.
package repair

import (
	"time"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// Interval is the least pause between polls. A fresh page waits as long, so that
	// a copy which its writer has begun can arrive first.
	Interval = 200 * time.Millisecond
	// MaxLag is how far a synced node may be behind a peer that answers.
	MaxLag = 5 * time.Second
	// ListPatience is well under MaxLag, so a peer that is paused, or behind a slow link, shows as that before it makes this node look behind.
	ListPatience = 2 * time.Second

	// Every node follows every other, so with many the pause is longer: the fuller pages then share requests and syncs.
	pausePerPeer, maxPause = 30 * time.Millisecond, MaxLag / 5

	// retryDelay is short, since a node that has started is not intact until it has heard from every peer.
	retryDelay = 50 * time.Millisecond
)

// A Page is a stretch of a peer's log.
type Page struct {
	Refs     []content.Ref
	Stamps   content.StampSet
	Marked   []content.Stamp // those of Refs that are whole trees
	Next     storage.Cursor
	More     bool
	Intact   bool   // the peer was, before it listed the page
	Revision uint64 // of its list by then
}

// NewPage returns a page without the blobs that are stamped before horizon, since repair must not bring back the dead.
func NewPage(refs []content.Ref, stamps []content.Stamp, marked []bool, horizon content.Period) *Page {
	page := &Page{Refs: make([]content.Ref, 0, len(refs)), Stamps: content.StampSet{}}
	for i, stamp := range stamps {
		if stamp.Period < horizon {
			continue
		}
		if page.Refs = append(page.Refs, refs[i]); stamp.Period > 0 {
			page.Stamps[stamp.Digest] = stamp.Period
		}
		if marked[i] {
			page.Marked = append(page.Marked, stamp)
		}
	}
	return page
}

// A Task is a Follower's next move: to pull Page if there is one, else to ask Query.
type Task struct {
	At   time.Time // not before
	Page *Page
	Query
}

// A Follower tracks one peer's log. Its zero value starts at the beginning.
type Follower struct {
	pause       time.Duration // between polls, if more than Interval
	since       uint64        // a peer with an earlier list may still take blobs that the first scan has to find
	due         time.Time
	present     Coverage
	known       Coverage // until present has reached the log's end
	page        *Page
	listedAt    time.Time // when the peer listed page, near enough
	scanned     bool      // the log has been read to its end, in this incarnation
	swept       bool      // and under the present plan
	currentAt   time.Time // the node has all that the peer had at this time
	unreachable bool
	slow        bool // its last page took longer than ListPatience
	peerIntact  bool // at currentAt
}

// Next returns the task to do. It ends in Listed, ListFailed, Pulled or PullFailed.
func (f *Follower) Next() Task {
	return Task{f.due, f.page, Query{Coverage: f.present, Known: f.known, FirstScan: !f.swept, Recovering: !f.scanned}}
}

func (f *Follower) overdue(now time.Time) bool { return f.page == nil && now.Sub(f.due) > ListPatience }

// hindered reports whether it is the peer's fault if the node is behind its log.
func (f *Follower) hindered(now time.Time) bool { return f.unreachable || f.slow || f.overdue(now) }

// Listed takes the page that the peer returned.
func (f *Follower) Listed(now time.Time, page *Page) {
	f.slow = f.overdue(now)
	if f.listedAt = now; f.slow && !f.due.IsZero() { // this node may have been paused, with the page at its door
		f.listedAt = f.due
	}
	f.page, f.unreachable, f.due = page, false, now
	if (f.swept || page.Revision < f.since) && !page.More && now.Sub(f.currentAt) < MaxLag {
		f.due = now.Add(max(Interval, f.pause))
	}
}

// ListFailed records that the peer did not answer.
func (f *Follower) ListFailed(now time.Time) {
	f.unreachable, f.due = true, now.Add(retryDelay)
}

// Pulled records that the node durably holds all that it should of the page.
func (f *Follower) Pulled(now time.Time) {
	if !f.page.More {
		f.scanned, f.currentAt, f.peerIntact = true, f.listedAt, f.page.Intact
		f.swept, f.known = f.swept || f.page.Revision >= f.since, Coverage{}
	}
	f.present.Cursor, f.page, f.due = f.page.Next, nil, now
}

// PullFailed drops the page. Listing it again leaves out what the peer has since found rotten.
func (f *Follower) PullFailed(now time.Time) {
	f.page, f.due = nil, now.Add(Interval)
}
