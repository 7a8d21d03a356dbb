package disk

import (
	"cmp"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// A disk serves requests in the order of their arrival, so a small write waits for all the bytes that were sent to it
// before. Bulk therefore waits here, where the order is ours, and goes to the disk a few pieces at a time.
const (
	// bulkBytes is the size from which even an urgent write has to queue.
	bulkBytes  = 256 << 10
	pieceBytes = chunk.Bytes
	// A piece starts while less than this is on its way, so one is ready when another has been written.
	bulkWindow = pieceBytes * 3 / 2
	// One turn in so many goes to the piece that has waited longest, so that none starves.
	oldestShare = 4
)

// A bulkQueue lets the most urgent write go first, and among equals the one with the fewest bytes left.
type bulkQueue struct {
	mu      sync.Mutex
	busy    int64    // bytes
	turns   int      // given so far
	waiting []*piece // oldest first
}

type piece struct {
	priority    storage.Priority
	bytes, left int64
	granted     chan struct{}
}

// do runs write in its turn, which must return only once its bytes are on the disk. left includes those.
func (q *bulkQueue) do(priority storage.Priority, bytes, left int64, write func() error) error {
	p := &piece{priority, bytes, left, make(chan struct{})}
	q.change(func() { q.waiting = append(q.waiting, p) })
	<-p.granted
	defer q.change(func() { q.busy -= bytes })
	return write()
}

// change edits the queue, and then starts the pieces that fit.
func (q *bulkQueue) change(edit func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for edit(); q.busy < bulkWindow && len(q.waiting) > 0; q.turns++ {
		next := q.waiting[0]
		if q.turns%oldestShare != 0 {
			next = slices.MinFunc(q.waiting, func(a, b *piece) int { return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.left, b.left)) })
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(p *piece) bool { return p == next })
		q.busy += next.bytes
		close(next.granted)
	}
}
