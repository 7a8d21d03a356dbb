package gateway

import (
	"cmp"
	"io"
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
)

const (
	pieceBytes         = 128<<10 - 16 // so that its message fits in a pooled buffer of 128 KiB
	encoderWindowBytes = 256 << 10
)

// With these options, which are valid, an encoder starts no goroutine.
var encoders = sync.Pool{New: func() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithWindowSize(encoderWindowBytes), zstd.WithZeroFrames(true))
	return encoder
}}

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
	plain := r.compressor == repb.Compressor_IDENTITY
	switch {
	case err != nil:
		return err
	case offset < 0 || offset > r.Size:
		return status.Errorf(codes.OutOfRange, "read_offset is %d, and the blob has %d bytes", offset, r.Size)
	case limit < 0:
		return invalid("read_limit is negative")
	case !plain && limit != 0:
		return invalid("a compressed read can have no read_limit")
	}
	room, err := beginSending(stream.Context(), r.stalledBytes())
	if err != nil {
		return err
	}
	defer room.end()
	part := &section{to: sender{stream, room}, skip: offset, left: cmp.Or(limit, math.MaxInt64)}
	if plain {
		return g.download(stream.Context(), r.Ref, part)
	}
	encoder, _ := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	encoder.Reset(part.to)
	part.to = encoder
	if err := g.download(stream.Context(), r.Ref, part); err != nil {
		return err
	}
	return encoder.Close()
}

// stalledBytes is what a download holds while its client takes nothing. A paced one drops its chunks.
func (r resource) stalledBytes() int64 {
	bytes := 2*r.Size + min(r.Size, pieceBytes) // as it came, and decoded
	if r.Size >= pacedBytes {
		bytes = 2 * pieceBytes
	}
	if r.compressor != repb.Compressor_IDENTITY {
		bytes += min(r.Size, encoderBytes)
	}
	return bytes
}

// A section passes on a part of what is written to it.
type section struct {
	to         io.Writer
	skip, left int64
}

func (s *section) Write(data []byte) (int, error) {
	skipped := min(s.skip, int64(len(data)))
	taken := min(s.left, int64(len(data))-skipped)
	n, err := s.to.Write(data[skipped : skipped+taken])
	if s.skip, s.left = s.skip-skipped, s.left-int64(n); err != nil {
		return int(skipped) + n, err
	}
	return len(data), nil
}

type sender struct {
	stream bytestream.ByteStream_ReadServer
	room   *sending
}

func (s sender) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := s.room.send(s.stream, &bytestream.ReadResponse{Data: piece}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// sizeIfPresent is the committed_size of a blob that some other upload has completed.
func (r resource) sizeIfPresent() int64 {
	if r.compressor != repb.Compressor_IDENTITY {
		return -1
	}
	return r.Size
}
