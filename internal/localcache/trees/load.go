package trees

import (
	"context"
	"errors"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A load gathers directories from the top down, then joins them from the bottom up.
type load struct {
	cache   *Cache
	trees   map[content.Ref]*Tree
	loose   map[content.Ref]*content.Directory // asked for, and not yet joined; nil if missing
	owned   []content.Ref                      // its keys in cache.fetching
	bytes   int64
	missing []content.Ref
}

// maxLoadBytes bounds the encoded directories that one load holds.
const maxLoadBytes = 512 << 20

func (c *Cache) newLoad() *load {
	return &load{cache: c, trees: map[content.Ref]*Tree{content.Empty: Empty}, loose: map[content.Ref]*content.Directory{}}
}

// end withdraws the load's fetches. Until then other loads share them, since a
// directory enters the cache only once all below it has arrived.
func (l *load) end() {
	if len(l.owned) == 0 {
		return
	}
	l.cache.mu.Lock()
	defer l.cache.mu.Unlock()
	for _, ref := range l.owned {
		delete(l.cache.fetching, ref)
	}
}

func (l *load) gather(ctx context.Context, level []content.Ref) error {
	for depth := 0; len(level) > 0; depth++ {
		if depth > maxHeldPathBytes/2 {
			return errLongPath()
		}
		directories, err := l.fetchLevel(ctx, level)
		if err != nil {
			return err
		}
		level = nil
		for _, directory := range directories {
			l.loose[directory.Ref] = directory
			for i := range directory.Entries {
				if entry := &directory.Entries[i]; entry.Kind == content.KindDirectory {
					level = append(level, entry.Ref)
				}
			}
		}
	}
	if len(l.missing) > 0 {
		return &content.MissingError{Refs: l.missing}
	}
	return nil
}

// fetchLevel returns those directories of level that are new to the load and the cache.
func (l *load) fetchLevel(ctx context.Context, level []content.Ref) ([]*content.Directory, error) {
	own := &fetch{done: make(chan struct{}), directories: map[content.Ref]*content.Directory{}}
	mine, shared := l.claim(level, own)
	err := l.fetch(ctx, mine, own.directories)
	close(own.done)
	if err != nil {
		return nil, err
	}
	var directories []*content.Directory
	var failed []content.Ref // by another load, perhaps only because it was cancelled
	for ref, other := range shared {
		select {
		case <-other.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if directory := other.directories[ref]; directory != nil {
			directories = append(directories, directory)
		} else {
			failed = append(failed, ref)
		}
	}
	retried := map[content.Ref]*content.Directory{}
	if err := l.fetch(ctx, failed, retried); err != nil {
		return nil, err
	}
	for _, batch := range []map[content.Ref]*content.Directory{own.directories, retried} {
		for _, directory := range batch {
			directories = append(directories, directory)
		}
	}
	return directories, nil
}

func (l *load) claim(level []content.Ref, own *fetch) (mine []content.Ref, shared map[content.Ref]*fetch) {
	c := l.cache
	shared = map[content.Ref]*fetch{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, ref := range level {
		if _, asked := l.loose[ref]; asked || l.trees[ref] != nil {
			continue
		}
		if tree, known := c.known.Get(ref.Digest); known && tree.Ref == ref {
			l.trees[ref] = tree
			continue
		}
		l.loose[ref] = nil
		if other := c.fetching[ref]; other != nil {
			shared[ref] = other
		} else {
			c.fetching[ref] = own
			mine = append(mine, ref)
		}
	}
	l.owned = append(l.owned, mine...)
	return mine, shared
}

func (l *load) fetch(ctx context.Context, refs []content.Ref, into map[content.Ref]*content.Directory) error {
	if len(refs) == 0 {
		return nil
	}
	for _, ref := range refs {
		if l.bytes += ref.Size; ref.Size < 0 || ref.Size > content.MaxDirectoryBytes {
			return errPast(content.MaxDirectoryBytes>>20, "MiB in one directory's listing")
		} else if l.bytes > maxLoadBytes {
			return errPast(maxLoadBytes>>20, "MiB of directory listings")
		}
	}
	var mu sync.Mutex
	err := l.cache.store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		directory, err := content.DecodeDirectory(data)
		if err != nil {
			return step.Fail(step.InvalidRecipe, "the input directory %s: %v", ref.Digest, err)
		}
		mu.Lock()
		defer mu.Unlock()
		into[ref] = directory
		return nil
	})
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		l.missing = append(l.missing, missing.Refs...)
		return nil
	}
	return err
}

func (l *load) tree(ref content.Ref, depth int) (*Tree, error) {
	if tree := l.trees[ref]; tree != nil {
		return tree, nil
	}
	if l.loose[ref] == nil {
		return nil, step.Fail(step.InvalidRecipe, "the input directory %s does not have %d bytes", ref.Digest, ref.Size)
	}
	if depth > maxHeldPathBytes/2 {
		return nil, errLongPath()
	}
	tree, err := Assemble(l.loose[ref], func(child content.Ref) (*Tree, error) { return l.tree(child, depth+1) })
	if err == nil {
		l.trees[ref] = l.cache.Remember(tree)
	}
	return l.trees[ref], err
}
