package offline

// This file gives compiles the times that they can notice. Setting a time copies the file, so all others keep the
// one that they are staged with.

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// printedTime matches what __TIMESTAMP__ becomes.
var printedTime = regexp.MustCompile(`"\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}`)

// noteTimes records among the parts the time of each changed file that a compile could notice.
func noteTimes(parts string, changes []Change) error {
	for _, change := range changes {
		if change.Removed || !change.Mode.IsRegular() {
			continue
		}
		at, dated := stagedTime+tick, change.Time != nil
		if dated {
			at = *change.Time
		}
		isTwin, err := mayBeTwin(change.Path)
		if err != nil {
			return err
		}
		data, _ := json.Marshal(Change{Path: change.Path, Time: &at}) // it has no field that can fail
		for dir, belongs := range map[string]bool{TwinsDir: isTwin, DatesDir: dated && at != stagedTime} {
			if note := filepath.Join(parts, dir, Key(string(change.Path))); belongs || lookAt(note) != nil {
				if err := errors.Join(os.MkdirAll(filepath.Dir(note), 0o755), os.WriteFile(note, data, 0o644)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// replayDates gives the files the times that are noted for compiles.
func (r Run) replayDates(arguments []string) error {
	dirs := []string{TwinsDir}
	if r.Compiles && lookAt(filepath.Join(PartsDir, DatesDir)) != nil && mayPrintTime(arguments) {
		dirs = append(dirs, DatesDir)
	}
	dated := history{}
	for _, dir := range dirs {
		notes, err := os.ReadDir(filepath.Join(PartsDir, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, note := range notes {
			var change Change
			if err := readJSON(filepath.Join(PartsDir, dir, note.Name()), &change); err != nil {
				return err
			}
			change.plain = true
			dated[change.Path] = change
		}
	}
	return dated.replay(&clock{})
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
	text, err := readSource(path)
	return bytes.Contains(text, []byte("ragma")) && bytes.Contains(text, []byte("once")), ignoreClosed(err)
}

// readSource returns nothing for a file that begins as no text does.
func readSource(path Path) ([]byte, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if start, _ := reader.Peek(reader.Size()); bytes.IndexByte(start, 0) >= 0 { // ReadAll meets any error again
		return nil, nil
	}
	return io.ReadAll(reader)
}

// ignoreClosed drops the error of a file that no compiler could read either.
func ignoreClosed(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
