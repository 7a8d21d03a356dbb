package client

// This file keeps outputs from replacing what they were built from.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/wire"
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

func (f *notingFiles) Locate(ctx context.Context, path string) (string, error) {
	f.note(path)
	return f.Files.Locate(ctx, path)
}

func (f *notingFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	f.note(paths...)
	return f.Files.Resolve(ctx, paths)
}

// CheckSave returns an error if saving the outputs in dir would replace a source of this build, a directory that holds one, or a link on the way to one. It takes what Seal returned.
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
	refuse := func(name string) error {
		return inputErrorf("-o would replace %s, which is, leads to or holds sources of this build; write the outputs elsewhere", inside+name)
	}
	check := func(place string) error {
		rest, found := strings.CutPrefix(place, inside)
		if name, _, _ := strings.Cut(rest, "/"); found && replaced[name] {
			return refuse(name)
		}
		return nil
	}
	follow := func(path string) (end string, err error) {
		for end = range filetree.Way(path) {
			if err == nil && isLink(end) {
				err = check(end)
			}
		}
		return end, err
	}
	for _, path := range sources {
		var err error
		parent, name := filepath.Split(path)
		if parents[parent] == "" {
			parents[parent], err = follow(absolute(parent))
		}
		source := filepath.Join(parents[parent], name)
		if err == nil && isLink(source) { // sealing has followed it
			source, err = follow(source)
		}
		if err = cmp.Or(err, check(source)); err != nil {
			return err
		} else if source == dir && directory != "" { // a file in it may well be an earlier output
			return refuse(directory)
		}
	}
	return nil
}

func isLink(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

// absolute does not clean a path, since a link may come before a "..".
func absolute(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	here, _ := syscall.Getwd() // without it, nothing relative can be reached
	return here + "/" + path
}

// realPath returns an absolute path without links, as far as the path exists.
func realPath(path string) string {
	if found, err := filepath.EvalSymlinks(absolute(path)); err == nil {
		return found
	}
	return filepath.Clean(absolute(path))
}

// checkSaveByBytes returns an error if saving the outputs in dir would remove a file that equals a source of the build and nothing in the outputs.
func (c *Client) checkSaveByBytes(ctx context.Context, id string, outputs []content.Entry, dir string) error {
	dir = realPath(dir)
	var files []string
	var sizes []int64
	var written []content.Node
	for _, output := range outputs {
		if output.Kind != content.KindRecipe {
			written = append(written, output.Node)
		}
		_ = filepath.WalkDir(filepath.Join(dir, output.Name), func(name string, _ fs.DirEntry, _ error) error { // Save names what it cannot replace
			if info, err := os.Lstat(name); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				files, sizes = append(files, name), append(sizes, info.Size())
			}
			return ctx.Err()
		})
	}
	if len(files) == 0 {
		return ctx.Err()
	}
	sources, err := c.sourcesBeyond(ctx, id, written)
	if err != nil {
		return fmt.Errorf("cannot tell whether -o would replace sources of this build; try again, or write the outputs to a new directory: %w", err)
	}
	for i, name := range files {
		if err := ctx.Err(); err != nil {
			return err
		}
		if like := sources[sizes[i]]; len(like) > 0 && slices.Contains(like, digestOf(name)) {
			return inputErrorf("-o would remove %s, which has the bytes of a source of this build; write the outputs elsewhere, or remove it if it is an earlier output", name)
		}
	}
	return nil
}

// sourcesBeyond returns, by size, the files of a build's sources that some nodes do not hold.
func (c *Client) sourcesBeyond(ctx context.Context, id string, nodes []content.Node) (map[int64][]content.Digest, error) {
	page, err := c.Builds(ctx, &wire.BuildsRequest{Id: id})
	if err != nil {
		return nil, err
	}
	var recipes []content.Node
	for _, build := range page.GetBuilds() {
		recipes = append(recipes, content.Node{Kind: content.KindRecipe, Ref: wire.ToRef(build.GetRequest().GetRecipe())})
	}
	files, err := seal.FilesBeyond(ctx, c.store, recipes, nodes)
	bySize := map[int64][]content.Digest{}
	for _, file := range files {
		bySize[file.Size] = append(bySize[file.Size], file.Digest)
	}
	return bySize, err
}

// digestOf returns the zero digest for a file that cannot be read.
func digestOf(name string) (digest content.Digest) {
	file, err := os.Open(name)
	if err != nil {
		return digest
	}
	defer func() { _ = file.Close() }()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return digest
	}
	return content.Digest(hash.Sum(nil))
}
