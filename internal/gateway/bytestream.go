package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/spool"
)

const (
	pieceBytes     = 256 << 10
	maxWindowBytes = 128 << 20
	maxDecoders    = 8
)

// With these options, which are valid, an encoder starts no goroutine.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(pieceBytes), zstd.WithZeroFrames(true))
	return encoder
}}

// newDecoders returns all that a gateway has. They start no goroutine either.
func newDecoders() chan *zstd.Decoder {
	idle := make(chan *zstd.Decoder, maxDecoders)
	for range maxDecoders {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
		idle <- decoder
	}
	return idle
}

// A resource is a blob, and how it travels.
type resource struct {
	content.Ref
	compressor repb.Compressor_Value
}

// parseResource ignores the instance's name, an upload's id, and what follows an upload's size.
func parseResource(name string, upload bool) (r resource, err error) {
	parts, form := strings.Split(name, "/"), "[INSTANCE/]blobs/HASH/SIZE"
	at := slices.IndexFunc(parts, func(part string) bool { return part == "blobs" || part == "compressed-blobs" })
	rest := parts[at+1:]
	if at >= 0 && parts[at] != "blobs" && len(rest) > 0 {
		if rest[0] != "zstd" {
			return r, invalid("the compressor is %.200q, and must be zstd", rest[0])
		}
		r.compressor, rest = repb.Compressor_ZSTD, rest[1:]
	}
	sound := at >= 0 && len(rest) == 2
	if upload {
		sound, form = at >= 2 && parts[at-2] == "uploads" && len(rest) >= 2, "[INSTANCE/]uploads/UUID/blobs/HASH/SIZE"
	}
	if !sound {
		return r, invalid("the resource name %.300q is not like %s", name, form)
	}
	r.Ref, err = parseRef(rest[0], rest[1])
	return r, err
}

// Read implements bytestream.ByteStreamServer. Only a whole blob can be verified, so it fetches all for any part.
func (g *gateway) Read(request *bytestream.ReadRequest, stream bytestream.ByteStream_ReadServer) error {
	r, err := parseResource(request.GetResourceName(), false)
	offset, limit := request.GetReadOffset(), request.GetReadLimit()
	part := &section{to: sender{stream}, skip: offset, left: cmp.Or(limit, math.MaxInt64)}
	switch {
	case err != nil:
		return err
	case offset < 0 || offset > r.Size:
		return status.Errorf(codes.OutOfRange, "read_offset is %d, and the blob has %d bytes", offset, r.Size)
	case limit < 0:
		return invalid("read_limit is negative")
	case r.compressor == repb.Compressor_IDENTITY:
		return g.blobs.copy(stream.Context(), r.Ref, part)
	case limit != 0:
		return invalid("a compressed read can have no read_limit")
	}
	encoder, _ := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(part.to)
	part.to = encoder
	if err := g.blobs.copy(stream.Context(), r.Ref, part); err != nil {
		return err
	}
	return encoder.Close()
}

// A section passes on a part of what is written to it.
type section struct {
	to         io.Writer
	skip, left int64
}

func (s *section) Write(data []byte) (int, error) {
	skipped := min(s.skip, int64(len(data)))
	taken := min(s.left, int64(len(data))-skipped)
	s.skip, s.left = s.skip-skipped, s.left-taken
	_, err := s.to.Write(data[skipped : skipped+taken])
	return len(data), err
}

type sender struct {
	stream bytestream.ByteStream_ReadServer
}

func (s sender) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := s.stream.Send(&bytestream.ReadResponse{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// Write implements bytestream.ByteStreamServer. Nothing is kept of an unfinished upload.
func (g *gateway) Write(stream bytestream.ByteStream_WriteServer) error {
	body := &upload{stream: stream}
	if err := body.next(); err != nil {
		return err
	}
	r, err := parseResource(body.name, true)
	if err != nil {
		return err
	}
	if !body.finished && r.Size > smallBytes && g.blobs.isStamped(r.Ref) {
		return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: r.sizeIfPresent()})
	}
	kept := spool.New(g.config.Dir, r.Size)
	defer kept.Close()
	blob, err := g.receive(stream.Context(), kept, body, r)
	if err = cmp.Or(body.broken, err); err != nil {
		return err
	}
	if err := g.blobs.write(forCaller(stream.Context()), blob); err != nil {
		return err
	}
	return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: body.offset})
}

// sizeIfPresent is the committed_size of a blob that some other upload has completed.
func (r resource) sizeIfPresent() int64 {
	if r.compressor != repb.Compressor_IDENTITY {
		return -1
	}
	return r.Size
}

// QueryWriteStatus implements bytestream.ByteStreamServer. Bazel takes NOT_FOUND for a failure, and 0 for a new start.
func (g *gateway) QueryWriteStatus(
	ctx context.Context, request *bytestream.QueryWriteStatusRequest,
) (*bytestream.QueryWriteStatusResponse, error) {
	r, err := parseResource(request.GetResourceName(), true)
	if err != nil {
		return nil, err
	}
	if missing, err := g.blobs.unsent(ctx, []content.Ref{r.Ref}); err != nil || len(missing) > 0 {
		return new(bytestream.QueryWriteStatusResponse), err
	}
	return &bytestream.QueryWriteStatusResponse{CommittedSize: r.sizeIfPresent(), Complete: true}, nil
}

// receive unpacks a blob into a spool of its size, and verifies it.
func (g *gateway) receive(
	ctx context.Context, kept *spool.Spool, from io.Reader, r resource,
) (_ *content.Blob, err error) {
	switch r.compressor {
	case repb.Compressor_IDENTITY:
		_, err = io.Copy(kept, from)
	case repb.Compressor_ZSTD:
		err = g.unpack(ctx, kept, from, r.Size)
	default:
		return nil, invalid("the compressor is %v, and must be ZSTD", r.compressor)
	}
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		return nil, status.Errorf(codes.ResourceExhausted, "the gateway's disk: %v", err)
	} else if err != nil {
		return nil, invalid("the upload of %s/%d: %v", r.Digest.Hex(), r.Size, err)
	}
	blob := kept.Blob()
	if blob.Ref != r.Ref {
		return nil, invalid("the upload of %s/%d has the digest %s/%d",
			r.Digest.Hex(), r.Size, blob.Digest.Hex(), blob.Size)
	}
	return blob, nil
}

// unpack takes a decoder only once all has arrived, so that no slow client holds one of the few.
func (g *gateway) unpack(ctx context.Context, to io.Writer, from io.Reader, size int64) error {
	packed := spool.New(g.config.Dir, 2*size+spool.MemoryBytes)
	defer packed.Close()
	if _, err := io.Copy(packed, from); err != nil {
		return err
	}
	reader, err := packed.Blob().Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	select {
	case decoder := <-g.decoders:
		if err = decoder.Reset(reader); err == nil {
			_, err = decoder.WriteTo(to)
		}
		g.decoders <- decoder
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// An upload reads the data of a Write's messages.
type upload struct {
	stream   bytestream.ByteStream_WriteServer
	name     string
	offset   int64 // of the next message
	unread   []byte
	finished bool
	broken   error
}

func (u *upload) next() error {
	if u.finished {
		return io.EOF
	}
	message, err := u.stream.Recv()
	switch u.name = cmp.Or(u.name, message.GetResourceName()); {
	case errors.Is(err, io.EOF):
		u.broken = invalid("the upload ended without finish_write")
	case err != nil:
		u.broken = err
	case cmp.Or(message.GetResourceName(), u.name) != u.name:
		u.broken = invalid("the resource name changed during the upload")
	case message.GetWriteOffset() != u.offset:
		u.broken = invalid("write_offset is %d, and must be %d", message.GetWriteOffset(), u.offset)
	default:
		u.unread, u.finished = message.GetData(), message.GetFinishWrite()
		u.offset += int64(len(u.unread))
	}
	return u.broken
}

func (u *upload) Read(buffer []byte) (int, error) {
	for len(u.unread) == 0 {
		if err := u.next(); err != nil {
			return 0, err
		}
	}
	n := copy(buffer, u.unread)
	u.unread = u.unread[n:]
	return n, nil
}

// WriteTo spares io.Copy its buffer, which is larger than most blobs.
func (u *upload) WriteTo(to io.Writer) (_ int64, err error) {
	for ; err == nil; err = u.next() {
		if _, err = to.Write(u.unread); err != nil || u.finished {
			break
		}
	}
	return u.offset, err
}
