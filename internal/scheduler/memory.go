package scheduler

import (
	"container/list"
	"context"
	"sync"
)

// A memoryBudget holds evaluations back while those that are under way fill the
// scheduler's memory. The first to have grown large is never held, so all finish
// in the end, and small ones are not, so that large ones cannot stop the farm.
type memoryBudget struct {
	limit int64

	mu    sync.Mutex
	used  int64
	large list.List     // leases, in the order in which they became so
	freed chan struct{} // nil unless somebody waits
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

func (m *memoryBudget) newLease() *memoryLease { return &memoryLease{budget: m} }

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
	if bytes > smallLease && l.place == nil {
		l.place = m.large.PushBack(nil)
	} else if bytes == 0 && l.place != nil {
		m.large.Remove(l.place)
		l.place = nil
	}
	growth := bytes - l.bytes
	if growth > 0 && l.place != nil && m.used+growth > m.limit && m.large.Front() != l.place {
		if m.freed == nil {
			m.freed = make(chan struct{})
		}
		return m.freed
	}
	m.used, l.bytes = m.used+growth, bytes
	if m.freed != nil && (bytes == 0 || growth < 0 && m.used < m.limit) {
		close(m.freed)
		m.freed = nil
	}
	return nil
}

func (l *memoryLease) release() { l.tryResize(0) }
