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
	// MaxStreams bounds the large blobs that a node receives at a time. Further writers wait, and send nothing.
	MaxStreams = 64
	// streamBytes is what each counts for in the budget, since it may fill a stream's window and two chunks.
	streamBytes = 8<<20 + 2*chunk.Bytes
	// A connection's second and later streams share only this many, so that a few slow uploaders cannot take all.
	maxFurtherStreams = MaxStreams / 2
)

// streams are the slots for large blobs that are being written.
type streams struct {
	all, further chan struct{}
	budget       *inflight.Budget

	mu      sync.Mutex
	holders map[*storage.Progress]bool
}

func newStreams(budget *inflight.Budget) *streams {
	return &streams{
		all: make(chan struct{}, MaxStreams), further: make(chan struct{}, maxFurtherStreams), budget: budget,
		holders: map[*storage.Progress]bool{},
	}
}

// take waits for a slot. That is progress for as long as some holder makes any, or other transfers have the budget.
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
	turn := callerOf(ctx).first
	select {
	case turn <- struct{}{}:
	default:
		select {
		case turn <- struct{}{}:
		case s.further <- struct{}{}:
			turn = s.further
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case s.all <- struct{}{}:
	case <-ctx.Done():
		<-turn
		return nil, ctx.Err()
	}
	free, err := s.budget.Receive(ctx, streamBytes)
	if err != nil {
		<-s.all
		<-turn
		return nil, err
	}
	progress.Note()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holders[progress] = true
	return func() {
		free()
		<-s.all
		<-turn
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
