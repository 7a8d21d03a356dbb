package node

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/cache/storage"
)

const (
	// streamBytes is what a large blob counts for in the budget, since it may fill a stream's window and two chunks.
	streamBytes = 8<<20 + 2*chunk.Bytes
	// MaxStreams is how many of those the common room holds. Further writers wait, and send nothing.
	MaxStreams = MaxTransitBytes * 3 / 4 / streamBytes
)

// streams are the large blobs that are being written.
type streams struct {
	mu      sync.Mutex
	holders map[*storage.Progress]bool
}

func newStreams() *streams { return &streams{holders: map[*storage.Progress]bool{}} }

// take waits for room. That is progress for as long as some holder makes any, or other transfers have the budget.
func (s *streams) take(ctx context.Context) (release func(), err error) {
	progress := storage.ProgressOf(ctx)
	waiting, granted := context.WithCancel(ctx)
	defer granted()
	go func() {
		for sleep(waiting, chunk.PulseInterval) {
			if s.moving() {
				progress.Note()
			}
		}
	}()
	free, err := inflight.AccountOf(ctx).Receive(ctx, streamBytes)
	if err != nil {
		return nil, err
	}
	progress.Note()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holders[progress] = true
	return func() {
		free()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.holders, progress)
	}, nil
}

func (s *streams) moving() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for holder := range s.holders {
		if holder.Stalled() < time.Second {
			return true
		}
	}
	return len(s.holders) == 0
}
