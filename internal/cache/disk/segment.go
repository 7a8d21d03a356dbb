package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/content"
)

// A segment is a stretch of the index's log, in two files that only grow. One has the entries:
//
//	digest 32 | size, packed length and mark 8 | pack 8 | offset 4 | checksum 4 | stamp 4 | checksum of all that 4
//
// The other has their keys, which are all that a start reads:
//
//	hash 4 | how far back the entry lies that this one ends, and whether it does nothing else 4
//
// Like a pack, it is never appended to after an error or a restart.
type segment struct {
	segmentHeader
	entries vfs.File
	keys    vfs.File // nil once it has ended
}

// A segmentHeader is what a checkpoint says of a segment. Its files may be longer.
type segmentHeader struct {
	First, End     uint64
	Salt, Checksum uint32 // of the keys
}

const (
	entryBytes = 64
	keyBytes   = 8
	sizeBits   = 40
	markBit    = 1 << 63
	voidBit    = 1 << 31
)

func (h segmentHeader) names() (entries, keys string) {
	stem := fmt.Sprintf("%016x-%08x", h.First, h.Salt)
	return stem + ".entries", stem + ".keys"
}

func createSegment(fs vfs.FS, dir string, first uint64) (_ *segment, err error) {
	g := &segment{segmentHeader: segmentHeader{First: first, End: first, Salt: rand.Uint32()}}
	entries, keys := g.names()
	if g.entries, err = fs.OpenReadWrite(fs.PathJoin(dir, entries), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if g.keys, err = fs.Create(fs.PathJoin(dir, keys), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, g.entries.Close())
	}
	return g, nil
}

// append syncs entries to the segment's end, and returns the header that has them.
func (g *segment) append(entries []entry, hash func(content.Digest) uint32) (segmentHeader, error) {
	h := g.segmentHeader
	for batch := range slices.Chunk(entries, packBufferBytes/entryBytes) {
		raw, keys := make([]byte, 0, len(batch)*entryBytes), make([]byte, 0, len(batch)*keyBytes)
		for i, e := range batch {
			raw = e.append(raw, h.Salt+uint32(h.End)+uint32(i))
			if e.void {
				e.ends |= voidBit
			}
			keys = order.AppendUint32(order.AppendUint32(keys, hash(e.Digest)), e.ends)
		}
		count := int64(h.End - h.First)
		h.End, h.Checksum = h.End+uint64(len(batch)), checksum(h.Checksum, keys)
		if _, err := g.entries.WriteAt(raw, count*entryBytes); err != nil {
			return h, err
		}
		if _, err := g.keys.WriteAt(keys, count*keyBytes); err != nil {
			return h, err
		}
	}
	return h, errors.Join(g.entries.SyncData(), g.keys.SyncData())
}

func (e entry) append(out []byte, seed uint32) []byte {
	start, sizes := len(out), uint64(e.Size)|uint64(e.packed)<<sizeBits
	if e.marked {
		sizes |= markBit
	}
	out = order.AppendUint64(append(out, e.Digest[:]...), sizes)
	for _, field := range [...]uint32{e.pack.number, e.pack.salt, e.offset, e.checksum, uint32(e.stamp)} {
		out = order.AppendUint32(out, field)
	}
	return order.AppendUint32(out, checksum(seed, out[start:]))
}

// read fills entries from a position on.
func (g *segment) read(position uint64, entries []entry) error {
	raw := make([]byte, len(entries)*entryBytes)
	if _, err := g.entries.ReadAt(raw, int64(position-g.First)*entryBytes); err != nil {
		return err
	}
	for i := range entries {
		const covered = entryBytes - crcBytes
		raw := raw[i*entryBytes:]
		if order.Uint32(raw[covered:]) != checksum(g.Salt+uint32(position)+uint32(i), raw[:covered]) {
			return errChecksum
		}
		entries[i] = parseEntry(raw)
	}
	return nil
}

func parseEntry(raw []byte) entry {
	sizes := order.Uint64(raw[32:])
	return entry{
		Ref: content.Ref{Digest: content.Digest(raw), Size: int64(sizes & (1<<sizeBits - 1))},
		location: location{
			pack:   packID{order.Uint32(raw[40:]), order.Uint32(raw[44:])},
			offset: order.Uint32(raw[48:]), checksum: order.Uint32(raw[52:]), packed: uint32(sizes &^ markBit >> sizeBits),
		},
		stamp: content.Period(order.Uint32(raw[56:])), marked: sizes&markBit != 0,
	}
}

// openSegment also reads the segment's keys into *keys.
func openSegment(fs vfs.FS, dir string, h segmentHeader, keys *[]byte) (*segment, error) {
	entriesName, keysName := h.names()
	file, err := fs.Open(fs.PathJoin(dir, keysName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if _, err := file.ReadAt(resized(keys, int(h.End-h.First)*keyBytes), 0); err != nil {
		return nil, err
	}
	if checksum(0, *keys) != h.Checksum {
		return nil, errChecksum
	}
	g := &segment{segmentHeader: h}
	g.entries, err = fs.Open(fs.PathJoin(dir, entriesName))
	return g, err
}

// end keeps anything more from being appended.
func (g *segment) end() {
	if g.keys != nil {
		_ = g.keys.Close()
		g.keys = nil
	}
}

func (g *segment) close() {
	g.end()
	_ = g.entries.Close()
}
