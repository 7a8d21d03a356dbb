package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
)

// Pebble cannot tell rot near the end of its write-ahead log from a write that a crash cut short, and opens
// without the rest. So before anyone is told of a batch, a file among its own either counts it or holds a copy.
//
// The mark counts only batches whose sync has ended. It is overwritten in place, and fits a sector, which a disk
// writes whole. A copy claims nothing, so it can be synced at the same time as the log. Copies take two slots in
// turn, so that a crash tears none that the mark has yet to cover. Each sector has a checksum, which tells a copy
// that was torn, and so never acknowledged, from one that has rotted. See journal/one-wait-a-commit.md.
//
//	file = sectors(mark padding slot slot) | mark checksum
//	slot = checksum length batchesBefore batch*
//
// Checkpoints and stores of version 5 have the second form.
const (
	watermarkFile = "watermark"
	// watermarkVersion is the first format version whose stores have one.
	watermarkVersion = 5
	markBytes        = 8 + crc32.Size

	// These count the sectors' payloads. No two parts share a block of 4 KiB.
	slotsAt, slotBytes, slots = 8 * payloadBytes, 128 * payloadBytes, 2
	slotHeadBytes             = crc32.Size + 4 + 8
	slottedBytes              = slotsAt + slots*slotBytes
)

// A watermark is that file, open.
type watermark struct {
	file    vfs.File
	synced  uint64 // batches
	slot    int    // the next to be written
	pending []byte // the batches since the last sync, unless they overflow a slot
	spilled bool   // they have overflowed, so the next sync copies nothing
	sectors []byte // room to encode a slot
}

func encodeWatermark(batches uint64) []byte {
	data := binary.BigEndian.AppendUint64(nil, batches)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// createWatermark replaces the file in a database's directory.
func (d *Disk) createWatermark(dir string, file []byte) error {
	return WriteFile(d.fs, d.fs.PathJoin(dir, watermarkFile), func(string) ([]byte, error) { return file, nil })
}

// openWatermark checks and completes a database that Pebble has just opened, and has thereby made durable.
func (d *Disk) openWatermark(version uint64) error {
	path := d.fs.PathJoin(d.live, watermarkFile)
	if file, err := d.fs.Open(path); err == nil {
		data, err := io.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return d.openError(err)
		}
		if err := d.complete(data); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) || version >= watermarkVersion {
		return d.openError(err)
	}
	payload := make([]byte, slottedBytes)
	binary.BigEndian.PutUint64(payload, d.batches)
	sectors := appendSectors(make([]byte, 0, slottedBytes/payloadBytes*sectorBytes), 0, payload)
	if err := d.createWatermark(d.live, sectors); err != nil {
		return err
	}
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	d.watermark = watermark{file: file, synced: d.batches, sectors: sectors}
	return nil
}

// complete commits the copied batches that the database lacks.
func (d *Disk) complete(file []byte) error {
	if len(file) != markBytes || !bytes.Equal(file, encodeWatermark(binary.BigEndian.Uint64(file))) {
		if file = decodeSectors(file); len(file) != slottedBytes {
			return d.Damaged(fmt.Errorf("%s is not intact", d.fs.PathJoin(d.live, watermarkFile)))
		}
	}
	runs := []run{{before: binary.BigEndian.Uint64(file)}}
	for slot := range slices.Chunk(file[min(slotsAt, len(file)):], slotBytes) {
		runs = append(runs, decodeSlot(slot))
	}
	slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(a.before, b.before) })
	for _, run := range runs {
		if d.batches < run.before {
			return d.Damaged(fmt.Errorf("%d of %d writes that were synced are present", d.batches, run.before))
		}
		for ; d.batches-run.before < uint64(len(run.batches)); d.batches++ {
			batch := d.db.NewBatch()
			if err := batch.SetRepr(run.batches[d.batches-run.before]); err != nil {
				return d.Damaged(err)
			}
			if err := d.write(batch, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// A run is batches that follow so many durable ones.
type run struct {
	before  uint64
	batches [][]byte
}

// decodeSlot returns an empty run for a slot that is unused or torn.
func decodeSlot(slot []byte) run {
	end := slotHeadBytes + int(min(binary.BigEndian.Uint32(slot[crc32.Size:]), slotBytes-slotHeadBytes))
	if crc32.ChecksumIEEE(slot[crc32.Size:end]) != binary.BigEndian.Uint32(slot) {
		return run{}
	}
	decoded := run{before: binary.BigEndian.Uint64(slot[slotHeadBytes-8:])}
	for data := slot[slotHeadBytes:end]; ; {
		batch, width := protowire.ConsumeBytes(data)
		if width < 0 {
			return decoded
		}
		decoded.batches, data = append(decoded.batches, slices.Clip(batch)), data[width:]
	}
}

// add takes each batch, before Pebble does.
func (w *watermark) add(batch []byte) {
	w.spilled = w.spilled || slotHeadBytes+len(w.pending)+protowire.SizeBytes(len(batch)) > slotBytes
	if !w.spilled {
		w.pending = protowire.AppendBytes(w.pending, batch)
	}
}

// cover calls syncLog, which makes so many batches durable, and returns once the file counts or copies them all.
func (w *watermark) cover(batches uint64, syncLog func() error) (err error) {
	if !w.spilled {
		copied := make(chan error)
		go func() { copied <- w.copyPending() }()
		err = errors.Join(syncLog(), <-copied)
	} else if err = syncLog(); err == nil {
		err = w.mark(batches)
	}
	w.synced, w.pending, w.spilled = batches, w.pending[:0], false
	return err
}

func (w *watermark) copyPending() error {
	slot := make([]byte, crc32.Size, slotHeadBytes+len(w.pending))
	slot = binary.BigEndian.AppendUint32(slot, uint32(len(w.pending)))
	slot = append(binary.BigEndian.AppendUint64(slot, w.synced), w.pending...)
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[crc32.Size:]))
	if err := w.writeAt(slot, slotsAt+w.slot*slotBytes); err != nil {
		return err
	}
	w.slot = (w.slot + 1) % slots
	return w.mark(w.synced)
}

func (w *watermark) mark(batches uint64) error {
	if err := w.writeAt(binary.BigEndian.AppendUint64(nil, batches), 0); err != nil {
		return err
	}
	return w.file.SyncData()
}

func (w *watermark) writeAt(payload []byte, at int) error {
	first := at / payloadBytes
	_, err := w.file.WriteAt(appendSectors(w.sectors[:0], first, payload), int64(first)*sectorBytes)
	return err
}
