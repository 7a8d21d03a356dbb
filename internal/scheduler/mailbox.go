package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
)

// A signal wakes one receiver, now or when it next looks.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// A broadcast wakes all who wait at that moment, and costs next to nothing while nobody does.
type broadcast struct{ waiting atomic.Pointer[chan struct{}] }

func (b *broadcast) raise() {
	if woken := b.waiting.Swap(nil); woken != nil {
		close(*woken)
	}
}

// until returns once done holds. It asks again after each raise.
func (b *broadcast) until(ctx context.Context, done func() bool) error {
	for {
		b.waiting.CompareAndSwap(nil, new(make(chan struct{})))
		woken := b.waiting.Load()
		if done() {
			return nil
		}
		if woken != nil {
			if _, err := receive(ctx, *woken); err != nil {
				return err
			}
		}
	}
}

// A mailbox never blocks a sender, and gives its one reader all that has
// arrived at once, which is how work gets batched under load.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
	ready signal
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: newSignal()} }

func (m *mailbox[T]) put(item T) {
	m.leave(item)
	m.ready.raise()
}

// leave is put for an item that can wait until something else wakes the reader.
func (m *mailbox[T]) leave(item T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, item)
}

func (m *mailbox[T]) take() []T {
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = nil
	return items
}

// drain passes on each item, until that fails or ctx ends.
func (m *mailbox[T]) drain(ctx context.Context, send func(T) error) {
	for {
		if _, err := receive(ctx, m.ready); err != nil {
			return
		}
		for _, item := range m.take() {
			if send(item) != nil {
				return
			}
		}
	}
}
