package node

import (
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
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
	charge, period := n.chargeFor(ctx, message)
	ref := content.Ref{Digest: wire.ToDigest(message.GetDigest()), Size: message.GetSize()}
	priority := priorityOf(message.GetBulk())
	err = n.blobs.WriteLarge(ctx, ref, charge.stamp, priority, charge.metered(func(w chunk.Writer) (err error) {
		n.accounts.remember(ref, charge.user)
		for err = stream.SendHeader(chunk.GoAhead()); err == nil; {
			if message.GetPacked() {
				err = w.WritePacked(message.GetData())
			} else {
				_, err = w.Write(message.GetData())
			}
			if err != nil {
				return err
			}
			message, err = receive()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}))
	if charge.end(err) != nil {
		return toStatus(err)
	}
	return stream.SendAndClose(n.receipt(period))
}
