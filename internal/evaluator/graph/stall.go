package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// stalls is what waits for content to be fetched.
type stalls struct {
	*ground
	waiters   []waiter
	blobs     []content.Node
	lacks     []lack
	listed    map[content.Node]struct{}
	misses    int  // of directories by merges
	partly    bool // ToFetch has left some out
	malformed bool // a page was at hand and of no use, so fetching it again would never end
}

// A seeker is a waiter in a form that no later node can have.
type seeker struct {
	future    *future
	reference int32
}

// A lack is the directories that one merge, or one reference, waits for.
type lack struct {
	seeker
	refs []content.Ref
}

// A merge that misses a directory is done again, so little of such work may pile up.
const missesPerFetch = 128 << 10

// stall sets w aside until blob has been fetched.
func (s *stalls) stall(w waiter, blob content.Node) {
	s.needFetched(blob)
	s.waiters = append(s.waiters, w)
}

func (s *stalls) stallOnDirectories(w waiter, refs ...content.Ref) {
	for _, ref := range refs {
		s.needFetched(content.Node{Ref: ref, Kind: content.KindDirectory})
	}
	s.waiters, s.lacks = append(s.waiters, w), append(s.lacks, lack{seeker{w.node.future, w.reference}, refs})
}

func (s *stalls) needFetched(blob content.Node) {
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
func (g *Graph) ToFetch() []content.Node { return g.Stalls.toFetch(g.nodes.walking()) }

func (s *stalls) toFetch(walking bool) []content.Node {
	if !s.isDue(walking) {
		return nil
	}
	if solo := s.working.soleSeeker; solo != nil {
		if i := slices.IndexFunc(s.lacks, func(l lack) bool { return l.seeker == *solo }); i >= 0 {
			return s.serveAlone(&s.lacks[i])
		}
	}
	s.ShedDirectories()
	var blobs []content.Node
	room := s.config.Room / fetchDivisor
	for _, blob := range s.blobs {
		if blob.Kind != content.KindDirectory {
			blobs = append(blobs, blob)
		} else if room >= 0 {
			blobs, room = append(blobs, blob), room-blob.Size
		}
	}
	if s.Fitting(blobs) < len(blobs) {
		s.working.ReleaseDirectories()
		return s.serveAlone(&s.lacks[0])
	}
	s.partly = len(blobs) < len(s.blobs)
	return blobs
}

// serveAlone is for when the waiters do not all fit. One at a time does, unless it is past a limit whatever is remembered.
func (s *stalls) serveAlone(l *lack) (blobs []content.Node) {
	s.working.soleSeeker, s.partly = &l.seeker, true
	for _, ref := range l.refs {
		blobs = append(blobs, content.Node{Ref: ref, Kind: content.KindDirectory})
	}
	return blobs
}

// Fitting returns how many of blobs, from the first on, may be fetched beside the directories that are held. Ask it before each fetch but those of ToFetch.
func (s *stalls) Fitting(blobs []content.Node) int {
	s.working.soleSeeker = nil
	room, counted := s.directoryRoom()-s.working.directoryBytes, map[content.Digest]bool{}
	for i, blob := range blobs {
		if blob.Kind == content.KindDirectory && !counted[blob.Digest] {
			if counted[blob.Digest], room = true, room-blob.Size; room < 0 {
				return i
			}
		}
	}
	return len(blobs)
}

// ShedDirectories lets go of the directories if they are many. It waits until some have served, so that one step can gather all that it needs.
func (s *stalls) ShedDirectories() {
	if w := s.working; w.used && w.directoryBytes > s.config.Room/heldDivisor {
		w.ReleaseDirectories()
	}
}

// Resume retries all that was stalled.
func (g *Graph) Resume() {
	if g.Stalls.partly { // those that were served stay first in line
		slices.Reverse(g.Stalls.waiters)
	}
	g.nodes.agenda, g.Stalls = append(g.nodes.agenda, g.Stalls.waiters...), stalls{ground: &g.ground}
}
