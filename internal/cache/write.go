package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// errGateways ends a round that wrote to several nodes.
var errGateways = sourceError{chunk.ErrWriteOnce}

// ErrFull reports that too few nodes have room. Calls wait for room before they give it, but for RefusedWhenFull.
var ErrFull = errors.New("the cache is full")

// ErrOverShare comes at once, with ErrFull, if the nodes keep their room for other users.
var ErrOverShare = errors.New(wire.OverShare)

type refusalKey struct{}

// RefusedWhenFull returns a context for calls that give up at once, with ErrFull, if too few nodes have room.
func RefusedWhenFull(ctx context.Context) context.Context {
	return context.WithValue(ctx, refusalKey{}, true)
}

func refusesWhenFull(ctx context.Context) bool { return ctx.Value(refusalKey{}) != nil }

// write makes one batch durable. Two gateways would only get in each other's way in their
// bucket, so one writes, and the receipts come from a quorum that finds the blobs there.
func (c *Client) write(
	ctx context.Context, bundle *content.Bundle, refs []content.Ref, urgent bool, receipts *receipts,
) error {
	if !c.gateways.Load() {
		if err := c.deliver(ctx, quorum.Write, bundle, refs, urgent, receipts); !errors.Is(err, chunk.ErrWriteOnce) {
			return err
		}
		c.gateways.Store(true)
	}
	if err := c.deliver(ctx, quorum.WriteOnce, bundle, refs, false, nil); err != nil {
		return err
	}
	absent, err := c.absent(ctx, refs, scrutiny{}, receipts)
	if err == nil && len(absent) > 0 {
		return fmt.Errorf("%w: the bucket does not show %s, which it has just confirmed", content.ErrUnavailable, absent[0].Digest)
	}
	return err
}

func (c *Client) deliver(
	ctx context.Context, goal quorum.Goal, bundle *content.Bundle, refs []content.Ref, urgent bool, receipts *receipts,
) error {
	once, refusable, terms := goal == quorum.WriteOnce, refusesWhenFull(ctx), content.TermsOf(ctx)
	user, backdate := []byte(terms.User), uint32(terms.Backdate)
	q := question[struct{}]{
		goal: goal, refs: refs, urgent: urgent, receipts: receipts,
		weight: func(ref content.Ref) int64 { return min(ref.Size, batchBytes) },
	}
	if chunk.Large(refs[0].Size) {
		blob, upload := &largeBlob{Blob: bundle.Get(refs[0].Digest), reached: map[*node]int64{}}, max(rand.Uint64(), 1)
		q.revocable, blob.early = true, urgent
		q.ask = func(ctx context.Context, f *flight) (answer[struct{}], error) {
			response, err := stream(ctx, f, blob, &wire.WriteLargeRequest{
				Digest: blob.Digest[:], Size: blob.Size, Once: once, Bulk: bundle.Bulk || f.Spare, Refusable: refusable,
				User: user, Backdate: backdate, Upload: upload,
			})
			return written(f, response, err)
		}
	} else {
		blobs, err := readSmall(bundle, refs)
		if err != nil {
			return err
		}
		q.ask = func(ctx context.Context, f *flight) (answer[struct{}], error) {
			digests, sizes := wire.PackRefs(pick(refs, f.Blobs))
			picked := pick(blobs, f.Blobs)
			ctx = chunk.Announce(ctx, lengths(picked))
			if f.retry { // the bytes go again only once the node would take them
				if response, err := f.node.Write(ctx, &wire.WriteRequest{Once: once}); err != nil {
					return written(f, response, err)
				}
			}
			response, err := f.node.Write(ctx, &wire.WriteRequest{
				Digests: digests, Sizes: sizes, Blobs: picked, Once: once, Bulk: bundle.Bulk || f.Spare, Refusable: refusable,
				User: user, Backdate: backdate,
			})
			if status.Code(err) == codes.InvalidArgument {
				for _, i := range f.Blobs {
					if plain, _ := chunk.Unpack(blobs[i], int(refs[i].Size), new([]byte)); content.RefOf(plain) != refs[i] {
						err = sourceError{changed(bundle.Get(refs[i].Digest))}
						break
					}
				}
			}
			return written(f, response, err)
		}
	}
	_, err := q.pursue(ctx, c)
	return err
}

// ReasonOf returns what a user is told of ErrFull.
func ReasonOf(full error) string {
	if errors.Is(full, ErrOverShare) {
		return ErrFull.Error() + ": " + wire.OverShare
	}
	return ErrFull.Error()
}

func lengths(blobs [][]byte) []int64 {
	all := make([]int64, len(blobs))
	for i, blob := range blobs {
		all[i] = int64(len(blob))
	}
	return all
}

func written(f *flight, response *wire.WriteResponse, err error) (answer[struct{}], error) {
	if errors.Is(err, chunk.ErrWriteOnce) {
		err = errGateways
	}
	return answer[struct{}]{
		replies: slices.Repeat([]quorum.Reply{quorum.Yes}, len(f.Blobs)), tally: response.GetTally(),
		incarnation: response.GetIncarnation(), period: content.Period(response.GetPeriod()), zone: response.GetZone(),
	}, err
}

// readSmall returns the blobs packed. It leaves the digests to the node, which checks them anyway.
func readSmall(bundle *content.Bundle, refs []content.Ref) ([][]byte, error) {
	blobs := make([][]byte, len(refs))
	for i, ref := range refs {
		blob := bundle.Get(ref.Digest)
		reader, err := blob.Open()
		if err != nil {
			return nil, sourceTrouble(blob, err)
		}
		data := make([]byte, ref.Size+1) // the extra byte shows a file that has grown
		n, err := fill(reader, data)
		_ = reader.Close()
		if err != nil {
			return nil, sourceTrouble(blob, err)
		}
		if blobs[i] = chunk.Pack(data[:n]); int64(n) != ref.Size {
			return nil, changed(blob)
		}
	}
	return blobs, nil
}

// fill reads until buffer is full or the bytes end.
func fill(reader io.Reader, buffer []byte) (int, error) {
	n, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return n, nil
	}
	return n, err
}

func sourceTrouble(blob *content.Blob, err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return changed(blob)
	}
	return fmt.Errorf("reading %s: %w", originOf(blob), err)
}

func changed(blob *content.Blob) error { return &content.ChangedError{Origin: originOf(blob)} }

func originOf(blob *content.Blob) string { return cmp.Or(blob.Origin, blob.Digest.String()) }
