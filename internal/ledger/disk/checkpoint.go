package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A checkpoint has these names while it is examined, and from then until it has replaced the database.
const (
	examinedDir = "checkpoint-examined"
	passedDir   = "checkpoint-passed"
)

// ErrBadCheckpoint means that a checkpoint is of no use. The database is as it was.
var ErrBadCheckpoint = errors.New("a checkpoint cannot be used")

// Checkpoint writes a copy of the database, mostly hard links, to a new directory.
func (d *Disk) Checkpoint(path string) (err error) {
	defer recoverInto(&err)
	// Pebble copies an empty manifest unless it has written one since it was opened, and a flush does that.
	if d.db.Metrics().Flush.Count == 0 {
		if err := d.db.Flush(); err != nil {
			return err
		}
	}
	if err := d.db.Checkpoint(path, pebble.WithFlushedWAL()); err != nil {
		return err
	}
	if err := d.createWatermark(path, encodeWatermark(d.batches)); err != nil {
		return err
	}
	// Nothing else reads the write-ahead log, so rot in it would spoil every later checkpoint too.
	_, err = d.db.AsyncFlush()
	return err
}

// CheckShared reads a file of this disk's checkpoint, if it is a table. Damage to one that the database shares is the database's.
func (d *Disk) CheckShared(path string) error {
	if !strings.HasSuffix(path, ".sst") {
		return nil
	}
	err := d.checkTable(path)
	if pebble.IsCorruptionError(err) || IsMediaError(err) {
		if _, gone := d.fs.Stat(d.fs.PathJoin(d.live, d.fs.PathBase(path))); gone == nil {
			return d.Damaged(err)
		}
	}
	return err
}

func (d *Disk) checkTable(path string) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := d.options()
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// Examine takes a checkpoint, opens it, and lends it to check. If all is well, Replace comes next.
func (d *Disk) Examine(checkpoint string, check func(*Disk) error) error {
	candidate := &Disk{fs: d.fs, dir: d.Path(examinedDir), live: d.Path(examinedDir)}
	err := d.fs.Rename(checkpoint, candidate.live)
	if err == nil {
		err = candidate.Open()
	}
	if err == nil {
		err = check(candidate)
	}
	if err := errors.Join(err, candidate.closePebble()); err != nil {
		// The cause is only quoted, since it is no damage to this disk.
		return errors.Join(fmt.Errorf("%w: %s", ErrBadCheckpoint, err.Error()), d.fs.RemoveAll(candidate.live))
	}
	return nil
}

// Replace closes the database, sets it aside, and puts the checkpoint that was examined in its place.
// A crash leaves one or the other. Open comes next.
func (d *Disk) Replace() error {
	if err := d.fs.Rename(d.Path(examinedDir), d.Path(passedDir)); err != nil {
		return err
	}
	if err := SyncDir(d.fs, d.dir); err != nil {
		return err
	}
	if err := d.SetAside(); err != nil {
		return err
	}
	return d.finishReplacing()
}

// finishReplacing puts a checkpoint that has passed in place, if the database has made way for it, and deletes any other.
func (d *Disk) finishReplacing() error {
	if _, err := d.fs.Stat(d.live); errors.Is(err, fs.ErrNotExist) {
		if err := d.fs.Rename(d.Path(passedDir), d.live); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if err != nil {
		return err
	}
	return errors.Join(d.fs.RemoveAll(d.Path(examinedDir)), d.fs.RemoveAll(d.Path(passedDir)), SyncDir(d.fs, d.dir))
}
