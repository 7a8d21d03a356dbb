package node

import (
	"context"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// A gathering ends at either bound, and its reader asks again for the rest.
const (
	maxGatheredBytes = 4 << 20
	gatheringTime    = time.Second
)

// gather returns the directories at and below some, from the top down, as far as they can be had.
func (n *node) gather(ctx context.Context, roots []content.Ref) (found [][]byte) {
	ctx, cancel := context.WithTimeout(content.WithPresumption(ctx, new(content.Presumption)), gatheringTime)
	defer cancel()
	var mu sync.Mutex
	var next []content.Ref
	room, seen := int64(maxGatheredBytes), map[content.Ref]bool{}
	want := func(ref content.Ref) {
		if ref.Size > 0 && ref.Size <= room && !seen[ref] {
			room, seen[ref], next = room-ref.Size, true, append(next, ref)
		}
	}
	for _, root := range roots {
		want(root)
	}
	for len(next) > 0 {
		level := next
		next = nil
		_ = n.cache.Fetch(ctx, level, func(_ content.Ref, data []byte) error { // the reader meets any error itself
			directory, err := content.DecodeDirectory(data)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			found = append(found, data)
			for _, entry := range directory.Entries {
				if entry.Kind == content.KindDirectory {
					want(entry.Ref)
				}
			}
			return nil
		})
	}
	return found
}
