package git

// This file has git see a checkout as it does in the user's shell.

import (
	"context"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
)

// spellings are the user's names for directories that lie behind links. Settings can depend on them: includeIf matches
// a pattern both against a checkout's real path and against $PWD.
type spellings struct {
	mu    sync.Mutex
	seen  map[string]bool
	known []spelling // the working directory's first, and a directory before those above it
}

type spelling struct{ real, spelled string }

// NoteSpelling takes an absolute path as the user has written it. It is safe for concurrent use, and counts for the
// checkouts that are found afterwards.
func (all *Checkouts) NoteSpelling(name string) {
	s := &all.spellings
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begin()
	s.add(path.Clean(name))
}

func (s *spellings) begin() {
	if s.seen == nil {
		s.seen = map[string]bool{"/": true}
		if here, err := os.Getwd(); err == nil {
			s.add(path.Clean(here))
		}
	}
}

func (s *spellings) add(name string) {
	for ; !s.seen[name]; name = path.Dir(name) {
		s.seen[name] = true
		if resolved, err := filepath.EvalSymlinks(name); err == nil && resolved != name {
			s.known = append(s.known, spelling{resolved, name})
		}
	}
}

// of returns the user's name for a directory.
func (s *spellings) of(dir string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.begin()
	for _, one := range s.known {
		if rest, isBelow := strings.CutPrefix(dir+"/", one.real+"/"); isBelow {
			return path.Join(one.spelled, rest)
		}
	}
	return dir
}

// A namedTree is the work tree that the variables GIT_DIR and GIT_WORK_TREE name. It need have no .git.
type namedTree struct {
	top, repository string
	isImplied       bool // git takes any working directory for the top if only GIT_DIR is set, as it is in hooks
}

// NamedTop returns the top of that tree, or "". The first call may run git.
func (all *Checkouts) NamedTop() string {
	if all.named == nil {
		all.named = findNamedTree()
	}
	return all.named.top
}

func findNamedTree() *namedTree {
	repository, tree := os.Getenv("GIT_DIR"), os.Getenv("GIT_WORK_TREE")
	if repository == "" && tree == "" {
		return &namedTree{}
	}
	ask := func(option string) string {
		output, _ := exec.CommandContext(context.Background(), "git", "rev-parse", option).Output() // no answer, no tree
		return strings.TrimSuffix(string(output), "\n")
	}
	named := &namedTree{top: ask("--show-toplevel"), repository: ask("--absolute-git-dir")}
	if named.top == "" && tree != "" && repository != "" { // then each question about that tree gets git's error
		named.top, named.repository = realPath(tree), realPath(repository)
	}
	named.isImplied = tree == "" && named.top == realPath(".")
	return named
}

// realPath does what it can for a path that leads nowhere.
func realPath(name string) string {
	name, _ = filepath.Abs(name) // it fails only without a working directory
	if resolved, err := filepath.EvalSymlinks(name); err == nil {
		return resolved
	}
	return name
}
