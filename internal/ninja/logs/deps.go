package logs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
)

// .ninja_deps is a header and then records, in 32-bit words of the machine's byte order.
// A record starts with the size of its body, whose top bit tells the two kinds apart:
//
//	path:  the path, padded with NULs to a whole word; the complement of its id
//	deps:  the output's id; its mtime, low word first; the id of each input
//
// Ids count the path records from 0. An output's last deps record counts.
const (
	depsSignature = "# ninjadeps\n"
	depsVersion   = 4
	depsKindBit   = 1 << 31
	wordBytes     = 4
	depsHeadBytes = 3 * wordBytes
	maxBodyBytes  = 1<<19 - 1
)

var native = binary.NativeEndian

type depsLog struct {
	paths   []string // by id
	ids     map[string]uint32
	records map[uint32]depsRecord // by the output's id
	changed bool
	begun   bool // the file has its header
	written int  // how many of the paths it holds
}

type depsRecord struct {
	mtime  int64
	inputs []uint32
}

func depsHeader() []byte { return native.AppendUint32([]byte(depsSignature), depsVersion) }

func (d *depsLog) intern(path string) uint32 {
	id, ok := d.ids[path]
	if !ok {
		id = uint32(len(d.paths))
		d.paths, d.ids[path] = append(d.paths, path), id
	}
	return id
}

// set reports whether the format can hold the record.
func (d *depsLog) set(output string, mtime int64, inputs []string) bool {
	unfit := func(path string) bool { return path == "" || len(path)+2*wordBytes > maxBodyBytes }
	if depsHeadBytes+wordBytes*len(inputs) > maxBodyBytes || unfit(output) || slices.ContainsFunc(inputs, unfit) {
		return false
	}
	id, record := d.intern(output), depsRecord{mtime, make([]uint32, len(inputs))}
	for i, input := range inputs {
		record.inputs[i] = d.intern(input)
	}
	if old, ok := d.records[id]; !ok || old.mtime != mtime || !slices.Equal(old.inputs, record.inputs) {
		d.records[id], d.changed = record, true
	}
	return true
}

// decode stops at the first damaged record, as ninja does.
func (d *depsLog) decode(data []byte) error {
	d.ids, d.records = map[string]uint32{}, map[uint32]depsRecord{}
	rest, ok := bytes.CutPrefix(data, depsHeader())
	if d.begun = ok; !ok && len(data) > 0 {
		d.changed = true
		return errors.New("its header is not that of ninja 1.10 to 1.13")
	}
	for ok && len(rest) >= wordBytes {
		head := native.Uint32(rest)
		size := int(head &^ depsKindBit)
		if rest = rest[wordBytes:]; size > min(len(rest), maxBodyBytes) || size%wordBytes != 0 {
			ok = false
			break
		}
		if head&depsKindBit != 0 {
			ok = d.decodeDeps(rest[:size])
		} else {
			ok = d.decodePath(rest[:size])
		}
		rest = rest[size:]
	}
	d.written, d.changed = len(d.paths), d.begun && (!ok || len(rest) > 0) // nothing may be added after damage
	return nil
}

func (d *depsLog) decodePath(body []byte) bool {
	end := len(body) - wordBytes
	if end <= 0 || ^native.Uint32(body[end:]) != uint32(len(d.paths)) {
		return false
	}
	path := string(bytes.TrimRight(body[:end], "\x00"))
	if _, repeated := d.ids[path]; repeated || path == "" {
		return false
	}
	d.intern(path)
	return true
}

func (d *depsLog) decodeDeps(body []byte) bool {
	if len(body) < depsHeadBytes {
		return false
	}
	words := make([]uint32, len(body)/wordBytes)
	for i := range words {
		words[i] = native.Uint32(body[i*wordBytes:])
	}
	unknown := func(id uint32) bool { return id >= uint32(len(d.paths)) }
	output, inputs := words[0], words[3:]
	if unknown(output) || slices.ContainsFunc(inputs, unknown) {
		return false
	}
	d.records[output] = depsRecord{int64(words[2])<<32 | int64(words[1]), inputs}
	return true
}

// encode writes every path, so that ids stay as they are, and then the records.
func (d *depsLog) encode() []byte {
	d.begun, d.written = true, 0
	return d.appendRecords(depsHeader(), slices.Sorted(maps.Keys(d.records)))
}

// encodeMore returns what to add to the file, for it to hold the records of some outputs.
func (d *depsLog) encodeMore(outputs []string) (data []byte) {
	var ids []uint32
	for _, output := range outputs {
		if id, known := d.ids[output]; known && d.records[id].inputs != nil {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	} else if !d.begun {
		data, d.begun = depsHeader(), true
	}
	return d.appendRecords(data, ids)
}

func (d *depsLog) appendRecords(data []byte, outputs []uint32) []byte {
	words := func(words ...uint32) {
		for _, word := range words {
			data = native.AppendUint32(data, word)
		}
	}
	for ; d.written < len(d.paths); d.written++ {
		path := d.paths[d.written]
		padding := -len(path) & (wordBytes - 1)
		words(uint32(len(path) + padding + wordBytes))
		data = append(append(data, path...), make([]byte, padding)...)
		words(^uint32(d.written))
	}
	for _, output := range outputs {
		r := d.records[output]
		words(depsKindBit|uint32(depsHeadBytes+wordBytes*len(r.inputs)), output, uint32(r.mtime), uint32(r.mtime>>32))
		words(r.inputs...)
	}
	return data
}
