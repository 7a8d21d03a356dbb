package backup

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/state"
)

const batchBytes = 4 << 20

// Restore makes a backup the ledger of a scheduler's directory, which must have none. It leaves
// nothing there if it fails. The result looks like a ledger whose log has been trimmed, and
// depends on the backup alone, so schedulers that are restored from one file agree.
func Restore(files vfs.FS, dir string, from io.Reader) error {
	return disk.Create(files, dir, func(d *disk.Disk) error {
		batch, size := d.NewBatch(), 0
		_, err := read(from, func(key, value []byte) error {
			batch.Set(key, value)
			if size += len(key) + len(value); size < batchBytes {
				return nil
			}
			full := batch
			batch, size = d.NewBatch(), 0
			return d.Commit(full, false)
		})
		if err != nil {
			return err
		}
		if err := d.Commit(batch, false); err != nil {
			return err
		}
		restored := state.New(d)
		if err := restored.Load(); err != nil {
			return err
		}
		if err := markRestored(d, restored); err != nil {
			return err
		}
		return raftlog.BeginRestored(d, restored.Applied())
	})
}

// markRestored tells each build that goes on here that its receipts so far were another cluster's.
// This cluster's cache may lack anything, so it makes each pin due, and no hit is taken for stamped.
func markRestored(d *disk.Disk, restored *state.State) error {
	batch := d.NewBatch()
	for _, build := range restored.Unfinished() {
		build = state.WithTold(build, nil) // those have their own rows
		build.Restored, build.AllStamped = true, false
		value, err := proto.Marshal(build)
		if err != nil {
			return err
		}
		batch.Set(disk.Key(disk.PrefixUnfinished, build.GetId()), value)
	}
	if calendar := proto.CloneOf(restored.Calendar()); calendar.GetAllStamped() {
		calendar.AllStamped = false
		value, err := proto.Marshal(calendar)
		if err != nil {
			return err
		}
		batch.Set(disk.MetaKey("calendar"), value)
	}
	for _, pin := range restored.Pins() {
		pin = proto.CloneOf(pin)
		pin.Size = nil
		value, err := proto.Marshal(pin)
		if err != nil {
			return err
		}
		batch.Set(disk.Key(disk.PrefixPin, string(pin.GetName())), value)
	}
	return d.Commit(batch, false)
}
