package witness

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
)

// The file has two slots, written in turn, so that a torn write spoils only the newer.
// They are overwritten in place, which works on a full disk.
const (
	fileName = "witness"
	// Since version 3, both slots are always filled.
	formatVersion = 4
	slots         = 2
	slotSpacing   = 4096
	// A slot is the version, term and position, then the revision, and then the ledger's identity. A checksum of all
	// that is before it follows each of the three parts. Version 1 has only the first, and versions 2 and 3 lack the last.
	headBytes     = 4 * 8
	revisionBytes = headBytes + crc32.Size + 8
	identityBytes = revisionBytes + crc32.Size + 8
	slotBytes     = identityBytes + crc32.Size
)

type record struct {
	term     uint64 // the highest that it has recorded, which fences earlier leaders
	position raftlog.Position
	revision uint64 // of the list of members
	ledger   raftlog.Identity
}

// merge returns the record after it is told another.
func (r record) merge(told record) record {
	switch {
	case r.ledger.Differs(told.ledger):
		return told
	case told.term < r.term:
		return r
	}
	return record{told.term, r.position.Max(told.position), max(r.revision, told.revision), cmp.Or(r.ledger, told.ledger)}
}

func (r record) encode(version uint64) (data []byte) {
	for _, part := range [][]uint64{{version, r.term, r.position.Term, r.position.Index}, {r.revision}, {uint64(r.ledger)}} {
		data, _ = binary.Append(data, binary.BigEndian, part) // of a fixed size
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	}
	return data
}

// decode returns version 0 for a slot that is not intact.
func decode(data []byte) (r record, version uint64) {
	before := func(end int) uint64 { return binary.BigEndian.Uint64(data[end-8:]) }
	r, version = record{term: before(16), position: raftlog.Position{Term: before(24), Index: before(headBytes)}}, before(8)
	size := headBytes
	if 2 <= version && version <= formatVersion {
		r.revision, size = before(revisionBytes), revisionBytes
	}
	if version == formatVersion {
		r.ledger, size = raftlog.Identity(before(identityBytes)), identityBytes
	}
	if !intact(data, size) {
		return record{}, 0
	}
	return r, version
}

func intact(data []byte, size int) bool {
	return crc32.ChecksumIEEE(data[:size]) == binary.BigEndian.Uint32(data[size:])
}

type file struct {
	vfs.File
	held   record
	next   int64 // the slot that does not hold the newest record
	filled bool  // both slots hold a record
}

// load reports whether a slot may have held more than it does.
func (f *file) load() (damaged bool, err error) {
	var records int
	var newest uint64 // version
	for slot := range int64(slots) {
		data := make([]byte, slotBytes)
		if _, err := f.ReadAt(data, slot*slotSpacing); disk.IsMediaError(err) {
			damaged = true
			continue
		} else if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		}
		stored, version := decode(data)
		switch {
		case version > formatVersion:
			return false, fmt.Errorf("it has format version %d, and this quarry reads only up to version %d", version, formatVersion)
		case version == 0:
			damaged = damaged || !bytes.Equal(data, make([]byte, slotBytes))
			continue
		}
		records, newest = records+1, max(newest, version)
		if merged := f.held.merge(stored); merged != f.held {
			f.held, f.next = merged, 1-slot
		}
	}
	f.filled = records == slots
	return damaged || newest >= 3 && !f.filled, nil
}

func (f *file) store(r record) error {
	writes := 1
	if !f.filled || f.held.ledger.Differs(r.ledger) {
		writes = slots
	}
	for range writes {
		if _, err := f.WriteAt(r.encode(formatVersion), f.next*slotSpacing); err != nil {
			return err
		}
		if err := f.SyncData(); err != nil {
			return err
		}
		f.held, f.next = r, 1-f.next
	}
	f.filled = true
	return nil
}
