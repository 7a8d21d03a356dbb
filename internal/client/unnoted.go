package client

// This file tells a build's sources by their bytes, for a command that has no note of where they lie.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/wire"
)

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
