package disk

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Ingest writes tables in parallel, and adds them to the lowest level that has room for their keys.
// fill sets one table's keys in ascending order. The tables must not overlap each other.
func (d *Disk) Ingest(tables int, fill func(table int, set func(key, value []byte) error) error) error {
	options := d.options()
	options.EnsureDefaults()
	levels := d.db.Metrics().Levels
	level := len(levels) - 1 // a guess, which decides only the size of the filters
	for level > 0 && levels[level].TablesSize > 0 {
		level--
	}
	writing := options.MakeWriterOptions(level, d.db.TableFormat())
	paths := make([]string, tables)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for table := range paths {
		paths[table] = d.Path(fmt.Sprint("ingest-", table))
		group.Go(func() error {
			file, err := d.fs.Create(paths[table], vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), writing)
			return errors.Join(fill(table, writer.Set), writer.Close())
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), paths)
}
