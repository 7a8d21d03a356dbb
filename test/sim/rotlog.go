package sim

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// rotLog flips a bit in the record of one build, if a scheduler's newest write-ahead log has that.
// Any other place would depend on Pebble's background work, and so not on the seed.
func (c *cluster) rotLog(fs *vfs.MemFS) *vfs.MemFS {
	const dir = "/ledger/store/"
	names, _ := fs.List(dir) // it may never have started
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(c.checker.buildIDs) == 0 {
		return fs
	}
	id := kernel.Pick(c.Kernel, c.checker.buildIDs)
	if len(names) == 0 {
		return fs
	}
	path := dir + slices.Max(names)
	file, err := fs.Open(path)
	c.must(err)
	data, err := io.ReadAll(file)
	c.must(err)
	if place := bytes.Index(data, []byte(id)); place >= 0 {
		data[place] ^= 1
		c.must(disk.WriteFile(fs, path, func(string) ([]byte, error) { return data, nil }))
	}
	return fs
}
