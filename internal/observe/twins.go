package observe

// GCC takes two headers for one if their bytes and times are equal, and either has "#pragma once" or is the subject of
// an #import. All files of a step have one time, so a compile may leave out a copy that it would read on a disk.
//
// Up to the first such header, it opens what it would there. It has then read both twins and the directive, which no
// macro can make. So a search of the files that it has read misses no case.

import (
	"bytes"
	"io"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/memo"
)

// A File is one that a run has read.
type File struct {
	content.Ref
	Read func(into io.Writer) error
}

// Directives are those that a file may have.
type Directives struct{ once, imports bool }

// NewDirectives returns a memory of them for MayConfuse.
func NewDirectives() *memo.Table[Directives] {
	const memoryBytes, slotBytes = 4 << 20, 64
	return memo.New(memoryBytes, func(Directives) int64 { return slotBytes })
}

// MayConfuse reports whether GCC may have taken one of the inputs that it read for another file.
func MayConfuse(inputs, system []File, known *memo.Table[Directives]) (bool, error) {
	files, paths, hasTwins := slices.Concat(inputs, system), make(map[content.Digest]int, len(inputs)), false
	for i, file := range files {
		if before := paths[file.Digest]; before > 0 || i < len(inputs) {
			paths[file.Digest], hasTwins = before+1, hasTwins || before > 0
		}
	}
	if !hasTwins {
		return false, nil
	}
	for _, file := range files {
		found, searched := known.Get(file.Digest)
		if !searched {
			var err error
			if found, err = file.directives(); err != nil {
				return false, err
			}
			known.Add(file.Digest, found)
		}
		if found.imports || found.once && paths[file.Digest] > 1 {
			return true, nil
		}
	}
	return false, nil
}

// mostSearched is the size past which a file is taken to have both directives.
const mostSearched = 64 << 20

var (
	splice          = lazy.Regexp(`(\\|\?\?/)[ \t\f\v\x00]*(\r\n?|\n)`)
	importDirective = lazy.Regexp(`(#|%:|\?\?=)([ \t\f\v\x00]|/\*([^*]|\*+[^*/])*\*+/)*import\b`)
)

func (f File) directives() (Directives, error) {
	if f.Size > mostSearched {
		return Directives{once: true, imports: true}, nil
	}
	var whole bytes.Buffer
	if err := f.Read(&whole); err != nil || bytes.HasPrefix(whole.Bytes(), []byte("\x7fELF")) { // as the compiler itself
		return Directives{}, err
	}
	text := splice().ReplaceAll(whole.Bytes(), nil)
	has := func(word string) bool { return bytes.Contains(text, []byte(word)) }
	return Directives{once: has("ragma") && has("once"), imports: has("import") && importDirective().Match(text)}, nil
}
