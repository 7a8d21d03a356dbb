package offline

// This file gives compiles the times that they can notice. Setting a time copies the file, so all others keep the
// one that they are staged with.

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// printedTime matches what __TIMESTAMP__ becomes.
var printedTime = lazy.Regexp(`"\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}`)

type dateNote struct {
	Path Path
	Time int64
}

// noteTimes records among the parts the time of each changed file that a compile could notice.
// A layer cannot remove a note, so it replaces one that no longer holds.
func noteTimes(parts string, changes []Change) (err error) {
	for _, change := range changes {
		note := dateNote{change.Path, *cmp.Or(change.Time, new(stagedTime))}
		isDated := !change.Removed && change.Mode.IsRegular() && note.Time != stagedTime
		if file := filepath.Join(parts, DatesDir, Key(string(change.Path))); isDated || lookAt(file) != nil {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(file), 0o755), writeJSON(file, note))
		}
	}
	return err
}

// replayDates gives the files the times that are noted for compiles.
func (r Run) replayDates(arguments []string) error {
	dated, dir := history{}, filepath.Join(PartsDir, DatesDir)
	if !r.Compiles || lookAt(dir) == nil || !mayPrintTime(arguments) {
		return nil
	}
	err := eachEntry(dir, func(file string) error {
		var note dateNote
		err := readJSON(file, &note)
		dated.date(note.Path, note.Time)
		return err
	})
	return errors.Join(err, dated.replay(&clock{}))
}

// date has replay set a file's time, and nothing else.
func (h history) date(path Path, time int64) { h[path] = Change{Path: path, Time: &time, plain: true} }

// mayPrintTime asks the preprocessor of a compile. A shell's arguments have the command as the script, or as $0.
func mayPrintTime(words []string) bool {
	if words[0] == "/bin/sh" {
		calls := command.Parse(words[min(3, len(words)-1)])
		if len(calls) != 1 {
			return true
		}
		words = calls[0].Words
	}
	if slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, "@") }) {
		return true
	}
	text, err := exec.Command("/bin/sh", "-c", (&command.Compiler{Words: words}).Preprocessing()).Output()
	return err != nil || printedTime().Match(text)
}
