package answers

// This file lays out how each tracked file stood when the build was submitted. A step reads that only for a file that
// the build has written or removed. The files are spread over several answers, so that an edit changes only one.

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// SourceParts is the number of those answers.
const SourceParts = 32

// Sources returns one of them. It has a line for each of its Sources.
func Sources(part int) File { return File("sources-" + strconv.Itoa(part)) }

// PlaceOfSource takes a path as Tracked has it. It returns its part, and the word with which its line begins.
func PlaceOfSource(name string) (part int, key string) {
	sum := sha256.Sum256([]byte(name))
	return int(sum[0]) % SourceParts, hex.EncodeToString(sum[1:11])
}

// A Source is a tracked file.
type Source struct {
	Flag, Mode, Object string // as git ls-files --stage -v prints them
	State              string // what was submitted: from StateOf, or Absent
}

// Absent is the State of a file that is not there.
const Absent = "-"

// StateOf returns a word that differs for files of another kind, executable bit or content.
func StateOf(node content.Node) string {
	kind := "f"
	if node.Kind == content.KindLink {
		kind = "l"
	} else if node.Executable {
		kind = "x"
	}
	return kind + hex.EncodeToString(node.Digest[:12])
}

// Append adds the source's line to a part.
func (s Source) Append(part []byte, key string) []byte {
	for _, word := range []string{key, " ", s.Flag, " ", s.Mode, " ", s.Object, " ", s.State, "\n"} {
		part = append(part, word...)
	}
	return part
}

// FindSource looks in a part.
func FindSource(part, key string) (_ Source, found bool) {
	_, rest, _ := strings.Cut("\n"+part, "\n"+key+" ")
	line, _, _ := strings.Cut(rest, "\n")
	if words := strings.Fields(line); len(words) == 4 {
		return Source{words[0], words[1], words[2], words[3]}, true
	}
	return Source{}, false
}
