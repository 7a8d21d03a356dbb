package staging

import (
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

const (
	directoryMode = 0o755
	// parallelWriters is how many directories of one layer are filled at once.
	parallelWriters = 8
	// parallelEntries is the size from which a directory is worth a goroutine.
	parallelEntries = 8
)

// writeLayer fills the empty directory dir, and returns the hold on its files.
func writeLayer(ctx context.Context, cache *blobs.Cache, dir string, changes []change) (*blobs.Hold, error) {
	hold, err := cache.Acquire(ctx, appendFiles(nil, changes))
	if err != nil {
		return nil, err
	}
	w := writer{hold: hold}
	w.group.SetLimit(parallelWriters)
	err = w.fill(ctx, dir, changes)
	if others := w.group.Wait(); err == nil {
		err = others
	}
	if err != nil {
		hold.Release()
		return nil, err
	}
	return hold, nil
}

type writer struct {
	hold  *blobs.Hold
	group errgroup.Group
}

func (w *writer) fill(ctx context.Context, dir string, changes []change) error {
	for i := range changes {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.write(ctx, dir+"/"+changes[i].Name, &changes[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) write(ctx context.Context, path string, c *change) error {
	switch c.Kind {
	case content.KindFile:
		return w.hold.Link(blobs.KeyOf(c.Node), path)
	case content.KindLink:
		if err := os.Symlink(c.Target, path); err != nil {
			return err
		}
		return blobs.Stamp(path)
	case content.KindDirectory:
		if err := os.Mkdir(path, directoryMode); err != nil {
			return err
		}
		finish := func() error {
			if err := w.fill(ctx, path, c.below); err != nil {
				return err
			}
			return blobs.Stamp(path)
		}
		if len(c.below) >= parallelEntries && w.group.TryGo(finish) {
			return nil
		}
		return finish()
	}
	return sandbox.Whiteout(path)
}
