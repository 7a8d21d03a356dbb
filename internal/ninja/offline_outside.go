package ninja

// This file refuses a translation outside a step whose tools would search a directory that its steps lack.

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
)

// shellWord matches one word, in one of three groups.
const shellWord = `(?:'([^']*)'|"([^"]*)"|((?:\\.|[^\s,'";&|)\\])+))`

var (
	// searchFlag matches a flag that has a tool search a directory, and pass over it if it is absent.
	searchFlag = regexp.MustCompile(`(?:^|[\s,'"])(?:-[ILB],?|-i(?:system|quote|dirafter|sysroot)|--(?:sysroot|gcc-toolchain|include-directory(?:-after)?|library-path)=?|-rpath-link[=,]?)\s*` + shellWord)
	// searchVariable matches one that a command sets for itself.
	searchVariable = regexp.MustCompile(`(?:^|\s)(?:CPATH|LIBRARY_PATH|COMPILER_PATH|\w+_INCLUDE_PATH)=` + shellWord)
	responseFile   = regexp.MustCompile(`(?:^|[\s,])@` + shellWord)
	changeOfDir    = regexp.MustCompile(`^[\s(]*cd\s+` + shellWord)
	innerScript    = regexp.MustCompile(`(?:^|[\s/(])(?:ba|da)?sh\s+(?:-\w+\s+)*-\w*c\s+` + shellWord)
	endOfCall      = regexp.MustCompile(`&&|\|\||;`)
	computedWord   = regexp.MustCompile("\\s(\\$\\(|`)")
	// quoted matches, from the left, each part of a text in which the shell expands nothing, and each in double quotes.
	quoted  = regexp.MustCompile(`\\.|'[^']*'|"(?:\\.|[^"\\])*"`)
	escaped = regexp.MustCompile(`\\(.)`)
)

func wordOf(match []string) string {
	return match[1] + match[2] + escaped.ReplaceAllString(match[3], "$1")
}

// checkSearches returns an error if a command that starts in dir searches a directory that exists here and not in a step, or if that cannot be told.
func (x *translation) checkSearches(dir, text string) error {
	for _, call := range splitCalls(text) {
		if match := innerScript.FindStringSubmatch(call); match != nil {
			if err := x.checkSearches(dir, wordOf(match)); err != nil {
				return err
			}
		}
		call = strings.NewReplacer("${PWD}", dir, "$PWD", dir, "$(pwd)", dir, "`pwd`", dir).Replace(call)
		if match := changeOfDir.FindStringSubmatch(call); match != nil {
			dir = below(dir, wordOf(match))
		} else if computesFlags(call) {
			return errors.New("the shell computes a compiler's flags, which may name directories that steps lack; translate in a generator step")
		} else if err := x.checkFlags(dir, call, map[string]bool{}); err != nil {
			return fmt.Errorf("it searches %w", err)
		}
	}
	return nil
}

// splitCalls cuts a command where a call ends, which is never inside quotes.
func splitCalls(text string) (calls []string) {
	bare, start := quoted.ReplaceAllStringFunc(text, func(part string) string { return strings.Repeat("_", len(part)) }), 0
	for _, end := range endOfCall.FindAllStringIndex(bare, -1) {
		calls, start = append(calls, text[start:end[0]]), end[1]
	}
	return append(calls, text[start:])
}

// computesFlags reports whether a call gives a compiler whole words, or a directory to search, that the shell computes.
func computesFlags(call string) bool {
	isCompiler := func(word string) bool { // wherever it stands, since a launcher or env may come first
		return !strings.HasPrefix(word, "-") && !strings.Contains(word, "=") && command.IsDriver(strings.Trim(word, `('"`))
	}
	if !slices.ContainsFunc(strings.Fields(call), isCompiler) {
		return false
	}
	call = quoted.ReplaceAllStringFunc(call, func(part string) string {
		if part[0] == '"' && strings.ContainsAny(escaped.ReplaceAllString(part, ""), "$`") {
			return strings.Join(strings.Fields(part), "_")
		}
		return "_"
	})
	searches := slices.Concat(searchFlag.FindAllStringSubmatch(call, -1), searchVariable.FindAllStringSubmatch(call, -1))
	return computedWord.MatchString(call) || slices.ContainsFunc(searches, func(match []string) bool {
		return strings.ContainsAny(wordOf(match), "$`")
	})
}

// below keeps each .., since a link may come before it.
func below(dir, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return dir + "/" + name
}

// checkFlags takes a call or a response file, and the response files that it has read.
func (x *translation) checkFlags(dir, text string, read map[string]bool) error {
	var dirs []string
	for _, match := range searchFlag.FindAllStringSubmatch(text, -1) {
		dirs = append(dirs, wordOf(match))
		if quote := match[0][:1]; quote == `"` || quote == "'" { // as Meson quotes a whole word
			_, rest, _ := strings.Cut(text, match[0])
			tail, _, _ := strings.Cut(rest, quote)
			dirs = append(dirs, wordOf(match)+tail)
		}
	}
	for _, match := range searchVariable.FindAllStringSubmatch(text, -1) {
		dirs = append(dirs, filepath.SplitList(wordOf(match))...)
	}
	for _, match := range responseFile.FindAllStringSubmatch(text, -1) {
		if name := below(dir, wordOf(match)); !read[name] {
			read[name] = true
			flags, _ := os.ReadFile(name) // one that the build has yet to make cannot be judged
			if err := x.checkFlags(dir, string(flags), read); err != nil {
				return err
			}
		}
	}
	return x.checkDirectories(dir, dirs)
}

// checkSearchPaths does the same for the variables that steps get.
func (x *translation) checkSearchPaths() error {
	for _, name := range slices.Sorted(maps.Keys(x.env)) {
		if strings.HasSuffix(name, "PATH") && name != "LD_RUN_PATH" {
			if err := x.checkDirectories(x.runner.Dir, filepath.SplitList(x.env[name])); err != nil {
				return fmt.Errorf("$%s has tools search %w", name, err)
			}
		}
	}
	return nil
}

func (x *translation) checkDirectories(from string, dirs []string) error {
	for _, dir := range dirs {
		if dir = below(from, dir); x.searched[dir] {
			continue
		}
		x.searched[dir] = true
		if err := x.checkWay(dir); err != nil {
			return err
		}
	}
	return nil
}

// checkWay returns an error if an absolute path leads somewhere here, and nowhere in a step.
func (x *translation) checkWay(absolute string) error {
	found, err := filepath.EvalSymlinks(absolute)
	if err != nil || found == "/" {
		return nil //nolint:nilerr // ninja's tools pass over it too
	}
	const advice = "which is outside the project, so no step would find it; translate in a generator step that has it as an input"
	given := slices.Concat(x.layout.Mounts, image.SystemPaths())
	isGiven := func(name string) bool {
		return slices.ContainsFunc(given, func(dir string) bool { return step.Within(name, dir) })
	}
	if !isGiven(found) {
		return fmt.Errorf("%s, %s", found, advice)
	}
	for next := range filetree.Way(absolute) {
		if !isGiven(next) && next != "/" && !slices.ContainsFunc(given, func(dir string) bool { return step.Within(dir, next) }) {
			return fmt.Errorf("%s by way of %s, %s", found, next, advice)
		}
	}
	return nil
}

// searchedFile matches the names of headers and libraries.
var searchedFile = regexp.MustCompile(`\.(h|hh|hpp|hxx|inc|a|so)$`)

// checkLinks returns an error if a link in the project leads out of it to a header or a library, or to a directory of them.
func (x *translation) checkLinks() error {
	for _, mount := range x.layout.Mounts {
		err := filepath.WalkDir(mount, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Type()&fs.ModeSymlink == 0 {
				return nil //nolint:nilerr // sealing names what cannot be read
			}
			inside, _ := os.ReadDir(name) // nothing, unless it leads to a directory
			if !slices.ContainsFunc(append(inside, entry), func(file fs.DirEntry) bool { return searchedFile.MatchString(file.Name()) }) {
				return nil
			}
			if err := x.checkWay(name); err != nil {
				return fmt.Errorf("the link %s leads to %w", name, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
