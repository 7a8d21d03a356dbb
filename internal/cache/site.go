package cache

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// siteRest is how long a site's cache is passed over after it has failed.
const siteRest = time.Minute

// A site is a cache near the reader. It has no say in anything: its bytes are verified as any others,
// and whatever it does not give is asked of the cache nodes.
type site struct {
	node
	failed atomic.Pointer[time.Time]
	own    bool // it is in the reader's process, so it has the same way to the cache nodes
	race   siteRace
}

// ReadThrough has reads try a site's cache first, if one is named. Call it before any read.
func (c *Client) ReadThrough(named cluster.SiteCache) error {
	if named == (cluster.SiteCache{}) {
		return nil
	}
	member := cluster.Member{Name: named.Name, Address: named.Address}
	connection, err := rpc.DialPath(c.credential, member, trust.RoleGateway)
	if err != nil {
		return err
	}
	context.AfterFunc(c.alive, func() { _ = connection.Close() })
	c.site = &site{node: node{CacheClient: wire.NewCacheClient(connection), name: named.Name, connection: connection}}
	c.site.own = c.credential.Identity() == trust.Identity{Name: named.Name, Role: trust.RoleGateway}
	return nil
}

// chunks returns an outcome for each blob.
func (s *site) chunks(ctx context.Context, refs []content.Ref, index int64, how manner) []outcome[[]byte] {
	outcomes := make([]outcome[[]byte], len(refs))
	if failed := s.failed.Load(); failed != nil && time.Since(*failed) < siteRest {
		return outcomes
	}
	digests, sizes := wire.PackRefs(refs)
	response, err := s.read(ctx, &wire.ReadRequest{Digests: digests, Sizes: sizes, Chunk: index}, how)
	if err != nil && ctx.Err() == nil {
		s.fail(err)
	}
	for i := range min(len(response.GetChunks()), len(refs)) {
		data := how.check(refs[i], index, response.GetChunks()[i])
		outcomes[i] = outcome[[]byte]{len(data) > 0, data}
	}
	return outcomes
}

func (s *site) fail(err error) {
	if last := s.failed.Swap(new(time.Now())); last == nil || time.Since(*last) >= siteRest {
		slog.Warn("reading past the site's cache for a while", "gateway", s.name, "error", err)
	}
}

// readFromSite returns the site's answer, or else that of the cache nodes if they passed it.
func (c *Client) readFromSite(
	ctx context.Context, refs []content.Ref, index int64, how manner,
) (outcomes []outcome[[]byte], passed bool) {
	if c.site.own {
		return c.site.chunks(ctx, refs, index, how), false
	}
	read := siteRead{
		fromSite:  func(ctx context.Context) []outcome[[]byte] { return c.site.chunks(ctx, refs, index, how) },
		fromNodes: func(ctx context.Context) ([]outcome[[]byte], error) { return c.readFromNodes(ctx, refs, index, how) },
	}
	for _, ref := range refs {
		read.bytes += int64(chunk.Length(ref.Size, index))
	}
	return c.site.race.run(ctx, read)
}

// readChunks reads the same chunk of each blob. Small blobs are verified here.
func (c *Client) readChunks(
	ctx context.Context, refs []content.Ref, index int64, how manner,
) ([]outcome[[]byte], error) {
	if c.site == nil {
		return c.readFromNodes(ctx, refs, index, how)
	}
	outcomes, passed := c.readFromSite(ctx, refs, index, how)
	if passed {
		return outcomes, nil
	}
	var lacking []int
	for i, o := range outcomes {
		if !o.held {
			lacking = append(lacking, i)
		}
	}
	if len(lacking) == 0 {
		return outcomes, nil
	}
	others, err := c.readFromNodes(ctx, pick(refs, lacking), index, how)
	for i, o := range others {
		outcomes[lacking[i]] = o
	}
	return outcomes, err
}
