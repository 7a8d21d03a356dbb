package blobs

import (
	"os"
	"strconv"
	"sync"

	"github.com/quarrylabs/quarry/internal/builder/guard"
)

// Files are spread over directories, because adding one locks its directory and
// searches a block of it. Files that are fetched together fill one after another.
const (
	shardCount   = 1024
	shardSerials = 64 // in a row
)

// A lazyDirectory is made when it is first needed.
type lazyDirectory struct {
	mu   sync.Mutex
	path string
}

func (d *lazyDirectory) ensure(mkdir func() (string, error)) (string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.path == "" {
		path, err := mkdir()
		if err != nil {
			return "", err
		}
		d.path = path
	}
	return d.path, nil
}

func (e *entry) shard() uint64 { return e.serial / shardSerials % shardCount }

func (c *Cache) shardPath(e *entry) string { return c.dir + "/" + strconv.FormatUint(e.shard(), 10) }

func (c *Cache) path(e *entry) string { return c.shardPath(e) + "/" + strconv.FormatUint(e.serial, 10) }

func (c *Cache) makeShard(e *entry) error {
	_, err := c.shards[e.shard()].ensure(func() (string, error) {
		path := c.shardPath(e)
		err := os.Mkdir(path, 0o700)
		if err == nil {
			c.guard.Watch(path, guard.Files)
		}
		return path, err
	})
	return err
}

// tempDir returns where e's file is written, which the guard does not watch. Batches
// have one each, so that they take inodes from different block groups.
func (c *Cache) tempDir(e *entry) (string, error) {
	// The name chooses the block group, which should not be one that the last cache has just left.
	return c.tempDirs[e.serial/batchFiles%parallelFetches].ensure(func() (string, error) { return os.MkdirTemp(c.dir, "tmp") })
}
