package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
)

const (
	// A request that its round no longer needs goes on for a while: it may add
	// a copy, and is a suspect's chance to clear itself.
	lingerTime = 30 * time.Second
	// maxAbandoned bounds the weight of such requests at one node. Past it, the
	// node counts as failed, so a stuck node cannot pile up memory.
	maxAbandoned = 64 << 20
	// A request weighs its bytes in memory, and this much for its goroutine and stream.
	baseWeight = 64 << 10
)

var errBackedUp = errors.New("it has left too many requests unanswered")

// A flight is one request on its way.
type flight struct {
	quorum.Request
	node   *node
	weight int64
	cancel context.CancelFunc
	ended  context.Context

	limit   time.Duration // of silence
	start   time.Time
	movedAt atomic.Int64 // since start
	sent    atomic.Int64 // bytes of a stream
}

// moved notes that a stream has sent more bytes.
func (f *flight) moved(bytes int) {
	f.sent.Add(int64(bytes))
	f.movedAt.Store(int64(time.Since(f.start)))
}

func (f *flight) silence() time.Duration {
	return time.Since(f.start) - time.Duration(f.movedAt.Load())
}

func (f *flight) overdue() bool { return f.silence() > f.limit }

// abandon lets f finish by itself.
func (f *flight) abandon() {
	f.node.abandoned.Add(f.weight)
	timer := time.AfterFunc(lingerTime, f.cancel)
	context.AfterFunc(f.ended, func() {
		timer.Stop()
		f.node.abandoned.Add(-f.weight)
	})
}
