package chunk

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	sizeHeader    = "quarry-bytes"
	goAheadHeader = "quarry-go-ahead"
	offsetHeader  = "quarry-offset"
	// UnannouncedBytes is what a write counts for if it names no size.
	UnannouncedBytes = 128 << 10
)

// PulseInterval is the time between the messages of a Pulse.
const PulseInterval = 500 * time.Millisecond

// TrialTime is how long a quick link takes at most for one chunk.
const TrialTime = time.Second

// Announce puts a write's size in its header, so that a node can turn it away unread.
func Announce(ctx context.Context, sizes []int64) context.Context {
	var total int64
	for _, size := range sizes {
		total += size
	}
	if total <= UnannouncedBytes {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, sizeHeader, strconv.FormatInt(total, 10))
}

// GoAhead returns the response header with which a node asks for a large blob's bytes, from an offset on.
func GoAhead(offset int64) metadata.MD {
	return metadata.Pairs(goAheadHeader, "1", offsetHeader, strconv.FormatInt(offset, 10))
}

// IsGoAhead reports whether a response header asks for the bytes, and from where on.
func IsGoAhead(header metadata.MD) (offset int64, asks bool) {
	for _, text := range header[offsetHeader] {
		offset, _ = strconv.ParseInt(text, 10, 64) // after nonsense, the digest does not match
	}
	return max(offset, 0), len(header[goAheadHeader]) > 0
}

// Announced returns the size that a write with this header counts for.
func Announced(header metadata.MD) int64 {
	var size int64
	for _, text := range header[sizeHeader] {
		size, _ = strconv.ParseInt(text, 10, 64) // nonsense counts as no announcement
	}
	return max(size, UnannouncedBytes)
}

// ErrWriteOnce is how a gateway to a bucket refuses a write that goes to other nodes too.
var ErrWriteOnce = status.Error(codes.FailedPrecondition, "the cache nodes share a bucket: write to one of them")

// ErrTransitFull is how a node turns a write away unread, while the bytes of others are on their way to it.
var ErrTransitFull = status.Error(codes.Unavailable, "this cache node has too many writes in transit")

// ErrOverShare is how a node that runs short refuses the new bytes of a user who has added most.
var ErrOverShare = status.Error(codes.ResourceExhausted,
	"this user has added more than an equal share, so the room that is left is kept for others")
