package seal

import (
	"fmt"
	"path"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/quarrylabs/quarry/internal/step"
)

// A place is an offset into a source. recipe.MaxBytes keeps it in range.
type place int32

// A source is the text of a recipe file.
type source struct {
	file      string // for messages
	directory string // as Files calls it, with a last slash
	text      string
}

// newSource takes the file that Files calls name, and its data, which must not change afterwards.
// Nearly every string in a draft is a part of it, so parsing copies next to nothing.
func newSource(file, name string, data []byte) source {
	text := unsafe.String(unsafe.SliceData(data), len(data)) //nolint:gosec // Files.Read hands the bytes over.
	return source{file, strings.TrimSuffix(path.Dir(name), "/") + "/", strings.TrimPrefix(text, "\ufeff")}
}

func (s source) checkEncoding() *Error {
	marked := strings.HasPrefix(s.text, "\xff\xfe") || strings.HasPrefix(s.text, "\xfe\xff")
	if marked || strings.Contains(s.text[:min(len(s.text), 2)], "\x00") {
		return s.invalid(0, "the file is UTF-16, UTF-32 or binary; save it as UTF-8")
	}
	if utf8.ValidString(s.text) {
		return nil
	}
	for at := 0; ; {
		r, size := utf8.DecodeRuneInString(s.text[at:])
		if r == utf8.RuneError && size == 1 {
			return s.invalid(place(at), "byte %#x is not UTF-8; save the file as UTF-8", s.text[at])
		}
		at += size
	}
}

func (s source) invalid(at place, format string, args ...any) *Error {
	return s.fault(step.InvalidRecipe, at, format, args...)
}

func (s source) fault(failure step.FailureName, at place, format string, args ...any) *Error {
	line, column := s.position(at)
	return &Error{Failure: failure, File: s.file, Line: line, Column: column, Message: shorten(fmt.Sprintf(format, args...))}
}

// position takes LF, CRLF and a lone CR each as one line end.
func (s source) position(at place) (line, column int) {
	before := s.text[:at]
	line = 1 + strings.Count(before, "\n") + strings.Count(before, "\r") - strings.Count(before, "\r\n")
	return line, 1 + utf8.RuneCountInString(before[strings.LastIndexAny(before, "\r\n")+1:])
}

// shorten bounds a message, which quotes names of any length and may be stored with a build.
func shorten(message string) string {
	const kept = 1024 // at each end
	if len(message) <= 3*kept {
		return message
	}
	return strings.ToValidUTF8(message[:kept]+" … "+message[len(message)-kept:], "")
}
