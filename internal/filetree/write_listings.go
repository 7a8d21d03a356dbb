package filetree

import (
	"context"
	"fmt"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// MaxWriteEntries bounds one WriteAll. Trees share subtrees, so a few small
// blobs can stand for more files than any disk holds.
const MaxWriteEntries = 10_000_000

// listings holds the members of directories.
type listings map[content.Ref][]content.Entry

// List returns the members of every directory at or below entries, within the limit of a WriteAll.
func List(ctx context.Context, store content.Store, entries []content.Entry) (map[content.Ref][]content.Entry, error) {
	return fetchListings(ctx, store, entries)
}

// fetchListings returns every directory below entries, with one fetch a level at most. It
// counts the paths to each instead of following them, so it refuses too many quickly.
func fetchListings(ctx context.Context, store content.Store, entries []content.Entry) (listings, error) {
	top := content.Ref{Size: -1} // of no blob
	known := listings{top: entries, content.Empty: nil}
	var total int64
	for level := map[content.Ref]int64{top: 1}; len(level) > 0; {
		below := map[content.Ref]int64{}
		for ref, paths := range level {
			if total += paths * int64(len(known[ref])); total > MaxWriteEntries {
				return nil, fmt.Errorf("the outputs hold more than %d files and directories", MaxWriteEntries)
			}
			for _, entry := range known[ref] {
				if entry.Kind == content.KindDirectory {
					below[entry.Ref] += paths
				}
			}
		}
		if err := known.fetch(ctx, store, below); err != nil {
			return nil, err
		}
		level = below
	}
	return known, nil
}

func (l listings) fetch(ctx context.Context, store content.Store, level map[content.Ref]int64) error {
	var refs []content.Ref
	for ref := range level {
		if _, known := l[ref]; !known {
			refs = append(refs, ref)
		}
	}
	if len(refs) == 0 {
		return nil
	}
	var mu sync.Mutex
	return store.Fetch(content.Gathering(ctx), refs, func(ref content.Ref, data []byte) error {
		directory, err := content.DecodeDirectory(data)
		if err != nil {
			return fmt.Errorf("%s: %w", ref.Digest, err)
		}
		mu.Lock()
		defer mu.Unlock()
		l[ref] = directory.Entries
		return nil
	})
}
