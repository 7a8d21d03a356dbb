package bucket

// A renewal leaves an empty object "renewed/DIGEST-PERIOD.WRITER" in its source's generation. Without that, a
// collector could not tell a blob whose later copy someone has deleted from one that nobody needs.

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"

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
	return s.remove(ctx, func(yield func(minio.ObjectInfo) bool) {
		for _, r := range all {
			if r.from.generation == g && !spared[r.from.digest] && !yield(minio.ObjectInfo{Key: s.renewalKey(r)}) {
				return
			}
		}
	})
}
