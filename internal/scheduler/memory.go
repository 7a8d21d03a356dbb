package scheduler

import (
	"container/list"
	"context"
	"sync"
)

// A memoryBudget holds evaluations back while those that are under way fill the
// scheduler's memory. The oldest is never held, so all finish in the end, and
// small ones are not, so that large ones cannot stop the farm.
type memoryBudget struct {
	limit int64

	mu     sync.Mutex
	used   int64
	leases list.List     // oldest first
	freed  chan struct{} // nil unless somebody waits
}

const smallLease = 64 << 10

type memoryLease struct {
	budget *memoryBudget
	place  *list.Element
	bytes  int64
}

func newMemoryBudget(limit int64) *memoryBudget { return &memoryBudget{limit: limit} }

func (m *memoryBudget) share() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return float64(m.used) / float64(m.limit)
}

func (m *memoryBudget) newLease() *memoryLease {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memoryLease{budget: m, place: m.leases.PushBack(nil)}
}

func (l *memoryLease) resize(ctx context.Context, bytes int64) error {
	for {
		freed := l.tryResize(bytes)
		if freed == nil {
			return nil
		}
		if _, err := receive(ctx, freed); err != nil {
			return err
		}
	}
}

// tryResize returns nil, or else when to try again.
func (l *memoryLease) tryResize(bytes int64) <-chan struct{} {
	m := l.budget
	m.mu.Lock()
	defer m.mu.Unlock()
	growth := bytes - l.bytes
	if growth > 0 && bytes > smallLease && m.used+growth > m.limit && m.leases.Front() != l.place {
		if m.freed == nil {
			m.freed = make(chan struct{})
		}
		return m.freed
	}
	m.used, l.bytes = m.used+growth, bytes
	return nil
}

func (l *memoryLease) release() {
	m := l.budget
	m.mu.Lock()
	defer m.mu.Unlock()
	m.used -= l.bytes
	m.leases.Remove(l.place)
	if m.freed != nil {
		close(m.freed)
		m.freed = nil
	}
}
