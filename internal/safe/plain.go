package safe

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// The sequences that set colours, move the cursor, make links and choose character sets, and the same cut short.
var (
	sequence           = lazy.Regexp(`\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(\x07|\x1b\\)|[()][0-~])`)
	unfinishedSequence = lazy.Regexp(`\x1b(\[[0-?]*[ -/]*|\][^\x07\x1b\n]*\x1b?|[()])?$`)
)

// maxSequenceBytes bounds what a Stream holds back.
const maxSequenceBytes = 4096

// Plain is Text for a page or a file. It drops colours and the like, and starts a new line where a progress bar overwrote its own.
func Plain(text string) string {
	text = strings.ReplaceAll(sequence().ReplaceAllLiteralString(text, ""), "\r\n", "\n")
	return Text(strings.ReplaceAll(text, "\r", "\n"))
}

// A Stream passes on bytes that arrive in pieces, without splitting a character, a line's end or a terminal's sequence.
type Stream struct {
	Emit func(text string) error
	held []byte
}

func (s *Stream) Write(data []byte) (int, error) {
	s.held = append(s.held, data...)
	whole := len(bytes.TrimSuffix(s.held, []byte("\r")))
	for start := len(s.held) - 1; start >= max(len(s.held)-utf8.UTFMax, 0); start-- {
		if utf8.RuneStart(s.held[start]) && !utf8.FullRune(s.held[start:]) {
			whole = start
		}
	}
	near := max(whole-maxSequenceBytes, 0)
	if at := unfinishedSequence().FindIndex(s.held[near:whole]); at != nil {
		whole = near + at[0]
	}
	return len(data), s.pass(whole)
}

// Close passes on the rest.
func (s *Stream) Close() error { return s.pass(len(s.held)) }

func (s *Stream) pass(length int) error {
	text := string(s.held[:length])
	if s.held = s.held[length:]; text == "" {
		return nil
	}
	return s.Emit(text)
}
