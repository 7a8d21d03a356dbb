package outputs

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/localcache/priority"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Source is a finished run, none of whose processes is left.
type Source struct {
	Upper     string
	Lower     *trees.Tree // what showed through Upper: the inputs, unless they were copied into it
	Inputs    *trees.Inputs
	Workspace *step.Workspace // nil for an ordinary step
	Store     content.Store
	Trees     *trees.Cache // learns the directories that the step made
	Blobs     *blobs.Cache // gives the inputs that are recipe files
	Sealed    *seal.Memory // of earlier steps' recipes
	Rehearsal *Rehearsal   // may be nil
	Turns     *priority.Queue
	Sending   func(bytes int) // if set, hears of what an upload reads from the step's files

	MostHoles int64 // in bytes, of all sparse outputs together
}

// A Result is a step's outputs, ready to upload while the upper directory lasts.
type Result struct {
	Outputs []content.Entry
	Bundle  content.Bundle // all below Outputs that may not be durable yet
	Written []File         // the bundle's files

	// Only from CollectChanges.
	Changes   Changes        // with the reports
	Consulted []observe.Look // by the builder: the result depends on these too, even if the step never looked

	Rehearsal     *Rehearsal         // if it has served as one of Outputs
	LargestRecipe RecipeFile         // of those that the step wrote
	Listing       *content.Directory // only from CollectAction: its one output
}

// A File is one that a step wrote.
type File struct {
	content.Ref
	Sums blobs.Sums
	path string
}

// Open works while the upper directory lasts.
func (f File) Open() (io.ReadCloser, error) { return openFile(f.path) }

// A RecipeFile is a recipe before it is sealed.
type RecipeFile struct {
	Path string
	Text []byte
}

type collector struct {
	Source
	*view
	result             *Result
	sealer             *seal.Sealer
	recipeBytes        int64 // that it has read
	gatesPassed        int
	holeBytes          atomic.Int64
	writtenBytes       atomic.Int64
	usesInputDirectory bool
}

// Collect hashes the declared outputs and seals the recipes among them. If the
// step is to blame, the error is a *step.Failure.
func Collect(ctx context.Context, source Source, declared []step.Output) (*Result, error) {
	return unlocking(source, func(c *collector) error { return c.collect(ctx, declared) })
}

// unlocking starts again if the step took away a permission that collect needs.
func unlocking(source Source, collect func(*collector) error) (*Result, error) {
	for unlocked := false; ; unlocked = true {
		c := &collector{Source: source, view: newView(source.Upper, source.Lower), result: &Result{}}
		if source.Workspace != nil {
			c.layout = source.Workspace
		}
		switch err := collect(c); {
		case err == nil:
			return c.result, nil
		case unlocked || !errors.Is(err, fs.ErrPermission):
			return nil, err
		}
		if err := sandbox.Unlock(source.Upper); err != nil {
			return nil, err
		}
	}
}

func (c *collector) collect(ctx context.Context, declared []step.Output) error {
	defer c.endTurn()
	places := make([]*place, len(declared))
	var pending batch
	for i, output := range declared {
		p, err := c.resolve(output.Path, false, c.child)
		if err == nil && !output.Recipe {
			err = c.gather(p, &pending)
		}
		if isUnreachable(err) {
			return errMissingOutput(output, err)
		} else if err != nil {
			return err
		}
		places[i] = p
	}
	if err := c.hash(ctx, &pending); err != nil {
		return err
	}
	for i, output := range declared {
		node := places[i].node
		if output.Recipe {
			var err error
			if node, err = c.seal(ctx, output.Path); err != nil {
				return asFailure(err)
			}
		} else if node.Kind == content.KindLink {
			c.result.Bundle.Add(content.BytesBlob([]byte(node.Target)))
		}
		c.result.Outputs = append(c.result.Outputs, content.Entry{Name: output.Name, Node: node})
	}
	if len(declared) == 0 {
		c.result.Bundle.Add(trees.Empty.Blob())
		c.result.Outputs = []content.Entry{{Name: step.WorkspaceOutput, Node: trees.Empty.Node()}}
	}
	if c.sealer != nil {
		if err := c.sealer.Verify(ctx, c.Store, c.inputRecipes()...); err != nil {
			return asFailure(err)
		}
	}
	if c.usesInputDirectory {
		for _, directory := range c.Inputs.Merged {
			c.result.Bundle.Add(directory.Blob())
		}
	}
	return nil
}

func errMissingOutput(output step.Output, why error) error {
	return step.Fail(step.MissingOutput, "the step exited with 0, but its output %q is not at %q: %v",
		output.Name, output.Path, why)
}

// inputRecipes lists the sealed recipes that are whole because they are inputs.
func (c *collector) inputRecipes() (refs []content.Ref) {
	for _, mount := range c.Inputs.Mounts {
		if mount.Node.Kind == content.KindRecipe {
			refs = append(refs, mount.Node.Ref)
		}
	}
	return refs
}

func (c *collector) seal(ctx context.Context, path string) (content.Node, error) {
	if adopted, err := c.adoptRehearsal(ctx, path); adopted {
		return c.Rehearsal.Sealed, err
	}
	if c.sealer == nil {
		c.sealer = c.newSealer(c)
	}
	node, _, err := c.sealer.Seal(ctx, path)
	return node, err
}

func (c *collector) newSealer(files seal.Files) *seal.Sealer {
	sealer := seal.NewSealer(files, &c.result.Bundle)
	sealer.Memory, sealer.Image = c.Sealed, step.OwnImage(c.Inputs.Mounts)
	return sealer
}

func asFailure(err error) error {
	if bad, ok := errors.AsType[*seal.Error](err); ok {
		return step.Fail(bad.Failure, "%v", bad)
	}
	return err
}
