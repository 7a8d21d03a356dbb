package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// A diskStore is a disk.Store as a storage.Store.
type diskStore struct{ *disk.Store }

func (s *diskStore) Ask(ctx context.Context, question storage.Question) ([]int64, error) {
	if question.Reading {
		sizes := s.ReadableSizes(question.Blobs, question.Marked)
		for i, blob := range question.Blobs {
			if sizes[i] < 0 && question.Early != nil {
				sizes[i] = s.ReadableSizes([]content.Stamp{{Digest: blob.Digest}}, question.Marked)[0]
				question.Early[i] = sizes[i] >= 0
			}
			if sizes[i] < 0 && s.IsUnread(blob.Digest) {
				sizes[i] = chunk.Unread
			}
		}
		return sizes, nil
	}
	if question.Keep {
		if err := s.Keep(question.Blobs); err != nil {
			return nil, err
		}
	}
	return s.Sizes(question.Blobs, question.Marked), nil
}

func (s *diskStore) Verify(ctx context.Context, blobs []content.Stamp) error {
	reader := s.NewReader()
	defer reader.Close()
	for _, blob := range blobs {
		for index, good := int64(0), true; good; index++ {
			var err error
			if good, err = reader.VerifyChunk(blob.Digest, index); err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			storage.ProgressOf(ctx).Note()
		}
	}
	return nil
}

func (s *diskStore) Read(ctx context.Context, refs []content.Ref, index int64) (chunks [][]byte, err error) {
	reader := s.NewReader()
	defer reader.Close()
	chunks = make([][]byte, len(refs))
	var unread error
	for i, ref := range refs {
		if chunks[i], err = reader.Chunk(ref, index); err != nil {
			return nil, err
		}
		if chunks[i] == nil && s.IsUnread(ref.Digest) {
			unread = storage.ErrUnread
		}
		storage.ProgressOf(ctx).Note()
	}
	return chunks, unread
}

func (s *diskStore) Write(_ context.Context, blobs []storage.Blob, priority storage.Priority) error {
	return s.Put(blobs, priority)
}

func (s *diskStore) WriteLarge(_ context.Context, ref content.Ref, stamp content.Period, priority storage.Priority, fill func(chunk.Writer) error) error {
	return s.PutLarge(ref, stamp, priority, fill)
}

// tendDisk does a disk's background work, until ctx ends.
func (n *node) tendDisk(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { n.scrub(ctx) })
	tasks.Go(func() { n.watchFiles(ctx) })
	tasks.Go(func() { n.forecastRoom(ctx) })
	tasks.Go(func() { n.checkpoint(ctx) })
	tasks.Go(func() { n.mendHarms(ctx) })
	for sleep(ctx, beat.Until(repair.Interval)) {
		n.store.TendBallast()
		n.store.Tend()
	}
}

// A crash costs the peers a listing of what came after the last checkpoint. A large one is written less often.
const checkpointRest, checkpointRestPerByte = 4 * time.Second, 30 * time.Microsecond

// checkpoint saves the index, with repair's cursors, until ctx ends.
func (n *node) checkpoint(ctx context.Context) {
	for size, failing := 0, false; sleep(ctx, checkpointRest+time.Duration(size)*checkpointRestPerByte); {
		n.remember()
		var err error
		if size, err = n.store.Checkpoint(); err != nil && !failing {
			slog.Warn("cannot save the cache's index, so the next start may be slow", "error", err)
		}
		failing = err != nil
	}
}

// remember hands the store repair's cursors. The lock keeps a note from overtaking a later one.
func (n *node) remember() {
	n.update(func(state *repair.State) { n.store.Remember(state.Note()) })
}

// watchIndex returns an error if the store must be opened again before ctx ends.
func (n *node) watchIndex(ctx context.Context) error {
	select {
	case <-n.store.Broken():
		return disk.ErrBroken
	case <-ctx.Done():
		return nil
	}
}
