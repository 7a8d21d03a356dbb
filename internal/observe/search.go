package observe

import (
	"bytes"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

const (
	searchBytes  = 64 << 10
	maxPathBytes = 4096
	maxNameBytes = 255
	// maxAvoided bounds the Terms of a Record. A run that needs more holds its path.
	maxAvoided = 16 << 10
	// minBinaryPath is the length of the shortest path that machine code seldom spells by chance.
	minBinaryPath = 4
)

// A Role is what a text is to a step.
type Role uint8

// The roles.
const (
	Output Role = iota
	Source      // it lies in a mount
	Tool        // it lies in the system image, or in the step's own root
)

// A Finding is what a text says about the paths of mounts.
type Finding struct {
	Holds bool    // it may name one of the run's own
	Avoid Outline // the absolute paths that it names
	// Made is what an output has of a mount's path, and Seen what any other text has.
	Made, Seen Pieces
	Asking     Asking // only of a Source that is text
}

// A Search is an io.Writer that reads one text.
type Search struct {
	role      Role
	spellings [][]byte
	parents   [][]byte // of the mounts
	names     []lastName
	pending   []byte
	tail      []byte // of what was read last, whose final byte is read again
	begun     bool
	binary    bool
	inert     bool // it is an output, an object or an archive, none of which tells the step what to do
	holds     bool
	asking    Asking
	avoid     []uint32
	pieces    Pieces
}

// Searches returns a function that begins a Search for the mounts of w.
//
// Tools escape a space, and most signs, each in its own way. So only the part of a path before those is sought.
func Searches(w *step.Workspace) func(Role) *Search {
	var absolute, relative []string
	for _, mount := range w.Mounts {
		absolute = append(absolute, plainPart(mount.Path))
		for _, other := range w.Mounts { // as in a thin archive, or a relative link
			if way, err := filepath.Rel(other.Path, mount.Path); err == nil && other != mount {
				// Further directories to climb out of only add to its start.
				relative = append(relative, plainPart(way[strings.LastIndex(way, "../"):]))
			}
		}
	}
	slices.Sort(relative)
	var spellings [][]byte
	for _, text := range slices.Concat(absolute, slices.Compact(relative)) {
		spellings = append(spellings, []byte(text))
	}
	inOutputs, parents := slices.Clone(spellings), [][]byte(nil)
	for i, text := range absolute {
		if strings.Contains(strings.Trim(text, "/"), "/") { // tar drops the first slash, but a single name could be any word
			inOutputs[i] = inOutputs[i][1:]
		}
		for dir := path.Dir(text); len(dir) > 1 && dir != temporaryDirectory; dir = path.Dir(dir) {
			parents = append(parents, []byte(dir))
		}
	}
	slices.SortFunc(parents, bytes.Compare)
	parents = slices.CompactFunc(parents, bytes.Equal)
	names := lastNames(w)
	return func(role Role) *Search {
		if role == Output {
			return &Search{role: role, spellings: inOutputs, parents: parents, names: names}
		}
		if role == Tool { // "../src" in a compiler tells of its own build
			return &Search{role: role, spellings: spellings[:len(absolute)], parents: parents, names: names}
		}
		return &Search{role: role, spellings: spellings, parents: parents, names: names}
	}
}

// Write never fails. How the text is divided makes no difference.
func (s *Search) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0 && !s.holds; {
		n := min(len(rest), searchBytes-len(s.pending))
		if s.pending, rest = append(s.pending, rest[:n]...), rest[n:]; len(s.pending) < searchBytes {
			break
		}
		end := searchBytes // of the last whole word
		for end > searchBytes-maxPathBytes && isPlain(s.pending[end-1]) {
			end--
		}
		if isPlain(s.pending[end-1]) {
			s.read(s.pending)
		} else {
			s.read(s.pending[:end])
		}
		s.pending = s.pending[:copy(s.pending, s.pending[end-1:])]
	}
	return len(data), nil
}

// In ends the search with the last of the text.
func (s *Search) In(text string) Finding {
	_, _ = s.Write([]byte(text))
	if s.read(s.pending); s.holds {
		return Finding{Holds: true}
	}
	if s.role == Output {
		return Finding{Made: s.pieces}
	}
	return Finding{Avoid: newOutline(s.avoid), Seen: s.pieces, Asking: s.asking}
}

func (s *Search) read(text []byte) {
	if !s.begun {
		const objectType = 16 // the offset of e_type, which is ET_REL
		isObject := bytes.HasPrefix(text, []byte("\x7fELF")) && bytes.HasPrefix(text[min(len(text), objectType):], []byte{1, 0})
		s.begun, s.binary = true, bytes.IndexByte(text, 0) >= 0
		s.inert = s.role == Output || isObject || bytes.HasPrefix(text, []byte("!<arch>\n"))
	}
	s.holds = s.holds || slices.ContainsFunc(s.spellings, func(spelling []byte) bool { return bytes.Contains(text, spelling) })
	s.holds = s.holds || s.role == Output && slices.ContainsFunc(s.parents, func(parent []byte) bool {
		return (!s.binary || len(parent) >= minBinaryPath) && namesWhole(text, parent)
	})
	if s.role == Source && !s.binary {
		s.asking = max(s.asking, askingOf(text))
	}
	s.readNeighbours(text)
	s.readNames(text)
	for end := 0; !s.inert && !s.holds; {
		slash := bytes.IndexByte(text[end:], '/')
		if slash < 0 {
			break
		}
		slash += end
		start := slash
		for start > end && isPlain(text[start-1]) {
			start--
		}
		for end = slash; end < len(text) && isPlain(text[end]); {
			end++
		}
		isString := start > 0 && text[start-1] == 0 && end < len(text) && text[end] == 0
		afterLetter := !s.binary && start+1 == slash && isAlphanumeric(text[start]) // the x of a shell's test, or the n of an escape
		if (start == slash || text[start] == '-' || afterLetter) && (!s.binary || end-slash >= minBinaryPath || isString) {
			s.note(string(text[slash:end]))
		}
	}
	if len(s.avoid) > maxAvoided {
		s.avoid = newOutline(s.avoid)
		s.holds = s.holds || len(s.avoid) > maxAvoided
	}
}

// namesWhole reports whether text has dir as a word, perhaps with last slashes or a full stop, and not as a part of a longer path.
func namesWhole(text, dir []byte) bool {
	for start := range occurrences(text, dir) {
		rest := bytes.TrimPrefix(bytes.TrimLeft(text[start+len(dir):], "/"), []byte("."))
		if (start == 0 || !isPlain(text[start-1])) && (len(rest) == 0 || !isPlain(rest[0])) {
			return true
		}
	}
	return false
}

// note takes a word that begins with a slash, perhaps after an option such as -I.
func (s *Search) note(word string) {
	if strings.HasPrefix(word, "//") && !strings.HasPrefix(word, "///") { // a comment, or a host
		return
	}
	// Every C library names /dev/shm and /var/tmp, and does not care for what lies in them.
	sight := onTheWay
	if s.role == Source && !s.binary {
		sight = Node
	}
	word = path.Clean(word)
	if s.avoid = appendAvoided(s.avoid, word, sight); strings.HasSuffix(word, ".") { // it may end a sentence
		s.avoid = appendAvoided(s.avoid, path.Clean(strings.TrimRight(word, ".")), sight)
	}
}

func isPlain(b byte) bool {
	return isAlphanumeric(b) || b == '/' || b == '.' || b == '_' || b == '-' || b == '+'
}

// plainPart returns the start of a path that every tool spells alike.
func plainPart(path string) string {
	end := 0
	for end < len(path) && isPlain(path[end]) {
		end++
	}
	return path[:end]
}
