package disk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/content"
)

// A pack is a run of records, each a header and then a blob's bytes, if it has any:
//
//	magic 3 | kind 1 | size 4 | synced 4 | checksum of the bytes 4 | digest 32 | checksum of the header 4
//
// The kinds of version 3 also have the blob's own size, in 8 bytes after the digest.
// The header's checksum starts from the pack's random salt and the record's
// offset. So after a damaged header the next one can be found by searching, and a
// blob that itself holds a pack is not mistaken for records.
const (
	recordMagic = "\xf1QR"
	headerBytes = 52
	crcBytes    = 4
)

type recordKind uint8

const (
	blobRecord       recordKind = 1
	markRecord       recordKind = 2 // has a period in place of the checksum of the bytes
	checkpointRecord recordKind = 3 // carries only synced
	stampRecord      recordKind = 4 // has a period likewise; a blob with none has the stamp 0
	packedRecord     recordKind = 5 // a blob that is compressed
	largeRecord      recordKind = 6 // says that a large blob's file is there
)

// maxHeaderBytes is the length of a header of the last two kinds.
const maxHeaderBytes = headerBytes + 8

func (k recordKind) headerBytes() int {
	if k >= packedRecord {
		return maxHeaderBytes
	}
	return headerBytes
}

// length returns that of the whole record.
func (h header) length() int64 { return int64(h.kind.headerBytes()) + int64(h.size) }

type header struct {
	kind     recordKind
	size     uint32
	synced   uint32 // this much of the pack was durable before the record was written
	checksum uint32
	digest   content.Digest
	blobSize int64
}

func noteHeader(kind recordKind, stamp content.Stamp) header {
	return header{kind: kind, digest: stamp.Digest, checksum: uint32(stamp.Period)}
}

func (h header) stamp() content.Stamp {
	return content.Stamp{Digest: h.digest, Period: content.Period(h.checksum)}
}

// A packID orders a pack among the others, and salts its headers.
type packID struct{ number, salt uint32 }

const packNameFormat = "%08x-%08x.pack"

func (id packID) name() string { return fmt.Sprintf(packNameFormat, id.number, id.salt) }

func (id packID) compare(other packID) int {
	return cmp.Or(cmp.Compare(id.number, other.number), cmp.Compare(id.salt, other.salt))
}

func parsePackName(name string) (id packID, ok bool) {
	_, err := fmt.Sscanf(name, packNameFormat, &id.number, &id.salt)
	return id, err == nil && id.name() == name
}

var order = binary.LittleEndian

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(seed uint32, data []byte) uint32 { return crc32.Update(seed, castagnoli, data) }

func (h header) append(out []byte, pack packID, offset uint32) []byte {
	start := len(out)
	out = append(append(out, recordMagic...), byte(h.kind))
	out = order.AppendUint32(out, h.size)
	out = order.AppendUint32(out, h.synced)
	out = order.AppendUint32(out, h.checksum)
	out = append(out, h.digest[:]...)
	if h.kind >= packedRecord {
		out = order.AppendUint64(out, uint64(h.blobSize))
	}
	return order.AppendUint32(out, checksum(pack.salt+offset, out[start:]))
}

func parseHeader(raw []byte, pack packID, offset uint32) (header, bool) {
	if len(raw) < headerBytes {
		return header{}, false
	}
	covered := recordKind(raw[3]).headerBytes() - crcBytes
	if len(raw) < covered+crcBytes || order.Uint32(raw[covered:]) != checksum(pack.salt+offset, raw[:covered]) {
		return header{}, false
	}
	h := header{
		kind: recordKind(raw[3]), size: order.Uint32(raw[4:]), synced: order.Uint32(raw[8:]),
		checksum: order.Uint32(raw[12:]), digest: content.Digest(raw[16:]),
	}
	if h.blobSize = int64(h.size); h.kind >= packedRecord {
		h.blobSize = int64(order.Uint64(raw[48:]))
	}
	return h, string(raw[:3]) == recordMagic && h.size <= chunk.Bytes
}
