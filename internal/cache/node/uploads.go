package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// The write of a large blob outlasts a call whose connection breaks, so that the caller's next try goes on from there.
// The store sees one write, whose bytes come from one call after another.
const (
	// resumePatience is how long a broken upload waits for the next try.
	resumePatience = 2 * time.Minute
	// breakDelay is how long after a call its connection may end. If that lives on, the caller has called the upload off.
	breakDelay = time.Second
	// maxBroken bounds the uploads that wait, each with the memory of a stream.
	maxBroken = MaxStreams
)

var (
	errTakenOver = errors.New("a later try has taken the upload over")
	errFilled    = errors.New("the upload takes no more bytes")
)

type uploadName struct {
	caller string
	id     uint64
	ref    content.Ref
}

// uploads are the writes of large blobs that have not ended.
type uploads struct {
	alive  context.Context // as long as the node
	writes sync.WaitGroup

	mu     sync.Mutex
	byName map[uploadName]*upload
	broken []*upload // oldest first
}

type upload struct {
	period   content.Period // of its receipt
	progress *storage.Progress
	abort    context.CancelFunc
	begun    chan struct{} // closed once the store wants the bytes
	filled   chan struct{} // closed once they have all come
	ended    chan struct{} // closed with err
	err      error
	turn     *turn // under the lock of uploads

	mu       sync.Mutex
	writer   chunk.Writer // nil unless the store is waiting for bytes
	size     int64
	received int64 // plain bytes
	failure  error // of the writer
}

// A turn is one call's hold on an upload.
type turn struct {
	*upload
	over chan struct{} // closed once a later call has the upload
}

// take gives a call the upload of that name. If there is none, it begins one in a period, whose bytes write stores.
func (all *uploads) take(
	ctx context.Context, name uploadName, period content.Period,
	write func(context.Context, func(chunk.Writer) error) error,
) *turn {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.byName[name]
	if u != nil {
		close(u.turn.over)
		u.progress.Forward(storage.ProgressOf(ctx))
		all.broken = slices.DeleteFunc(all.broken, func(other *upload) bool { return other == u })
	} else {
		u = all.begin(ctx, name, write)
		u.period = period
	}
	u.turn = &turn{u, make(chan struct{})}
	return u.turn
}

func (all *uploads) begin(
	ctx context.Context, name uploadName, write func(context.Context, func(chunk.Writer) error) error,
) *upload {
	u := &upload{
		progress: storage.ProgressOf(ctx), size: name.ref.Size,
		begun: make(chan struct{}), filled: make(chan struct{}), ended: make(chan struct{}),
	}
	ctx, u.abort = context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(all.alive, u.abort)
	all.byName[name] = u
	all.writes.Go(func() {
		defer close(u.ended)
		u.err = write(ctx, func(w chunk.Writer) error { return u.lend(ctx, w) })
		u.abort()
		stop()
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.byName, name)
		all.broken = slices.DeleteFunc(all.broken, func(other *upload) bool { return other == u })
	})
	return u
}

// lend lets calls write to w, until one has come to its end.
func (u *upload) lend(ctx context.Context, w chunk.Writer) error {
	u.writer = w
	close(u.begun)
	select {
	case <-u.filled:
	case <-ctx.Done():
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.writer = nil
	return cmp.Or(u.failure, ctx.Err())
}

// leave ends a call's turn. Unless its connection has ended too, so does the upload.
func (all *uploads) leave(t *turn, disconnected <-chan struct{}) {
	select {
	case <-t.over:
		return
	case <-t.ended:
		return
	case <-time.After(breakDelay):
	case <-disconnected:
		all.keep(t)
		select {
		case <-t.over:
		case <-t.ended:
		case <-time.After(resumePatience):
		}
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.turn == t {
		t.abort()
	}
}

func (all *uploads) keep(t *turn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.turn != t {
		return
	}
	if all.broken = append(all.broken, t.upload); len(all.broken) > maxBroken {
		all.broken[0].abort()
		all.broken = all.broken[1:]
	}
}

// offset returns how many bytes the earlier calls have brought. They bring no more.
func (t *turn) offset() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.received
}

// write takes a message's bytes. After an error, the upload ends or is another call's.
func (t *turn) write(data []byte, packed bool) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.check(); err != nil || len(data) == 0 && !packed {
		return err
	}
	length := len(data)
	if packed {
		length, t.failure = chunk.Length(t.size, t.received/chunk.Bytes), t.writer.WritePacked(data)
	} else {
		_, t.failure = t.writer.Write(data)
	}
	if t.received += int64(length); t.failure != nil {
		t.stop()
	}
	return t.failure
}

// finish says that the call has no more bytes.
func (t *turn) finish() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.check() == nil {
		t.stop()
	}
}

func (t *turn) stop() {
	t.writer = nil
	close(t.filled)
}

func (t *turn) check() error {
	select {
	case <-t.over:
		return errTakenOver
	default:
	}
	if t.writer == nil {
		return errFilled
	}
	return nil
}
