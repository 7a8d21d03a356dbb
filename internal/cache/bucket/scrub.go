package bucket

// A build takes what was stamped in this period or the last for present, until some node's Losses grow. So each node
// watches the objects of those generations that it has told anyone of, or has seen in a listing.

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// scrubRest is the least pause between two passes.
	scrubRest = 5 * time.Second
	// Requests cost money. These hold a node to a page of a listing, 20 objects and 10 MB a second.
	restPerListed = time.Second / pageKeys
	restPerObject = 50 * time.Millisecond
	restPerByte   = 100 * time.Nanosecond
)

// watched returns the objects that builds may rely on unasked, and forgets the older ones.
func (s *Store) watched() map[generation]map[content.Digest]bool {
	oldest := content.Period(s.period.Load()).Oldest()
	s.mu.Lock()
	defer s.mu.Unlock()
	watched := map[generation]map[content.Digest]bool{}
	for o, present := range s.vouched {
		switch {
		case !s.keeps(o.generation, oldest):
			delete(s.vouched, o)
		case !present:
		case watched[o.generation] == nil:
			watched[o.generation] = map[content.Digest]bool{o.digest: true}
		default:
			watched[o.generation][o.digest] = true
		}
	}
	return watched
}

// adopt watches a listed object, which another node, or this one before a restart, may have vouched for.
func (s *Store) adopt(o object) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.vouched[o]; !known && len(s.vouched) < maxRemembered/2 {
		remember(&s.vouched, o, true)
	}
}

// findDeleted compares the watched objects with the bucket's listings.
func (s *Store) findDeleted(ctx context.Context) {
	listed, watched := 0, s.watched()
	for _, g := range s.latest() {
		if !s.surveyed && watched[g] == nil {
			watched[g] = map[content.Digest]bool{}
		}
	}
	s.surveyed = true
	for g, unlisted := range watched {
		err := s.eachBlob(ctx, g, func(digest content.Digest) {
			listed++
			delete(unlisted, digest)
			s.adopt(object{g, digest})
		})
		s.surveyed = s.surveyed && err == nil
		if err != nil || len(unlisted) == 0 || s.checkAnchor(ctx) != nil {
			continue
		}
		slog.Error("objects have been deleted from the bucket", "folder", s.blobsOf(g), "count", len(unlisted))
		var lost []object
		for digest := range unlisted {
			lost = append(lost, object{g, digest})
		}
		s.replace(ctx, lost...)
	}
	sleep(ctx, time.Duration(listed)*restPerListed)
}

// findDamaged reads the watched objects back.
func (s *Store) findDamaged(ctx context.Context) {
	for g, digests := range s.watched() {
		for digest := range digests {
			if !s.Healthy() || ctx.Err() != nil {
				return
			}
			size := s.inspect(ctx, object{g, digest})
			if size < 0 {
				s.replace(ctx, object{g, digest})
			}
			sleep(ctx, restPerObject+time.Duration(size)*restPerByte)
		}
	}
}

// replace has builds ask about objects again, and restores each from another generation if that has a good copy.
func (s *Store) replace(ctx context.Context, lost ...object) {
	stamps := make([]content.Stamp, len(lost))
	s.mu.Lock()
	for i, o := range lost {
		s.lose(o)
		remember(&s.vouched, o, false)
		stamps[i] = content.Stamp{Digest: o.digest, Period: o.period}
	}
	s.mu.Unlock()
	s.losses.Add(1)
	ctx, cancel := whileMoving(ctx)
	defer cancel()
	_, _ = s.Ask(ctx, storage.Question{Blobs: stamps, Keep: true}) // or else the next build or pin does
}

// inspect is verify for work that nobody waits for. It returns -1 for an error too.
func (s *Store) inspect(ctx context.Context, o object) int64 {
	ctx, cancel := whileMoving(ctx)
	defer cancel()
	size, _ := s.verify(ctx, o, s.length)
	return size
}

// whileMoving returns a context that ends once its requests get no further. A bucket may refuse one object for ever.
func whileMoving(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, progress := storage.WithProgress(ctx)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for left := checkPatience; left > 0 && sleep(ctx, left); {
			left = checkPatience - progress.Stalled()
		}
	}()
	return ctx, cancel
}
