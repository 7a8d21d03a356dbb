package scheduler

import (
	"context"
	"sync"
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

// A mailbox never blocks a sender, and gives its one reader all that has
// arrived at once, which is how work gets batched under load.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
	ready signal
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{ready: newSignal()} }

func (m *mailbox[T]) put(item T) {
	m.mu.Lock()
	m.items = append(m.items, item)
	m.mu.Unlock()
	m.ready.raise()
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
