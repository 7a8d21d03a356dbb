package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble cannot tell rot near the end of its write-ahead log from a write that a crash cut short, and opens
// without the rest. So a file among its own says how many batches were durable. That is synced after
// them, and before anyone is told. It is overwritten in place, and fits a sector, which a disk writes whole.
const (
	watermarkFile = "watermark"
	// watermarkVersion is the first format version whose stores have one.
	watermarkVersion = 5
	watermarkBytes   = 8 + crc32.Size
)

func encodeWatermark(batches uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, batches)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// createWatermark says, in a database's directory, that all batches so far are durable there.
func (d *Disk) createWatermark(dir string) error {
	return WriteFile(d.fs, d.fs.PathJoin(dir, watermarkFile), func(string) ([]byte, error) { return encodeWatermark(d.batches), nil })
}

// openWatermark checks a database that Pebble has just opened, and has thereby made durable.
func (d *Disk) openWatermark(version uint64) (err error) {
	path := d.fs.PathJoin(d.live, watermarkFile)
	if _, err := d.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if version >= watermarkVersion {
			return d.Damaged(err)
		}
		if err := d.createWatermark(d.live); err != nil {
			return err
		}
	}
	if d.watermark, err = d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return d.openError(err)
	}
	data := make([]byte, watermarkBytes)
	if _, err := d.watermark.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return d.openError(err)
	}
	switch marked := binary.BigEndian.Uint64(data); {
	case !bytes.Equal(data, encodeWatermark(marked)):
		return d.Damaged(fmt.Errorf("%s is not intact", path))
	case d.batches < marked:
		return d.Damaged(fmt.Errorf("%d of %d writes that were synced are present", d.batches, marked))
	}
	return d.raiseWatermark()
}

func (d *Disk) raiseWatermark() error {
	if _, err := d.watermark.WriteAt(encodeWatermark(d.batches), 0); err != nil {
		return err
	}
	d.synced = d.batches
	return d.watermark.SyncData()
}
