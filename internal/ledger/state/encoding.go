package state

import (
	"encoding/binary"
	"errors"
	"time"
	"unique"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A stored trace entry, whose id is in its key. Numbers are varints, and text has its length first.
//
//	entry  = index started (recorded - started) builder count output* [log]
//	output = name kind flags ref [target]
//	log    = ref
//	ref    = digest size
const (
	flagExecutable = 1 << iota
	flagTarget
)

const minOutputBytes = 3 + len(content.Digest{}) + 1

var errBadEntry = errors.New("a trace entry does not decode")

func appendEntry(data []byte, entry *step.Entry) []byte {
	started := entry.Started.UnixMicro()
	data = binary.AppendUvarint(data, entry.Index)
	data = binary.AppendVarint(data, started)
	data = binary.AppendVarint(data, entry.Recorded.UnixMicro()-started)
	data = appendOutputs(appendText(data, entry.Builder), entry.Outputs)
	if entry.Log != (content.Ref{}) {
		data = appendRef(data, entry.Log)
	}
	return data
}

func appendOutputs(data []byte, outputs []content.Entry) []byte {
	data = binary.AppendUvarint(data, uint64(len(outputs)))
	for _, output := range outputs {
		var flags byte
		if output.Executable {
			flags |= flagExecutable
		}
		if output.Target != "" {
			flags |= flagTarget
		}
		data = appendRef(append(appendText(data, output.Name), byte(output.Kind), flags), output.Ref)
		if output.Target != "" {
			data = appendText(data, output.Target)
		}
	}
	return data
}

func appendText(data []byte, text string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

func appendRef(data []byte, ref content.Ref) []byte {
	return binary.AppendUvarint(append(data, ref.Digest[:]...), uint64(ref.Size))
}

// newEntry makes the usual entry, with one output, a single object for the collector to trace.
func newEntry(outputs int) *step.Entry {
	if outputs != 1 {
		return &step.Entry{Outputs: make([]content.Entry, outputs)}
	}
	joined := new(struct {
		entry  step.Entry
		output [1]content.Entry
	})
	joined.entry.Outputs = joined.output[:]
	return &joined.entry
}

func decodeEntry(id step.ID, data []byte) (*step.Entry, error) {
	r := reader{data: data}
	index, started, took := r.unsigned(), r.signed(), r.signed()
	builder, count := r.name(), r.unsigned()
	if count > uint64(len(r.data)/minOutputBytes) {
		return nil, errBadEntry
	}
	entry := newEntry(int(count))
	entry.ID, entry.Index, entry.Builder = id, index, builder
	entry.Started, entry.Recorded = time.UnixMicro(started), time.UnixMicro(started+took)
	for i := range entry.Outputs {
		output := &entry.Outputs[i]
		output.Name, output.Kind = r.name(), content.Kind(r.byte())
		flags := r.byte()
		output.Executable, output.Ref = flags&flagExecutable != 0, r.ref()
		if flags&flagTarget != 0 {
			output.Target = string(r.take(r.unsigned()))
		}
	}
	if len(r.data) > 0 {
		entry.Log = r.ref()
	}
	if r.short || len(r.data) > 0 {
		return nil, errBadEntry
	}
	return entry, nil
}

// A reader gives zeros once its data has run short.
type reader struct {
	data  []byte
	short bool
}

func (r *reader) take(count uint64) []byte {
	if count > uint64(len(r.data)) {
		r.data, r.short = nil, true
		return nil
	}
	taken := r.data[:count]
	r.data = r.data[count:]
	return taken
}

func (r *reader) byte() byte {
	if taken := r.take(1); len(taken) == 1 {
		return taken[0]
	}
	return 0
}

func (r *reader) unsigned() uint64 {
	number, width := binary.Uvarint(r.data)
	r.skipNumber(width)
	return number
}

func (r *reader) signed() int64 {
	number, width := binary.Varint(r.data)
	r.skipNumber(width)
	return number
}

func (r *reader) skipNumber(width int) {
	r.short = r.short || width <= 0
	r.data = r.data[max(width, 0):]
}

// name shares one copy of a text that many entries repeat.
func (r *reader) name() string { return unique.Make(string(r.take(r.unsigned()))).Value() }

func (r *reader) ref() (ref content.Ref) {
	copy(ref.Digest[:], r.take(uint64(len(ref.Digest))))
	ref.Size = int64(r.unsigned())
	return ref
}
