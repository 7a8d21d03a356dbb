package tracer

// This file lets Quarry's helper inside a step learn of certain arguments of the programs that the step starts.

import (
	"bytes"
	"encoding/binary"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Overhear has the tracer note each argument that holds one of some words, and each that names a response file, whose
// path it makes absolute. It reports false if no tracer has understood.
func Overhear(words []string) bool { return tell(overhearing, "/"+strings.Join(words, " ")) }

// Overheard returns those arguments, but for those of programs whose last names are ignored. It must follow an
// Overhear that was understood.
func Overheard(ignored []string) (arguments []string) {
	text, _ := ask(overheard) // that tracer always answers
	for entry := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == 0 }) {
		if program, argument, _ := strings.Cut(entry, "/"); !slices.Contains(ignored, program) {
			arguments = append(arguments, argument)
		}
	}
	return arguments
}

// overhear reads the arguments of a held exec. An entry is the program's last name, a slash and an argument.
func (t *trace) overhear(c *call) {
	size := uint64(8)
	if t.now.architecture == narrowArchitecture {
		size = 4
	}
	var pointer [8]byte
	var program string
	for at := t.argument(c.path + 1); t.read(at, pointer[:size]) && pointer != [8]byte{}; at += size {
		argument := t.readText(binary.LittleEndian.Uint64(pointer[:]))
		if program == "" {
			program = path.Base("./" + string(argument))
		}
		name, isWanted := bytes.CutPrefix(argument, []byte("@"))
		if isWanted {
			absolute, _ := t.appendAbsolute(nil, unix.AT_FDCWD, name) // a directory with no name has no file
			argument = append([]byte("@"), absolute...)
		}
		for _, word := range t.words {
			isWanted = isWanted || strings.Contains(string(argument), word)
		}
		if !isWanted || len(t.heardText) >= MaxBytes {
			continue
		}
		if entry := program + "/" + string(argument); !t.heard[entry] {
			t.heard[entry], t.heardText = true, append(append(t.heardText, entry...), 0)
		}
	}
}
