package suite

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

var (
	ctestCommand = lazy.Regexp(`(?m)^CMAKE_CTEST_COMMAND:INTERNAL=(.+)$`)
	lastHook     = lazy.Regexp(`POST_TEST|(?i:include)\s*\(`)
	multiConfig  = lazy.Regexp(`(?m)^CMAKE_GENERATOR:INTERNAL=Ninja Multi-Config$`)
)

// maxPattern is short enough for CTest, which compiles a pattern into at most 64 kB, with up to eight bytes for each.
const maxPattern = 8000

// OfCMake lists the tests of the working directory. That must be built, since a project may ask its programs for them.
// calls has the arguments of each call of ctest that the manifest's target "test" makes.
func OfCMake(calls [][]string) (tests []Test, _ error) {
	cache, err := os.ReadFile("CMakeCache.txt")
	found := ctestCommand().FindSubmatch(cache)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if found == nil {
		return nil, errors.New("neither CMake nor Meson has configured this directory, so it has no tests")
	}
	ctest := string(found[1])
	if len(calls) == 0 {
		if _, err := os.Stat(testsFile); err == nil && multiConfig().Match(cache) {
			return nil, errors.New(`the manifest's target "test" does not say which of its configurations to test`)
		}
		return ofCTest([]string{ctest})
	}
	for i, arguments := range calls {
		label := strconv.Itoa(i + 1)
		if at := len(arguments) - 2; at >= 0 && arguments[at] == "-C" && multiConfig().Match(cache) {
			label = arguments[at+1]
		}
		own, err := ofCTest(append([]string{ctest}, arguments...))
		if err != nil {
			return nil, err
		}
		for _, test := range own {
			if len(calls) > 1 {
				test.Name += ":" + label
			}
			tests = append(tests, test)
		}
	}
	return tests, nil
}

type ctestListing struct {
	Kind  string
	Tests []struct {
		Name       string
		Command    []string
		Properties []struct {
			Name  string
			Value any
		}
	}
}

// findListing passes over what the project's scripts have printed around it.
func findListing(text []byte) (ctestListing, error) {
	for at, character := range text {
		if character != '{' {
			continue
		}
		var listing ctestListing
		if json.NewDecoder(bytes.NewReader(text[at:])).Decode(&listing) == nil && listing.Kind == "ctestInfo" {
			return listing, nil
		}
	}
	return ctestListing{}, fmt.Errorf("it printed no list, but %.1000q", text)
}

// CTest reads the first of these that exists.
var hookFiles = []string{"CTestCustom.cmake", "CTestCustom.ctest"}

// hasLastHook reports whether CTest may run a command after the tests.
func hasLastHook() bool {
	return slices.ContainsFunc(hookFiles, func(name string) bool {
		text, _ := os.ReadFile(name) // listWithoutHooks has reported any error
		return lastHook().Match(text)
	})
}

// listWithoutHooks keeps CTest from running those for a mere list, since each test would find what they have done.
func listWithoutHooks(call []string) ([]byte, error) {
	const noHooks = "\nunset(CTEST_CUSTOM_PRE_TEST)\nunset(CTEST_CUSTOM_POST_TEST)\n"
	call = slices.Concat(call, []string{"--show-only=json-v1"})
	for _, name := range hookFiles {
		own, err := os.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		aside := name + ".quarry"
		if err := errors.Join(err, os.Rename(name, aside), os.WriteFile(name, append(own, noHooks...), 0o644)); err != nil {
			return nil, err
		}
		text, err := output(call...)
		return text, errors.Join(err, os.Rename(aside, name))
	}
	return output(call...)
}

const logsDir = "Testing/Temporary"

var logName = lazy.Regexp(`^Testing(/Temporary(/(LastTest\w*(-\d+)?\.log|CTest\w+\.txt)(\.tmp\w*)?)?)?$`)

// IsLog reports whether a path from the build directory is one of CTest's logs, or a directory that it makes for them.
// Projects keep files of their own there too.
func IsLog(path string) bool { return logName().MatchString(path) }

// list leaves no log, since that holds the clock.
func list(call []string) (listing ctestListing, _ error) {
	text, err := listWithoutHooks(call)
	if err == nil {
		listing, err = findListing(text)
	}
	files, _ := filepath.Glob(logsDir + "/*") // the pattern is valid
	for _, file := range files {
		if IsLog(file) {
			err = errors.Join(err, os.Remove(file))
		}
	}
	if err != nil {
		return listing, fmt.Errorf("list CTest's tests: %w", err)
	}
	return listing, nil
}

// selectors are the options that choose tests, each with the number of its values.
var selectors = map[string]int{
	"-R": 1, "--tests-regex": 1, "-E": 1, "--exclude-regex": 1, "-L": 1, "--label-regex": 1,
	"-LE": 1, "--label-exclude": 1, "-I": 1, "--tests-information": 1, "--tests-from-file": 1,
	"--exclude-from-file": 1, "-U": 0, "--union": 0, "--rerun-failed": 0,
}

func withoutSelectors(call []string) (rest []string) {
	for i := 0; i < len(call); i++ {
		if values, selects := selectors[call[i]]; selects {
			i += values
		} else {
			rest = append(rest, call[i])
		}
	}
	return rest
}

func ofCTest(whole []string) ([]Test, error) {
	call := withoutSelectors(whole)
	listing, err := list(whole)
	all := listing
	if err == nil && len(call) < len(whole) {
		all, err = list(call)
	}
	if err != nil {
		return nil, err
	} else if len(listing.Tests) == 0 && slices.Contains(whole, "--no-tests=error") {
		return nil, fmt.Errorf("%q finds no tests", strings.Join(whole, " "))
	}
	enabled, needs := map[string]Test{}, map[string][]string{}
	paths, fixtures, servers := map[string][]string{}, map[string][]string{}, map[string][]string{}
	hasHook, isFixture, inFull := hasLastHook(), map[string]bool{}, map[string][]string{}
	for place, listed := range listing.Tests {
		test, own, disabled := Test{Name: listed.Name, Command: listed.Command, Tidies: hasHook}, needs[listed.Name], false
		words := slices.Clone(listed.Command)
		_, test.IsJudgedWhole = needs[listed.Name] // then several tests share its name
		test.Declared = listed.Name
		for _, property := range listed.Properties {
			if strings.HasPrefix(property.Name, "ENVIRONMENT") && strings.Contains(fmt.Sprint(property.Value), "_SHARD") {
				test.IsJudgedWhole = true
			}
			switch property.Name {
			case "DISABLED":
				disabled = property.Value == true
			case "FIXTURES_SETUP", "FIXTURES_CLEANUP":
				test.Tidies = test.Tidies || property.Name == "FIXTURES_CLEANUP"
				isFixture[test.Name] = true
				for _, fixture := range textsOf(property.Value) {
					servers[fixture] = append(servers[fixture], test.Name)
				}
			case "WILL_FAIL", "PASS_REGULAR_EXPRESSION", "SKIP_REGULAR_EXPRESSION":
				test.IsJudgedWhole = true
			case "FIXTURES_REQUIRED":
				fixtures[test.Name] = textsOf(property.Value)
			case "REQUIRED_FILES", "ENVIRONMENT":
				words = append(words, textsOf(property.Value)...)
			case "WORKING_DIRECTORY":
				test.Dir = fmt.Sprint(property.Value)
			case "DEPENDS":
				own = append(own, textsOf(property.Value)...)
			}
		}
		paths[test.Name] = append(paths[test.Name], pathsIn(test.Dir, words...)...)
		inFull[test.Name] = append(inFull[test.Name], fullPathsIn(words...)...)
		if test.place, needs[test.Name] = place, own; !disabled {
			enabled[test.Name] = test
		}
	}
	var tests []Test
	for _, name := range slices.Sorted(maps.Keys(enabled)) {
		test := enabled[name]
		test.CTest, test.whole = [][]string{slices.Concat(call, all.selecting(name, needs))}, whole
		seen := map[string]bool{}
		for open := []string{name}; len(open) > 0; open = open[1:] {
			if next := open[0]; !seen[next] {
				seen[next], test.Names, open = true, append(test.Names, paths[next]...), append(open, needs[next]...)
				if test.Needs = append(test.Needs, inFull[next]...); next != name && !isFixture[next] {
					test.Follows = append(test.Follows, next)
				}
				for _, fixture := range fixtures[next] {
					open = append(open, servers[fixture]...)
				}
			}
		}
		tests = append(tests, test)
	}
	return tests, nil
}

func textsOf(list any) (texts []string) {
	values, _ := list.([]any)
	for _, value := range values {
		texts = append(texts, fmt.Sprint(value))
	}
	return texts
}

// selecting returns the arguments for a test and for all that must run before it. CTest adds fixtures itself.
func (l ctestListing) selecting(name string, needs map[string][]string) []string {
	chosen, quoted := map[string]bool{}, []string{}
	isListed := func(name string) bool { _, listed := needs[name]; return listed }
	for open := []string{name}; len(open) > 0; open = open[1:] {
		if next := open[0]; !chosen[next] && isListed(next) {
			chosen[next], quoted, open = true, append(quoted, regexp.QuoteMeta(next)), append(open, needs[next]...)
		}
	}
	slices.Sort(quoted)
	if pattern := "^(" + strings.Join(quoted, "|") + ")$"; len(pattern) <= maxPattern {
		return []string{"-R", pattern}
	}
	numbers := []string{"0", "0", "0"} // no range
	for i, test := range l.Tests {
		if chosen[test.Name] {
			numbers = append(numbers, strconv.Itoa(i+1))
		}
	}
	return []string{"-I", strings.Join(numbers, ",")}
}

// FailsOnlyForOthers reads the report of a run that has failed. It reports whether the test itself has passed, and so
// have its fixtures.
func (t Test) FailsOnlyForOthers(report []byte) bool {
	var parsed struct {
		Cases []struct {
			Name   string `xml:"name,attr"`
			Status string `xml:"status,attr"`
		} `xml:"testcase"`
	}
	hasPassed, otherFailed := false, false
	_ = xml.Unmarshal(report, &parsed) // then it has not passed
	for _, c := range parsed.Cases {
		if c.Status == "run" {
			hasPassed = hasPassed || c.Name == t.Declared
		} else if otherFailed = true; !slices.Contains(t.Follows, c.Name) {
			return false
		}
	}
	return hasPassed && otherFailed
}
