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

// A lastName is that of a mount's path.
type lastName struct {
	text  []byte
	place string // see placeName
}

// placeName is how a Record names a mount with the last name of its path.
func placeName(mount step.Place) string { return mount.Name + "/" + path.Base(mount.Path) }

func lastNames(w *step.Workspace) (names []lastName) {
	for _, mount := range w.Mounts {
		if text := plainPart(path.Base(mount.Path)); text != "" {
			names = append(names, lastName{[]byte(text), placeName(mount)})
		}
	}
	return names
}

// readNames looks for the last names of the mounts.
func (s *Search) readNames(text []byte) {
	for _, name := range s.names {
		isShort := len(name.text) < minBinaryPath
		if isShort && s.binary || !bytes.Contains(text, name.text) {
			continue
		}
		if !isShort {
			s.within = appendNew(s.within, name.place)
		}
		if s.role == Output && namesWhole(text, name.text) {
			s.words = appendNew(s.words, name.place)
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
			name, _, _ := strings.Cut(plainPart(string(rest[:min(len(rest), maxNameBytes)])), "/")
			// A single name, such as /home, is also a part of many other paths.
			if !isBelow || name == "" || bytes.LastIndexByte(parent, '/') == 0 && !beginsPath(text[:start]) {
				continue
			}
			beside := string(parent) + "/" + name
			if !slices.ContainsFunc(s.parents, func(other []byte) bool { return string(other) == beside }) {
				s.beside = appendNew(s.beside, beside)
			}
			if len(s.beside) > maxBeside {
				s.holds = true
				return
			}
		}
	}
}

// beginsPath reports whether a path can begin after text: at a separator, or after an option such as -I.
func beginsPath(text []byte) bool {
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

// keptNames returns the last names that an output has as a word, or has within one although the run saw them nowhere.
func keptNames(w *step.Workspace, command string, findings []Finding) (kept []string) {
	var made, seen []string
	for _, found := range findings {
		kept, made, seen = append(kept, found.Words...), append(made, found.Made...), append(seen, found.Seen...)
	}
	for _, name := range lastNames(w) {
		if slices.Contains(made, name.place) && !slices.Contains(seen, name.place) && !strings.Contains(command, string(name.text)) {
			kept = append(kept, name.place)
		}
	}
	slices.Sort(kept)
	return slices.Compact(kept)
}
