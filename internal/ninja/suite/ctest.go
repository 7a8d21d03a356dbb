package suite

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

var ctestCommand = regexp.MustCompile(`(?m)^CMAKE_CTEST_COMMAND:INTERNAL=(.+)$`)

// OfCMake lists the tests of the working directory. That must be built, since a project may ask its programs for them.
func OfCMake() ([]Test, error) {
	cache, err := os.ReadFile("CMakeCache.txt")
	found := ctestCommand.FindSubmatch(cache)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if found == nil {
		return nil, errors.New("neither CMake nor Meson has configured this directory, so it has no tests")
	}
	ctest := string(found[1])
	var listing struct {
		Tests []struct {
			Name       string
			Properties []struct {
				Name  string
				Value any
			}
		}
	}
	text, err := output(ctest, "--show-only=json-v1")
	if err == nil {
		err = errors.Join(json.Unmarshal(text, &listing), os.RemoveAll("Testing/Temporary")) // its logs hold the clock
	}
	if err != nil {
		return nil, fmt.Errorf("list CTest's tests: %w", err)
	}
	needs := map[string][]string{} // of the tests that are enabled
	for _, test := range listing.Tests {
		own, disabled := needs[test.Name], false
		for _, property := range test.Properties {
			disabled = disabled || property.Name == "DISABLED" && property.Value == true
			if names, _ := property.Value.([]any); property.Name == "DEPENDS" {
				for _, name := range names {
					own = append(own, fmt.Sprint(name))
				}
			}
		}
		if !disabled {
			needs[test.Name] = own
		}
	}
	var tests []Test
	for _, name := range slices.Sorted(maps.Keys(needs)) {
		tests = append(tests, Test{Name: name, CTest: []string{ctest, "-R", selecting(name, needs)}})
	}
	return tests, nil
}

// selecting returns a pattern for a test and for all that must run before it. CTest adds fixtures itself.
func selecting(name string, needs map[string][]string) string {
	chosen := map[string]bool{}
	for open := []string{name}; len(open) > 0; open = open[1:] {
		if quoted := regexp.QuoteMeta(open[0]); !chosen[quoted] {
			chosen[quoted], open = true, append(open, needs[open[0]]...)
		}
	}
	return "^(" + strings.Join(slices.Sorted(maps.Keys(chosen)), "|") + ")$"
}
