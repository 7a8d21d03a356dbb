package suite

// This file guesses which earlier tests make a file that a test has missed. Many projects forget to declare those.

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// maxForerunners keeps a word that many tests share from holding up a plain failure.
const maxForerunners = 16

var pathWord = lazy.Regexp(`[^\s'"=<>|&;(),:]+`)

// absentFiles returns the paths for which a test's words may stand, and at which there is nothing.
func (t Test) absentFiles() (files []string) {
	for _, word := range pathWord().FindAllString(strings.Join(t.Command, " "), -1) {
		file := word
		if !filepath.IsAbs(file) {
			file = filepath.Join(t.Dir, file)
		}
		if _, err := os.Lstat(file); err != nil && word[0] != '-' && !slices.Contains(files, file) {
			files = append(files, filepath.Clean(file))
		}
	}
	return files
}

// Forerunners returns, in their tool's order, the earlier tests that name an absent file which a failed test names
// both in its command and in its report, and those that these follow in turn.
func Forerunners(tests []Test, failed, report string) (earlier []Test) {
	tests = slices.SortedStableFunc(slices.Values(tests), func(a, b Test) int { return a.place - b.place })
	at := slices.IndexFunc(tests, func(t Test) bool { return t.Name == failed })
	if at < 0 {
		return nil
	}
	_, printed, _ := strings.Cut(report, "<system-")
	wanted := slices.DeleteFunc(tests[at].absentFiles(), func(file string) bool {
		return !strings.Contains(printed, filepath.Base(file))
	})
	if len(wanted) == 0 {
		return nil
	}
	for _, test := range slices.Backward(tests[:at]) {
		files := test.absentFiles()
		if slices.ContainsFunc(files, func(file string) bool { return slices.Contains(wanted, file) }) {
			if earlier, wanted = slices.Insert(earlier, 0, test), append(wanted, files...); len(earlier) > maxForerunners {
				return nil
			}
		}
	}
	return earlier
}
