package gateway

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/spool"
)

const (
	maxWindowBytes = 128 << 20
	maxDecoders    = 8
)

// newDecoders returns all that a gateway has. They start no goroutine.
func newDecoders() chan *zstd.Decoder {
	idle := make(chan *zstd.Decoder, maxDecoders)
	for range maxDecoders {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
		idle <- decoder
	}
	return idle
}

// A receiver unpacks and verifies one blob, which may come in several tries. It must be closed.
type receiver struct {
	resource
	gateway *gateway
	plain   *spool.Spool
	offset  int64        // in plain, at which this try began
	passed  int64        // how much of this try has been unpacked, or has come plain
	packed  *spool.Spool // of this try, or nil
}

func (g *gateway) newReceiver(r resource) *receiver {
	v := &receiver{resource: r, gateway: g, plain: spool.New(g.config.Dir, r.Size).Expect(r.Size)}
	v.resume(0)
	return v
}

// resume begins a try at an offset in the plain bytes, which is not past those that have come.
func (v *receiver) resume(offset int64) {
	v.dropPacked()
	v.offset, v.passed = offset, 0
	if v.compressor == repb.Compressor_ZSTD {
		v.packed = spool.New(v.gateway.config.Dir, 2*v.Size+spool.MemoryBytes).Expect(v.Size)
	}
}

func (v *receiver) Write(data []byte) (n int, err error) {
	switch v.compressor {
	case repb.Compressor_IDENTITY:
		n, err = v.from(v.offset + v.passed).Write(data)
		v.passed += int64(n)
	case repb.Compressor_ZSTD:
		n, err = v.packed.Write(data)
	default:
		return 0, invalid("the compressor is %v, and must be ZSTD", v.compressor)
	}
	return n, v.explain(err)
}

// from returns a writer for the plain bytes from an offset on, which passes over those that have come already.
func (v *receiver) from(offset int64) io.Writer {
	return &section{to: v.plain, skip: v.plain.Size() - offset, left: math.MaxInt64}
}

// unpack takes a decoder only once all has come or the client asks, so that no slow client holds one of the few.
// After an error, plain has what came before the trouble.
func (v *receiver) unpack(ctx context.Context) error {
	if v.packed == nil {
		return nil
	}
	reader, err := v.packed.Blob().Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	return v.gateway.decode(ctx, v.from(v.offset), reader)
}

// committed returns how many plain bytes have come.
func (v *receiver) committed(ctx context.Context) int64 {
	if v.packed != nil && v.packed.Size() > v.passed {
		v.passed = v.packed.Size()
		_ = v.unpack(ctx) // it breaks off, and the digest checks what it gave
	}
	return v.plain.Size()
}

func (g *gateway) decode(ctx context.Context, to io.Writer, from io.Reader) error {
	select {
	case decoder := <-g.decoders:
		defer func() { g.decoders <- decoder }()
		err := decoder.Reset(from)
		if err == nil {
			_, err = decoder.WriteTo(to)
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finish returns the blob, which lasts until close.
func (v *receiver) finish(ctx context.Context) (*content.Blob, error) {
	if err := v.unpack(ctx); err != nil {
		return nil, v.explain(err)
	}
	v.dropPacked()
	blob := v.plain.Blob()
	if blob.Ref != v.Ref {
		return nil, invalid("the upload of %s/%d has the digest %s/%d", v.Digest.Hex(), v.Size, blob.Digest.Hex(), blob.Size)
	}
	return blob, nil
}

func (v *receiver) explain(err error) error {
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return status.Errorf(codes.ResourceExhausted, "the gateway's disk: %v", err)
	} else if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) { // in line for a decoder
		return status.FromContextError(err).Err()
	} else if err != nil {
		return invalid("the upload of %s/%d: %v", v.Digest.Hex(), v.Size, err)
	}
	return nil
}

func (v *receiver) dropPacked() {
	if v.packed != nil {
		v.packed.Close()
		v.packed = nil
	}
}

func (v *receiver) close() {
	v.dropPacked()
	v.plain.Close()
}
