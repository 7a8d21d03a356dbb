package disk

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A summary is a finished pack's headers without the bytes between them, and then a checksum.
// It spares a new index one read for each blob. It is never synced: if it is absent or
// does not fit, the pack itself is scanned.

// maxSummaryBytes ends a pack of tiny blobs, since its summary grows in memory.
const maxSummaryBytes = 16 << 20

func (s *Store) summaryDir() string           { return s.fs.PathJoin(s.dir, "summaries") }
func (s *Store) summaryPath(id packID) string { return s.fs.PathJoin(s.summaryDir(), id.name()) }

func (s *Store) writeSummary(p *packWriter) {
	if file, err := s.fs.Create(s.summaryPath(p.id), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(binary.LittleEndian.AppendUint32(p.headers, checksum(p.id.salt, p.headers)))
		_ = file.Close()
	}
}

// readSummary is scanRecords from the summary of a pack of that size.
func (s *Store) readSummary(id packID, size int64) (scan packScan, ok bool) {
	file, err := s.fs.Open(s.summaryPath(id))
	if err != nil {
		return packScan{}, false
	}
	defer func() { _ = file.Close() }()
	data, err := io.ReadAll(file)
	end := len(data) - crcBytes
	if err != nil || end < 0 || binary.LittleEndian.Uint32(data[end:]) != checksum(id.salt, data[:end]) {
		return packScan{}, false
	}
	scan.entries = make([]entry, 0, end/headerBytes)
	for offset, headers := int64(0), data[:end]; len(headers) > 0; {
		h, ok := parseHeader(headers, id, uint32(offset))
		if !ok || !scan.add(h, id, offset, size) {
			return packScan{}, false
		}
		offset, headers = offset+h.length(), headers[h.kind.headerBytes():]
	}
	return scan, true
}
