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

// A shard is a directory that is made when it is first needed.
type shard struct {
	mu   sync.Mutex
	made bool
}

func (e *entry) shard() uint64 { return e.serial / shardSerials % shardCount }

func (c *Cache) shardPath(e *entry) string { return c.dir + "/" + strconv.FormatUint(e.shard(), 10) }

func (c *Cache) path(e *entry) string { return c.shardPath(e) + "/" + strconv.FormatUint(e.serial, 10) }

func (c *Cache) makeShard(e *entry) error {
	s := &c.shards[e.shard()]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.made {
		return nil
	}
	if err := os.Mkdir(c.shardPath(e), 0o700); err != nil {
		return err
	}
	c.guard.Watch(c.shardPath(e), guard.Files)
	s.made = true
	return nil
}
