package disk

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

// OutdateMarks makes the marks in a directory count for nothing, for a cluster that may lack the other disks of which they spoke.
// It stamps one blob with the next period, which that cluster's calendar then skips to.
func OutdateMarks(fs vfs.FS, dir string) error {
	if !Exists(fs, dir) {
		return nil
	}
	s, err := Open(fs, dir)
	if err != nil {
		return err
	}
	data := []byte("quarry restored\n")
	if err = s.Put([]storage.Blob{{Digest: content.Sum(data), Data: data, Stamp: s.Period() + 1}}, storage.Foreground); errors.Is(err, ErrFull) {
		err = fmt.Errorf("%w: make some room, and repeat the restore", err)
	}
	return errors.Join(err, s.Close())
}
