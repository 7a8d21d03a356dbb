package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// Write implements bytestream.ByteStreamServer. What has come of a large upload is kept for a while if its call breaks.
func (g *gateway) Write(stream bytestream.ByteStream_WriteServer) error {
	ctx := forCaller(stream.Context())
	messages := &messages{stream: stream}
	defer messages.recycle()
	first, err := messages.next()
	if err != nil {
		return breakOf(err)
	}
	r, err := parseResource(first.GetResourceName(), true)
	if err != nil {
		return err
	}
	if !first.GetFinishWrite() && r.Size > smallBytes && g.blobs.isStamped(r.Ref) {
		return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: r.sizeIfPresent()})
	}
	name := uploadName{content.TermsOf(ctx).User, first.GetResourceName()}
	try, err := g.uploads.take(ctx, name, r, first.GetWriteOffset(), g.newReceiver)
	if err != nil {
		return err
	}
	end, broken, err := pour(messages, first, try)
	messages.recycle()
	defer try.leave(broken)
	if err != nil {
		return err
	}
	blob, err := try.finish(ctx)
	if err != nil {
		return err
	}
	if err := g.blobs.write(ctx, blob); err != nil {
		return err
	}
	return stream.SendAndClose(&bytestream.WriteResponse{CommittedSize: end})
}

// pour writes the data of a call's messages, and returns the offset after the last. broken says that an error is the
// link's, and not the client's.
func pour(messages *messages, message *bytestream.WriteRequest, to io.Writer) (offset int64, broken bool, err error) {
	name, offset := message.GetResourceName(), message.GetWriteOffset()
	for {
		switch {
		case cmp.Or(message.GetResourceName(), name) != name:
			return 0, false, invalid("the resource name changed during the upload")
		case message.GetWriteOffset() != offset:
			return 0, false, invalid("write_offset is %d, and must be %d", message.GetWriteOffset(), offset)
		}
		offset += int64(len(message.GetData()))
		if _, err := to.Write(message.GetData()); err != nil || message.GetFinishWrite() {
			return offset, false, err
		}
		if message, err = messages.next(); err != nil {
			return 0, !errors.Is(err, io.EOF), breakOf(err)
		}
	}
}

// messages receives those of an upload into gRPC's own buffers, so that its bytes leave no garbage.
type messages struct {
	stream grpc.ServerStream
	lent   *[]byte
}

// next returns a message whose data lasts until the next call.
func (m *messages) next() (*bytestream.WriteRequest, error) {
	const dataField = 10
	m.recycle()
	request := new(bytestream.WriteRequest)
	carrier := &chunk.Carrier{Message: request, Field: dataField, Take: func(length int) []byte {
		m.lent = mem.DefaultBufferPool().Get(length)
		return *m.lent
	}}
	err := m.stream.RecvMsg(carrier)
	request.Data = carrier.Data
	return request, err
}

func (m *messages) recycle() {
	if m.lent != nil {
		mem.DefaultBufferPool().Put(m.lent)
		m.lent = nil
	}
}

func breakOf(err error) error {
	if errors.Is(err, io.EOF) {
		return invalid("the upload ended without finish_write")
	}
	return err
}

// QueryWriteStatus implements bytestream.ByteStreamServer. Bazel takes NOT_FOUND for a failure, and 0 for a new start.
func (g *gateway) QueryWriteStatus(
	ctx context.Context, request *bytestream.QueryWriteStatusRequest,
) (*bytestream.QueryWriteStatusResponse, error) {
	r, err := parseResource(request.GetResourceName(), true)
	if err != nil {
		return nil, err
	}
	if missing, err := g.blobs.unsent(ctx, []content.Ref{r.Ref}); err != nil {
		return nil, err
	} else if len(missing) == 0 {
		return &bytestream.QueryWriteStatusResponse{CommittedSize: r.sizeIfPresent(), Complete: true}, nil
	}
	name := uploadName{content.TermsOf(forCaller(ctx)).User, request.GetResourceName()}
	var asker repb.RequestMetadata
	if err := readMetadata(ctx, &asker); err != nil {
		return nil, err
	}
	// Bazel takes its connections in turn, so behind a balancer it can ask one gateway and write to another every time.
	// And it takes the whole size for the end, whatever else the answer says.
	committed := g.uploads.committed(ctx, name, asker.GetToolDetails().GetToolName() == "bazel")
	return &bytestream.QueryWriteStatusResponse{CommittedSize: min(committed, r.Size-1)}, nil
}
