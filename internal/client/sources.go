package client

// This file keeps outputs from replacing the directories that they were built from.

import (
	"context"
	"os"
	"path/filepath"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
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

// CheckSave returns an error if saving the outputs in dir would replace a directory with sources of this build. It takes what Seal returned.
func (s *Sealed) CheckSave(dir string) error {
	dir = realPath(dir)
	var replaced []string
	for _, name := range s.Outputs {
		if info, err := os.Lstat(filepath.Join(dir, name)); err == nil && info.IsDir() {
			replaced = append(replaced, filepath.Join(dir, name))
		}
	}
	if len(replaced) == 0 {
		return nil
	}
	parents := map[string]string{}
	for _, path := range s.files.paths {
		parent, name := filepath.Split(path)
		if parents[parent] == "" {
			parents[parent] = realPath(parent)
		}
		source := filepath.Join(parents[parent], name)
		for _, target := range replaced {
			if source == dir || step.Within(source, target) {
				return inputErrorf("-o would replace the directory %s, which holds sources of this build; write the outputs elsewhere", target)
			}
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
