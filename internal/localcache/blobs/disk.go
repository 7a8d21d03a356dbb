package blobs

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// DiskBytes returns the size of the disk that the packs are on.
func (c *Cache) DiskBytes() (int64, error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(c.dir, &disk); err != nil {
		return 0, fmt.Errorf("examine the disk of %s: %w", c.dir, err)
	} else if disk.Blocks == 0 { // it has no fixed size
		return math.MaxInt64, nil
	}
	return int64(disk.Blocks) * disk.Bsize, nil
}
