package ninja

// This file follows a command through the shell, as far as its text shows what a compiler is given.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// computed stands for the output of a command.
const computed = "$()"

// The longest script that is read, and the longest value that is kept of a variable, which each line could double.
const (
	maxScriptBytes = 1 << 20
	maxValueBytes  = 16 << 10
)

var (
	changeOfDir = regexp.MustCompile(`^[\s(]*cd\s+` + shellWord)
	innerScript = regexp.MustCompile(`(?:^|[\s/(])(?:ba|da)?sh\s+(?:-\w+\s+)*-\w*c\s+` + shellWord)
	endOfCall   = regexp.MustCompile(`&&|\|\||;`)
	// quoted matches, from the left, each part of a text in which the shell expands nothing, and each in double quotes.
	quoted       = regexp.MustCompile(`\\.|'[^']*'|"(?:\\.|[^"\\])*"`)
	substitution = regexp.MustCompile("\\$\\((?:[^()]|\\([^()]*\\))*\\)|`[^`]*`")
	variable     = regexp.MustCompile(`\\.|\$(\w+)|\$\{(\w+)(:?[-+][^{}]*)?\}`)
	assignment   = regexp.MustCompile(`^(\w+)=(.*)`)
	wordOfCall   = regexp.MustCompile(`(?:\\.|'[^']*'|"(?:\\.|[^"\\])*"|\$\(\)|[^\s|()])+|[|(]`)
	shellName    = regexp.MustCompile(`^(?:ba|da)?sh$`)
	shellScript  = regexp.MustCompile(`^#![^\n]*\b(?:ba|da)?sh\b`)
	compilerFlag = regexp.MustCompile(`^['"]?-(?:[cES]$|[oIL]|isystem)`)
)

// runners are the words after which the next is a program.
var runners = strings.Fields("| ( { ! -- if then else do exec command env time nice xargs ccache sccache distcc icecc")

// A shell is the state of one that has come to some call.
type shell struct {
	*translation
	dir       string
	variables map[string]string // that the text has set
	// scripts are those that it is inside. Any of their calls may be on a branch that is not taken, so only a literal search counts there.
	scripts []fs.FileInfo
}

// checkSearches returns an error if a command searches a directory that exists here and not in a step, or if that cannot be told.
func (x *translation) checkSearches(text string) error {
	return (&shell{translation: x, dir: x.runner.Dir, variables: map[string]string{}}).check(text)
}

func (s *shell) child() *shell {
	return &shell{s.translation, s.dir, maps.Clone(s.variables), s.scripts}
}

func (s *shell) check(text string) error {
	for _, call := range splitCalls(text) {
		if match := innerScript.FindStringSubmatch(call); match != nil {
			if err := s.child().check(wordOf(match)); err != nil {
				return err
			}
		}
		call = strings.NewReplacer("${PWD}", s.dir, "$PWD", s.dir, "$(pwd)", s.dir, "`pwd`", s.dir).Replace(call)
		call = whereExpanded(call, s.expand)
		if match := changeOfDir.FindStringSubmatch(call); match != nil {
			s.dir = below(s.dir, wordOf(match))
			continue
		}
		words := wordsOf(call)
		s.assign(words)
		compiler := findCompiler(words)
		if compiler >= 0 && len(s.scripts) == 0 && (len(s.variables) > 0 || strings.ContainsAny(call, "$`")) && s.computesFlags(words, compiler) {
			return errors.New("the shell computes a compiler's flags, which may name directories that steps lack; translate in a generator step")
		}
		if compiler >= 0 || len(s.scripts) == 0 {
			if err := s.checkFlags(s.dir, call, map[string]bool{}); err != nil {
				return fmt.Errorf("it searches %w", err)
			}
		}
		if err := s.checkScripts(words); err != nil {
			return err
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

// whereExpanded edits the parts of a text that are neither escaped nor in single quotes.
func whereExpanded(text string, edit func(string) string) string {
	if !strings.ContainsAny(text, "$`") {
		return text
	}
	var edited strings.Builder
	start := 0
	for _, part := range quoted.FindAllStringIndex(text, -1) {
		if text[part[0]] != '"' {
			edited.WriteString(edit(text[start:part[0]]) + text[part[0]:part[1]])
			start = part[1]
		}
	}
	return edited.String() + edit(text[start:])
}

// expand puts in the variables whose values a step is known to have.
func (s *shell) expand(text string) string {
	return variable.ReplaceAllStringFunc(text, func(use string) string {
		match := variable.FindStringSubmatch(use)
		name, otherwise := match[1]+match[2], strings.TrimPrefix(match[3], ":")
		value, known := s.variables[name]
		if !known {
			value, known = s.env[name]
		}
		switch {
		case !known && !searchVariable.MatchString(name+"=_"):
			return use
		case otherwise != "" && (value == "") == (otherwise[0] == '-'):
			return s.expand(otherwise[1:])
		default:
			return value
		}
	})
}

// wordsOf keeps the quotes. What a command prints is computed, also if the call ends inside that command.
func wordsOf(call string) []string {
	return wordOfCall.FindAllString(whereExpanded(call, func(text string) string {
		return strings.NewReplacer(computed, computed, "$(", computed+" ", "`", computed+" ").Replace(substitution.ReplaceAllLiteralString(text, computed))
	}), -1)
}

func unquoted(word string) string { return strings.NewReplacer(`'`, "", `"`, "").Replace(word) }

// assign takes in a call that only sets variables.
func (s *shell) assign(words []string) {
	set := map[string]string{}
	for i, word := range words {
		if match := assignment.FindStringSubmatch(word); match != nil {
			if set[match[1]] = unquoted(match[2]); len(word) > maxValueBytes {
				set[match[1]] = computed
			}
		} else if word == "for" && i+1 < len(words) {
			s.variables[words[i+1]] = "${" + words[i+1] + "?}" // most likely a file, and still no known directory
			return
		} else if word != "export" && !slices.Contains(runners, word) {
			return
		}
	}
	maps.Copy(s.variables, set)
}

func isProgram(words []string, i int) bool {
	for i--; i >= 0 && assignment.MatchString(words[i]); i-- {
	}
	return i < 0 || slices.Contains(runners, path.Base(unquoted(words[i])))
}

// findCompiler returns the index of the compiler that a call runs, or -1. After an unknown launcher, it goes by the flags that follow.
func findCompiler(words []string) int {
	for i, word := range words {
		name := unquoted(word)
		isDriver := command.IsDriver(name) && name[0] != '-' && !strings.Contains(name, "=") || slices.Contains([]string{"$CC", "${CC}", "$CXX", "${CXX}"}, name)
		if !isDriver {
			continue
		}
		if isProgram(words, i) {
			return i
		}
		if isValue := strings.HasPrefix(words[i-1], "--") && !strings.Contains(words[i-1], "="); !isValue && slices.ContainsFunc(words[i+1:], compilerFlag.MatchString) {
			return i
		}
	}
	return -1
}

// computesFlags reports whether a call gives a compiler whole words, or a directory to search, that the shell computes.
func (s *shell) computesFlags(words []string, compiler int) bool {
	for i := compiler + 1; i < len(words) && words[i] != "|"; i++ {
		match := variable.FindStringSubmatch(words[i])
		isUsers := match != nil && match[0] == words[i] && os.Getenv(match[1]+match[2]) != "" // a step would lack it
		if words[i-1] != "-o" && (isUsers || strings.ReplaceAll(words[i], computed, "") == "") {
			return true
		}
	}
	call := quoted.ReplaceAllStringFunc(strings.Join(words, " "), func(part string) string {
		if part[0] == '"' && strings.Contains(escaped.ReplaceAllString(part, ""), "$") {
			return strings.Join(strings.Fields(part), "_")
		}
		return "_"
	})
	for name, value := range s.variables {
		call += " " + name + "=" + strings.Join(strings.Fields(value), "_")
	}
	return slices.ContainsFunc(slices.Concat(searchFlag.FindAllStringSubmatch(call, -1), searchVariable.FindAllStringSubmatch(call, -1)),
		func(match []string) bool { return strings.Contains(wordOf(match), "$") })
}

// checkScripts checks the project's shell scripts that a call runs.
func (s *shell) checkScripts(words []string) error {
	for i, word := range words {
		before := i - 1
		for before > 0 && words[before][0] == '-' {
			before--
		}
		byShell := i > 0 && shellName.MatchString(path.Base(unquoted(words[before])))
		name := below(s.dir, unquoted(word))
		if !byShell && (!isProgram(words, i) || !strings.Contains(word, "/")) || !s.holds(path.Clean(name)) || s.searched[s.dir+"\x00"+name] {
			continue
		}
		s.searched[s.dir+"\x00"+name] = true
		info, err := os.Stat(name)
		if err != nil || !info.Mode().IsRegular() || info.Size() > maxScriptBytes || slices.ContainsFunc(s.scripts, func(outer fs.FileInfo) bool { return os.SameFile(outer, info) }) {
			continue
		}
		text, _ := os.ReadFile(name) // one that cannot be read cannot run
		if !byShell && !shellScript.Match(text) {
			continue
		}
		inner := s.child()
		inner.scripts = append(slices.Clone(s.scripts), info)
		for line := range strings.Lines(string(bytes.ReplaceAll(text, []byte("\\\n"), nil))) {
			if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") {
				continue
			} else if err := inner.check(line); err != nil {
				return fmt.Errorf("it runs %s, where %w", path.Clean(name), err)
			}
		}
	}
	return nil
}
