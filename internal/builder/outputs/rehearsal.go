package outputs

// Invariant: a sealed recipe follows from its text, the generator's image, and the answers that its sealer got about
// other files. So a rehearsal stands for the real seal if the run's files give all the same answers.
// See journal/sealing-ahead.md.

import (
	"bytes"
	"context"
	"io"
	"path"
	"reflect"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Rehearsal is the seal of a text that a generator is expected to write.
type Rehearsal struct {
	Sealed content.Node
	Bundle content.Bundle // all below Sealed that may not be durable yet
	// Stored is set once Bundle has been uploaded.
	Stored atomic.Pointer[content.Upload]

	files  sampleFiles
	image  *content.Node
	usable bool
}

// Rehearse seals a recipe file among a generator's inputs.
func Rehearse(
	ctx context.Context, file RecipeFile, inputs *trees.Inputs, memory *seal.Memory,
) (_ *Rehearsal, err error) {
	r := &Rehearsal{
		files: sampleFiles{RecipeFile: file, inputs: inputs.Root, listings: map[string]*content.Directory{}},
		image: step.OwnImage(inputs.Mounts),
	}
	sealer := seal.NewSealer(&r.files, &r.Bundle)
	sealer.Memory, sealer.Image = memory, r.image
	if r.Sealed, _, err = sealer.Seal(ctx, file.Path); err != nil {
		return nil, err
	}
	for _, directory := range inputs.Merged {
		r.Bundle.Add(directory.Blob())
	}
	r.usable = r.files.located == 1 && !recipe.IsSealed(file.Text) // which would have to be verified
	return r, nil
}

// adoptRehearsal reports whether the rehearsal is the seal of the recipe at that path, and if so takes its blobs.
// Whatever fails here, the real seal meets too.
func (c *collector) adoptRehearsal(ctx context.Context, path string) (bool, error) {
	r := c.Rehearsal
	if r == nil || !r.usable || !reflect.DeepEqual(r.image, step.OwnImage(c.Inputs.Mounts)) {
		return false, nil
	}
	if p, err := c.file(path); err != nil || !p.written || p.path != r.files.Path || !holds(c.onDisk(p), r.files.Text) {
		return false, nil
	}
	for dir, then := range r.files.listings {
		if now := c.Listing(dir); now == nil || now.Ref != then.Ref {
			return false, nil
		}
	}
	for i, name := range r.files.paths { // only untouched inputs can be known beforehand
		if p, err := c.resolve(name, true, c.child); err != nil || p.written || p.node != r.files.nodes[i] {
			return false, nil
		}
	}
	c.result.Rehearsal = r
	if len(r.files.Text) > len(c.result.LargestRecipe.Text) {
		c.result.LargestRecipe = r.files.RecipeFile
	}
	c.result.Bundle.AddAll(&r.Bundle)
	return true, c.admitRecipe(ctx, r.files.Path, int64(len(r.files.Text)))
}

// holds compares piece by piece, since new pages for all of a large file would cost more than that.
func holds(path string, text []byte) bool {
	file, err := openFile(path)
	if err != nil {
		return false
	}
	defer file.Close()
	buffer := buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	for {
		n, err := file.Read(buffer[:])
		if err != nil || !bytes.HasPrefix(text, buffer[:n]) {
			return err == io.EOF && len(text) == 0
		}
		text = text[n:]
	}
}

// sampleFiles show a recipe file among inputs, and note their answers.
// What the generator will write beside it is unknown, and passes for empty files.
type sampleFiles struct {
	RecipeFile
	inputs *trees.Tree

	located  int
	listings map[string]*content.Directory
	paths    []string
	nodes    []content.Node // of those
}

func (f *sampleFiles) Locate(_ context.Context, name string) (string, error) {
	f.located++
	return path.Clean(name), nil
}

func (f *sampleFiles) Read(_ context.Context, name string) ([]byte, error) {
	if name != f.Path {
		return []byte("{}"), nil
	}
	return f.Text, nil
}

func (f *sampleFiles) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i, name := range paths {
		nodes[i] = f.inputs.Find(path.Clean(name))
		if nodes[i].Kind != content.KindFile && nodes[i].Kind != content.KindDirectory {
			nodes[i] = content.File(content.Empty, false)
		}
	}
	f.paths, f.nodes = append(f.paths, paths...), append(f.nodes, nodes...)
	return nodes, nil
}

func (f *sampleFiles) Listing(name string) *content.Directory {
	tree := f.inputs
	if clean := path.Clean(name); clean != "." {
		_, tree = tree.Locate(clean)
	}
	if tree == nil {
		return nil
	}
	f.listings[name] = tree.Directory
	return tree.Directory
}
