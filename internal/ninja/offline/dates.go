package offline

// This file gives compiles the times that they can notice. A step depends on each file whose time it sets, so all others keep the one that they are staged with.

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// timeMacro is the time of a source, to a compiler.
const timeMacro = "__TIMESTAMP__"

// printedTime matches what timeMacro becomes.
var printedTime = regexp.MustCompile(`"\w{3} \w{3} [ \d]\d \d\d:\d\d:\d\d \d{4}`)

// fewDates is how many chosen times of one edge compiles get unasked, if no text has timeMacro. That may be pasted together,
// or come out of an archive. An unpacked archive has more times, and each compile would copy all those files.
const fewDates = 100

func isDated(change Change) bool {
	return change.Mode.IsRegular() && change.Time != nil && *change.Time != stagedTime
}

// noteDates records among the parts the time of each changed file that a compile could notice.
func (p *Plan) noteDates(parts string, changes []Change, now survey) error {
	dated := slices.DeleteFunc(slices.Clone(changes), func(change Change) bool { return !isDated(change) })
	var twins twinFinder
	for _, change := range changes {
		if change.Removed || !change.Mode.IsRegular() {
			continue
		}
		key := Key(string(change.Path))
		note, rare := filepath.Join(parts, DatesDir, key), filepath.Join(parts, ManyDatesDir, key)
		matters := isDated(change) && (p.UsesTimeMacro || len(dated) <= fewDates) || lookAt(note) != nil
		if !matters {
			var err error
			if matters, err = twins.has(change.Path, now); err != nil {
				return err
			}
		}
		if !matters {
			if note = rare; !isDated(change) && lookAt(note) == nil {
				continue
			}
		}
		if change.Time == nil {
			change.Time = new(stagedTime + tick)
		}
		data, _ := json.Marshal(Change{Path: change.Path, Time: change.Time}) // it has no field that can fail
		if err := errors.Join(os.MkdirAll(filepath.Dir(note), 0o755), os.WriteFile(note, data, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// replayDates gives the files the times that are noted for compiles.
func (r Run) replayDates(arguments []string) error {
	dirs := []string{DatesDir}
	if r.Compiles && lookAt(filepath.Join(PartsDir, ManyDatesDir)) != nil && mayPrintTime(arguments) {
		dirs = []string{ManyDatesDir, DatesDir} // a note in both is newer in the second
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

// A twinFinder finds headers with #pragma once, or its _Pragma, that equal another. GCC takes two such for one if their times are equal too.
type twinFinder struct {
	byName map[string][]Path
	bySize map[int64][]Path // only those that have been asked about
}

func (f *twinFinder) has(path Path, now survey) (bool, error) {
	if missing, err := lacks(string(path), []string{"ragma", "once"}); err != nil || len(missing) > 0 {
		return false, ignoreClosed(err)
	}
	if f.byName == nil {
		f.byName, f.bySize = map[string][]Path{}, map[int64][]Path{}
		for other, seen := range now {
			if name := filepath.Base(string(other)); seen.kind.IsRegular() && seen.info == nil {
				f.byName[name] = append(f.byName[name], other)
			} else if seen.kind.IsRegular() {
				f.bySize[seen.info.Size()] = append(f.bySize[seen.info.Size()], other)
			}
		}
	}
	text, err := os.ReadFile(string(path))
	found := false
	for _, others := range [][]Path{f.bySize[int64(len(text))], f.byName[filepath.Base(string(path))]} {
		for _, other := range others {
			if other != path && !found && err == nil {
				var twin []byte
				twin, err = os.ReadFile(string(other))
				found, err = bytes.Equal(twin, text), ignoreClosed(err)
			}
		}
	}
	return found, err
}

// ignoreClosed drops the error of a file that no compiler could read either.
func ignoreClosed(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
