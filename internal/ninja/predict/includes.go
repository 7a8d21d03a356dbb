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
	dir      *entry
	root     *entry
	real     sync.Map // entries of directories, by their real paths
	searches sync.Map // by their directories

	mu    sync.Mutex
	found []*entry
}

// An entry is a name in a directory.
type entry struct {
	path   string // whose parents are no links
	parent *entry
	found  atomic.Bool
	sure   atomic.Bool
	by     *command.Compiler // the first that may use it

	listing  sync.Once
	children map[string]*entry
	isDir    bool
	isLink   bool

	resolving sync.Once
	target    *entry // itself, or the directory that it is or leads to

	parsing  sync.Once
	includes []include
}

type include struct {
	name   string
	beside bool // it is first sought beside the file that names it
	sure   bool // no condition can skip it
}

// A Guess is a file or a directory that a job may use.
type Guess struct {
	Path string // absolute
	// Doubter is nil if some job is sure to look for it. Otherwise it is a compile whose preprocessor can tell whether it does.
	Doubter *command.Compiler
}

// NewScanner takes the directory in which jobs run.
func NewScanner(dir string) *Scanner {
	s := new(Scanner)
	s.root, s.dir = s.directory("/"), s.directory(dir)
	return s
}

// Found returns all that the jobs may use.
func (s *Scanner) Found() []Guess {
	guesses := make([]Guess, len(s.found))
	for i, e := range s.found {
		if guesses[i].Path = e.path; !e.sure.Load() {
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
func (s *Scanner) find(dir *entry, name string) *entry { return s.guess(dir, name, nil) }

// guess is find for a path that a compile may not come to, unless that is nil.
func (s *Scanner) guess(dir *entry, name string, by *command.Compiler) *entry {
	if path.IsAbs(name) {
		dir = s.root
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case dir == nil || part == "" || part == ".":
		case part == "..":
			dir = s.directory(path.Dir(dir.path))
		default:
			dir = s.child(dir, part, by)
		}
	}
	return dir
}

func (s *Scanner) child(dir *entry, name string, by *command.Compiler) *entry {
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
	if !e.found.Load() && !e.found.Swap(true) {
		s.mu.Lock()
		s.found, e.by = append(s.found, e), by
		s.mu.Unlock()
	}
	if by == nil && !e.sure.Load() {
		e.sure.Store(true)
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

type purpose struct{ linking, static bool }

// A search is a list of directories, and all that jobs with that list have sought.
type search struct {
	purpose
	dirs    []*entry
	mu      sync.Mutex
	names   map[include]bool
	visited map[visit]bool
}

type visit struct {
	file *entry
	sure bool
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
		for _, name := range dirs {
			if dir := s.find(s.dir, name); dir != nil && !slices.Contains(fresh.dirs, dir) {
				fresh.dirs = append(fresh.dirs, dir)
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
		s.read(c, search, visit{s.find(s.dir, source), true})
	}
	for _, name := range c.Forced {
		s.include(c, search, s.dir, include{name, true, true})
		s.include(c, search, s.dir, include{name + ".gch", true, true})
	}
	for _, word := range c.Words {
		if _, value, _ := strings.Cut(word, "="); strings.HasPrefix(word, "-D") {
			if named, ok := headerName([]byte(value)); ok {
				s.include(c, search, s.dir, named)
			}
		}
	}
}

// include is sure of a file only if that is beside the one that names it, or the only one of its name on the search path.
func (s *Scanner) include(c *command.Compiler, search *search, from *entry, named include) {
	take := func(dir *entry, sure bool) {
		if sure {
			s.find(dir, named.name)
		}
		s.read(c, search, visit{s.guess(dir, named.name, c), sure})
	}
	if named.beside && s.guess(from, named.name, c) != nil {
		take(from, named.sure)
		named.sure = false
	}
	if named.beside = false; !first(search, search.names, named) {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(search.dirs), func(dir *entry) bool { return s.guess(dir, named.name, c) == nil })
	for _, dir := range holders { // all of them, for #include_next
		take(dir, named.sure && len(holders) == 1)
	}
}

func (s *Scanner) read(c *command.Compiler, search *search, v visit) {
	file := v.file
	if file == nil || file.isDir || !first(search, search.visited, v) {
		return
	}
	file.parsing.Do(func() { file.includes = parseIncludes(head(file.path, maxSourceBytes)) })
	for _, named := range file.includes {
		named.sure = named.sure && v.sure
		s.include(c, search, file.parent, named)
	}
}
