package tracer

// This file lets Quarry's helper inside a step learn of certain arguments of the programs that the step starts.

import (
	"bytes"
	"encoding/binary"
	"strings"

	"golang.org/x/sys/unix"
)

// Overhear has the tracer note each argument that holds one of some words, and each that names a response file, whose
// path it makes absolute. It reports false if no tracer has understood.
func Overhear(words []string) bool { return tell(overhearing, "/"+strings.Join(words, " ")) }

// Overheard returns those arguments, each once. It must follow an Overhear that was understood.
func Overheard() []string {
	text, _ := ask(overheard) // that tracer always answers
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == 0 })
}

// overhear reads the arguments of a held exec.
func (t *trace) overhear(c *call) {
	size := uint64(8)
	if t.now.architecture == narrowArchitecture {
		size = 4
	}
	var pointer [8]byte
	for at := t.argument(c.path + 1); t.read(at, pointer[:size]) && pointer != [8]byte{}; at += size {
		argument := t.readText(binary.LittleEndian.Uint64(pointer[:]))
		name, isWanted := bytes.CutPrefix(argument, []byte("@"))
		if isWanted {
			absolute, _ := t.appendAbsolute(nil, unix.AT_FDCWD, name) // a directory with no name has no file
			argument = append([]byte("@"), absolute...)
		}
		for _, word := range t.words {
			isWanted = isWanted || strings.Contains(string(argument), word)
		}
		if isWanted && !t.heard[string(argument)] && len(t.heardText) < MaxBytes {
			t.heard[string(argument)], t.heardText = true, append(append(t.heardText, argument...), 0)
		}
	}
}
