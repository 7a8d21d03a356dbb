package disk

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
)

const (
	packBytes       = 256 << 20 // a pack ends with the group that takes it past this
	packBufferBytes = 1 << 20
)

// A packWriter appends records to the newest pack. Its first error sticks.
type packWriter struct {
	id      packID
	file    vfs.File
	buffer  []byte
	headers []byte // for the summary
	written uint32
	synced  uint32
	err     error
}

func (p *packWriter) addBlob(blob storage.Blob) entry {
	h := header{kind: blobRecord, size: uint32(len(blob.Data)), checksum: checksum(0, blob.Data), digest: blob.Digest}
	e := h.entry(p.id, p.add(h, blob.Data))
	e.stamp = blob.Stamp
	return e
}

// entry describes the blob of the record at offset.
func (h header) entry(pack packID, offset uint32) entry {
	return entry{
		Ref:      content.Ref{Digest: h.digest, Size: int64(h.size)},
		location: location{pack: pack, offset: offset, checksum: h.checksum},
	}
}

func (p *packWriter) add(h header, data []byte) (offset uint32) {
	offset, h.synced = p.written+uint32(len(p.buffer)), p.synced
	p.headers = h.append(p.headers, p.id, offset)
	p.buffer = append(append(p.buffer, p.headers[len(p.headers)-headerBytes:]...), data...)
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
	p.synced = p.written
	return s.noteWrite(nil)
}

// Syncs returns how often a pack has been synced.
func (s *Store) Syncs() int64 { return s.commits.syncs.Load() }

// appendToPack runs write on the newest pack. The caller holds the turn.
func (s *Store) appendToPack(write func(*packWriter) error) error {
	c := &s.commits
	if c.pack != nil && (c.pack.written >= packBytes || len(c.pack.headers) >= maxSummaryBytes) {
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
	c.pack, c.latest[id] = &packWriter{id: id, file: file}, 0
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
	} else if p.synced == 0 {
		_ = s.fs.Remove(s.packPath(p.id)) // nothing refers to it
	}
}

func (s *Store) packPath(id packID) string { return s.fs.PathJoin(s.packDir(), id.name()) }
