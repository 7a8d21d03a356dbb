package bucket

// Most answers go by an object's length, and one node's yes outweighs the others' no. So a node that finds an object
// bad leaves an empty "suspects/CLUSTER-PERIOD-DIGEST", and every node then reads that object before it counts.

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	suspectsFolder = "suspects"
	// notesLag is how old the listing of the notes may be, when a node begins to answer a question.
	notesLag = time.Second
	// maxUnreadNotes keeps an outage, in which no object can be read, from lengthening that listing.
	maxUnreadNotes = pageKeys / 2
)

type suspectNotes struct {
	listings singleflight.Group // one for each notesLag, so that one which stalls holds up no later caller
	latest   atomic.Pointer[notesListing]
	heeded   sync.Map // the objects whose notes this store has written, or has acted on
}

type notesListing struct {
	began time.Time
	noted map[object]bool
}

func (s *Store) suspectsPrefix() string { return path.Join(s.place.Prefix, suspectsFolder) + "/" }

func (s *Store) suspectKey(o object) string {
	return fmt.Sprintf("%s%s-%d-%s", s.suspectsPrefix(), o.cluster, o.period, o.digest.Hex())
}

func parseSuspect(key string) (_ object, ok bool) {
	cluster, rest, _ := strings.Cut(path.Base(key), "-")
	number, digits, _ := strings.Cut(rest, "-")
	period, err := strconv.ParseUint(number, 10, 32)
	digest, digestErr := content.ParseDigest("sha256:" + digits)
	return object{generation{cluster, content.Period(period)}, digest}, err == nil && digestErr == nil
}

// accuse tells all nodes of a suspect. Builds ask again once they all know.
func (s *Store) accuse(ctx context.Context, o object) {
	if _, known := s.notes.heeded.LoadOrStore(o, true); !known {
		ctx, cancel := context.WithTimeout(ctx, checkInterval)
		defer cancel()
		_ = s.ensure(ctx, s.suspectKey(o)) // or else tendNotes tries again
		time.AfterFunc(notesLag, func() { s.losses.Add(1) })
	}
}

// heedNotes suspects all that other nodes do. It returns the objects that have a note.
func (s *Store) heedNotes(ctx context.Context) (map[object]bool, error) {
	if latest := s.notes.latest.Load(); latest != nil && time.Since(latest.began) < notesLag {
		return latest.noted, nil
	}
	list := func() (any, error) { return s.listNotes(context.WithoutCancel(ctx)) }
	select {
	case result := <-s.notes.listings.DoChan(time.Now().Truncate(notesLag).String(), list):
		return result.Val.(map[object]bool), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *Store) listNotes(ctx context.Context) (map[object]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, provePatience)
	defer cancel()
	listing := &notesListing{time.Now(), map[object]bool{}}
	keys, err := s.list(ctx, s.suspectsPrefix())
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if o, ok := parseSuspect(key); ok {
			listing.noted[o] = true
			if _, known := s.notes.heeded.LoadOrStore(o, true); !known {
				s.suspect(o)
			}
		}
	}
	s.notes.latest.Store(listing)
	return listing.noted, nil
}

// tendNotes deletes the notes of objects that are good again or gone, and looks again at a suspect that has none.
func (s *Store) tendNotes(ctx context.Context) {
	ctx, cancel := whileMoving(ctx)
	defer cancel()
	listed, err := s.heedNotes(ctx)
	if err != nil {
		return
	}
	for key := range s.notes.heeded.Range {
		if o := key.(object); !s.isSuspect(o) {
			s.dropNote(ctx, o)
		} else if !listed[o] {
			s.notes.heeded.Delete(o)
			_, _ = s.verify(ctx, o, s.length) // which clears or accuses it
		}
	}
}

// sawWhole takes word that every byte of an object was written or read back.
func (s *Store) sawWhole(ctx context.Context, o object, size int64) {
	s.saw(o, size, true)
	if _, noted := s.notes.heeded.Load(o); noted {
		s.dropNote(ctx, o)
	}
}

// dropNote leaves a failure to tendNotes.
func (s *Store) dropNote(ctx context.Context, o object) {
	if s.remove(ctx, s.suspectKey(o)) == nil {
		s.notes.heeded.Delete(o)
	}
}
