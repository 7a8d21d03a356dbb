package ninja

// This file refuses a translation outside a step whose tools would search a directory that its steps lack.

import (
	"fmt"
	"maps"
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
		found, err := filepath.EvalSymlinks(x.runner.Path(dir))
		if err == nil && found != "/" && !x.holds(found) && !slices.ContainsFunc(image.SystemPaths(), func(system string) bool { return step.Within(found, system) }) {
			return fmt.Errorf("%s, which is outside the project, so no step would find it; translate in a generator step that has it as an input", found)
		}
	}
	return nil
}
