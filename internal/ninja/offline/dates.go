package offline

// This file gives compiles the times that they can notice. Setting a time copies the file, so all others keep the
// one that they are staged with.

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// printedTime matches what __TIMESTAMP__ becomes.
var printedTime = regexp.MustCompile(`"\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}`)

// twinTime is that of a built header with no chosen date.
const twinTime = stagedTime + tick

type dateNote struct {
	Path   Path
	Time   int64
	IsTwin bool `json:",omitempty"`
}

// noteTimes records among the parts the time of each changed file that a compile could notice.
// A layer cannot remove a note, so it replaces one that no longer holds.
func noteTimes(parts string, changes []Change) error {
	for _, change := range changes {
		note, isFile := dateNote{Path: change.Path, Time: twinTime}, !change.Removed && change.Mode.IsRegular()
		var err error
		if isFile {
			if note.IsTwin, err = mayBeTwin(change.Path); err != nil {
				return err
			}
		}
		target := "absent"
		if change.Time != nil {
			note.Time = *change.Time
		} else if note.IsTwin {
			target = string(change.Path)
		}
		key := Key(string(change.Path))
		if link := filepath.Join(parts, TwinsDir, key); target != "absent" || lookAt(link) != nil {
			err = errors.Join(os.MkdirAll(filepath.Dir(link), 0o755), os.RemoveAll(link), os.Symlink(target, link))
		}
		isDated := isFile && change.Time != nil && note.Time != stagedTime
		if file := filepath.Join(parts, DatesDir, key); isDated || lookAt(file) != nil {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(file), 0o755), writeJSON(file, note))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayDates gives the files the times that are noted for compiles.
func (r Run) replayDates(arguments []string) error {
	dated := history{}
	date := func(path Path, time int64) { dated[path] = Change{Path: path, Time: &time, plain: true} }
	err := eachEntry(filepath.Join(PartsDir, TwinsDir), func(link string) error {
		target, err := os.Readlink(link)
		if filepath.IsAbs(target) {
			date(Path(target), twinTime)
		}
		return err
	})
	prints := sync.OnceValue(func() bool { return r.Compiles && mayPrintTime(arguments) })
	err = errors.Join(err, eachEntry(filepath.Join(PartsDir, DatesDir), func(file string) error {
		var note dateNote
		err := readJSON(file, &note)
		if note.IsTwin || prints() {
			date(note.Path, note.Time)
		}
		return err
	}))
	return errors.Join(err, dated.replay(&clock{}))
}

// mayPrintTime asks the preprocessor of a compile. The shell's arguments have the command as the script, or as $0.
func mayPrintTime(arguments []string) bool {
	calls := command.Parse(arguments[min(3, len(arguments)-1)])
	if len(calls) != 1 || slices.ContainsFunc(calls[0].Words, func(word string) bool { return strings.HasPrefix(word, "@") }) {
		return true
	}
	text, err := exec.Command("/bin/sh", "-c", (&command.Compiler{Words: calls[0].Words}).Preprocessing()).Output()
	return err != nil || printedTime.Match(text)
}

// mayBeTwin reports whether a file may be a header with #pragma once, or its _Pragma. GCC takes two such for one if
// their bytes and times are equal. Looking for its like would make the step depend on every source.
func mayBeTwin(path Path) (bool, error) {
	var pragma, once bool
	err := scanText(string(path), func(text []byte) {
		pragma, once = pragma || bytes.Contains(text, []byte("ragma")), once || bytes.Contains(text, []byte("once"))
	})
	if errors.Is(err, fs.ErrPermission) { // no compiler could read it either
		err = nil
	}
	return pragma && once, err
}
