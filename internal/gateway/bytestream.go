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
)

// With these options, which are valid, neither starts a goroutine.
var (
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes))
		return decoder
	}}
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(pieceBytes), zstd.WithZeroFrames(true))
		return encoder
	}}
)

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
	blob, err := receive(kept, body, r)
	if err = cmp.Or(body.broken, err); err != nil {
		return err
	}
	if err := g.blobs.write(stream.Context(), blob); err != nil {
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
func receive(kept *spool.Spool, from io.Reader, r resource) (_ *content.Blob, err error) {
	switch r.compressor {
	case repb.Compressor_IDENTITY:
		_, err = io.Copy(kept, from)
	case repb.Compressor_ZSTD:
		decoder, _ := decoders.Get().(*zstd.Decoder)
		defer decoders.Put(decoder)
		if err = decoder.Reset(from); err == nil {
			_, err = decoder.WriteTo(kept)
		}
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
