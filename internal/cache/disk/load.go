package disk

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
)

// scanWindowBytes covers many tiny records in one read, and wastes little before a big one.
const scanWindowBytes = 16 << 10

// A packScan is what one pack holds.
type packScan struct {
	entries  []entry
	marks    []content.Stamp
	stamps   []content.Stamp
	stampsAt []uint32 // their offsets
	gaps     bool     // it has bytes that are no record
	rotten   []entry
	readable bool
	loose    bool   // the records past synced could not be made durable
	synced   uint32 // how much of the pack its headers say was synced
}

// add notes the record at offset, and reports whether it ends within a pack of that size.
func (scan *packScan) add(h header, id packID, offset, size int64) bool {
	scan.synced = max(scan.synced, h.synced)
	switch {
	case offset+headerBytes+int64(h.size) > size:
		return false
	case h.kind == blobRecord:
		scan.entries = append(scan.entries, h.entry(id, uint32(offset)))
	case h.kind == markRecord:
		scan.marks = append(scan.marks, h.stamp())
	case h.kind == stampRecord:
		scan.stamps, scan.stampsAt = append(scan.stamps, h.stamp()), append(scan.stampsAt, uint32(offset))
	}
	return true
}

// syncedStamps counts the stamps that are known to be durable, which come first.
func (scan *packScan) syncedStamps() int {
	count, _ := slices.BinarySearch(scan.stampsAt, scan.synced)
	return count
}

// load builds the index. What it cannot read is left out, for repair to bring back.
func (s *Store) load() error {
	if err := s.fs.RemoveAll(s.partialDir()); err != nil {
		return err
	}
	if err := s.noteWrite(s.makeDirs()); err != nil && !errors.Is(err, ErrFull) {
		return err
	}
	names, err := s.list(s.packDir())
	if err != nil {
		return err
	}
	scans := make([]packScan, len(names))
	var scanners errgroup.Group
	scanners.SetLimit(runtime.GOMAXPROCS(0))
	for i, name := range names {
		if id, ok := parsePackName(name); ok {
			s.commits.lastNumber = id.number
			scanners.Go(func() (err error) {
				if scans[i], err = s.scanPack(id); err != nil {
					slog.Warn("skipped a pack that cannot be read", "path", s.packPath(id), "error", err)
				}
				return nil
			})
		}
	}
	_ = scanners.Wait()
	blobs := 0
	for _, scan := range scans {
		blobs += len(scan.entries) + len(scan.marks)
	}
	s.reserve(blobs)
	if err := s.loadLarge(); err != nil {
		return err
	}
	for _, scan := range scans { // oldest first, so that a repaired copy replaces the rotten one
		s.publish(scan.entries...)
	}
	var rotten []entry
	for _, scan := range scans {
		for _, e := range scan.rotten {
			if !s.Has(e.Ref) {
				s.publish(e)
				rotten = append(rotten, e)
			}
		}
	}
	for i, scan := range scans { // afterwards, since collection moves a blob past its stamp
		s.raise(scan.stamps, false)
		id, isPack := parsePackName(names[i])
		if scan.readable {
			s.commits.latest[id] = latestOf(scan.stamps)
		} else if isPack {
			s.unsureBefore = math.MaxUint32 // it may have any stamp
		}
		if scan.gaps {
			slog.Warn("a pack has records that are torn or rotten", "path", s.packPath(id))
			s.unsureBefore = max(s.unsureBefore, latestOf(scan.stamps)+1)
		}
		if scan.loose {
			s.loose.add(id, scan)
		}
	}
	for _, e := range rotten {
		s.drop(e, 0, errChecksum)
	}
	for _, scan := range scans {
		s.Mark(scan.marks)
	}
	s.takeUnsavedMarks()
	return nil
}

// UnsureBefore returns a period that is later than any stamp which the start could not read, or 0.
// Blobs are stamped several at a time, so a pack's other records show how late a rotten one may have been.
func (s *Store) UnsureBefore() content.Period { return s.unsureBefore }

func latestOf(stamps []content.Stamp) (latest content.Period) {
	for _, stamp := range stamps {
		latest = max(latest, stamp.Period)
	}
	return latest
}

// list returns the sorted names in a directory, which a full disk may have kept from being made.
func (s *Store) list(dir string) ([]string, error) {
	names, err := s.fs.List(dir)
	if isGone(err) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

func (s *Store) scanPack(id packID) (packScan, error) {
	file, err := s.fs.Open(s.packPath(id))
	if err != nil {
		return packScan{}, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return packScan{}, err
	}
	size := min(info.Size(), math.MaxUint32)
	scan, summarized := s.readSummary(id, size)
	if !summarized {
		scan = scanRecords(file, size, id)
	}
	// Records past the last known sync may be torn by a loss of power, or, after a kill or a failed sync, be whole but
	// only in the page cache. They may also have been confirmed. So a bad one counts as damage, and a good one is kept.
	unsynced := scan.syncedStamps() < len(scan.stamps)
	scan.entries = slices.DeleteFunc(scan.entries, func(e entry) bool {
		if e.offset < scan.synced {
			return false
		}
		unsynced = true
		bad := isBad(readPacked(file, e, make([]byte, headerBytes+e.Size)))
		if bad {
			scan.rotten = append(scan.rotten, e)
		}
		return bad
	})
	scan.readable, scan.loose = true, unsynced && s.rewriteTail(id, int64(scan.synced), size) != nil
	return scan, nil
}

// rewriteTail makes the end of a pack durable. A sync alone would not do: after one has failed, Linux takes the
// pages for clean and goes on showing them. The bytes stay the same, so a crash meanwhile harms no confirmed record.
func (s *Store) rewriteTail(id packID, from, size int64) error {
	file, err := s.fs.OpenReadWrite(s.packPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(file, from), io.NewSectionReader(file, from, size-from), make([]byte, packBufferBytes))
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// scanRecords reads every intact header.
func scanRecords(file io.ReaderAt, size int64, id packID) (scan packScan) {
	buffer := make([]byte, scanWindowBytes)
	var window []byte // the bytes from offset on
	for offset := int64(0); offset+headerBytes <= size; {
		if len(window) < headerBytes {
			n, _ := file.ReadAt(buffer, offset)
			if window = buffer[:n]; n < headerBytes { // an unreadable stretch
				offset, window, scan.gaps = offset+scanWindowBytes, nil, true
				continue
			}
		}
		h, ok := parseHeader(window, id, uint32(offset))
		skip := headerBytes + int(h.size)
		if scan.gaps = scan.gaps || !ok; ok {
			scan.add(h, id, offset, size)
		} else if skip = 1 + bytes.IndexByte(window[1:], recordMagic[0]); skip == 0 {
			skip = len(window)
		}
		offset, window = offset+int64(skip), window[min(skip, len(window)):]
	}
	return scan
}
