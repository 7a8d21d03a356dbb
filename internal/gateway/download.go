package gateway

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// pacedBytes is the size from which a download takes room in the budget.
	pacedBytes = chunk.Bytes / 4
	// stallTime is how long a download keeps its room while its client takes no piece, and others wait.
	stallTime = 500 * time.Millisecond
)

// download copies a blob to a client within the budget.
func (g *gateway) download(ctx context.Context, ref content.Ref, to io.Writer) error {
	if ref.Size < pacedBytes {
		return g.blobs.copy(ctx, ref, to)
	}
	p := &pacer{budget: g.budget, to: to, piece: make([]byte, pieceBytes)}
	err := g.blobs.stream(cache.Paced(ctx, p), ref, p)
	return cmp.Or(p.AwaitReader(), err)
}

// A pacer is a cache.Pacer and its writer. It sends each piece from a copy, so a send that stalls holds no chunk.
type pacer struct {
	budget  *budget
	to      io.Writer
	piece   []byte
	sending chan error // nil unless piece is being sent
}

func (p *pacer) Room(ctx context.Context, wait bool) (release func(), err error) {
	room := p.budget.outgoing
	if !room.TryAcquire(chunk.Bytes) {
		if !wait {
			return nil, nil
		}
		p.budget.waiting.Add(1)
		defer p.budget.waiting.Add(-1)
		if err := room.Acquire(ctx, chunk.Bytes); err != nil {
			return nil, err
		}
	}
	return func() { room.Release(chunk.Bytes) }, nil
}

func (p *pacer) Write(data []byte) (taken int, err error) {
	for taken < len(data) {
		for p.sending != nil {
			select {
			case err := <-p.sending:
				if p.sending = nil; err != nil {
					return taken, err
				}
			case <-time.After(stallTime):
				if p.budget.waiting.Load() > 0 {
					return taken, cache.ErrStalled
				}
			}
		}
		piece, sent := p.piece[:copy(p.piece, data[taken:])], make(chan error, 1)
		p.sending, taken = sent, taken+len(piece)
		go func() {
			_, err := p.to.Write(piece)
			sent <- err
		}()
	}
	return taken, nil
}

// AwaitReader needs no context, since a send ends with its call.
func (p *pacer) AwaitReader() (err error) {
	if p.sending != nil {
		err, p.sending = <-p.sending, nil
	}
	return err
}
