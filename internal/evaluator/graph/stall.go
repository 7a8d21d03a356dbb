package graph

import "github.com/quarrylabs/quarry/internal/content"

// stalls is what waits for content to be fetched.
type stalls struct {
	waiters   []waiter
	blobs     []content.Node
	listed    map[content.Node]struct{}
	misses    int  // of directories by merges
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

// ToFetch returns directories, pages and whole recipes to put in the WorkingSet before Resume.
// It returns none while more may gather for the same round trip.
func (g *Graph) ToFetch() []content.Node {
	if g.stalls.malformed || g.walking() && g.stalls.misses < missesPerFetch {
		return nil
	}
	return g.stalls.blobs
}

// Resume retries all that was stalled.
func (g *Graph) Resume() {
	g.agenda, g.stalls = append(g.agenda, g.stalls.waiters...), stalls{}
}
