package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/wire"
)

// goResultsBytes is enough for over a million results.
const goResultsBytes = 512 << 20

// A goCache has what clients say that Go has built. Nothing else reads it. See journal/go-cache.md.
type goCache struct {
	wire.UnimplementedGoCacheServer
	blobs   *blobs
	results *memo.Table[goResult]
}

type goResult struct {
	output content.Ref
	made   int64
	writer trust.Grant // it counts until that is revoked
}

func (r goResult) weigh() int64 { return 3*slotBytes + int64(len(r.writer.Name)) }

func newGoCache(blobs *blobs) *goCache {
	return &goCache{blobs: blobs, results: memo.New(goResultsBytes, goResult.weigh)}
}

// FindGoResult implements wire.GoCacheServer.
func (c *goCache) FindGoResult(ctx context.Context, action *wire.GoAction) (*wire.GoResult, error) {
	found, ok := c.results.Get(content.Sum(action.GetId()))
	if !ok || trust.Revocations(c.blobs.lookout.now().GetRevocations()).Check(found.writer) != nil {
		return new(wire.GoResult), nil
	}
	if missing, err := c.blobs.missing(ctx, []content.Ref{found.output}); err != nil || len(missing) > 0 {
		return new(wire.GoResult), err
	}
	return &wire.GoResult{Output: wire.FromRef(found.output), Made: found.made}, nil
}

// ShareGoResult implements wire.GoCacheServer. As in Go's own cache, the last result stays.
func (c *goCache) ShareGoResult(ctx context.Context, result *wire.GoResult) (*wire.GoResultShared, error) {
	writer := trust.GrantOf(callerOf(ctx))
	if !writer.Role.SharesGoResults() {
		return nil, status.Errorf(codes.PermissionDenied, "%s may not write Go's cache", writer.Identity)
	}
	output, err := toRef(fromRef(wire.ToRef(result.GetOutput())))
	if err == nil {
		_, err = c.blobs.missing(ctx, []content.Ref{output}) // the writer has not had its receipts checked
	}
	if err == nil {
		c.results.Replace(content.Sum(result.GetAction().GetId()), goResult{output, result.GetMade(), writer})
	}
	return new(wire.GoResultShared), err
}
