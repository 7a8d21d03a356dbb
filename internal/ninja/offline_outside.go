package ninja

// This file refuses a translation outside a step whose tools would search a directory that its steps lack.

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/filetree"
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
	escaped        = regexp.MustCompile(`\\(.)`)
)

func wordOf(match []string) string {
	return match[1] + match[2] + escaped.ReplaceAllString(match[3], "$1")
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
