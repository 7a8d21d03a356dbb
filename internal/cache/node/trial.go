package node

import (
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/inflight"
	"github.com/quarrylabs/quarry/internal/wire"
)

// padding is shared by all trials, and the codec does not copy it.
var padding = sync.OnceValue(func() *wire.ReadResponse {
	return &wire.ReadResponse{Chunks: [][]byte{make([]byte, chunk.Bytes)}}
})

var errSlowLink = status.Error(codes.DeadlineExceeded, "the link did not carry a chunk in time")

// TryLink implements wire.CacheServer.
func (*node) TryLink(stream grpc.BidiStreamingServer[wire.TryLinkRequest, wire.ReadResponse]) error {
	began, way := time.Now(), inflight.In
	request, err := stream.Recv()
	carried := len(request.GetPadding())
	if err == nil && carried == 0 {
		way, carried, err = inflight.Out, chunk.Bytes, stream.Send(padding())
	}
	for err == nil {
		request, err = stream.Recv()
		carried += len(request.GetPadding())
	}
	if !errors.Is(err, io.EOF) {
		return err
	} else if carried < chunk.Bytes || time.Since(began) > chunk.TrialTime {
		return errSlowLink
	}
	inflight.AccountOf(stream.Context()).Pass(way)
	return nil
}
