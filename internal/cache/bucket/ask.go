package bucket

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// maxCopyBytes takes a bucket some seconds. Not all give a sign of life until a copy is done.
const maxCopyBytes = 128 << 20

// Ask implements storage.Store.
func (s *Store) Ask(ctx context.Context, question storage.Question) ([]int64, error) {
	sizes := slices.Repeat([]int64{-1}, len(question.Blobs))
	for i := 0; question.Keep && i < len(sizes); i++ {
		if err := s.cover(ctx, question.Blobs[i].Period); err != nil {
			return nil, err
		}
	}
	if _, err := s.heedNotes(ctx); err != nil {
		return nil, err
	}
	asked, err := s.sift(ctx, question, sizes)
	if err != nil {
		return nil, err
	}
	// The same question may come several times at once. Each in an order of its own, they share the work.
	rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
	digests := make([]content.Digest, len(asked))
	for i, place := range asked {
		digests[i] = question.Blobs[place].Digest
	}
	sizeOf := func(ctx context.Context, o object, by measure, _ bool) (int64, error) { return s.size(ctx, o, by) }
	if question.ReadBack {
		back := s.beginReadBack()
		defer back.end()
		sizeOf = back.verify
	}
	lookBy := func(by measure, sure bool) look {
		return func(ctx context.Context, i int, o object) (bool, error) {
			var size int64
			var err error
			if question.Keep {
				size, err = s.stamp(ctx, o, by, question.Blobs[asked[i]].Period, question.Leaves)
			} else if size, err = sizeOf(ctx, o, by, sure); size >= 0 && o.generation != unstamped && o.cluster != s.cluster {
				// A build from before a restore may be about to report it,
				// and the other cluster may delete it at any time.
				_, _ = s.renew(ctx, o, size, content.Period(s.period.Load())) // a reader does without
			}
			if sizes[asked[i]] = size; question.Early != nil {
				question.Early[asked[i]] = size >= 0 && !s.keeps(o.generation, question.Blobs[asked[i]].Period)
			}
			return size >= 0 || size == storage.Left, err
		}
	}
	q := s.newSearch(digests)
	if err := q.among(ctx, s.likely, lookBy(s.length, false)); err != nil || question.Uploading {
		return sizes, err
	}
	clear(q.tried) // those misses may rest on the 404 of a proxy
	err = q.everywhere(ctx, lookBy(s.sureLength, true))
	for i, unread := range q.unread {
		if unread {
			sizes[asked[i]] = chunk.Unread
		}
	}
	return sizes, err
}

// sift fills in the sizes that memory has, and returns the places of the blobs to look for. Readers get nothing from memory.
func (s *Store) sift(ctx context.Context, question storage.Question, sizes []int64) (asked []int, err error) {
	unmarked := make([]bool, len(sizes))
	if question.Marked {
		err = each(ctx, len(sizes), func(ctx context.Context, i int) error {
			marked, err := s.hasMark(ctx, question.Blobs[i])
			unmarked[i] = !marked
			return err
		})
	}
	for i, blob := range question.Blobs {
		switch seen, ok := s.seen.GetIfPresent(blob.Digest); {
		case unmarked[i]:
		case ok && (question.Keep && seen.whole || question.Marked) && s.keeps(seen.generation, blob.Period):
			sizes[i] = seen.size
		default:
			asked = append(asked, i)
		}
	}
	return asked, err
}

func (s *Store) hasMark(ctx context.Context, tree content.Stamp) (bool, error) {
	if s.recallMark(tree) {
		return true, nil
	}
	marked, err := s.shows(ctx, s.markKey(tree))
	if marked {
		s.sawMark(tree)
	}
	return marked, err
}

// Verify implements storage.Store.
func (s *Store) Verify(ctx context.Context, blobs []content.Stamp) error {
	digests := make([]content.Digest, len(blobs))
	for i, blob := range blobs {
		digests[i] = blob.Digest
	}
	return s.newSearch(digests).among(ctx, s.likely, func(ctx context.Context, _ int, o object) (bool, error) {
		_, err := s.verify(ctx, o, s.length)
		return false, err // so that each copy that an uploader may be told of is read
	})
}

// stamp returns a blob's size once it has a good copy that outlasts a period, or -1 if this object gives none.
func (s *Store) stamp(
	ctx context.Context, o object, by measure, period content.Period, leaves func(content.Digest) bool,
) (int64, error) {
	if s.keeps(o.generation, period) {
		return s.verify(ctx, o, by)
	}
	size, err := s.statedSize(ctx, o, by)
	if size < 0 {
		return -1, err
	}
	if leaves != nil && leaves(o.digest) {
		return storage.Left, nil
	}
	if size, err = s.renew(ctx, o, size, period); size < 0 || err != nil {
		return -1, err
	}
	return size, s.noteRenewal(ctx, renewal{o, period, s.writer})
}

// renew copies a blob to that period's generation. It returns -1 if the source is bad, or has gone meanwhile.
func (s *Store) renew(ctx context.Context, from object, size int64, period content.Period) (int64, error) {
	to := object{s.generationOf(period), from.digest}
	defer s.takeTurn(ctx, to)()
	if seen, ok := s.seen.GetIfPresent(to.digest); ok && seen == (sighting{to.generation, size, true}) {
		return size, nil
	}
	if there, err := s.isGood(ctx, to); there || err != nil {
		return size, err
	}
	if !chunk.Large(size) {
		data, err := s.chunk(ctx, from, size, 0)
		if data == nil {
			return -1, err
		}
		return size, s.writeSmall(ctx, storage.Blob{Digest: from.digest, Data: data, Stamp: period})
	}
	// The source is read first, or its damage could replace a good copy that another node has just confirmed.
	if good, err := s.verify(ctx, from, s.sureLength); good != size {
		return -1, err
	}
	if err := s.cover(ctx, period); err != nil {
		return -1, err
	}
	copying := s.copy(ctx, s.blobKey(from), s.blobKey(to), objectLength(size))
	// A copy can fail after the status of its answer was sent, and servers differ in how they report a missing source.
	if copied, err := s.verify(ctx, to, s.length); copied == size || err != nil {
		return copied, err
	}
	if left, err := s.statedSize(ctx, from, s.sureLength); left < 0 {
		return -1, err
	}
	return -1, cmp.Or(copying, fmt.Errorf("the bucket has no good %s, which it has just copied", s.blobKey(to)))
}

func (s *Store) copy(ctx context.Context, from, to string, length int64) error {
	if err := s.Ready(); err != nil {
		return err
	}
	bucket := s.place.Name
	if length <= s.copyBytes {
		return s.writing.do(ctx, func() error {
			_, err := s.s3.Client.CopyObject(ctx, minio.CopyDestOptions{Bucket: bucket, Object: to}, minio.CopySrcOptions{Bucket: bucket, Object: from})
			return err
		})
	}
	u := &upload{store: s, ctx: ctx, key: to}
	var err error
	for start := int64(0); start < length && err == nil; start += s.copyBytes {
		err = u.addPart(func(number int) (string, error) {
			part, err := s.s3.CopyObjectPart(ctx, bucket, from, bucket, to, u.id, number, start, min(s.copyBytes, length-start), nil)
			return part.ETag, err
		})
	}
	if err == nil {
		err = u.complete()
	}
	if err != nil {
		u.abort()
	}
	return err
}
