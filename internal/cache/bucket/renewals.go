package bucket

// A renewal leaves an empty object "renewed/DIGEST-PERIOD.WRITER" in its source's generation. Without that, a
// collector could not tell a blob whose later copy someone has deleted from one that nobody needs.

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

type renewal struct {
	from   object
	to     content.Period
	writer string // so that nodes never wait for each other at one key
}

func (s *Store) renewalsOf(g generation) string { return path.Join(s.folder(g), "renewed") + "/" }

func (s *Store) renewalKey(r renewal) string {
	return fmt.Sprintf("%s%s-%d.%s", s.renewalsOf(r.from.generation), r.from.digest.Hex(), r.to, r.writer)
}

// A turn is work that one call does while others wait for it.
type turn struct {
	progress *storage.Progress
	over     chan struct{}
}

func newTurn(ctx context.Context) turn { return turn{storage.ProgressOf(ctx), make(chan struct{})} }

// await reports whether the turn is over. The wait is progress for as long as the turn makes any. It gives up on one
// that is stalled, since doing the work twice only costs time.
func (t turn) await(ctx context.Context) bool {
	for {
		select {
		case <-t.over:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(chunk.PulseInterval):
			if t.progress == nil || t.progress.Stalled() > checkInterval {
				return false
			}
			storage.ProgressOf(ctx).Note()
		}
	}
}

// takeTurn waits while another call makes the same copy, so that a node makes it once.
func (s *Store) takeTurn(ctx context.Context, to object) (end func()) {
	own := newTurn(ctx)
	for {
		held, taken := s.renewing.LoadOrStore(to, own)
		if !taken {
			return func() { s.renewing.Delete(to); close(own.over) }
		}
		if !held.(turn).await(ctx) {
			return func() {}
		}
	}
}

// noteRenewal leaves other clusters' folders alone.
func (s *Store) noteRenewal(ctx context.Context, r renewal) error {
	if r.from.cluster != s.cluster {
		return nil
	}
	return s.ensure(ctx, s.renewalKey(r))
}

func (s *Store) renewalsFrom(ctx context.Context, generations []generation) (all []renewal, err error) {
	for _, g := range generations {
		keys, err := s.list(ctx, s.renewalsOf(g))
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			name, writer, _ := strings.Cut(path.Base(key), ".")
			digits, number, _ := strings.Cut(name, "-")
			digest, digestErr := content.ParseDigest("sha256:" + digits)
			if period, err := strconv.ParseUint(number, 10, 32); err == nil && digestErr == nil {
				all = append(all, renewal{object{g, digest}, content.Period(period), writer})
			}
		}
	}
	return all, nil
}

// removeRenewals deletes those of one generation, but for the blobs that are spared.
func (s *Store) removeRenewals(ctx context.Context, all []renewal, g generation, spared map[content.Digest]bool) error {
	var keys []string
	for _, r := range all {
		if r.from.generation == g && !spared[r.from.digest] {
			keys = append(keys, s.renewalKey(r))
		}
	}
	return s.remove(ctx, keys...)
}
