package outputs

import (
	"context"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
)

var _ interface {
	seal.Files
	seal.Lister
} = (*collector)(nil)

// blameRecipe marks the errors that are a fault of the recipe's path.
func blameRecipe(index int, err error) error {
	if isUnreachable(err) {
		return &seal.PathError{Index: index, Err: err}
	}
	return err
}

func (c *collector) file(path string) (*place, error) {
	p, err := c.resolve(path, true, c.child)
	if err == nil && p.node.Kind != content.KindFile {
		err = errNotFile
	}
	return p, blameRecipe(0, err)
}

// Locate implements seal.Files. Names are relative to the working directory.
func (c *collector) Locate(_ context.Context, path string) (string, error) {
	p, err := c.file(path)
	if err != nil {
		return "", err
	}
	return p.path, nil
}

// Read implements seal.Files.
func (c *collector) Read(ctx context.Context, name string) ([]byte, error) {
	p, err := c.file(name)
	if err != nil {
		return nil, err
	}
	if !p.written {
		if err := c.admitRecipe(ctx, name, p.node.Size); err != nil {
			return nil, err
		}
		return c.Blobs.Read(ctx, p.node.Ref)
	}
	file, err := openFile(c.onDisk(p))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if err := c.admitRecipe(ctx, name, info.Size()); err != nil {
		return nil, err
	}
	data, err := readInParts(file, int(info.Size()))
	if len(data) > len(c.result.LargestRecipe.Text) {
		c.result.LargestRecipe = RecipeFile{name, data}
	}
	return data, err
}

// readInParts copies on several cores, since every build waits for its generator's megabytes.
func readInParts(file io.ReaderAt, size int) ([]byte, error) {
	const partBytes, atOnce = 2 << 20, 8
	data := make([]byte, size)
	var parts errgroup.Group
	parts.SetLimit(atOnce)
	for at := 0; at < size; at += partBytes {
		parts.Go(func() error {
			_, err := file.ReadAt(data[at:min(at+partBytes, size)], int64(at))
			return err
		})
	}
	return data, parts.Wait()
}

// Listing implements seal.Lister. It gives those of a directory's entries that are untouched inputs.
func (c *collector) Listing(path string) *content.Directory {
	c.usesInputDirectory = true // the recipe may name one that merging the inputs has made
	if c.list(c.root) != nil {
		return nil
	}
	plain := strings.TrimSuffix(strings.TrimPrefix(path, "./"), "/")
	top, _, _ := strings.Cut(plain, "/")
	if _, written := c.root.upper[top]; !written {
		if _, tree := c.root.lower.Locate(plain); tree != nil {
			return tree.Directory // as most are, which spares making their places
		}
	}
	p, err := c.resolve(path, true, c.child)
	if err != nil || p.node.Kind != content.KindDirectory || c.list(p) != nil {
		return nil
	}
	isWritten := func(entry content.Entry) bool { _, written := p.upper[entry.Name]; return written }
	if !slices.ContainsFunc(p.lower.Entries, isWritten) {
		return p.lower.Directory
	}
	return content.NewDirectory(slices.DeleteFunc(slices.Clone(p.lower.Entries), isWritten))
}

// Resolve implements seal.Files.
func (c *collector) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	places := map[int]*place{}
	parents := map[string]*place{}
	var pending batch
	for i, path := range paths {
		var found bool
		if nodes[i], found = c.inputFile(path, parents); found {
			continue
		}
		p, err := c.resolve(path, true, c.child)
		if err == nil {
			err = c.gather(p, &pending)
		}
		if err != nil {
			return nil, blameRecipe(i, err)
		}
		places[i] = p
	}
	if err := c.hash(ctx, &pending); err != nil {
		return nil, err
	}
	for i, p := range places {
		nodes[i] = p.node
	}
	return nodes, nil
}

// inputFile finds a file that is an untouched input, as most of a recipe's are,
// without making a place for it. parents holds the directories that it has walked to.
func (v *view) inputFile(file string, parents map[string]*place) (content.Node, bool) {
	directory, name := path.Split(file)
	parent := parents[directory]
	if parent == nil {
		var err error
		if parent, err = v.resolve(directory, true, v.child); err != nil || v.list(parent) != nil {
			return content.Node{}, false
		}
		parents[directory] = parent
	}
	node, _, _ := parent.lower.Child(name)
	_, written := parent.upper[name]
	return node, node.Kind == content.KindFile && !written
}
