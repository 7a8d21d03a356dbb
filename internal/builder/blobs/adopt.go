package blobs

import (
	"io/fs"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A Written is a file that a step wrote. It had Key's bytes when it looked like Hashed.
type Written struct {
	Key
	Sum    Checksum
	Path   string
	Hashed fs.FileInfo
}

// Adopt links files into the cache, and resets their modes and times. It may decline any.
func (c *Cache) Adopt(files []Written) {
	if len(files) <= batchFiles {
		c.adoptBatch(files)
		return
	}
	var group errgroup.Group
	group.SetLimit(parallelFetches)
	for batch := range slices.Chunk(files, batchFiles) {
		group.Go(func() error { c.adoptBatch(batch); return nil })
	}
	_ = group.Wait()
}

func (c *Cache) adoptBatch(files []Written) {
	keys := make([]Key, len(files))
	for i := range files {
		keys[i] = files[i].Key
	}
	h := c.hold(keys)
	defer h.Release()
	own := &arrival{done: make(chan struct{})}
	mine, _ := h.claim(own)
	defer c.land(mine, own)
	wanted := make(map[Key]*entry, len(mine))
	for _, e := range mine {
		wanted[e.Key] = e
	}
	for _, file := range files {
		e := wanted[file.Key]
		if e == nil {
			continue
		}
		if file.standardise() && c.makeShard(e) == nil && unix.Link(file.Path, c.path(e)) == nil {
			c.arrived(e, file.Sum)
			delete(wanted, file.Key)
		}
	}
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
