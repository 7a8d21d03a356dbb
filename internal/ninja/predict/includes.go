// Package predict guesses which files a job will read, so that only those are sent to the cluster.
//
// A wrong guess costs time, never a right result: what a step looked for is compared with the user's disk afterwards.
package predict

import (
	"bytes"
	"io"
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
	found []string
}

// An entry is a name in a directory.
type entry struct {
	path   string // whose parents are no links
	parent *entry
	found  atomic.Bool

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
}

// NewScanner takes the directory in which jobs run.
func NewScanner(dir string) *Scanner {
	s := new(Scanner)
	s.root, s.dir = s.directory("/"), s.directory(dir)
	return s
}

// Found returns the absolute paths of all files and directories that the jobs may use.
func (s *Scanner) Found() []string { return s.found }

func (s *Scanner) directory(real string) *entry {
	known, _ := s.real.LoadOrStore(real, &entry{path: real, isDir: true})
	dir, _ := known.(*entry)
	return dir
}

// find returns what a path leads to from dir, or nil, and notes all that it passes.
func (s *Scanner) find(dir *entry, name string) *entry {
	if path.IsAbs(name) {
		dir = s.root
	}
	for part := range strings.SplitSeq(name, "/") {
		switch {
		case dir == nil || part == "" || part == ".":
		case part == "..":
			dir = s.directory(path.Dir(dir.path))
		default:
			dir = s.child(dir, part)
		}
	}
	return dir
}

func (s *Scanner) child(dir *entry, name string) *entry {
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
		s.found = append(s.found, e.path)
		s.mu.Unlock()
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
	names   map[string]bool
	visited map[*entry]bool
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
		fresh := &search{purpose: kind, names: map[string]bool{}, visited: map[*entry]bool{}}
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
		s.read(search, s.find(s.dir, source))
	}
	for _, name := range c.Forced {
		s.include(search, s.dir, include{name, true})
		s.include(search, s.dir, include{name + ".gch", true})
	}
	for _, word := range c.Words {
		if _, value, _ := strings.Cut(word, "="); strings.HasPrefix(word, "-D") {
			if named, ok := headerName([]byte(value)); ok {
				s.include(search, s.dir, named)
			}
		}
	}
}

func (s *Scanner) include(search *search, from *entry, named include) {
	if named.beside {
		s.read(search, s.find(from, named.name))
	}
	if first(search, search.names, named.name) {
		for _, dir := range search.dirs { // all of them, for #include_next
			s.read(search, s.find(dir, named.name))
		}
	}
}

func (s *Scanner) read(search *search, file *entry) {
	if file == nil || file.isDir || !first(search, search.visited, file) {
		return
	}
	file.parsing.Do(func() { file.includes = parseIncludes(head(file.path, maxSourceBytes)) })
	for _, named := range file.includes {
		s.include(search, file.parent, named)
	}
}

// maxSourceBytes is how much of a file is searched for includes.
const maxSourceBytes = 16 << 20

// head returns the start of a regular file, or nothing.
func head(name string, most int64) []byte {
	file, err := disk.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	data := make([]byte, min(info.Size(), most))
	n, _ := io.ReadFull(file, data)
	return data[:n]
}

// parseIncludes knows the preprocessor's ways to name a file, the assembler's and Fortran's.
func parseIncludes(text []byte) (includes []include) {
	add := func(named include, ok bool) {
		if ok {
			includes = append(includes, named)
		}
	}
	for line := range bytes.Lines(text) {
		line = bytes.TrimLeft(line, " \t")
		directive, isDirective := bytes.CutPrefix(line, []byte("#"))
		word, rest := cutWord(bytes.TrimLeft(directive, " \t"))
		switch {
		case isDirective && (string(word) == "include" || string(word) == "include_next" || string(word) == "import" || string(word) == "embed"),
			isDirective && string(word) == "1", // a preprocessed Fortran source names its original, which the compiler opens
			bytes.EqualFold(word, []byte("include")):
			add(quotedName(rest))
		case isDirective && string(word) == "define":
			_, value := cutWord(bytes.TrimLeft(rest, " \t"))
			add(headerName(value))
		}
	}
	for _, mark := range []string{"__has_include", ".incbin", ".include"} {
		for _, rest, found := bytes.Cut(text, []byte(mark)); found; _, rest, found = bytes.Cut(rest, []byte(mark)) {
			add(quotedName(bytes.TrimPrefix(rest, []byte("_next"))))
		}
	}
	return includes
}

func cutWord(text []byte) (word, rest []byte) {
	end := 0
	for end < len(text) && ('a' <= text[end]|0x20 && text[end]|0x20 <= 'z' || text[end] == '_' || '0' <= text[end] && text[end] <= '9') {
		end++
	}
	return text[:end], text[end:]
}

func quotedName(text []byte) (include, bool) {
	text = bytes.TrimLeft(text, " \t(\\")
	if len(text) == 0 || !strings.ContainsRune(`<"'`, rune(text[0])) {
		return include{}, false
	}
	end := bytes.IndexAny(text[1:], ">\"'\\\n")
	if end <= 0 {
		return include{}, false
	}
	return include{string(text[1 : 1+end]), text[0] != '<'}, true
}

// headerName reads the value of a macro that an #include may use.
func headerName(value []byte) (include, bool) {
	named, ok := quotedName(value)
	return named, ok && command.HasAnyPrefix(path.Ext(named.name), ".h", ".inc", ".def", ".ipp", ".inl") && path.Ext(named.name) != ".html"
}
