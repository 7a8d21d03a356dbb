package node

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// WriteLarge implements wire.CacheServer.
func (n *node) WriteLarge(stream grpc.ClientStreamingServer[wire.WriteLargeRequest, wire.WriteResponse]) error {
	if err := n.awaitRecording(stream.Context()); err != nil {
		return err
	}
	ctx, end := watch(stream.Context())
	defer end()
	release, err := n.streams.take(ctx)
	if err != nil {
		return toStatus(err)
	}
	defer release()
	progress := storage.ProgressOf(ctx)
	const dataField = 3
	carrier := chunk.Carrier{Field: dataField, Data: chunk.Buffer()}
	defer chunk.Recycle(carrier.Data)
	receive := func() (*wire.WriteLargeRequest, error) {
		progress.AwaitCaller()
		defer progress.Note()
		message := new(wire.WriteLargeRequest)
		carrier.Message = message
		err := stream.RecvMsg(&carrier)
		message.Data = carrier.Data
		return message, err
	}
	message, err := receive()
	if err != nil {
		return err
	}
	if n.bucket != nil && !message.GetOnce() {
		return chunk.ErrWriteOnce
	}
	t := n.takeUpload(ctx, message)
	context.AfterFunc(ctx, func() { n.uploads.leave(t, callerOf(ctx).gone) })
	select {
	case <-t.begun:
		if err = stream.SendHeader(chunk.GoAhead(t.offset())); err == nil {
			err = pour(t, message, receive)
		}
		if err != nil {
			return toStatus(err)
		}
	case <-t.ended:
	case <-t.over:
	}
	select { // it keeps its slot meanwhile, so that writes cannot pile up at a disk that hangs
	case <-t.ended:
		if t.err != nil {
			return toStatus(t.err)
		}
		return stream.SendAndClose(n.receipt(t.period))
	case <-t.over:
		return toStatus(errTakenOver)
	}
}

func (n *node) takeUpload(ctx context.Context, first *wire.WriteLargeRequest) *turn {
	charge, period := n.chargeFor(ctx, first)
	ref, priority := content.Ref{Digest: wire.ToDigest(first.GetDigest()),
		Size: first.GetSize()}, priorityOf(first.GetBulk())
	name := uploadName{rpc.Caller(ctx).Name, first.GetUpload(), ref}
	return n.uploads.take(ctx, name, period, func(ctx context.Context, fill func(chunk.Writer) error) error {
		return charge.end(n.blobs.WriteLarge(ctx, ref, charge.stamp, priority, charge.metered(ref.Digest, fill)))
	})
}

// pour passes on a call's bytes. It returns nil if the upload's end is left to tell how it went.
func pour(t *turn, message *wire.WriteLargeRequest, receive func() (*wire.WriteLargeRequest, error)) (err error) {
	for err == nil {
		if err := t.write(message.GetData(), message.GetPacked()); errors.Is(err, errTakenOver) {
			return err
		} else if err != nil {
			return nil
		}
		message, err = receive()
	}
	if errors.Is(err, io.EOF) {
		t.finish()
		return nil
	}
	return err
}
