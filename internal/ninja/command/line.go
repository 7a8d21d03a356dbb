// Package command reads the shell commands of a manifest, and says which of them may run on the cluster.
//
// Every list here is of what is understood. A command with anything else in it runs on the user's machine.
package command

import (
	"slices"
	"strings"
)

// A Call is one simple command.
type Call struct {
	Words  []string
	Output string // the file that its standard output replaces, or ""

	Tool     Tool
	Compiler *Compiler // for the tool Driver
}

// Parse reads a line of literal words, joined by &&, each call perhaps with a > to a file. It returns nil for any other.
func Parse(text string) []Call {
	p := parser{text: text, plain: true}
	for p.plain && p.at < len(text) {
		p.next()
	}
	if p.endCall(); !p.plain {
		return nil
	}
	return p.calls
}

type parser struct {
	text               string
	at                 int
	plain              bool
	word               []byte
	inWord, redirected bool
	call               Call
	calls              []Call
}

func (p *parser) next() {
	c := p.text[p.at]
	p.at++
	switch c {
	case ' ', '\t':
		p.endWord()
	case '\'':
		quoted, _, closed := strings.Cut(p.text[p.at:], "'")
		p.word, p.inWord, p.plain = append(p.word, quoted...), true, closed
		p.at += len(quoted) + 1
	case '"':
		p.doubleQuoted()
	case '\\':
		if p.plain = p.at < len(p.text) && p.text[p.at] != '\n'; p.plain {
			p.word, p.inWord = append(p.word, p.text[p.at]), true
			p.at++
		}
	case '>':
		p.plain, p.redirected = !p.inWord && !p.redirected && p.call.Output == "", true
	case '&':
		p.plain = strings.HasPrefix(p.text[p.at:], "&")
		p.at++
		p.endCall()
	case '<', '|', ';', '(', ')', '`', '\n', '$', '*', '?', '[', '{':
		p.plain = false
	default:
		p.plain = p.inWord || c != '#' && c != '~'
		p.word, p.inWord = append(p.word, c), true
	}
}

func (p *parser) doubleQuoted() {
	for p.inWord = true; p.at < len(p.text); p.at++ {
		c := p.text[p.at]
		switch {
		case c == '"':
			p.at++
			return
		case c == '$' || c == '`' || c == '\n':
			p.plain = false
		case c == '\\' && p.at+1 < len(p.text) && strings.IndexByte("$`\"\\", p.text[p.at+1]) >= 0:
			p.at++
			c = p.text[p.at]
		}
		p.word = append(p.word, c)
	}
	p.plain = false
}

func (p *parser) endWord() {
	switch {
	case !p.inWord:
		return
	case p.redirected:
		p.call.Output, p.plain = string(p.word), p.plain && len(p.word) > 0
	default:
		p.call.Words = append(p.call.Words, string(p.word))
	}
	p.word, p.inWord, p.redirected = p.word[:0], false, false
}

func (p *parser) endCall() {
	p.endWord()
	p.plain = p.plain && !p.redirected && len(p.call.Words) > 0 && !strings.Contains(p.call.Words[0], "=")
	p.calls, p.call = append(p.calls, p.call), Call{}
}

// Join returns a command that gives a program exactly these words.
func Join(words ...string) string {
	var text strings.Builder
	for i, word := range words {
		if i > 0 {
			text.WriteByte(' ')
		}
		// Every word is quoted, so that a command has one form whatever the paths in it.
		text.WriteString("'" + strings.ReplaceAll(word, "'", `'\''`) + "'")
	}
	return text.String()
}

func joinCalls(calls []Call) string {
	texts := make([]string, len(calls))
	for i, call := range calls {
		if texts[i] = Join(call.Words...); call.Output != "" {
			texts[i] += " >" + Join(call.Output)
		}
	}
	return strings.Join(texts, " && ")
}

// splitResponse reads the words of a response file, as far as GCC, Clang and the GNU tools agree on them.
func splitResponse(text string) (words []string, ok bool) {
	var word []byte
	var quote byte
	inWord := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == 0 || c == '\\' && i+1 == len(text):
			return nil, false
		case c == '\\':
			i++
			word, inWord = append(word, text[i]), true
		case c == quote:
			quote = 0
		case quote == 0 && (c == '"' || c == '\''):
			quote, inWord = c, true
		case quote != 0 || !strings.ContainsRune(" \t\r\n", rune(c)):
			word, inWord = append(word, c), true
		case inWord:
			words, word, inWord = append(words, string(word)), word[:0], false
		}
	}
	if inWord {
		words = append(words, string(word))
	}
	return words, quote == 0 && !slices.Contains(words, "")
}

// HasAnyPrefix reports whether word begins with one of prefixes.
func HasAnyPrefix(word string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(word, prefix) })
}

func set(words string) map[string]bool {
	members := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		members[word] = true
	}
	return members
}
