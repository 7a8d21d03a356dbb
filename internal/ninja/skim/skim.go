// Package skim reads a command, and the scripts that it calls, for signs that it needs more than steps hand on as
// a rule, or that it does not repeat. A false sign costs time, or a check. It cannot see into a compiled program.
// It also reads which files a makefile makes.
package skim

import (
	"bufio"
	"bytes"
	"debug/elf"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// Parts of patterns.
const (
	word = `[^\s'"=<>|&;(){}\[\],$\\` + "`]+"
	// start comes before the name of a program, in a shell, in CMake, or in a list of arguments.
	start = "(?m)(?:^|[;&|({'\"`]|\\s--\\s|\\)\\s|" +
		`\b(?:exec|if|then|else|do|COMMAND)\s|` + launcher + `)[\s'"@]*(?:` + setting + `\s+)*`
	launcher = `\b(?:env|(?:io)?nice|time|xargs|nohup|stdbuf|taskset|emmake|(?:timeout|chdir|flock) \S+)\s+` +
		`(?:(?:-\S+|\d\S*|[A-Z_]+|` + setting + `)\s+)*`
	setting      = `(?:\w+=(?:"[^"\n]*"|'[^'\n]*'|\\.|\S)*|"\w+=[^"\n]*"|'\w+=[^'\n]*')`
	anyDir       = `(?:[^\s'"]*/)?`
	makeVariable = `(?:\w*MAKE(?:_PROGRAM)?|(?i:(?:\w*_|g|gnu)?make(?:_(?:exe\w*|command|cmd|bin|path|prog\w*))?))`
	// call is the rest of one simple command, up to a space.
	call = `['"]?[ ,](?:[^;&|\n]*[ '"])?`
)

var (
	builds = lazy.Regexp(start + anyDir +
		`(?:[gb]?make|ninja|samu|cargo|scons|mvn|ant|b2|\$[{(]?` + makeVariable + `(?::-\w+)?[})]?)(?:$|[\s'";&|),])|` +
		`[\s'";]--build(?:-and-test)?[\s'";]|\bbuild_ext\b|\bmeson\W+(?:compile|install)\b|` +
		`\sg?make\s+(?:-[Cfj]|--directory)|/bin/g?make(?:$|[\s'"])`)
	meson    = lazy.Regexp(`(?i:\bmeson)\W+(?:compile|install|test|configure|introspect|devenv|dist)\b`)
	compares = lazy.Regexp(`\b(?:cp|mv|zip|unzip|tar)` + call + `(?:-[a-zA-Z]*u[a-zA-Z]*|--update|--freshen)\b|` +
		`\s-[no]t\s|-[ac]?newer|\brsync\b|\bls` + call + `-[a-zA-Z1]*t|IS_NEWER_THAN|` +
		`(?i:file\s*\(\s*(?:TIMESTAMP|(?:COPY|INSTALL)\s[^)]*\sRENAME)\s)|` +
		`\b(?:getmtime|st_mtime)|\.mtime|\bstat` + call + `\S*%\.?\d*[Yy]|\s-M\s*[$"']|` +
		"(?:[$][(]|`)date" + call + `-r`)
	copies = lazy.Regexp(`(?i:\bfile)\s*\(\s*(?:COPY|INSTALL)\s|--install\b|\bcmake_install\.cmake`)
	caches = lazy.Regexp(`(?:~|HOME\W*|/tmp)/\.cache\b|XDG_CACHE_HOME`)

	programs    = lazy.Regexp(start + `(?:\$\w+|\$\{\w+\}|\$\([^)]*\))?"?(` + word + `)`)
	interpreted = lazy.Regexp(`(?m)(?:\b(?:(?:ba|da|z)?sh|python[\d.]*|perl|ruby|node|lua|source|include)|` +
		`\s-P|--unpickle|(?:^|[\s;])\.)[\s'",(]+(?:-\w+[\s'",]+)*(?:\$\w+|\$\{\w+\}|\$\([^)]*\))?"?(` + word + `)`)
	entered = lazy.Regexp(`(?:\bcd|\bchdir|\s-C|--directory|\bcwd|WORKING_DIRECTORY)[\s'"=,(]*` +
		`(?:\$\w+|\$\{\w+\}|\$\([^)]*\))?"?(` + word + `)`)
	makefileFlag = lazy.Regexp(`(?m)(?:\s-f\s*|--file=|^-?include\s+)(` + word + `)`)
	comments     = lazy.Regexp(`(?m)^\s*#.*$|(?s:""".*?""")`)
)

const maxScriptBytes, maxScripts, maxDirs = 1 << 20, 64, 32

// Signs are what a command shows.
type Signs struct {
	Builds     bool // it starts another build tool, whose records hold the clock
	Compares   bool // it may ask which of two files is newer, as such a tool does
	Caches     bool // it names ~/.cache
	CallsMeson bool // in a way that needs Meson's private records

	root    string
	texts   []string
	dirs    []string // in which it may work
	scripts []string
}

// Command reads a command that runs in dir. It opens only files below root.
func Command(text, dir, root string) *Signs {
	s := &Signs{root: root, texts: []string{text}, dirs: []string{dir}}
	for done := 0; done < len(s.texts); { // each may add others
		text := s.texts[done]
		done++
		s.Builds = s.Builds || builds().MatchString(text)
		s.Compares = s.Compares || s.Builds || compares().MatchString(text) || copies().MatchString(text)
		s.Caches = s.Caches || caches().MatchString(text)
		s.CallsMeson = s.CallsMeson || meson().MatchString(text)
		for _, dir := range s.found(entered(), text) {
			s.enter(dir)
		}
		for _, match := range programs().FindAllStringSubmatch(text, -1) {
			if name := match[1]; strings.Contains(name, "/") {
				s.readScripts(slices.DeleteFunc(s.places(name), isNotExecutable))
			}
		}
		s.readScripts(s.found(interpreted(), text))
		if s.Builds {
			s.readScripts(slices.Concat(s.found(makefileFlag(), text), s.places("Makefile")))
		}
	}
	return s
}

// MayCompare reports whether a script may ask which of two files is newer, other than to copy one to its own name.
func MayCompare(file string) bool { return compares().MatchString(textOf(file)) }

// These two ask for no size, which a workspace step would then depend on.

func exists(name string) bool          { return syscall.Access(name, syscall.F_OK) == nil }
func isNotExecutable(name string) bool { return syscall.Access(name, 1) != nil }

// places returns the paths that a word may mean, and that exist. One that looks absolute may follow a variable.
func (s *Signs) places(name string) (paths []string) {
	dirs := s.dirs
	if step.Within(name, s.root) {
		dirs = []string{"/"}
	}
	for _, dir := range dirs {
		if whole := path.Join(dir, name); step.Within(whole, s.root) && exists(whole) {
			paths = append(paths, whole)
		}
	}
	return paths
}

// found returns the places of the words that a pattern captures.
func (s *Signs) found(pattern *regexp.Regexp, text string) (paths []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		paths = append(paths, s.places(match[len(match)-1])...)
	}
	return paths
}

func (s *Signs) enter(dir string) {
	if !slices.Contains(s.dirs, dir) && exists(dir+"/") && s.hasRoom(len(s.dirs), maxDirs) {
		s.dirs = append(s.dirs, dir)
	}
}

// hasRoom takes what is left unread for a comparison.
func (s *Signs) hasRoom(count, limit int) bool {
	s.Compares = s.Compares || count >= limit
	return count < limit
}

func (s *Signs) readScripts(files []string) {
	for _, name := range files {
		if slices.Contains(s.scripts, name) || exists(name+"/") || !s.hasRoom(len(s.scripts), maxScripts) {
			continue
		}
		s.scripts = append(s.scripts, name)
		if text := textOf(name); text != "" && s.hasRoom(len(text), maxScriptBytes) {
			s.texts = append(s.texts, text)
			s.enter(path.Dir(name))
		}
	}
}

// textOf joins continued lines, and drops comments.
func textOf(name string) string {
	file, err := os.Open(name)
	if err != nil { // nor can the command
		return ""
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if start, _ := reader.Peek(len(elf.ELFMAG)); string(start) == elf.ELFMAG { // a short file has less
		return ""
	}
	data, _ := io.ReadAll(reader) // it then has what the command would get
	if strings.HasPrefix(path.Base(name), "meson_exe_") {
		data = unpickled(data)
	} else if bytes.IndexByte(data, 0) >= 0 {
		return ""
	}
	return comments().ReplaceAllString(strings.ReplaceAll(string(data), "\\\n", " "), "")
}

// unpickled returns the short strings of a command that Meson has pickled, with a line for each list.
func unpickled(data []byte) (text []byte) {
	const shortString, list = 0x8c, ']'
	for len(data) > 1 {
		if end := 2 + int(data[1]); data[0] == shortString && end <= len(data) {
			text, data = append(append(text, data[2:end]...), ' '), data[end:]
			continue
		} else if data[0] == list {
			text = append(text, '\n')
		}
		data = data[1:]
	}
	return text
}
