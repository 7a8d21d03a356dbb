package node

import (
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

var errMayNotCollect = status.Error(codes.FailedPrecondition, "this cache node may not collect a bucket now")

// A sparing asks for one collection around pinned blobs.
type sparing struct {
	horizon content.Period
	pinned  map[content.Digest]bool
	done    chan error
}

// CollectAround implements wire.CacheKeeperServer.
func (n *node) CollectAround(stream wire.CacheKeeper_CollectAroundServer) error {
	if n.bucket == nil {
		return errMayNotCollect
	}
	asked := sparing{pinned: map[content.Digest]bool{}, done: make(chan error, 1)}
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		digests, ok := wire.UnpackDigests(part.GetDigests())
		if !ok {
			return errMalformed
		}
		for _, digest := range digests {
			asked.pinned[digest] = true
		}
		asked.horizon = content.Period(part.GetHorizon())
	}
	select {
	case n.sparings <- asked:
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
	if err := <-asked.done; err != nil {
		return err
	}
	return stream.SendAndClose(&wire.CollectAroundResponse{})
}
