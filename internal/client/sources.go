package client

// This file keeps outputs from replacing what they were built from.

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

// notingFiles notes the paths of the recipe files and the sources that a sealer asks for.
type notingFiles struct {
	seal.Files
	mu    sync.Mutex
	paths []string
}

func (f *notingFiles) note(paths ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.paths = append(f.paths, paths...)
}

func (f *notingFiles) Read(ctx context.Context, name string) ([]byte, error) {
	f.note(name)
	return f.Files.Read(ctx, name)
}

func (f *notingFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	f.note(paths...)
	return f.Files.Resolve(ctx, paths)
}

// CheckSave returns an error if saving the outputs in dir would replace a source of this build, or a directory that holds one. It takes what Seal returned.
func (s *Sealed) CheckSave(dir string) error { return checkSave(dir, s.Outputs, s.files.paths) }

func checkSave(dir string, outputs, sources []string) error {
	dir = realPath(dir)
	replaced, directory := map[string]bool{}, ""
	for _, name := range outputs {
		if info, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			if replaced[name] = true; info.IsDir() {
				directory = name
			}
		}
	}
	if len(replaced) == 0 {
		return nil
	}
	parents, inside := map[string]string{}, strings.TrimSuffix(dir, "/")+"/"
	for _, path := range sources {
		parent, name := filepath.Split(path)
		if parents[parent] == "" {
			parents[parent] = realPath(parent)
		}
		source := filepath.Join(parents[parent], name)
		if _, err := os.Readlink(source); err == nil { // sealing has followed it
			source = realPath(source)
		}
		rest, found := strings.CutPrefix(source, inside)
		if name, _, _ = strings.Cut(rest, "/"); source == dir { // a file in it may well be an earlier output
			name, found = directory, true
		}
		if found && replaced[name] {
			return inputErrorf("-o would replace %s, which is or holds sources of this build; write the outputs elsewhere", inside+name)
		}
	}
	return nil
}

// realPath returns an absolute path without links, as far as the path exists.
func realPath(path string) string {
	if !filepath.IsAbs(path) {
		here, _ := os.Getwd()    // without it, nothing relative can be reached
		path = here + "/" + path // not cleaned, since a link may come before a ..
	}
	if found, err := filepath.EvalSymlinks(path); err == nil {
		return found
	}
	return filepath.Clean(path)
}
