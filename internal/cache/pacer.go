package cache

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// ErrStalled is how a Pacer's writer says that it takes no more for now. It has taken as many bytes as it returns.
var ErrStalled = errors.New("the reader has stalled")

// A Pacer bounds the memory of a Copy whose reader may be slow, or stop.
type Pacer interface {
	// Room takes the room for one chunk. Unless it is to wait, it returns nil if there is none.
	Room(ctx context.Context, wait bool) (release func(), err error)
	// AwaitReader is called after ErrStalled, once all room has been released. It returns when the writer takes more.
	AwaitReader() error
}

type pacerKey struct{}

// Paced returns a context for one Copy, which holds a chunk only while it has room for it.
func Paced(ctx context.Context, pacer Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, pacer)
}

func pacerOf(ctx context.Context) Pacer {
	pacer, _ := ctx.Value(pacerKey{}).(Pacer)
	return pacer
}

// roomFor returns a nil release if a chunk that is only read ahead must wait.
func roomFor(ctx context.Context, needed bool) (release func(), err error) {
	if pacer := pacerOf(ctx); pacer != nil {
		return pacer.Room(ctx, needed)
	}
	return func() {}, nil
}

// copyPaced fetches a chunk again if its reader has stalled in it. It returns the digest of what w has taken.
func (c *Client) copyPaced(
	ctx context.Context, ref content.Ref, w io.Writer, pacer Pacer,
) (held bool, _ content.Digest, err error) {
	hash, offset := sha256.New(), int64(0)
	for {
		held, err = c.eachChunk(ctx, ref, offset/chunk.Bytes, plainly, func(data []byte) error {
			data = data[offset%chunk.Bytes:]
			n, err := w.Write(data)
			hash.Write(data[:n])
			offset += int64(n)
			return err
		})
		if !errors.Is(err, ErrStalled) {
			return held, content.Digest(hash.Sum(nil)), err
		}
		if err := pacer.AwaitReader(); err != nil {
			return false, content.Digest{}, err
		}
	}
}
