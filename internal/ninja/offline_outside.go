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

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/step"
)

// searchFlag matches a flag that has a tool search a directory, and pass over it if it is absent.
var searchFlag = regexp.MustCompile(`(?:^|[\s,'"])(?:-[ILB],?|-i(?:system|quote|dirafter|sysroot)|--sysroot=?|--gcc-toolchain=|--include-directory=|--library-path=|-rpath-link[=,]?)` +
	`(?:'([^']*)'|"([^"]*)"|\s+'([^']*)'|\s+"([^"]*)"|\s*([^\s,'";&|)]+))`)

// checkSearches returns an error if a command searches a directory that exists here and not in a step.
func (x *translation) checkSearches(text string) error {
	for _, match := range searchFlag.FindAllStringSubmatch(text, -1) {
		dirs := []string{strings.Join(match[1:], "")}
		if quote := match[0][:1]; quote == `"` || quote == "'" { // as Meson quotes a whole word
			_, rest, _ := strings.Cut(text, match[0])
			tail, _, _ := strings.Cut(rest, quote)
			dirs = append(dirs, dirs[0]+tail)
		}
		if err := x.checkDirectories(dirs); err != nil {
			return fmt.Errorf("it searches %w", err)
		}
	}
	return nil
}

// checkSearchPaths does the same for the variables that steps get.
func (x *translation) checkSearchPaths() error {
	for _, name := range slices.Sorted(maps.Keys(x.env)) {
		if strings.HasSuffix(name, "PATH") && name != "LD_RUN_PATH" {
			if err := x.checkDirectories(filepath.SplitList(x.env[name])); err != nil {
				return fmt.Errorf("$%s has tools search %w", name, err)
			}
		}
	}
	return nil
}

func (x *translation) checkDirectories(dirs []string) error {
	for _, dir := range dirs {
		if x.searched[dir] {
			continue
		}
		x.searched[dir] = true
		if err := x.checkWay(x.runner.Path(dir)); err != nil {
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
	for at, rest := "/", strings.Split(absolute, "/"); len(rest) > 0; {
		next := filepath.Join(at, rest[0])
		if !isGiven(next) && next != "/" && !slices.ContainsFunc(given, func(dir string) bool { return step.Within(dir, next) }) {
			return fmt.Errorf("%s by way of %s, %s", found, next, advice)
		}
		if target, err := os.Readlink(next); err != nil {
			at, rest = next, rest[1:]
		} else if rest = append(strings.Split(target, "/"), rest[1:]...); filepath.IsAbs(target) {
			at = "/"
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
