package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/oci"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Put stores a file, a directory, or for oci:DIR[:TAG] the root of an image, for the retention time.
// It also returns the paths that it has left out because git ignores them.
func (c *Client) Put(ctx context.Context, path string) (node content.Node, leftOut []string, err error) {
	bundle := new(content.Bundle)
	if image, isImage := strings.CutPrefix(path, "oci:"); isImage {
		spool, err := unnamedFile()
		if err != nil {
			return node, leftOut, fmt.Errorf("an image is unpacked in TMPDIR: %w", err)
		}
		defer func() { _ = spool.Close() }()
		if node, err = oci.Read(ctx, image, spool, bundle); err != nil {
			return node, leftOut, cmp.Or(ctx.Err(), inputErrorf("%s: %w", path, err))
		}
	} else {
		scanner := filetree.NewScanner(bundle, filetree.Options{HeedGit: true})
		nodes, err := scanner.Resolve(ctx, []string{absolute(path)})
		if err != nil {
			return node, leftOut, cmp.Or(ctx.Err(), inputErrorf("%s: %w", path, err))
		}
		node, leftOut = nodes[0], scanner.LeftOut()
	}
	err = c.unlessSilent(ctx, func(ctx context.Context) error {
		return c.uploadVouched(cache.RefusedWhenFull(ctx), bundle, node.Ref)
	})
	if errors.Is(err, cache.ErrFull) {
		err = &RefusedError{fullRetryAfter, cache.ReasonOf(err)}
	} else if isChanged(err) {
		err = &InputError{err}
	}
	return node, leftOut, err
}

// uploadVouched trusts no mark, since putting content again is how a user restores it.
func (c *Client) uploadVouched(ctx context.Context, bundle *content.Bundle, root content.Ref) error {
	var past staleness
	for pause := time.Duration(0); root != content.Empty; pause += stalePause {
		began := time.Now()
		upload, err := c.store.UploadThoroughly(ctx, bundle, []content.Ref{root})
		if err != nil {
			return err
		}
		took, stale := time.Since(began), false
		err = c.askPinning(ctx, func(ctx context.Context, pinning wire.PinningClient) error {
			response, err := unary(ctx, pinning.Vouch, &wire.VouchRequest{Receipts: wire.FromReceipts(upload.Receipts)})
			stale = response.GetStale()
			return err
		})
		if err != nil || !stale {
			return err
		}
		if err := cmp.Or(past.note(upload, took, pause, "cache nodes keep restarting"), sleep(ctx, pause)); err != nil {
			return err
		}
	}
	return nil
}
