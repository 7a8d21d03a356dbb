package seal

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// A lexer reads JSON of a known shape from text whose encoding its user checks. It exists for speed: it
// gives strings as parts of the source, and allocates nothing for each token.
//
// It keeps its first error and then stands at the end of the text, so every loop
// ends, and callers need to look at err only once.
type lexer struct {
	source
	at       int
	err      *Error
	keys     []key // of all objects that are open
	keyIndex index

	counts                   func() *Error // the source's checkCounts, run once for all its lexers
	memberCount, stringCount int           // the second, in this member
}

type key struct {
	text string
	at   place
}

func (l *lexer) fail(at place, format string, args ...any) {
	if l.err == nil {
		l.abort(l.invalid(at, format, args...))
	}
}

func (l *lexer) abort(err *Error) { l.err, l.at = cmp.Or(l.err, err), len(l.text) }

// peek skips white space, and returns the next byte, or 0 at the end.
func (l *lexer) peek() byte {
	for ; l.at < len(l.text); l.at++ {
		if b := l.text[l.at]; b > ' ' || (b != ' ' && b != '\n' && b != '\t' && b != '\r') {
			return b
		}
	}
	return 0
}

// here returns the place of the next token.
func (l *lexer) here() place {
	l.peek()
	return place(l.at)
}

func (l *lexer) accept(b byte) bool {
	if l.peek() != b {
		return false
	}
	l.at++
	return true
}

func (l *lexer) acceptWord(word string) bool {
	if l.peek() != word[0] || !strings.HasPrefix(l.text[l.at:], word) {
		return false
	}
	l.at += len(word)
	return true
}

func (l *lexer) acceptNull() bool { return l.acceptWord("null") }

func (l *lexer) boolean() bool {
	value := l.acceptWord("true")
	if !value && !l.acceptWord("false") {
		l.expected("true or false")
	}
	return value
}

func (l *lexer) expected(what string) {
	var found string
	switch next := l.peek(); {
	case l.at == len(l.text):
		found = "the end of the file"
	case next == '"':
		found = "a string"
	case next == '[':
		found = "a list"
	case next == '{':
		found = "an object"
	case next == '/' || next == '#':
		found = "a comment, which JSON does not allow"
	case next == '-' || ('0' <= next && next <= '9'):
		found = "a number"
	default:
		r, _ := utf8.DecodeRuneInString(l.text[l.at:])
		found = fmt.Sprintf("%q", cmp.Or(l.span("abcdefghijklmnopqrstuvwxyz"), string(r)))
	}
	l.fail(l.here(), "expected %s, found %s", what, found)
}

// span returns the start of the remaining text that consists of the given characters.
func (l *lexer) span(characters string) string {
	rest := l.text[l.at:]
	return rest[:len(rest)-len(strings.TrimLeft(rest, characters))]
}

// open enters an object or a list, and reports whether it has members.
func (l *lexer) open(opener, closer byte, what string) bool {
	if !l.accept(opener) {
		l.expected(what)
		return false
	}
	return !l.accept(closer)
}

// more is called after a member, and reports whether another follows.
func (l *lexer) more(closer byte) bool {
	if l.accept(closer) {
		return false
	}
	if comma := l.here(); !l.accept(',') {
		l.expected(fmt.Sprintf(`"," or "%c"`, closer))
	} else if l.peek() == closer {
		l.fail(comma, `JSON allows no comma before "%c"`, closer)
	}
	return l.err == nil
}

// elements yields the place of each member of a list. The loop's body reads the member.
func (l *lexer) elements(what string) iter.Seq[place] {
	return func(yield func(place) bool) {
		for more := l.open('[', ']', what); more && yield(l.here()); {
			more = l.more(']')
		}
	}
}

// members yields each key of an object, and then refuses a repeated one. The loop's body reads the value.
func (l *lexer) members(what string) iter.Seq[key] {
	return func(yield func(key) bool) {
		base := len(l.keys)
		for more := l.open('{', '}', what); more; more = l.more('}') {
			k := l.key()
			if l.keys = append(l.keys, k); !yield(k) {
				break
			}
		}
		if repeat, first, found := l.findRepeat(l.keys[base:]); found {
			l.abort(l.repeated(repeat, first))
		}
		l.keys = l.keys[:base]
	}
}

func (l *lexer) key() key {
	at := l.here()
	text := l.string("a key in double quotes")
	if !l.accept(':') {
		l.expected(`":"`)
	}
	return key{text, at}
}

// findRepeat takes keys in the order of the file, and returns the first that repeats an earlier one.
func (l *lexer) findRepeat(keys []key) (repeat key, first place, found bool) {
	const few = 8 // among which comparing all pairs is quickest
	if len(keys) > few {
		l.keyIndex.reserve(len(keys))
	}
	for i, k := range keys {
		same := func(earlier key) bool { return earlier.text == k.text }
		if len(keys) <= few {
			if earlier := slices.IndexFunc(keys[:i], same); earlier >= 0 {
				return k, keys[earlier].at, true
			}
		} else if earlier, known := l.keyIndex.insert(hashOf(k.text), func(j int32) bool { return same(keys[j]) }); known {
			return k, keys[earlier].at, true
		}
	}
	return key{}, 0, false
}

func (s source) repeated(k key, first place) *Error {
	line, column := s.position(first)
	return s.invalid(k.at, "the key %q is repeated; the first is at line %d, column %d", k.text, line, column)
}

// plain holds the bytes that stand for themselves inside a string.
var plain = func() (table [256]bool) {
	for b := range table {
		table[b] = b >= ' ' && b != '"' && b != '\\'
	}
	return table
}()

func (l *lexer) string(what string) string {
	if l.stringCount++; l.stringCount == MaxStepStrings+1 {
		l.checkLimits()
	}
	if !l.accept('"') {
		l.expected(what)
		return ""
	}
	rest, n := l.text[l.at:], 0
	for n < len(rest) && plain[rest[n]] {
		n++
	}
	if n == len(rest) || rest[n] != '"' {
		return l.escapedString()
	}
	l.at += n + 1
	return rest[:n]
}

// escapedString reads a string from just after its opening quote.
func (l *lexer) escapedString() string {
	opening := place(l.at - 1)
	var scratch [256]byte
	text := scratch[:0]
	for l.at < len(l.text) {
		switch b := l.text[l.at]; {
		case plain[b]:
			text = append(text, b)
			l.at++
		case b == '"':
			l.at++
			return string(text)
		case b == '\\':
			text = utf8.AppendRune(text, l.escape())
		case b == '\n' || b == '\r':
			l.fail(opening, "the string does not end on its line")
		default:
			l.fail(place(l.at), `write the control character in this string as \u%04x`, b)
		}
	}
	l.fail(opening, "the string does not end")
	return ""
}

func (l *lexer) escape() rune {
	at := place(l.at)
	if l.at+1 < len(l.text) {
		if i := strings.IndexByte(`"\/bfnrt`, l.text[l.at+1]); i >= 0 {
			l.at += 2
			return rune("\"\\/\b\f\n\r\t"[i])
		}
	}
	r, ok := l.codeUnit()
	if !ok {
		l.fail(at, `unknown escape in a string; write a backslash as \\`)
	} else if utf16.IsSurrogate(r) {
		low, _ := l.codeUnit()
		if r = utf16.DecodeRune(r, low); r == utf8.RuneError {
			l.fail(at, "the escape is half of a surrogate pair, and stands for no character")
		}
	}
	return r
}

func (l *lexer) codeUnit() (rune, bool) {
	const digits = 4
	rest, escaped := strings.CutPrefix(l.text[l.at:], `\u`)
	unit, err := strconv.ParseUint(rest[:min(len(rest), digits)], 16, 16)
	if !escaped || len(rest) < digits || err != nil {
		return 0, false
	}
	l.at += len(`\u`) + digits
	return rune(unit), true
}

// number gives ±Inf for one that is too large.
func (l *lexer) number(what string) float64 {
	l.peek()
	text := l.span("+-.0123456789Ee")
	if !json.Valid([]byte(text)) {
		l.expected(what)
		return 0
	}
	l.at += len(text)
	value, _ := strconv.ParseFloat(text, 64)
	return value
}
