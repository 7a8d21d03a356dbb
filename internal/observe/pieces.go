package observe

// An output may hold a piece of a mount's path, as basename and dirname make them. Most such words are there by
// chance, or were copied from a text that the step saw. So a piece counts where neither is likely.

import (
	"bytes"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// maxBeside bounds the neighbours of one text. An output with more holds its path.
const maxBeside = 64

// Pieces are what a text has of the paths of mounts.
type Pieces struct {
	beside        []string // paths that lie beside a mount, or beside one of its parents
	words, within []string // the mounts, by placeName, whose last names it has as a word, and anywhere
}

// A lastName is that of a mount's path.
type lastName struct {
	text  []byte
	place string // see placeName
}

func (n lastName) isPlain() bool {
	return !slices.ContainsFunc(n.text, func(b byte) bool { return !isPlain(b) })
}

// placeName is how a Record names a mount with the last name of its path.
func placeName(mount step.Place) string { return mount.Name + "/" + path.Base(mount.Path) }

func lastNames(w *step.Workspace) (names []lastName) {
	for _, mount := range w.Mounts {
		whole := path.Base(mount.Path)
		names = append(names, lastName{[]byte(whole), placeName(mount)})
		if text := plainPart(whole); text != "" && text != whole { // a tool may escape the rest
			names = append(names, lastName{[]byte(text), placeName(mount)})
		}
	}
	return names
}

// readNames looks for the last names of the mounts.
func (s *Search) readNames(text []byte) {
	var joint []byte // a text is divided after any byte that is not plain, and a name may have such bytes
	if len(s.tail) > 0 {
		joint = slices.Concat(s.tail, text[1:min(len(text), maxNameBytes+1)])
	}
	defer func() { s.tail = append(s.tail[:0], text[max(len(text)-maxNameBytes, 0):]...) }()
	for _, name := range s.names {
		isShort := len(name.text) < minBinaryPath
		text := text
		if !bytes.Contains(text, name.text) && !name.isPlain() {
			text = joint
		}
		if isShort && s.binary || !bytes.Contains(text, name.text) {
			continue
		}
		if !isShort {
			s.pieces.within = appendNew(s.pieces.within, name.place)
		}
		if s.role == Output && namesWhole(text, name.text) {
			s.pieces.words = appendNew(s.pieces.words, name.place)
		}
	}
}

// readNeighbours notes the paths that begin with a parent of a mount, up to the first name that leads to no mount.
func (s *Search) readNeighbours(text []byte) {
	for _, parent := range s.parents {
		if s.binary && len(parent) < minBinaryPath {
			continue
		}
		for start := range occurrences(text, parent) {
			rest, isBelow := bytes.CutPrefix(text[start+len(parent):], []byte("/"))
			rest = bytes.TrimLeft(rest, "/")
			name, _, _ := strings.Cut(plainPart(string(rest[:min(len(rest), maxNameBytes)])), "/")
			// A single name, such as /home, is also a part of many other paths.
			if !isBelow || name == "" || bytes.LastIndexByte(parent, '/') == 0 && !beginsPath(text[:start]) {
				continue
			}
			beside := string(parent) + "/" + name
			if !slices.ContainsFunc(s.parents, func(other []byte) bool { return string(other) == beside }) {
				s.pieces.beside = appendNew(s.pieces.beside, beside)
			}
			if len(s.pieces.beside) > maxBeside {
				s.holds = s.holds || s.role == Output
				return
			}
		}
	}
}

// beginsPath reports whether a path can begin after text: at a separator, after file://, or after an option such as -I.
func beginsPath(text []byte) bool {
	if bytes.HasSuffix(text, []byte("://")) {
		return true
	}
	start := len(text)
	for start > 0 && isPlain(text[start-1]) && text[start-1] != '/' {
		start--
	}
	return (start == 0 || text[start-1] != '/') && (start == len(text) || text[start] == '-')
}

// occurrences yields each offset of part in text.
func occurrences(text, part []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for start := 0; ; start++ {
			next := bytes.Index(text[start:], part)
			if start += next; next < 0 || !yield(start) {
				return
			}
		}
	}
}

func appendNew(set []string, member string) []string {
	if slices.Contains(set, member) {
		return set
	}
	return append(set, member)
}

func (p *Pieces) add(more Pieces) {
	p.beside, p.words, p.within = append(p.beside, more.beside...), append(p.words, more.words...), append(p.within, more.within...)
}

// unseen returns the members of made that seen lacks. It changes both.
func unseen(made, seen []string) []string {
	slices.Sort(seen)
	return slices.DeleteFunc(made, func(piece string) bool {
		_, found := slices.BinarySearch(seen, piece)
		return found
	})
}

// keptNames returns the last names that an output has as a word, or has within one although the run saw them nowhere.
func keptNames(made, seen Pieces) []string {
	return slices.Compact(slices.Sorted(slices.Values(append(unseen(made.within, seen.within), made.words...))))
}
