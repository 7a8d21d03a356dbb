package ninja

// This file follows a command through the shell, as far as its text shows what a compiler is given.

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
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
	changeOfDir  = regexp.MustCompile(`^[\s(]*cd\s+` + shellWord)
	innerScript  = regexp.MustCompile(`(?:^|[\s/(])(?:ba|da)?sh\s+(?:-\w+\s+)*-\w*c\s+` + shellWord)
	syntax       = regexp.MustCompile(`&&|\|\||[;()]|\bcase\s[^;#]*?\sin\b|\besac\b|(?:^|\s)#.*`)
	endOfCall    = regexp.MustCompile(`^\s?[&|;#]`)
	hereDocument = regexp.MustCompile(`(?:^|[^<])<<-?\s*['"\\]?(\w+)`)
	// onlyPrints matches a line that puts its here-document in no file or pipe, from which it might be run.
	onlyPrints = regexp.MustCompile(`^cat(?:\s*(?:1?>&2|<<-?\s*['"\\]?\w+['"]?))+$`)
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
	open    []bracket // innermost last
}

// A bracket has been opened, perhaps on an earlier line.
type bracket struct {
	kind bracketKind
	dir  string // where the shell was
}

type bracketKind int

const (
	subshell   bracketKind = iota
	partOfWord             // such as $( and all within it
	caseClause             // whose patterns end in a parenthesis that closes nothing
)

// checkSearches returns an error if a command searches a directory that exists here and not in a step, or if that cannot be told.
func (x *translation) checkSearches(text string) error {
	return (&shell{translation: x, dir: x.runner.Dir, variables: map[string]string{}}).check(text)
}

func (s *shell) child() *shell {
	return &shell{translation: s.translation, dir: s.dir, variables: maps.Clone(s.variables), scripts: s.scripts}
}

func (s *shell) check(text string) error {
	for call := range s.calls(text) {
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

// masked hides what is quoted, and keeps each offset.
func masked(text string) string {
	return quoted.ReplaceAllStringFunc(text, func(part string) string { return strings.Repeat("_", len(part)) })
}

// calls cuts a command where a call ends, which is never inside quotes. Between calls, it undoes the cd of a subshell that ends.
func (s *shell) calls(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		bare, start := masked(text), 0
		for _, at := range syntax.FindAllStringIndex(bare, -1) {
			token, last := bare[at[0]:at[1]], len(s.open)-1
			within := func(kind bracketKind) bool { return last >= 0 && s.open[last].kind == kind }
			opensSubshell := token == "(" && !within(partOfWord) && (at[0] == 0 || strings.ContainsAny(bare[at[0]-1:at[0]], " \t(|&;"))
			if opensSubshell || token == ")" && within(subshell) || endOfCall.MatchString(token) {
				if !yield(text[start:at[0]]) {
					return
				}
				start = at[1]
			}
			switch {
			case opensSubshell:
				s.open = append(s.open, bracket{subshell, s.dir})
			case token == "(":
				s.open = append(s.open, bracket{partOfWord, s.dir})
			case strings.HasPrefix(token, "case"):
				s.open = append(s.open, bracket{kind: caseClause})
			case token == "esac" && within(caseClause):
				s.open = s.open[:last]
			case token == ")" && last >= 0 && !within(caseClause):
				s.dir, s.open = s.open[last].dir, s.open[:last]
			}
		}
		yield(text[start:])
	}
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
		if err := inner.checkLines(strings.Split(strings.ReplaceAll(string(text), "\\\n", ""), "\n")); err != nil {
			return fmt.Errorf("it runs %s, where %w", path.Clean(name), err)
		}
	}
	return nil
}

// checkLines checks a script. A here-document that may be run counts as a script of its own.
func (s *shell) checkLines(lines []string) error {
	for len(lines) > 0 {
		line := strings.TrimSpace(lines[0])
		if lines = lines[1:]; strings.HasPrefix(line, "#") {
			continue
		}
		if err := s.check(line); err != nil {
			return err
		}
		match := hereDocument.FindStringSubmatch(line)
		if match == nil || !strings.Contains(masked(line), "<<") {
			continue
		}
		end := slices.IndexFunc(lines, func(later string) bool { return strings.TrimLeft(later, "\t") == match[1] })
		if end > 0 && !onlyPrints.MatchString(line) {
			if err := s.child().checkLines(lines[:end]); err != nil {
				return err
			}
		}
		lines = lines[end+1:]
	}
	return nil
}
