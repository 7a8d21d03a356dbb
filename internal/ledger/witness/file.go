package witness

import (
	"bytes"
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
	// Version 3 has the layout of version 2, and both slots are always filled.
	formatVersion = 3
	slots         = 2
	slotSpacing   = 4096
	// A slot is the version, term and position, their checksum, the revision, and a checksum of all that.
	// Version 1 ends after the first checksum.
	headBytes   = 4 * 8
	recordBytes = headBytes + crc32.Size + 8
	slotBytes   = recordBytes + crc32.Size
)

type record struct {
	term     uint64
	position raftlog.Position
	revision uint64
}

// merge returns the record after it is told another.
func (r record) merge(told record) record {
	if told.term < r.term {
		return r
	}
	return record{told.term, r.position.Max(told.position), max(r.revision, told.revision)}
}

func (r record) encode(version uint64) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, []uint64{version, r.term, r.position.Term, r.position.Index}) // of a fixed size
	return appendChecksum(binary.BigEndian.AppendUint64(appendChecksum(data), r.revision))
}

// decode returns version 0 for a slot that is not intact.
func decode(data []byte) (r record, version uint64) {
	number := func(place int) uint64 { return binary.BigEndian.Uint64(data[8*place:]) }
	if !intact(data, headBytes) {
		return record{}, 0
	}
	r, version = record{term: number(1), position: raftlog.Position{Term: number(2), Index: number(3)}}, number(0)
	if version == 1 || version > formatVersion {
		return r, version
	}
	if !intact(data, recordBytes) {
		return record{}, 0
	}
	r.revision = binary.BigEndian.Uint64(data[headBytes+crc32.Size:])
	return r, version
}

func intact(data []byte, size int) bool {
	return crc32.ChecksumIEEE(data[:size]) == binary.BigEndian.Uint32(data[size:])
}

func appendChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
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
	return damaged || newest == formatVersion && !f.filled, nil
}

func (f *file) store(r record) error {
	writes := 1
	if !f.filled {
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
