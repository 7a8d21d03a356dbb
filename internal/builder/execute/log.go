package execute

import (
	"bytes"
	"fmt"
	"slices"
)

// Bounds on what is kept of a step's standard output and error.
const (
	MaxLogBytes     = 2 << 20 // half from the start, and half from the end
	MaxMessageBytes = 8 << 10 // from the end, in a failure's message
)

const logHalf = MaxLogBytes / 2

// A log keeps the head and the tail of what is written to it.
type log struct {
	head, tail []byte
	total      int64
}

func (l *log) Write(data []byte) (int, error) {
	l.total += int64(len(data))
	room := min(len(data), logHalf-len(l.head))
	l.head = append(l.head, data[:room]...)
	if l.tail = append(l.tail, last(data[room:], logHalf)...); len(l.tail) > 2*logHalf {
		l.tail = append(l.tail[:0], last(l.tail, logHalf)...)
	}
	return len(data), nil
}

func (l *log) bytes() []byte {
	tail := last(l.tail, logHalf)
	var gap []byte
	if dropped := l.total - int64(len(l.head)+len(tail)); dropped > 0 {
		gap = fmt.Appendf(nil, "\n[%d bytes left out]\n", dropped)
	}
	return slices.Concat(l.head, gap, tail)
}

// explain returns a failure's message, which ends with the step's last output.
func (l *log) explain(reason string) string {
	if l.total == 0 {
		return reason
	}
	return reason + "\n" + string(last(l.bytes(), MaxMessageBytes))
}

// mentions looks for a phrase, given in lower case.
func (l *log) mentions(phrase string) bool {
	return bytes.Contains(bytes.ToLower(l.bytes()), []byte(phrase))
}

func last(data []byte, n int) []byte { return data[max(0, len(data)-n):] }
