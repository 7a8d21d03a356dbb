package predict

import (
	"bytes"
	"debug/elf"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/command"
)

// maxScriptBytes is how much of a linker script, or of a thin archive, is searched for names.
const maxScriptBytes = 4 << 20

// Link adds the libraries of a link, whose linker also searches the directories of system.
func (s *Scanner) Link(c *command.Compiler, system []string) {
	static := slices.ContainsFunc(c.Words, func(word string) bool {
		return word == "-static" || word == "-static-pie" || strings.Contains(word, "-Bstatic")
	})
	search := s.search(purpose{linking: true, static: static, told: len(c.LibraryDirs)}, slices.Concat(c.LibraryDirs, c.RunPaths, system))
	for _, input := range c.Inputs {
		s.follow(search, 0, s.find(s.dir, input), Sure)
		for _, dir := range c.RunPaths { // the linker takes $ORIGIN to be where the library is whose needs it seeks
			if rest, found := strings.CutPrefix(dir, "$ORIGIN"); found && path.Ext(input) != ".o" {
				s.find(s.dir, path.Dir(input)+rest)
			}
		}
	}
	for _, library := range c.Libraries {
		s.library(search, 0, library, Sure)
	}
}

// Expect notes files that the jobs will make, and that a linker may find before any that is there now. Call it before the rest.
func (s *Scanner) Expect(outputs []string) {
	for _, output := range outputs {
		s.expected[path.Base(output)] = true
	}
}

// Archive adds the members of a file, if that is a thin archive.
func (s *Scanner) Archive(name string) {
	s.follow(s.search(purpose{linking: true}, nil), 0, s.find(s.dir, name), Sure)
}

// Program adds a program, and what the loader needs for it from the directories of system.
func (s *Scanner) Program(name string, system []string) {
	s.follow(s.search(purpose{linking: true}, system), 0, s.find(s.dir, name), Sure)
}

func (s *Scanner) library(search *search, depth int, name string, odds Odds) {
	if file, exact := strings.CutPrefix(name, ":"); exact {
		s.seek(search, depth, odds, file)
	} else {
		s.seek(search, depth, odds, "lib"+name+".so", "lib"+name+".a")
	}
}

// seek adds the files that have one of the names on the search path. The linker opens only the first. So one keeps its odds
// only if no job makes a namesake, and it is the only one or leads the directories whose order the command gives.
func (s *Scanner) seek(search *search, depth int, odds Odds, names ...string) {
	type place struct {
		dir  int
		name string
	}
	var places []place
	for i, dir := range search.dirs {
		for _, name := range names {
			if s.guess(dir, name, nil, Possible) != nil {
				if places = append(places, place{i, name}); !search.static {
					break
				}
			}
		}
	}
	if slices.ContainsFunc(names, func(name string) bool { return s.expected[name] }) {
		odds = Possible
	}
	for _, p := range places {
		its := Possible
		if p.dir == places[0].dir && (p.dir < search.ordered || p.dir == places[len(places)-1].dir) {
			its = odds
		}
		s.follow(search, depth, s.guess(search.dirs[p.dir], p.name, nil, its), its)
	}
}

// follow adds the files that one of the linker's inputs names.
func (s *Scanner) follow(search *search, depth int, file *entry, odds Odds) {
	if file == nil || file.isDir || depth > maxChain || path.Ext(file.path) == ".o" ||
		!first(search, search.visited, visit{file, odds}) || s.Followed[file.path] {
		return
	}
	file.parsing.Do(func() { file.includes = parseLibrary(file.path) })
	for _, named := range file.includes {
		if library, isFlag := strings.CutPrefix(named.name, "-l"); isFlag {
			s.library(search, depth+1, library, odds)
			continue
		}
		if s.follow(search, depth+1, s.guess(file.parent, named.name, nil, odds), odds); !named.beside {
			s.seek(search, depth+1, odds, named.name)
		}
	}
}

func parseLibrary(name string) (named []include) {
	switch magic := string(head(name, 8)); {
	case strings.HasPrefix(magic, elf.ELFMAG):
		return parseShared(name)
	case magic == "!<arch>\n":
	case magic == "!<thin>\n":
		// The table of names is the member called "//", and its header takes one line.
		_, table, _ := bytes.Cut(head(name, maxScriptBytes), []byte("//              "))
		for line := range bytes.Lines(table) {
			if member, found := bytes.CutSuffix(line, []byte("/\n")); found {
				named = append(named, include{name: string(member), beside: true})
			}
		}
	default:
		for word := range command.Words(string(head(name, maxScriptBytes))) {
			if word = strings.TrimPrefix(word, "#!"); command.HasAnyPrefix(word, "-l", "/usr/", "/lib", "/bin/") || strings.Contains(word, ".so") || path.Ext(word) == ".a" {
				named = append(named, include{name: word})
			}
		}
	}
	return named
}

var sectionsCommand = lazy.Regexp(`SECTIONS\s*(\{|/\*|#)`)

// PlacesSections reports whether one of the linker's inputs may be a script with a SECTIONS command.
func PlacesSections(name string) bool {
	if start := head(name, 8); command.HasAnyPrefix(string(start), elf.ELFMAG, "!<arch>\n", "!<thin>\n") {
		return false
	}
	text, err := os.ReadFile(name)
	return err != nil || sectionsCommand().Match(text)
}

func parseShared(name string) (named []include) {
	file, err := elf.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	list := func(tag elf.DynTag) []string {
		values, _ := file.DynString(tag) // the linker will say what is wrong
		return values
	}
	for _, needed := range slices.Concat(list(elf.DT_SONAME), list(elf.DT_NEEDED)) {
		named = append(named, include{name: needed})
		for dir := range strings.SplitSeq(strings.Join(slices.Concat(list(elf.DT_RUNPATH), list(elf.DT_RPATH)), ":"), ":") {
			if dir != "" {
				named = append(named, include{name: strings.NewReplacer("$ORIGIN", ".", "${ORIGIN}", ".").Replace(dir) + "/" + needed, beside: true})
			}
		}
	}
	return named
}
