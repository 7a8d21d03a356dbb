package suite

// This file runs a part of a GoogleTest program's cases. That library's variables for shards would also reach the
// test's fixtures and children, so the test's tool starts a launcher, which names the cases on the command line.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// A Shard is one of several steps of a test.
type Shard struct {
	Index, Of int
	Program   string // the first word of the test's command
}

const shardsVariable = "GTEST_TOTAL_SHARDS"

// CanSplit reports whether the program is GoogleTest's.
func (s Shard) CanSplit() bool {
	text, _ := os.ReadFile(s.Program) // the test reports any error
	return bytes.Contains(text, []byte(shardsVariable))
}

// launching has CTest start one test by other words. It passes each argument on as it is.
const launching = `function(add_test name program)
  set(words [["${ARGV1}"]])
  if(name STREQUAL [====[%s]====])
    set(words [=====[ [====[%s]====] ]=====])
  endif()
  set(i 2)
  while(i LESS ARGC)
    string(APPEND words " \"\${ARGV${i}}\"")
    math(EXPR i "${i} + 1")
  endwhile()
  cmake_language(EVAL CODE "_add_test(\"\${name}\" ${words})")
endfunction()
`

// Launch has the test's tool put some words before its command. Where it cannot, the test runs whole.
func (t *Test) Launch(launcher []string, s Shard) error {
	if t.Meson != nil {
		t.launcher = launcher
		return nil
	}
	head := fmt.Appendf(nil, launching, t.Declared, strings.Join(append(launcher, s.Program), "]====] [====["))
	text, err := os.ReadFile(testsFile)
	if errors.Is(err, fs.ErrNotExist) || bytes.HasPrefix(text, head) {
		return nil
	}
	return errors.Join(err, os.WriteFile(testsFile, append(head, text...), 0o644))
}

// Flags returns what that launcher adds to the command. Unless the program lists just the shard's cases when it is
// given those, that is nothing, and it runs whole. dir is for a long list.
func (s Shard) Flags(command []string, dir string) ([]string, error) {
	const longestArgument = 100_000
	all := casesOf(command)
	own, filter := s.share(all, os.Getenv("GTEST_FILTER"))
	flag := "--gtest_filter=" + filter
	if len(flag) > longestArgument {
		if err := os.WriteFile(dir+"/cases", []byte(flag+"\n"), 0o644); err != nil {
			return nil, err
		}
		flag = "--gtest_flagfile=" + dir + "/cases"
	}
	part := append(slices.Clip(command), flag)
	if len(all) > 0 && os.Getenv(shardsVariable) == "" && slices.Equal(casesOf(part), own) {
		return []string{flag}, nil
	}
	return nil, nil
}

// share returns the shard's cases, and its filter. The first shard's is the test's own, less the others' cases, so that
// it also runs those that the program does not list.
func (s Shard) share(all []string, given string) (own []string, filter string) {
	const none = "." // no case has that name
	var others []string
	for i, name := range all {
		if i%s.Of == s.Index {
			own = append(own, name)
		} else {
			others = append(others, name)
		}
	}
	if s.Index == 0 {
		taken, left, _ := strings.Cut(given, "-")
		return own, taken + "-" + strings.Join(append(others, cmp.Or(left, none)), ":")
	}
	return own, strings.Join(append(own, none), ":")
}

// casesOf returns none if the program fails.
func casesOf(command []string) (cases []string) {
	text, err := exec.Command(command[0], slices.Concat(command[1:], []string{"--gtest_list_tests"})...).Output()
	var group string
	for line := range strings.Lines(string(text)) {
		name, _, _ := strings.Cut(strings.TrimSpace(line), "  #")
		if !strings.HasPrefix(line, "  ") {
			group = name
		} else if err == nil {
			cases = append(cases, group+name)
		}
	}
	return cases
}
