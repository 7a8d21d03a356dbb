package offline

// This file keeps the real times of files once an edge has written them down for later, as tar, ninja and stat do.
// Such an edge does not repeat in any case, so its notes may hold the clock. Real times are what ninja's edges find, so
// a time that is seen here by mistake changes no file: the step can only fail as nondeterministic.

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/quarrylabs/quarry/internal/step"
)

// hasNotedTime reports whether one of the changes has noted a time after a moment.
func hasNotedTime(changes []Change, moment time.Time, command []string) bool {
	return slices.ContainsFunc(changes, func(change Change) bool {
		return !change.Removed && change.Mode.IsRegular() && notesTimes(string(change.Path), moment)
	}) || printsTimes(changes, moment, command)
}

// sharesTicks reports whether two of the changed files would get one tick, and so lose their order.
func sharesTicks(changes []Change) bool {
	count := 0
	for _, change := range changes {
		if !change.Removed && !change.Mode.IsDir() && change.Time == nil && change.Tick == 0 {
			count++
		}
	}
	return count > 1
}

// keepClock gives the changes their real times.
func keepClock(changes []Change) {
	for i := range changes {
		if info := lookAt(string(changes[i].Path)); info != nil && changes[i].Time == nil {
			changes[i].Clock = info.ModTime().UnixNano()
		}
	}
}

// notesTimes reports whether a file is a log of ninja's with an entry, or an archive with a member from between
// a moment and now.
func notesTimes(path string, moment time.Time) bool {
	if filepath.Base(path) == ".ninja_log" {
		log, _ := os.ReadFile(path) // what cannot be read here tells no later edge anything
		return bytes.ContainsRune(log, '\t')
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for archive := tar.NewReader(file); ; {
		member, err := archive.Next()
		if err != nil {
			return false
		} else if member.ModTime.After(moment) && member.ModTime.Before(time.Now()) {
			return true
		}
	}
}

// printsTimes reports whether a changed text has a second from between a moment and now, as a number or as an ISO date.
// One that the step was given, such as the time of a submission, does not count: that edge may repeat.
func printsTimes(changes []Change, moment time.Time, command []string) bool {
	const stem = 7 // of each spelling; it changes every 1,000 seconds at most
	spellings, stems := map[string]bool{}, map[string]int{}
	for second := moment.Unix() + 1; second <= time.Now().Unix(); second++ {
		at := time.Unix(second, 0)
		for _, text := range []string{strconv.FormatInt(second, 10), at.Format(time.DateTime),
			at.Format("2006-01-02T15:04:05")} {
			spellings[text], stems[text[:stem]] = true, len(text)
		}
	}
	changed, printed := map[Path]bool{}, map[string]bool{}
	for _, change := range changes {
		if changed[change.Path] = change.Time == nil; change.Removed || !change.Mode.IsRegular() || change.Time != nil {
			continue
		}
		_ = scanText(string(change.Path), func(text []byte) { // what cannot be read here tells no later edge anything
			for start, length := range stems {
				for at := 0; ; at++ {
					skip := bytes.Index(text[at:], []byte(start))
					if at += skip; skip < 0 || at+length > len(text) {
						break
					}
					word := string(text[at : at+length])
					if spellings[word] && (at == 0 || !unicode.IsDigit(rune(text[at-1]))) {
						printed[word] = true
					}
				}
			}
		})
	}
	return !areGiven(slices.Collect(maps.Keys(printed)), command, changed)
}

// areGiven reports whether each word is in a command, a variable, or an unchanged text that the step has opened.
// To read any other would make the step depend on it.
func areGiven(words, command []string, changed map[Path]bool) bool {
	strike := func(text []byte) {
		words = slices.DeleteFunc(words, func(word string) bool { return bytes.Contains(text, []byte(word)) })
	}
	strike([]byte(strings.Join(slices.Concat(command, os.Environ()), "\n")))
	if len(words) == 0 {
		return true
	}
	var l looks
	l.update()
	tree, _ := takeSurvey([]string{step.DefaultDir}, func(Path) bool { return false }) // what cannot be read gives nothing
	for path, seen := range tree {
		if len(words) > 0 && seen.kind.IsRegular() && !changed[path] && (l.unknown || l.opened[path]) {
			_ = scanText(string(path), strike)
		}
	}
	return len(words) == 0
}

// scanText visits a file in pieces that overlap, unless it begins as no text does.
func scanText(name string, visit func([]byte)) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	const start, window, overlap = 4 << 10, 64 << 10, 512 // the last is longer than any date
	reader := bufio.NewReaderSize(file, window)
	if text, _ := reader.Peek(start); bytes.IndexByte(text, 0) >= 0 { // the loop meets any error again
		return nil
	}
	for {
		text, err := reader.Peek(window)
		if visit(text); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = reader.Discard(window - overlap) // it has these bytes
	}
}
