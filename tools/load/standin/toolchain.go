package standin

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"path"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Toolchain is the fake toolchain without its files. An output's bytes follow from a key, and most outputs get a
// made-up digest that holds this key. So a wrong input anywhere still changes a build's own outputs, which are real.
type Toolchain struct {
	store content.Store

	offered    sync.Map // the paths of builds' own outputs
	configured sync.Map // by the digest of its sources, a Commit
	sums       sync.Map // by mount, the sum of one that has been read
	reading    singleflight.Group
}

// NewToolchain returns one that reads from a cache the inputs that it does not know.
func NewToolchain(store content.Store) *Toolchain { return &Toolchain{store: store} }

// madeUpMark ends a made-up digest, which begins with the key.
const madeUpMark = "stand-in"

// Output returns what a stand-in reports for the output with that key.
func (t *Toolchain) Output(file string, key uint64, size int) content.Ref {
	ref, _ := t.output(file, key, size)
	return ref
}

// output also returns the blob of a real output.
func (t *Toolchain) output(file string, key uint64, size int) (content.Ref, *content.Blob) {
	if _, offered := t.offered.Load(file); offered {
		blob := content.BytesBlob(toolchain.Artifact(key, size))
		return blob.Ref, blob
	}
	digest := make([]byte, 0, len(content.Digest{}))
	for word := key; len(digest) < cap(digest)-len(madeUpMark); word = plan.Mix(word + 1) {
		digest = binary.LittleEndian.AppendUint64(digest, word)
	}
	return content.Ref{Digest: content.Digest(append(digest, madeUpMark...)), Size: int64(size)}, nil
}

// Run is a Tool.
func (t *Toolchain) Run(ctx context.Context, lease *wire.Lease) (*Result, error) {
	command, err := step.EncodedCommand(lease.GetCommand()).ForBuilder().Decode()
	if err != nil {
		return nil, err
	}
	inputs := wire.ToMounts(lease.GetInputs())
	if len(command.Run) < 3 || command.Run[1] != plan.ToolWord || len(inputs) == 0 {
		return nil, errors.New("it runs only the steps of the fake monorepo")
	}
	if plan.Verb(command.Run[2]) == plan.Configure {
		return t.configure(inputs[0].Node)
	}
	planned, settings, err := toolchain.ParseStep(command.Run[2:])
	if err != nil {
		return nil, err
	}
	var all sum
	for _, input := range inputs {
		if err := t.add(ctx, &all, input); err != nil {
			return nil, err
		}
	}
	result := &Result{Takes: planned.Duration, InputFiles: all.files, InputBytes: all.bytes}
	if planned.Generates != nil {
		return result, generate(ctx, result, planned, settings, inputs, all.terms)
	}
	for _, output := range command.Outputs {
		for _, file := range planned.Outputs {
			if file.Path != output.Path {
				continue
			}
			ref, blob := t.output(file.Path, toolchain.Key(plan.Hash(file.Path), all.terms), file.Size)
			result.Outputs = append(result.Outputs, content.Entry{Name: output.Name, Node: content.File(ref, false)})
			if blob != nil {
				result.Bundle.Add(blob)
				result.Stored = append(result.Stored, ref)
			}
		}
	}
	return result, nil
}

func (t *Toolchain) configure(sources content.Node) (*Result, error) {
	known, found := t.configured.Load(sources.Digest)
	if !found {
		return nil, errors.New("nobody has sealed a recipe for these sources")
	}
	commit := known.(Commit)
	return &Result{Takes: commit.Configure, Outputs: []content.Entry{{Name: "out", Node: commit.Recipe}}}, nil
}

// generate seals the recipe of an inner generator, with the real bytes of its sources.
func generate(
	ctx context.Context, result *Result, planned plan.Step, settings plan.Settings, inputs []content.Mount, terms uint64,
) error {
	shown := files{recipe: settings.JSON(planned.Generates), nodes: map[string]content.Node{}}
	for _, input := range inputs {
		shown.nodes[input.Path] = input.Node
	}
	for _, file := range planned.Outputs {
		blob := content.BytesBlob(toolchain.Artifact(toolchain.Key(plan.Hash(file.Path), terms), file.Size))
		result.Bundle.Add(blob)
		shown.nodes[file.Path] = content.File(blob.Ref, false)
	}
	node, _, err := seal.NewSealer(shown, &result.Bundle).Seal(ctx, plan.RecipePath)
	result.Outputs, result.Stored = []content.Entry{{Name: "out", Node: node}}, []content.Ref{node.Ref}
	return err
}

// A sum is what some inputs contribute to a step.
type sum struct {
	terms        uint64
	files, bytes int64
}

func fileSum(file content.Mount, meaning uint64) sum {
	return sum{toolchain.Term(plan.Hash(file.Path), meaning), 1, file.Node.Size}
}

func (t *Toolchain) add(ctx context.Context, to *sum, input content.Mount) (err error) {
	var s sum
	if digest := input.Node.Digest[:]; input.Path == plan.ToolPath {
		s = sum{files: 1, bytes: input.Node.Size}
	} else if bytes.HasSuffix(digest, []byte(madeUpMark)) {
		s = fileSum(input, binary.LittleEndian.Uint64(digest))
	} else if s, err = t.recall(ctx, input); err != nil {
		return err
	}
	to.terms, to.files, to.bytes = to.terms+s.terms, to.files+s.files, to.bytes+s.bytes
	return nil
}

// recall reads an input only once, though many steps ask at the same time. So no one of them may interrupt that.
func (t *Toolchain) recall(ctx context.Context, input content.Mount) (sum, error) {
	if known, found := t.sums.Load(input); found {
		return known.(sum), nil
	}
	read, err, _ := t.reading.Do(input.Path+input.Node.Digest.Hex(), func() (any, error) {
		s, err := t.read(context.WithoutCancel(ctx), input)
		if err == nil {
			t.sums.Store(input, s)
		}
		return s, err
	})
	return read.(sum), err
}

func (t *Toolchain) read(ctx context.Context, input content.Mount) (s sum, err error) {
	var data []byte
	err = t.store.Fetch(ctx, []content.Ref{input.Node.Ref}, func(_ content.Ref, fetched []byte) error {
		data = fetched
		return nil
	})
	if err != nil {
		return s, err
	}
	if input.Node.Kind != content.KindDirectory {
		meaning, err := toolchain.Meaning(data)
		return fileSum(input, meaning), err
	}
	directory, err := content.DecodeDirectory(data)
	for i := 0; err == nil && i < len(directory.Entries); i++ {
		entry := directory.Entries[i]
		err = t.add(ctx, &s, content.Mount{Path: path.Join(input.Path, entry.Name), Node: entry.Node})
	}
	return s, err
}
