package bazel

import (
	"context"
	"slices"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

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
		refused(t, err, codes.Aborted, "write_offset")
		_, err = s.finishAt(name, size+1, "")
		refused(t, err, codes.InvalidArgument, "write_offset")
		_, err = send(s.ctx, committed-1, 0).CloseAndRecv()
		harness.Check(t, err)
		equal(t, "the blob is whole", s.get(remote.Digest(blob)) == blob, true)
	}
}

// finishAt sends the rest of an upload in one message.
func (s *session) finishAt(name string, offset int64, rest string) (*bytestream.WriteResponse, error) {
	stream, err := s.Write(s.ctx)
	if err != nil {
		return nil, err
	}
	request := &bytestream.WriteRequest{ResourceName: name, WriteOffset: offset, Data: []byte(rest), FinishWrite: true}
	_ = stream.Send(request) // see its end
	return stream.CloseAndRecv()
}

// Bazel takes its connections in turn, so with two behind a balancer it asks one gateway and writes to the other.
func TestAnUploadEndsThoughBazelAsksOneGatewayAndWritesToAnother(t *testing.T) {
	t.Parallel()
	const size, tries = 3 << 19, 3
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1", "--gateways", "2")
	asked, written := connect(t, c.Workspace(t), c.Role("gateway")[0]), connect(t, c.Workspace(t), c.Role("gateway")[1])
	blob := noise(size)
	name := "uploads/id/blobs/" + remote.Path(remote.Digest(blob))
	committed := func(ctx context.Context) int64 {
		found, err := asked.QueryWriteStatus(ctx, &bytestream.QueryWriteStatusRequest{ResourceName: name})
		harness.Check(t, err)
		return found.GetCommittedSize()
	}
	first, reset := context.WithCancel(asked.ctx)
	stream, err := asked.Write(first)
	harness.Check(t, err)
	harness.Check(t, stream.Send(&bytestream.WriteRequest{ResourceName: name, Data: []byte(blob[:size/2])}))
	harness.Await(t, "the first half", func() bool { return committed(asked.ctx) == size/2 })
	reset()

	header, err := proto.Marshal(&repb.RequestMetadata{ToolDetails: &repb.ToolDetails{ToolName: "bazel"}})
	harness.Check(t, err)
	asBazel := metadata.NewOutgoingContext(asked.ctx,
		metadata.Pairs("build.bazel.remote.execution.v2.requestmetadata-bin", string(header)))
	for try := range tries {
		offset := committed(asBazel)
		equal(t, "the first answer is the half", try > 0 || offset == size/2, true)
		if _, err = written.finishAt(name, offset, blob[offset:]); status.Code(err) != codes.Aborted {
			break
		}
		equal(t, "what another client hears", committed(asked.ctx), size/2)
	}
	harness.Check(t, err)
	equal(t, "the blob is whole", asked.get(remote.Digest(blob)) == blob, true)
}
