package disk

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	packBytes       = 256 << 20 // see packLimit
	packBufferBytes = 1 << 20
)

// A packInfo is what the store remembers of each pack that can be read. Checkpoints store it.
type packInfo struct {
	Latest    content.Period // of its stamps
	Synced    uint32         // so much of it is durable, and reflected in the index
	BlobBytes uint32         // in its records of blobs, living or dead
	Doomed    bool           // a collection is about to delete it
}

// A packWriter appends records to the newest pack. Its first error sticks.
type packWriter struct {
	id      packID
	info    *packInfo
	file    vfs.File
	buffer  []byte
	headers []byte // for the summary
	limit   uint32 // it ends with the group that takes it past this
	written uint32
	synced  uint32
	err     error
}

func (p *packWriter) addBlob(blob storage.Blob) entry {
	h := header{kind: blobRecord, size: uint32(len(blob.Data)), checksum: checksum(0, blob.Data), digest: blob.Digest}
	if h.blobSize = int64(blob.Length()); blob.Length() != len(blob.Data) {
		h.kind = packedRecord
	}
	e := h.entry(p.id, p.add(h, blob.Data))
	e.stamp, p.info.BlobBytes = blob.Stamp, p.info.BlobBytes+uint32(h.length())
	return e
}

// entry describes the blob of the record at offset.
func (h header) entry(pack packID, offset uint32) entry {
	e := entry{
		Ref:      content.Ref{Digest: h.digest, Size: h.blobSize},
		location: location{pack: pack, offset: offset, checksum: h.checksum},
	}
	if h.kind == packedRecord {
		e.packed = h.size
	}
	return e
}

// record returns the lengths of a small blob's header, and of all its record.
func (e entry) record() (header, whole int) {
	if e.packed > 0 {
		return maxHeaderBytes, maxHeaderBytes + int(e.packed)
	}
	return headerBytes, headerBytes + int(e.Size)
}

func (p *packWriter) add(h header, data []byte) (offset uint32) {
	offset, h.synced = p.written+uint32(len(p.buffer)), p.synced
	p.headers = h.append(p.headers, p.id, offset)
	p.buffer = append(append(p.buffer, p.headers[len(p.headers)-h.kind.headerBytes():]...), data...)
	if len(p.buffer) >= packBufferBytes {
		p.err = p.flush()
	}
	return offset
}

func (p *packWriter) flush() error {
	if p.err == nil {
		_, p.err = p.file.WriteAt(p.buffer, int64(p.written))
	}
	p.written, p.buffer = p.written+uint32(len(p.buffer)), p.buffer[:0]
	return p.err
}

func (s *Store) syncPack(p *packWriter) error {
	if err := p.flush(); err != nil {
		return err
	}
	s.commits.syncs.Add(1)
	if err := p.file.SyncData(); err != nil {
		return err
	}
	// Writes to a file that someone has deleted succeed, and keep nothing.
	if _, err := s.fs.Stat(s.packPath(p.id)); err != nil {
		return err
	}
	p.synced, p.info.Synced = p.written, p.written
	s.commits.tally.Store(tallyOf(p.id.number, p.synced))
	return s.noteWrite(nil)
}

// Syncs returns how often a pack has been synced.
func (s *Store) Syncs() int64 { return s.commits.syncs.Load() }

// appendToPack runs write on the newest pack. The caller holds the turn.
func (s *Store) appendToPack(write func(*packWriter) error) error {
	c := &s.commits
	if c.pack != nil && (c.pack.written >= c.pack.limit || len(c.pack.headers) >= maxSummaryBytes) {
		s.endPack()
	}
	var err error
	if c.pack == nil {
		err = s.beginPack()
	}
	if err == nil {
		err = write(c.pack)
	}
	if err == nil {
		return nil
	}
	// After a failed sync the kernel may have thrown pages away, and will not say so twice.
	if p := c.pack; p != nil {
		p.err = err
		s.endPack()
	}
	return s.noteWrite(err)
}

func (s *Store) beginPack() error {
	if err := s.makeDirs(); err != nil {
		return err
	}
	c := &s.commits
	c.lastNumber++
	id := packID{number: c.lastNumber, salt: rand.Uint32()}
	file, err := s.fs.Create(s.packPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.packs[id] = new(packInfo)
	c.pack = &packWriter{id: id, info: c.packs[id], file: file, limit: s.packLimit()}
	return s.syncDir(s.packDir())
}

func (s *Store) endPack() {
	p := s.commits.pack
	if p == nil {
		return
	}
	s.commits.pack = nil
	p.add(header{kind: checkpointRecord}, nil) // spares the next start from reading the last group back
	if err := errors.Join(p.flush(), p.file.Close()); err == nil {
		s.writeSummary(p)
	} else if p.synced == 0 && s.fs.Remove(s.packPath(p.id)) == nil { // nothing refers to it
		delete(s.commits.packs, p.id)
	}
}

func (s *Store) packPath(id packID) string { return s.fs.PathJoin(s.packDir(), id.name()) }
