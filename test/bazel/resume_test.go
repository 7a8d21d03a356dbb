package bazel

import (
	"context"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestAnInterruptedUploadGoesOn(t *testing.T) {
	t.Parallel()
	s := open(t, up(t, "--builders", "0", "--schedulers", "1", "--caches", "1"))
	for form, encode := range map[string]func([]byte) []byte{
		"blobs":                 func(plain []byte) []byte { return plain },
		"compressed-blobs/zstd": func(plain []byte) []byte { return zstd.EncodeTo(nil, plain) },
	} {
		const size = 9 << 20
		blob := noise(size)
		name := "uploads/id/" + form + "/" + remote.Path(remote.Digest(blob))
		// send leaves its call open, with so many bytes unsent.
		send := func(ctx context.Context, offset int64, unsent int) bytestream.ByteStream_WriteClient {
			stream, err := s.Write(ctx)
			harness.Check(t, err)
			rest := encode([]byte(blob[offset:]))
			for data := range slices.Chunk(rest[:len(rest)-unsent], 100_000) {
				_ = stream.Send(&bytestream.WriteRequest{ResourceName: name, WriteOffset: offset, Data: data}) // see its end
				offset += int64(len(data))
			}
			if unsent == 0 {
				_ = stream.Send(&bytestream.WriteRequest{ResourceName: name, WriteOffset: offset, FinishWrite: true})
			}
			return stream
		}
		awaitPast := func(least int64) (committed int64) {
			harness.Await(t, "the gateway to have a part of the "+form, func() bool {
				found, err := s.QueryWriteStatus(s.ctx, &bytestream.QueryWriteStatusRequest{ResourceName: name})
				harness.Check(t, err)
				committed = found.GetCommittedSize()
				return committed > least
			})
			return committed
		}
		// The gateway does not hear of the first break, and the last try repeats some bytes.
		first, breakFirst := context.WithCancel(s.ctx)
		send(first, 0, size/2)
		second, breakSecond := context.WithCancel(s.ctx)
		committed := awaitPast(0)
		send(second, committed, 1000)
		committed = awaitPast(committed)
		breakFirst()
		breakSecond()
		_, err := send(s.ctx, size, 0).CloseAndRecv()
		refused(t, err, codes.InvalidArgument, "write_offset")
		_, err = send(s.ctx, committed-1, 0).CloseAndRecv()
		harness.Check(t, err)
		equal(t, "the blob is whole", s.get(remote.Digest(blob)) == blob, true)
	}
}
