package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// stalls is what waits for content to be fetched.
type stalls struct {
	waiters   []waiter
	blobs     []content.Node
	listed    map[content.Node]struct{}
	misses    int  // of directories by merges
	partly    bool // ToFetch has left some out
	malformed bool // a page was at hand and of no use, so fetching it again would never end
}

// A merge that misses a directory is done again, so little of such work may pile up.
const missesPerFetch = 128 << 10

// stall sets w aside until blob has been fetched.
func (g *Graph) stall(w waiter, blob content.Node) {
	g.needFetched(blob)
	g.stalls.waiters = append(g.stalls.waiters, w)
}

func (g *Graph) needFetched(blob content.Node) {
	s := &g.stalls
	if _, again := s.listed[blob]; again {
		return
	}
	if s.listed == nil {
		s.listed = map[content.Node]struct{}{}
	}
	s.listed[blob], s.blobs = struct{}{}, append(s.blobs, blob)
}

// The parts of Config.Room, as divisors, for the encoded directories of one round trip, and for those that are held on to.
const fetchDivisor, heldDivisor = 8 * parsedPerEncodedByte, 4 * parsedPerEncodedByte

func (s *stalls) isDue(walking bool) bool {
	return len(s.blobs) > 0 && !s.malformed && (!walking || s.misses >= missesPerFetch)
}

// ToFetch returns directories, pages and whole recipes to put in the WorkingSet before Resume. It returns none while more
// may gather for the same round trip. A build of hits comes to all its directories at once, so it may leave some for the next.
func (g *Graph) ToFetch() []content.Node {
	s := &g.stalls
	if !s.isDue(g.walking()) {
		return nil
	}
	g.ShedDirectories()
	var blobs []content.Node
	room := g.config.Room / fetchDivisor
	for _, blob := range s.blobs {
		if blob.Kind != content.KindDirectory {
			blobs = append(blobs, blob)
		} else if room >= 0 {
			blobs, room = append(blobs, blob), room-blob.Size
		}
	}
	s.partly = len(blobs) < len(s.blobs)
	return blobs
}

// ShedDirectories lets go of the directories if they are many. It waits until some have served, so that one step can gather all that it needs.
func (g *Graph) ShedDirectories() {
	if w := g.working; w.used && w.directoryBytes > g.config.Room/heldDivisor {
		w.releaseDirectories()
	}
}

// Resume retries all that was stalled.
func (g *Graph) Resume() {
	if g.stalls.partly { // those that were served stay first in line
		slices.Reverse(g.stalls.waiters)
	}
	g.agenda, g.stalls = append(g.agenda, g.stalls.waiters...), stalls{}
}
