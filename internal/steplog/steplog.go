// Package steplog keeps what a step prints, in bounded memory, and lets a reader
// go on from an offset, while the step runs and in the stored log afterwards.
package steplog

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// MaxBytes bounds what is kept: half from the start, and half from the end.
const MaxBytes = 2 << 20

// HeadBytes at the start of a log are never dropped.
const HeadBytes = half

const half = MaxBytes / 2

// Gap returns the line that stands for bytes that were dropped.
func Gap(dropped int64) []byte { return fmt.Appendf(nil, "\n[%d bytes left out]\n", dropped) }

var gapPattern = lazy.Regexp(`^\n\[(\d{1,18}) bytes left out\]\n`)

// A Buffer keeps the head and the tail of what is written to it. It is safe for concurrent use.
type Buffer struct {
	// Echo, if set, gets every byte as it is written.
	Echo io.Writer
	// Limit, if set, takes the place of MaxBytes.
	Limit int

	mu         sync.Mutex
	head, tail []byte
	total      int64
}

func (b *Buffer) half() int { return cmp.Or(b.Limit, MaxBytes) / 2 }

func (b *Buffer) Write(data []byte) (int, error) {
	half := b.half()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total += int64(len(data))
	room := min(len(data), half-len(b.head))
	b.head = append(b.head, data[:room]...)
	if b.tail = append(b.tail, Last(data[room:], half)...); len(b.tail) > 2*half {
		b.tail = append(b.tail[:0], Last(b.tail, half)...)
	}
	if b.Echo != nil {
		return b.Echo.Write(data)
	}
	return len(data), nil
}

// Reset empties the buffer.
func (b *Buffer) Reset() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.head, b.tail, b.total = nil, nil, 0
}

// Bytes returns the log as it is stored.
func (b *Buffer) Bytes() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	tail := Last(b.tail, b.half())
	if dropped := b.total - int64(len(b.head)+len(tail)); dropped > 0 {
		return slices.Concat(b.head, Gap(dropped), tail)
	}
	return slices.Concat(b.head, tail)
}

// End returns a copy of the last limit bytes at most, after a line that says how many came before, if any did.
// The limit must be less than half of what is kept.
func (b *Buffer) End(limit int) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	tail := Last(b.tail, limit)
	end := slices.Concat(Last(b.head, limit-len(tail)), tail)
	if dropped := b.total - int64(len(end)); dropped > 0 {
		return append(Gap(dropped), end...)
	}
	return end
}

// From returns a copy of up to limit bytes from offset on. They begin at start, which is later if some were dropped.
func (b *Buffer) From(offset int64, limit int) (data []byte, start int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	data, start = b.head, 0
	if offset >= int64(len(b.head)) {
		data = Last(b.tail, b.half())
		start = b.total - int64(len(data))
	}
	data = skip(data, offset-start)
	return slices.Clone(data[:min(len(data), limit)]), max(start, offset)
}

// Rest returns what a stored log adds for a reader who has seen offset bytes of the live one.
func Rest(stored []byte, offset int64) []byte {
	if offset <= half || len(stored) <= MaxBytes {
		return skip(stored, offset)
	}
	gap := gapPattern().FindSubmatch(stored[half:])
	if gap == nil {
		return skip(stored, offset)
	}
	dropped, _ := strconv.ParseInt(string(gap[1]), 10, 64) // the pattern bounds it
	tail, start := stored[half+len(gap[0]):], half+dropped
	if offset < start {
		return append(Gap(start-offset), tail...)
	}
	return skip(tail, offset-start)
}

func skip(data []byte, n int64) []byte { return data[min(max(n, 0), int64(len(data))):] }

// Last returns up to n bytes from the end of data.
func Last(data []byte, n int) []byte { return data[max(0, len(data)-n):] }
