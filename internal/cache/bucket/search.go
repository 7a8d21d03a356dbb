package bucket

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// listedPerMiss bounds a listing by the requests that it may save. One that is given up has added under 1% to them.
const listedPerMiss = 8

// A look reports whether an object serves as the i-th blob of a search.
type look func(ctx context.Context, i int, o object) (bool, error)

// A search tries one generation after another for each blob of a batch, until it is found.
type search struct {
	store   *Store
	digests []content.Digest
	found   []bool
	unread  []bool // not found, but for a copy that cannot be read for now
	tried   [][]generation
}

func (s *Store) newSearch(digests []content.Digest) *search {
	count := len(digests)
	return &search{s, digests, make([]bool, count), make([]bool, count), make([][]generation, count)}
}

func (q *search) among(ctx context.Context, places func(content.Digest) []generation, try look) error {
	return each(ctx, len(q.digests), func(ctx context.Context, i int) (err error) {
		for _, g := range places(q.digests[i]) {
			if err == nil && !q.found[i] && !slices.Contains(q.tried[i], g) {
				q.tried[i] = append(q.tried[i], g)
				q.found[i], err = try(ctx, i, object{g, q.digests[i]})
				if errors.Is(err, storage.ErrUnread) {
					q.unread[i], err = true, nil
				}
				q.unread[i] = q.unread[i] && !q.found[i]
			}
		}
		return err
	})
}

// everywhere ends a search. What it leaves is missing, so neither try nor what counts as tried may rest on a HEAD.
func (q *search) everywhere(ctx context.Context, try look) error {
	wanted := map[string]bool{}
	for i, digest := range q.digests {
		if !q.found[i] {
			wanted[digest.Hex()] = true
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	all, err := q.store.generations(ctx)
	if err != nil {
		return err
	}
	listed := make([]map[string]bool, len(all))
	err = each(ctx, len(all), func(ctx context.Context, i int) (err error) {
		listed[i], err = q.store.listedOf(ctx, q.store.blobsOf(all[i]), wanted)
		return err
	})
	if err != nil {
		return err
	}
	err = q.among(ctx, func(digest content.Digest) (possible []generation) {
		name := digest.Hex()
		for i, g := range all {
			if listed[i][name] {
				possible = append(possible, g)
			}
		}
		return possible
	}, try)
	if err == nil && slices.Contains(q.found, false) {
		if err = q.store.checkFormat(ctx, false); err == nil {
			q.store.losses.Add(1)
		}
	}
	return err
}

// listedOf returns those of the wanted names that a folder may hold: all of them, unless it was listed to its end.
func (s *Store) listedOf(ctx context.Context, folder string, wanted map[string]bool) (map[string]bool, error) {
	left := listedPerMiss * len(wanted)
	if left < pageKeys {
		return wanted, nil
	}
	listed := map[string]bool{}
	for keys, err := range s.pages(ctx, folder, "") {
		if err != nil {
			return nil, err
		}
		if left -= len(keys); left < 0 {
			return wanted, nil
		}
		for _, key := range keys {
			if name := strings.TrimPrefix(key, folder); wanted[name] {
				listed[name] = true
			}
		}
	}
	return listed, nil
}
