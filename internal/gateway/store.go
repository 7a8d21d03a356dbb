package gateway

import (
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

var errStale = fmt.Errorf("%w: its nodes keep restarting, or do not hear the leader", content.ErrUnavailable)

// A store is the cache, under the rules that a build has. It confirms only what the ledger would take the receipts of,
// and it waits for silent nodes that may have the only copies of a durable blob.
type store struct {
	cache content.Store
	stale func(context.Context, []content.Receipt) (bool, error)
}

// A call with this key may find a blob missing that is not, which costs only an upload. It waits neither for silent
// nodes, nor for the round of Raft that tells of the newest ones.
type casualKey struct{}

func isCasual(ctx context.Context) bool { return ctx.Value(casualKey{}) != nil }

// stale asks the ledger about receipts.
func (g *gateway) stale(ctx context.Context, receipts []content.Receipt) (stale bool, err error) {
	request := &wire.VouchRequest{Receipts: wire.FromReceipts(receipts)}
	err = g.link.Do(ctx, patience, func(ctx context.Context, conn *grpc.ClientConn) error {
		response, err := wire.NewPinningClient(conn).Vouch(ctx, request)
		stale = response.GetStale()
		return err
	})
	return stale, err
}

// vouched repeats a call until its receipts count.
func (s *store) vouched(ctx context.Context, call func() ([]content.Receipt, error)) error {
	var deadline time.Time
	for {
		receipts, err := call()
		if err != nil || len(receipts) == 0 {
			return err
		}
		if stale, err := s.stale(ctx, receipts); err != nil || !stale {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
		} else if time.Now().After(deadline) {
			return errStale
		}
		if !pause(ctx, wire.OutlookInterval) {
			return ctx.Err()
		}
	}
}

// settled lets a call pass over silent nodes, and repeats it for proof if that may have hidden a durable blob.
func settled(ctx context.Context, call func(context.Context) error) error {
	var presumption content.Presumption
	err := call(content.WithPresumption(ctx, &presumption))
	if presumption.Weak.Load() && !isCasual(ctx) && (err == nil || isMissing(err)) {
		return call(ctx)
	}
	return err
}

func (s *store) upload(ctx context.Context, all []*content.Blob) error {
	var bundle content.Bundle
	bundle.Add(all...)
	refs := make([]content.Ref, len(all))
	for i, blob := range all {
		refs[i] = blob.Ref
	}
	return s.vouched(ctx, func() ([]content.Receipt, error) {
		upload, err := s.cache.Upload(cache.RefusedWhenFull(ctx), &bundle, refs)
		if err != nil {
			return nil, err
		}
		return upload.Receipts, nil
	})
}

func (s *store) retain(ctx context.Context, refs []content.Ref) (missing []content.Ref, err error) {
	err = s.vouched(ctx, func() (receipts []content.Receipt, err error) {
		err = settled(ctx, func(ctx context.Context) (err error) {
			receipts, missing, err = s.cache.Retain(ctx, refs)
			return err
		})
		return receipts, err
	})
	return missing, err
}

func (s *store) sizes(ctx context.Context, digests []content.Digest) (sizes []int64, err error) {
	err = settled(ctx, func(ctx context.Context) (err error) {
		sizes, err = s.cache.Sizes(ctx, digests)
		return err
	})
	return sizes, err
}

// fetch may hand a blob to receive twice.
func (s *store) fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return settled(ctx, func(ctx context.Context) error { return s.cache.Fetch(ctx, refs, receive) })
}

func (s *store) copy(ctx context.Context, ref content.Ref, to io.Writer) error {
	unsent := &section{to: to, left: math.MaxInt64}
	return settled(ctx, func(ctx context.Context) error {
		unsent.skip = math.MaxInt64 - unsent.left
		return s.cache.Copy(ctx, ref, unsent)
	})
}
