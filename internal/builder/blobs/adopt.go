package blobs

import (
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/priority"
)

// A Written is a file that a step wrote. It had Key's bytes when it looked like Hashed.
type Written struct {
	Key
	Sum    Checksum
	Path   string
	Hashed fs.FileInfo
}

// Adopt starts to link files into the cache, and to reset their modes and times. It may decline any.
// Whoever needs one meanwhile waits for it. The files must stay where they are until wait has returned.
func (c *Cache) Adopt(files []Written) (wait func()) {
	keys := make([]Key, len(files))
	for i := range files {
		keys[i] = files[i].Key
	}
	h, own := c.hold(keys), &arrival{done: make(chan struct{})}
	mine, _ := h.claim(own)
	slices.SortFunc(mine, bySerial)
	var adopting sync.WaitGroup
	adopting.Go(func() {
		defer h.Release()
		defer c.land(mine, own)
		sources := make(map[Key]*Written, len(files))
		for i := range files {
			sources[files[i].Key] = &files[i]
		}
		adopt := func(batch []*entry) {
			for _, e := range batch {
				if file := sources[e.Key]; file.standardise() && c.makeShard(e) == nil && unix.Link(file.Path, c.path(e)) == nil {
					c.arrived(e, file.Sum)
				}
			}
		}
		if len(mine) <= batchFiles {
			adopt(mine)
			return
		}
		var group errgroup.Group
		group.SetLimit(min(parallelFetches, priority.Processors))
		for batch := range slices.Chunk(mine, batchFiles) {
			group.Go(func() error { adopt(batch); return nil })
		}
		_ = group.Wait()
	})
	return adopting.Wait
}

// standardise makes the file look like a fetched one, and reports whether it could.
func (w Written) standardise() bool {
	var now syscall.Stat_t
	then, ok := w.Hashed.Sys().(*syscall.Stat_t)
	if !ok || syscall.Lstat(w.Path, &now) != nil || now.Ctim != then.Ctim || now.Ino != then.Ino || now.Nlink > 1 {
		return false
	}
	// Extended attributes are not content, so later steps must not see them.
	if length, err := unix.Llistxattr(w.Path, nil); length > 0 || err != nil {
		return false
	}
	return (now.Mode == unix.S_IFREG|w.Mode() || unix.Chmod(w.Path, w.Mode()) == nil) && Stamp(w.Path) == nil
}
