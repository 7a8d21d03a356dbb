package step

import (
	"bytes"
	"cmp"
	"path/filepath"
	"slices"
	"strings"
)

// In generalised text, a spelling is NUL, its form, its mount's name and NUL. A NUL of the text's own is doubled.
const (
	delimiter    = "\x00"
	absoluteForm = "/"
	relativeForm = "."
)

// Spellings are the ways in which text can name the mounts of a workspace, longest first.
type Spellings []spelling

type spelling struct{ text, token string }

// Spellings returns each mount's absolute path, and for those that do not hold Dir, the relative one from there.
func (w *Workspace) Spellings() Spellings {
	var all Spellings
	for _, place := range w.Mounts {
		all = append(all, spelling{place.Path, absoluteForm + place.Name})
		if relative, err := filepath.Rel(w.Dir, place.Path); err == nil && !Within(w.Dir, place.Path) {
			all = append(all, spelling{relative, relativeForm + place.Name})
		}
	}
	slices.SortStableFunc(all, func(a, b spelling) int { return cmp.Compare(len(b.text), len(a.text)) })
	return all
}

// Longest returns the length of the longest spelling.
func (s Spellings) Longest() int {
	if len(s) == 0 {
		return 0
	}
	return len(s[0].text)
}

func (s Spellings) bytes() (total int) {
	for _, one := range s {
		total += len(one.text) + len(one.token)
	}
	return total
}

// HeldBy reports whether a spelling is anywhere in data, even as part of a longer name.
func (s Spellings) HeldBy(data []byte) bool {
	return slices.ContainsFunc(s, func(one spelling) bool { return bytes.Contains(data, []byte(one.text)) })
}

// Begin reports whether path is a spelling, or leads on from one.
func (s Spellings) Begin(path string) bool {
	return slices.ContainsFunc(s, func(one spelling) bool { return Within(path, one.text) })
}

// Relative returns the relative spellings, in the order of Texts.
func (s Spellings) Relative() []string { return slices.DeleteFunc(s.Texts(), filepath.IsAbs) }

// Blank replaces each spelling that begins a path by a plain name.
func (s Spellings) Blank(text string) string {
	blanks := make(Spellings, len(s))
	for i, one := range s {
		blanks[i] = spelling{"mount", one.token}
	}
	return blanks.Localise(s.Generalise(text))
}

// Generalise replaces each spelling that begins a path by a token for its mount. Localise undoes it.
func (s Spellings) Generalise(text string) string {
	var out strings.Builder
	out.Grow(len(text))
	for at := 0; at < len(text); {
		if one := s.at(text, at); one != nil {
			out.WriteString(delimiter + one.token + delimiter)
			at += len(one.text)
			continue
		}
		if out.WriteByte(text[at]); text[at] == delimiter[0] {
			out.WriteString(delimiter)
		}
		at++
	}
	return out.String()
}

func (s Spellings) at(text string, start int) *spelling {
	if text[start] != '/' && text[start] != '.' {
		return nil
	}
	for i := range s {
		rest, found := strings.CutPrefix(text[start:], s[i].text)
		if found && (rest == "" || !isNameByte(rest[0])) && beginsPath(text[:start]) {
			return &s[i]
		}
	}
	return nil
}

// beginsPath reports whether a path can begin after text: at a separator, after
// an option such as -I or -isystem, or after a terminal's escape for a colour.
func beginsPath(text string) bool {
	start := len(text)
	for start > 0 && isNameByte(text[start-1]) {
		start--
	}
	before, word := text[:start], text[start:]
	switch {
	case strings.HasSuffix(before, "/"):
		return false
	case word == "" || word[0] == '-':
		return true
	}
	return strings.HasSuffix(strings.TrimRight(before, "0123456789;"), "\x1b[") && len(strings.TrimLeft(word, "0123456789")) == 1
}

func isNameByte(b byte) bool {
	return b >= 0x80 || 'a' <= b|0x20 && b|0x20 <= 'z' || '0' <= b && b <= '9' || strings.IndexByte("._-+~", b) >= 0
}

// Localise spells the mounts in generalised text as this workspace does.
func (s Spellings) Localise(text string) string {
	var out strings.Builder
	for {
		plain, rest, _ := strings.Cut(text, delimiter)
		out.WriteString(plain)
		token, rest, closed := strings.Cut(rest, delimiter)
		switch i := slices.IndexFunc(s, func(one spelling) bool { return one.token == token }); {
		case !closed:
			return out.String() + token
		case token == "":
			out.WriteString(delimiter)
		case i >= 0:
			out.WriteString(s[i].text)
		default:
			out.WriteString(unplaced(token))
		}
		text = rest
	}
}

// unplaced is for readers who do not know the workspace.
func unplaced(token string) string { return "<" + token[len(absoluteForm):] + ">" }

// Texts returns the spellings in an order that does not depend on the mounts' paths.
func (s Spellings) Texts() []string {
	texts := make([]string, len(s))
	for i, one := range slices.SortedFunc(slices.Values(s), func(a, b spelling) int { return cmp.Compare(a.token, b.token) }) {
		texts[i] = one.text
	}
	return texts
}
