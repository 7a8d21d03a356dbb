package bucket

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"

	"golang.org/x/sync/semaphore"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// chunksInTurn is how many chunks of one object are read back at a time.
const chunksInTurn = 4

// isLong reports whether a blob takes several turns to read back.
func isLong(size int64) bool { return chunk.Count(size) > chunksInTurn }

// statedSize returns the size that an object's length gives its blob, or -1 if there is none.
func (s *Store) statedSize(ctx context.Context, o object, by measure) (int64, error) {
	length, err := by(ctx, s.blobKey(o))
	if errors.Is(err, storage.ErrUnread) {
		s.noteUnread(ctx, o)
	}
	if err != nil {
		return -1, err
	}
	size := blobSize(length)
	if size < 0 || size == 0 && o.digest != content.Empty.Digest {
		s.saw(o, -1, false)
		return -1, nil
	}
	return size, nil
}

// size is for readers, who will verify the bytes. It returns -1 if the object is missing or known to be bad.
func (s *Store) size(ctx context.Context, o object, by measure) (int64, error) {
	if s.isSuspect(o) {
		return s.verify(ctx, o, by)
	}
	size, err := s.statedSize(ctx, o, by)
	if size >= 0 {
		s.saw(o, size, false)
	}
	return size, err
}

// verify reads an object back. It returns its blob's size, or -1 if it is missing or bad.
func (s *Store) verify(ctx context.Context, o object, by measure) (int64, error) {
	return s.verifyAfter(ctx, o, by, 0)
}

// verifyAfter is verify for a question of that number.
func (s *Store) verifyAfter(ctx context.Context, o object, by measure, question uint64) (int64, error) {
	size, err := s.statedSize(ctx, o, by)
	if size < 0 {
		return -1, err
	}
	return s.readWhole(ctx, o, size, question)
}

// readWhole is verify for an object whose stated size is known. It takes no reading that began before the question of
// that number came. It helps such a one to its end, so that all who came meanwhile share the next.
func (s *Store) readWhole(ctx context.Context, o object, size int64, question uint64) (int64, error) {
	for fresh := false; !fresh; {
		r, leave := s.joinReading(readingName{o, size}, s.readBacks.count())
		good, err := s.readToEnd(ctx, r)
		if leave(good); !good {
			return -1, err
		}
		fresh = r.after >= question
	}
	s.sawWhole(ctx, o, size)
	return size, nil
}

func (s *Store) readToEnd(ctx context.Context, r *reading) (good bool, err error) {
	for done := false; !done; storage.ProgressOf(ctx).Note() {
		if good, done, err = s.readOn(ctx, r); !good {
			return false, err
		}
	}
	return true, nil
}

// isGood is verify for a caller to whom an unreadable object is as bad as any.
func (s *Store) isGood(ctx context.Context, o object) (bool, error) {
	size, err := s.verify(ctx, o, s.length)
	if errors.Is(err, storage.ErrUnread) {
		return false, nil
	}
	return size >= 0, err
}

type readingName struct {
	object
	size int64
}

// A reading is one pass through an object. The calls that want it at the same time take turns at it, so a storm of
// them reads it once, and none depends on another's patience.
type reading struct {
	readingName
	after   uint64 // the questions that had come when it began
	callers int    // under memory's lock
	turn    *semaphore.Weighted
	next    int64     // the chunks before this one are good
	hash    hash.Hash // of those. Their checksums would pass an object that is cut between two chunks
}

func (m *memory) joinReading(name readingName, after uint64) (r *reading, leave func(ended bool)) {
	r = &reading{readingName: name, after: after, turn: semaphore.NewWeighted(1), hash: sha256.New()}
	if !isLong(name.size) { // a wait for the only turn would show no progress
		return r, func(bool) {}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if begun := m.readings[name]; begun != nil {
		r = begun
	}
	r.callers++
	remember(&m.readings, name, r)
	return r, func(ended bool) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if r.callers--; (ended || r.callers == 0) && m.readings[name] == r {
			delete(m.readings, name)
		}
	}
}

var errBadChunk = errors.New("a chunk is missing or bad")

// readOn takes one turn.
func (s *Store) readOn(ctx context.Context, r *reading) (good, done bool, err error) {
	if err := r.turn.Acquire(ctx, 1); err != nil {
		return false, false, err
	}
	defer r.turn.Release(1)
	count := min(chunksInTurn, chunk.Count(r.size)-r.next)
	chunks := make([][]byte, count)
	err = each(ctx, len(chunks), func(ctx context.Context, i int) (err error) {
		chunks[i], err = s.chunk(ctx, r.object, r.size, r.next+int64(i))
		if chunks[i] == nil && err == nil {
			return errBadChunk
		}
		return err
	})
	if errors.Is(err, errBadChunk) {
		return false, false, nil
	} else if err != nil {
		return false, false, err
	}
	for _, data := range chunks {
		r.hash.Write(data)
	}
	r.next += count
	if done = r.next == chunk.Count(r.size); done && content.Digest(r.hash.Sum(nil)) != r.digest {
		s.noteMismatch(ctx, r.object, r.size)
		return false, false, nil
	}
	return true, done, nil
}
