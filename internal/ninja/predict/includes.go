// Package predict guesses which files a job will read, so that only those are sent to the cluster.
//
// A wrong guess costs time, never a right result: what a step looked for is compared with the user's disk afterwards.
package predict

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// A Scanner follows #include lines and libraries, whatever conditions they are under. It reads each file once, and is safe for concurrent use.
type Scanner struct {
	// Followed has the real paths of files that it need not read.
	Followed map[string]bool

	dir      *entry
	root     *entry
	real     sync.Map        // entries of directories, by their real paths
	searches sync.Map        // by their directories
	expected map[string]bool // the last names of files that are yet to be made

	mu    sync.Mutex
	found []*entry
}

// An entry is a name in a directory.
type entry struct {
	path   string // whose parents are no links
	parent *entry
	odds   atomic.Int32
	by     *command.Compiler // the first with those odds of using it

	listing  sync.Once
	children map[string]*entry
	isDir    bool
	isLink   bool

	resolving sync.Once
	target    *entry // itself, or the directory that it is or leads to

	parsing  sync.Once
	includes []include
}

// Odds say how likely a job is to look for a file.
type Odds int32

// The odds. No text is read well enough to be sure of an #include: a guard may be defined elsewhere, or the line lie in a string.
const (
	Possible Odds = iota + 1 // a condition may skip it
	Likely
	Sure
)

type include struct {
	name   string
	beside bool // it is first sought beside the file that names it
	odds   Odds
}

// A Guess is a file or a directory that a job may use.
type Guess struct {
	Path string // absolute
	Odds Odds
	// Doubter is a compile whose preprocessor can tell whether it looks for the file, or nil.
	Doubter *command.Compiler
}

// NewScanner takes the directory in which jobs run.
func NewScanner(dir string) *Scanner {
	s := &Scanner{expected: map[string]bool{}}
	s.root, s.dir = s.directory("/"), s.directory(dir)
	return s
}

// Found returns all that the jobs may use.
func (s *Scanner) Found() []Guess {
	guesses := make([]Guess, len(s.found))
	for i, e := range s.found {
		if guesses[i] = (Guess{Path: e.path, Odds: Odds(e.odds.Load())}); guesses[i].Odds < Sure {
			guesses[i].Doubter = e.by
		}
	}
	return guesses
}

func (s *Scanner) directory(real string) *entry {
	known, _ := s.real.LoadOrStore(real, &entry{path: real, isDir: true})
	dir, _ := known.(*entry)
	return dir
}

// find returns what a path leads to from dir, or nil, and notes that a job is sure to look for all that it passes.
func (s *Scanner) find(dir *entry, name string) *entry { return s.guess(dir, name, nil, Sure) }

// guess is find for a path that a compile may not come to.
func (s *Scanner) guess(dir *entry, name string, by *command.Compiler, odds Odds) *entry {
	if path.IsAbs(name) {
		dir = s.root
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case dir == nil || part == "" || part == ".":
		case part == "..":
			dir = s.directory(path.Dir(dir.path))
		default:
			dir = s.child(dir, part, by, odds)
		}
	}
	return dir
}

func (s *Scanner) child(dir *entry, name string, by *command.Compiler, odds Odds) *entry {
	dir.listing.Do(func() {
		file, err := disk.Open(dir.path)
		if err != nil {
			return
		}
		defer file.Close()
		entries, _ := file.ReadDir(0) // a file has none
		dir.children = make(map[string]*entry, len(entries))
		for _, e := range entries {
			dir.children[e.Name()] = &entry{parent: dir, path: path.Join(dir.path, e.Name()), isDir: e.IsDir(), isLink: e.Type() == os.ModeSymlink}
		}
	})
	e := dir.children[name]
	if e == nil {
		return nil
	}
	if Odds(e.odds.Load()) < odds {
		s.raise(e, by, odds)
	}
	e.resolving.Do(func() {
		if e.target = e; e.isDir {
			e.target = s.directory(e.path)
		} else if e.isLink {
			if real, err := filepath.EvalSymlinks(e.path); err == nil && disk.StatOf(real).IsDir() {
				e.target = s.directory(real)
			}
		}
	})
	return e.target
}

func (s *Scanner) raise(e *entry, by *command.Compiler, odds Odds) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := Odds(e.odds.Load())
	if before == 0 {
		s.found = append(s.found, e)
	}
	if before < odds {
		e.by = by
		e.odds.Store(int32(odds))
	}
}

type purpose struct {
	linking, static bool
	told            int // how many of the directories' names the command gives, in order
}

// A search is a list of directories, and all that jobs with that list have sought.
type search struct {
	purpose
	dirs    []*entry
	ordered int // how many of them it was told
	mu      sync.Mutex
	names   map[include]bool
	visited map[visit]bool
}

// maxChain bounds the files of which each names the next, and so the stack. What lies beyond is not predicted.
const maxChain = 10_000

type visit struct {
	file *entry
	odds Odds // the best for what it names
}

// first reports whether key is new to seen.
func first[K comparable](search *search, seen map[K]bool, key K) bool {
	search.mu.Lock()
	defer search.mu.Unlock()
	known := seen[key]
	seen[key] = true
	return !known
}

func (s *Scanner) search(kind purpose, dirs []string) *search {
	key := struct {
		purpose
		dirs string
	}{kind, strings.Join(dirs, "\x00")}
	known, found := s.searches.Load(key)
	if !found {
		fresh := &search{purpose: kind, names: map[include]bool{}, visited: map[visit]bool{}}
		for i, name := range dirs {
			if dir := s.find(s.dir, name); dir != nil && !slices.Contains(fresh.dirs, dir) {
				fresh.dirs = append(fresh.dirs, dir)
			}
			if i < kind.told {
				fresh.ordered = len(fresh.dirs)
			}
		}
		known, _ = s.searches.LoadOrStore(key, fresh)
	}
	search, _ := known.(*search)
	return search
}

// Compile adds the headers of a compile, whose compiler also searches the directories of system.
func (s *Scanner) Compile(c *command.Compiler, system []string) {
	search := s.search(purpose{}, slices.Concat(c.Includes, system))
	for _, source := range c.Sources {
		s.read(c, search, 0, visit{s.find(s.dir, source), Sure})
	}
	for _, name := range c.Forced {
		s.include(c, search, 0, s.dir, include{name, true, Sure})
		s.include(c, search, 0, s.dir, include{name + ".gch", true, Sure})
	}
	for _, word := range c.Words {
		if _, value, _ := strings.Cut(word, "="); strings.HasPrefix(word, "-D") {
			if named, ok := headerName([]byte(value)); ok {
				s.include(c, search, 0, s.dir, named)
			}
		}
	}
}

// include keeps the odds of a file only if that is beside the one that names it, or the only one of its name on the search path.
func (s *Scanner) include(c *command.Compiler, search *search, depth int, from *entry, named include) {
	take := func(dir *entry) { s.read(c, search, depth, visit{s.guess(dir, named.name, c, named.odds), named.odds}) }
	if named.beside && s.guess(from, named.name, c, Possible) != nil {
		take(from)
		named.odds = Possible
	}
	if named.beside = false; !first(search, search.names, named) {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(search.dirs), func(dir *entry) bool { return s.guess(dir, named.name, c, Possible) == nil })
	if len(holders) > 1 {
		named.odds = Possible
	}
	for _, dir := range holders { // all of them, for #include_next
		take(dir)
	}
}

func (s *Scanner) read(c *command.Compiler, search *search, depth int, v visit) {
	file := v.file
	if file == nil || file.isDir || depth > maxChain || !first(search, search.visited, v) || s.Followed[file.path] {
		return
	}
	file.parsing.Do(func() { file.includes = parseIncludes(head(file.path, maxSourceBytes)) })
	if !c.IsFortran() { // what looks like one of its statements is none
		v.odds = min(v.odds, Likely)
	}
	for _, named := range file.includes {
		named.odds = min(named.odds, v.odds)
		s.include(c, search, depth+1, file.parent, named)
	}
}
