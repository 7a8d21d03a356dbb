package disk

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
)

// scanWindowBytes covers many tiny records in one read, and wastes little before a big one.
const scanWindowBytes = 16 << 10

// A packScan is what one pack holds.
type packScan struct {
	entries   []entry
	large     []entry
	marks     []content.Stamp
	stamps    []content.Stamp
	stampsAt  []uint32 // their offsets
	gaps      bool     // it has bytes that are no record
	firstGap  int64
	rotten    []entry
	readable  bool
	loose     bool   // the records past synced could not be made durable
	synced    uint32 // how much of the pack its headers say was synced
	durable   uint32 // how much of it is, now
	blobBytes uint32
}

// add notes the record at offset, and reports whether it ends within a pack of that size.
func (scan *packScan) add(h header, id packID, offset, size int64) bool {
	scan.synced = max(scan.synced, h.synced)
	switch {
	case offset+h.length() > size:
		return false
	case h.kind == blobRecord || h.kind == packedRecord:
		scan.entries = append(scan.entries, h.entry(id, uint32(offset)))
		scan.blobBytes += uint32(h.length())
	case h.kind == largeRecord:
		scan.large = append(scan.large, largeEntry(content.Ref{Digest: h.digest, Size: h.blobSize}))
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
	var ids []packID
	for _, name := range names {
		if id, ok := parsePackName(name); ok {
			ids = append(ids, id)
		}
	}
	if c, err := s.restore(ids); err == nil {
		s.adopt(c, ids)
	} else if err := s.startAfresh(err); err != nil {
		return err
	}
	s.sweepIndex()
	s.replay(ids)
	s.commits.findTally()
	_, _ = s.Checkpoint() // so that the next start knows this epoch
	return nil
}

// startAfresh begins an index that no checkpoint has a part in.
func (s *Store) startAfresh(cause error) error {
	if !isGone(cause) {
		slog.Warn("the cache's index does not fit its files, and is made again from them", "cause", cause)
	}
	s.reset()
	_ = s.removeCheckpoint() // or else the next collection does, before it deletes anything
	return s.loadLarge()
}

// A replay enters the records that the index does not yet reflect.
type replay struct {
	*Store
	stamps map[content.Digest]content.Period // whose blobs have not come: collection moves a blob past its stamp
	marks  []content.Stamp
	rotten []entry
}

// replay goes through the packs oldest first, so that a repaired copy replaces the rotten one.
func (s *Store) replay(ids []packID) {
	r := replay{Store: s, stamps: map[content.Digest]content.Period{}}
	ids = slices.DeleteFunc(ids, func(id packID) bool { return id.number < s.commits.lastNumber })
	for batch := range slices.Chunk(ids, runtime.GOMAXPROCS(0)) {
		scans := make([]packScan, len(batch))
		var scanners sync.WaitGroup
		for i, id := range batch {
			scanners.Go(func() {
				var err error
				if scans[i], err = s.recoverPack(id, cmp.Or(s.commits.packs[id], new(packInfo)).Synced); err != nil {
					slog.Warn("skipped a pack that cannot be read", "path", s.packPath(id), "error", err)
				}
			})
		}
		scanners.Wait()
		for i, id := range batch {
			r.note(id, scans[i])
			r.enter(scans[i])
		}
		if len(s.recent) > segmentFactor*s.hotEntries {
			_ = s.spill(s.end()) // or else they stay in memory
		}
	}
	for _, e := range r.rotten {
		if e.stamp = r.stamps[e.Digest]; !s.Has(e.Ref) {
			s.publish(e)
			s.drop(e, 0, errChecksum)
		}
	}
	s.Mark(r.marks)
	s.takeUnsavedMarks()
}

func (r *replay) note(id packID, scan packScan) {
	r.commits.lastNumber = id.number
	if !scan.readable || scan.gaps && scan.firstGap < int64(scan.synced) { // a loss of power tears only what follows
		r.Remember(nil)
	}
	info := cmp.Or(r.commits.packs[id], new(packInfo))
	if delete(r.commits.packs, id); !scan.readable {
		r.unsureBefore = math.MaxUint32 // it may have any stamp
		return
	}
	info.Latest, info.Synced = max(info.Latest, latestOf(scan.stamps)), scan.durable
	info.BlobBytes += scan.blobBytes
	if r.commits.packs[id] = info; scan.gaps {
		slog.Warn("a pack has records that are torn or rotten", "path", r.packPath(id))
		r.unsureBefore, r.undated = max(r.unsureBefore, info.Latest+1), true
	}
	if scan.loose {
		r.loose.add(id, scan)
	}
}

func (r *replay) enter(scan packScan) {
	for _, stamp := range scan.stamps {
		r.stamps[stamp.Digest] = max(r.stamps[stamp.Digest], stamp.Period)
	}
	for _, e := range append(scan.entries, scan.large...) {
		e.stamp = r.stamps[e.Digest]
		r.publish(e)
		delete(r.stamps, e.Digest)
	}
	for _, stamp := range scan.stamps {
		if period, waits := r.stamps[stamp.Digest]; waits {
			r.raise(content.Stamp{Digest: stamp.Digest, Period: period})
			if _, held := r.find(stamp.Digest); held {
				delete(r.stamps, stamp.Digest)
			}
		}
	}
	r.marks, r.rotten = append(r.marks, scan.marks...), append(r.rotten, scan.rotten...)
}

// UnsureBefore returns a period that is later than any stamp which the start could not read, or 0.
// Until Date has been called, it goes by the other stamps of the same pack.
func (s *Store) UnsureBefore() content.Period {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.unsureBefore
}

// Date takes the cluster's present period, which no stamp from before the start can be later than.
func (s *Store) Date(present content.Period) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.undated {
		s.unsureBefore, s.undated = max(s.unsureBefore, present+1), false
	}
}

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

// scanPack reads the headers of a pack's records from an offset on. All before that is known to be durable.
func (s *Store) scanPack(file vfs.File, id packID, from uint32) (scan packScan, size int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return packScan{}, 0, err
	}
	size, summarized := min(info.Size(), math.MaxUint32), false
	if from == 0 {
		scan, summarized = s.readSummary(id, size)
	}
	if !summarized {
		scan = scanRecords(file, int64(from), size, id)
	}
	scan.synced = max(scan.synced, from)
	return scan, size, nil
}

// recoverPack is scanPack for a start, which makes sure of what it finds.
func (s *Store) recoverPack(id packID, from uint32) (packScan, error) {
	file, err := s.fs.Open(s.packPath(id))
	if err != nil {
		return packScan{}, err
	}
	defer func() { _ = file.Close() }()
	scan, size, err := s.scanPack(file, id, from)
	if err != nil {
		return packScan{}, err
	}
	scan.large = slices.DeleteFunc(scan.large, func(e entry) bool { return !s.isWhole(e) })
	// Records past the last known sync may be torn by a loss of power, or, after a kill or a failed sync, be whole but
	// only in the page cache. They may also have been confirmed. So a bad one counts as damage, and a good one is kept.
	unsynced := scan.syncedStamps() < len(scan.stamps)
	scan.entries = slices.DeleteFunc(scan.entries, func(e entry) bool {
		if e.offset < scan.synced {
			return false
		}
		unsynced = true
		_, err := readRecord(file, e, new([]byte))
		bad := isBad(err)
		if bad {
			scan.rotten = append(scan.rotten, e)
		}
		return bad
	})
	scan.readable, scan.loose = true, unsynced && s.rewriteTail(id, int64(scan.synced), size) != nil
	if scan.durable = scan.synced; unsynced && !scan.loose {
		scan.durable = uint32(size)
	}
	return scan, nil
}

// rewriteTail makes the end of a pack durable. A sync alone would not do: after one has failed, Linux takes the
// pages for clean and goes on showing them. The bytes stay the same, so a crash meanwhile harms no confirmed record.
func (s *Store) rewriteTail(id packID, from, size int64) error {
	file, err := s.fs.OpenReadWrite(s.packPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	buffer := make([]byte, max(1, min(size-from, packBufferBytes)))
	_, err = io.CopyBuffer(io.NewOffsetWriter(file, from), io.NewSectionReader(file, from, size-from), buffer)
	if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// scanRecords reads every intact header.
func scanRecords(file io.ReaderAt, from, size int64, id packID) (scan packScan) {
	buffer := make([]byte, scanWindowBytes)
	var window []byte // the bytes from offset on
	for offset := from; offset+headerBytes <= size; {
		if !scan.gaps {
			scan.firstGap = offset
		}
		if len(window) < maxHeaderBytes {
			n, _ := file.ReadAt(buffer, offset)
			if window = buffer[:n]; n < headerBytes { // an unreadable stretch
				offset, window, scan.gaps = offset+scanWindowBytes, nil, true
				continue
			}
		}
		h, ok := parseHeader(window, id, uint32(offset))
		skip := int(h.length())
		if scan.gaps = scan.gaps || !ok; ok {
			scan.add(h, id, offset, size)
		} else if skip = 1 + bytes.IndexByte(window[1:], recordMagic[0]); skip == 0 {
			skip = len(window)
		}
		offset, window = offset+int64(skip), window[min(skip, len(window)):]
	}
	return scan
}
