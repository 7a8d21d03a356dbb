package tracer

// This file lets Quarry's helper inside a step learn of certain arguments of the programs that the step starts.

import (
	"encoding/binary"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Overhear has the tracer note each argument that holds one of some words, and each that names a response file, whose
// path it makes absolute. The words that such a file has at that moment count as arguments too. It reports false if no
// tracer has understood.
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
		t.hear(program, string(argument), new(int))
	}
}

// The bounds on what one argument makes the tracer read.
const (
	mostResponseFiles = 64
	mostResponseBytes = 4 << 20 // of each
)

// hear takes one argument. files counts the response files that it has led to.
func (t *trace) hear(program, argument string, files *int) {
	name, isWanted := strings.CutPrefix(argument, "@")
	if isWanted {
		absolute, _ := t.appendAbsolute(nil, unix.AT_FDCWD, []byte(name)) // a directory with no name has no file
		if argument, *files = "@"+string(absolute), *files+1; *files <= mostResponseFiles {
			for word := range strings.FieldsSeq(t.readResponse(string(absolute))) {
				t.hear(program, strings.Trim(word, `'"`), files)
			}
		}
	}
	for _, word := range t.words {
		isWanted = isWanted || strings.Contains(argument, word)
	}
	if !isWanted || len(t.heardText) >= MaxBytes {
		return
	}
	if entry := program + "/" + argument; !t.heard[entry] {
		t.heard[entry], t.heardText = true, append(append(t.heardText, entry...), 0)
	}
}

// readResponse opens only a regular file, since the writer of a pipe would notice.
func (t *trace) readResponse(name string) string {
	place, _ := t.openAsCaller(name, unix.O_PATH) // the program reports any error
	if place == nil {
		return ""
	}
	defer place.Close()
	if info, err := place.Stat(); err != nil || !info.Mode().IsRegular() {
		return ""
	}
	file, _ := t.openAsCaller(name, unix.O_RDONLY|unix.O_NONBLOCK)
	if file == nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, mostResponseBytes))
	return strings.ReplaceAll(string(text), "\x00", " ") // a zero would end an entry
}
