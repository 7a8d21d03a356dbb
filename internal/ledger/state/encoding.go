package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"
	"unique"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/step"
)

// A stored trace entry, whose id is in its key. Numbers are varints, and text has its length first.
//
//	entry  = 0 [0 ticks [0 failedRuns [0 traits]]] index (started - timeOrigin) (recorded - started) rest
//	rest   = [reports] [backdate] [count attempt*] phrase(builder) phrase(layout) body* [log [observed]]
//	layout = count head*
//	head   = name kind flags
//	body   = ref [target]
//	log    = ref, all zeros if there is none
//	observed = ref
//	reports  = ref, if the traits say so, as for the backdate and the failed attempts
//	attempt  = number builder reason log
//	ref    = digest size
//	phrase = number | 0 text
//
// Entries of the store's version 1 are never rewritten. Their first byte is not 0, since no index is:
//
//	entry  = index started (recorded - started) builder count (head body)* [log]
const (
	flagExecutable = 1 << iota
	flagTarget
)

// The bits of traits.
const (
	traitUnreproducible = 1 << iota
	traitReports
	traitBackdate // from protocol 10 on
	traitAttempts // from protocol 11 on
)

const (
	minBodyBytes = len(content.Digest{}) + 1
	// timeOrigin is in 2033, in microseconds. A time within eight years of it takes seven bytes.
	timeOrigin = 2_000_000_000_000_000
)

var errBadEntry = errors.New("a trace entry does not decode")

// A codec encodes and decodes the entries of one opening of the disk.
// The store that replaces this one may give its phrases other numbers.
type codec struct {
	disk              *disk.Disk
	opening           uint64 // see disk.Disk.Openings
	builders, layouts dictionary
}

func loadCodec(d *disk.Disk) (*codec, error) {
	c := &codec{disk: d, opening: d.Openings()}
	return c, errors.Join(c.builders.load(d, disk.PrefixBuilderPhrase), c.layouts.load(d, disk.PrefixLayoutPhrase))
}

// appendEntry stores new phrases in batch. One goroutine at a time may call it.
func (c *codec) appendEntry(data []byte, entry *step.Entry, batch disk.Batch) []byte {
	started := entry.Started.UnixMicro()
	var traits uint64
	if entry.Unreproducible {
		traits |= traitUnreproducible
	}
	if entry.Reports != (content.Ref{}) {
		traits |= traitReports
	}
	if entry.Backdate > 0 {
		traits |= traitBackdate
	}
	if len(entry.FailedAttempts) > 0 {
		traits |= traitAttempts
	}
	data = append(data, 0)
	optional := []uint64{uint64(entry.Ticks), uint64(entry.FailedRuns), traits}
	for ; len(optional) > 0 && slices.Max(optional) > 0; optional = optional[1:] {
		data = binary.AppendUvarint(append(data, 0), optional[0])
	}
	data = binary.AppendUvarint(data, entry.Index)
	data = binary.AppendVarint(data, started-timeOrigin)
	data = binary.AppendVarint(data, entry.Recorded.UnixMicro()-started)
	if traits&traitReports != 0 {
		data = appendRef(data, entry.Reports)
	}
	if traits&traitBackdate != 0 {
		data = binary.AppendUvarint(data, uint64(entry.Backdate))
	}
	if traits&traitAttempts != 0 {
		data = binary.AppendUvarint(data, uint64(len(entry.FailedAttempts)))
		for _, attempt := range entry.FailedAttempts {
			data = appendText(binary.AppendUvarint(data, uint64(attempt.Number)), attempt.Builder)
			data = appendRef(appendText(data, attempt.Reason), attempt.Log)
		}
	}
	data = c.builders.append(data, entry.Builder, batch)
	layout := binary.AppendUvarint(nil, uint64(len(entry.Outputs)))
	for _, output := range entry.Outputs {
		layout = appendHead(layout, output)
	}
	data = c.layouts.append(data, string(layout), batch)
	for _, output := range entry.Outputs {
		data = appendBody(data, output)
	}
	if entry.Observed != (content.Ref{}) {
		data = appendRef(appendRef(data, entry.Log), entry.Observed)
	} else if entry.Log != (content.Ref{}) {
		data = appendRef(data, entry.Log)
	}
	return data
}

// sumOutputs is part of a conflict's key.
func sumOutputs(outputs []content.Entry) content.Digest {
	data := binary.AppendUvarint(nil, uint64(len(outputs)))
	for _, output := range outputs {
		data = appendBody(appendHead(data, output), output)
	}
	return content.Sum(data)
}

func appendHead(data []byte, output content.Entry) []byte {
	var flags byte
	if output.Executable {
		flags |= flagExecutable
	}
	if output.Target != "" {
		flags |= flagTarget
	}
	return append(appendText(data, output.Name), byte(output.Kind), flags)
}

func appendBody(data []byte, output content.Entry) []byte {
	if data = appendRef(data, output.Ref); output.Target != "" {
		data = appendText(data, output.Target)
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

// read decodes a value that was read from the disk after c was obtained.
func (c *codec) read(id step.ID, value []byte) (*step.Entry, error) {
	if c.disk.Openings() != c.opening {
		return nil, disk.ErrClosed
	}
	entry, err := c.decodeEntry(id, value)
	if err != nil {
		return nil, c.disk.Damaged(err)
	}
	return entry, nil
}

func (c *codec) decodeEntry(id step.ID, data []byte) (*step.Entry, error) {
	data, compact := bytes.CutPrefix(data, []byte{0})
	r := &reader{data: data}
	ticks, failedRuns, traits := r.optional(), r.optional(), r.optional()
	index, started, took := r.unsigned(), r.signed(), r.signed()
	var reports content.Ref
	if traits&traitReports != 0 {
		reports = r.ref()
	}
	var backdate content.Period
	if traits&traitBackdate != 0 {
		backdate = content.Period(r.unsigned())
	}
	var attempts []step.FailedAttempt
	if traits&traitAttempts != 0 {
		attempts = r.attempts()
	}
	var builder reader
	layout := r
	if compact {
		started += timeOrigin
		builder = c.builders.read(r)
		layout = new(c.layouts.read(r))
	} else {
		builder.data = r.text()
	}
	count := layout.unsigned()
	if count > uint64(len(r.data)/minBodyBytes) {
		return nil, errBadEntry
	}
	entry := newEntry(int(count))
	entry.ID, entry.Index, entry.Builder = id, index, builder.shared(uint64(len(builder.data)))
	entry.Ticks, entry.FailedRuns, entry.Backdate = step.Ticks(ticks), int(failedRuns), backdate
	entry.Reports, entry.Unreproducible, entry.FailedAttempts = reports, traits&traitUnreproducible != 0, attempts
	entry.Started, entry.Recorded = time.UnixMicro(started), time.UnixMicro(started+took)
	for i := range entry.Outputs {
		output := &entry.Outputs[i]
		output.Name, output.Kind = layout.shared(layout.unsigned()), content.Kind(layout.byte())
		flags := layout.byte()
		output.Executable, output.Ref = flags&flagExecutable != 0, r.ref()
		if flags&flagTarget != 0 {
			output.Target = string(r.text())
		}
	}
	if len(r.data) > 0 {
		entry.Log = r.ref()
	}
	if compact && len(r.data) > 0 {
		entry.Observed = r.ref()
	}
	if !r.finished() || !layout.finished() {
		return nil, errBadEntry
	}
	return entry, nil
}

// A reader gives zeros once its data has run short.
type reader struct {
	data   []byte // that is left
	short  bool
	phrase string // all that it began with, if that is in a dictionary
}

// shared takes a text that many entries repeat, and returns the one copy of it.
func (r *reader) shared(count uint64) string {
	text := r.take(count)
	if r.phrase == "" {
		return unique.Make(string(text)).Value()
	}
	end := len(r.phrase) - len(r.data)
	return r.phrase[end-len(text) : end]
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

// optional reads a number if a 0 announces it. What comes otherwise must not begin with 0.
func (r *reader) optional() uint64 {
	if len(r.data) == 0 || r.data[0] != 0 {
		return 0
	}
	r.data = r.data[1:]
	return r.unsigned()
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

func (r *reader) finished() bool { return !r.short && len(r.data) == 0 }

func (r *reader) text() []byte { return r.take(r.unsigned()) }

func (r *reader) ref() (ref content.Ref) {
	copy(ref.Digest[:], r.take(uint64(len(ref.Digest))))
	ref.Size = int64(r.unsigned())
	return ref
}

func (r *reader) attempts() (attempts []step.FailedAttempt) {
	for left := r.unsigned(); left > 0 && !r.short; left-- {
		attempts = append(attempts, step.FailedAttempt{
			Number: int(r.unsigned()), Builder: r.shared(r.unsigned()), Reason: string(r.text()), Log: r.ref(),
		})
	}
	return attempts
}
