// Package seal turns a recipe's JSON into its sealed form, and refuses every
// fault that the files themselves can show, with its place.
//
// A file is parsed into a draft, in parallel if it is large. Then its steps are
// sorted while its local paths are hashed, and its pages are encoded in parallel.
// Meanwhile the steps are checked against one another. Time is linear in the
// file but for sorting. The result depends neither on the number of cores nor on a Memory.
package seal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// MaxFileDepth bounds a chain of recipe files of which each uses the next.
const MaxFileDepth = 10_000

// A Sealer seals recipe files, each once. It is not safe for concurrent use.
type Sealer struct {
	// Memory, if set, spares the work that earlier Sealers have done.
	Memory *Memory
	// Image, if set, is that of the generator which wrote the files. It is their steps' last default.
	Image *content.Node
	// TakesStored lets references start at stored content. Call Retain before an upload vouches for that.
	TakesStored bool
	// Omitted are the variables to leave out. Sealers that share a Memory must agree on them.
	Omitted []step.Variable

	files   Files
	bundle  *content.Bundle
	sealed  map[string]*sealedFile // by name from Locate; nil while it is open
	open    []string               // the files being sealed: each uses the next
	adopted []*sealedFile
	stored  []storedUse
}

type sealedFile struct {
	file    string // for messages
	node    content.Node
	outputs []string
	root    *recipe.Root // if it was adopted
}

// NewSealer returns a Sealer that adds what it makes to bundle.
func NewSealer(files Files, bundle *content.Bundle) *Sealer {
	return &Sealer{Omitted: omitted, files: files, bundle: bundle, sealed: map[string]*sealedFile{}}
}

// Seal seals the recipe file at path, and adds the roots and pages of it and of
// the recipe files that it uses to the bundle. It returns the names of its outputs, sorted. A fault of the recipe is an *Error.
//
// A file whose bytes are already a sealed recipe is adopted as it is. Those bytes
// may be forged, so call Verify before an upload vouches for them.
func (s *Sealer) Seal(ctx context.Context, path string) (node content.Node, outputs []string, err error) {
	sealed, err := s.sealFile(ctx, path, path)
	if fault, ok := errors.AsType[*PathError](err); ok {
		err = &Error{Failure: fault.failure(), File: path, Message: shorten(fault.Error())}
	}
	if err != nil {
		return content.Node{}, nil, err
	}
	return sealed.node, sealed.outputs, nil
}

var (
	errFileCycle    = errors.New("cycle among recipe files")
	errFilesTooDeep = fmt.Errorf("recipe files may use one another at most %d deep", MaxFileDepth)
)

// sealFile seals the recipe at path, which messages call file. A fault that
// belongs to whoever named the path is a *PathError.
func (s *Sealer) sealFile(ctx context.Context, path, file string) (*sealedFile, error) {
	name, err := s.files.Locate(ctx, path)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	switch sealed, seen := s.sealed[name]; {
	case sealed != nil:
		return sealed, nil
	case seen:
		return nil, &PathError{Err: fmt.Errorf("%w: %s", errFileCycle, describeCycle(s.open[slices.Index(s.open, name):]))}
	case len(s.open) == MaxFileDepth:
		return nil, &PathError{Err: errFilesTooDeep}
	}
	s.sealed[name], s.open = nil, append(s.open, name)
	sealed, err := s.sealBytes(ctx, name, file)
	if s.sealed[name], s.open = sealed, s.open[:len(s.open)-1]; err != nil {
		delete(s.sealed, name)
	}
	return sealed, err
}

func (s *Sealer) sealBytes(ctx context.Context, name, file string) (*sealedFile, error) {
	data, err := s.files.Read(ctx, name)
	switch {
	case err != nil:
		return nil, err
	case len(data) > recipe.MaxBytes:
		return nil, &PathError{Err: ErrFileTooLarge}
	case recipe.IsSealed(data):
		root, err := recipe.DecodeRoot(data)
		if err != nil {
			return nil, &Error{Failure: step.InvalidRecipe, File: file, Message: err.Error()}
		}
		return s.adopt(file, data, root), nil
	}
	d, fault := parse(newSource(file, name, data), sharesFor(len(data)), s.Memory.forFile(len(data)), s.Omitted)
	if fault != nil {
		return nil, fault
	}
	return s.sealDraft(ctx, d)
}

// sealDraft links and sorts d's steps beside all else. A fault of that comes before any other.
func (s *Sealer) sealDraft(ctx context.Context, d *draft) (*sealedFile, error) {
	if d.imageIsMade() { // then the pages depend on the links
		if fault := d.link(); fault != nil {
			return nil, fault
		}
		d.findImageMakers()
		return s.encode(ctx, d, d.cutRuns)
	}
	shape, runs := d.memory.recallRuns(d)
	if runs != nil {
		return s.encode(ctx, d, func() []run { return runs })
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var fault *Error
	var beside sync.WaitGroup
	beside.Go(func() {
		if fault = d.link(); fault != nil {
			stop()
		}
	})
	cut := sync.OnceValue(d.cutRuns)
	beside.Go(func() { cut() })
	sealed, err := s.encode(ctx, d, cut)
	if beside.Wait(); fault != nil {
		return nil, fault
	}
	d.memory.rememberRuns(shape, cut())
	return sealed, err
}

// encode must be safe, though not right, for a draft that link refuses.
func (s *Sealer) encode(ctx context.Context, d *draft, runs func() []run) (*sealedFile, error) {
	if err := s.resolveLocals(ctx, d); err != nil {
		return nil, err
	}
	if err := s.sealUsedRecipes(ctx, d); err != nil {
		return nil, err
	}
	if fault := d.settleImages(s.Image); fault != nil {
		return nil, fault
	}
	outputs, err := s.sealOutputs(ctx, d)
	if err != nil {
		return nil, err
	}
	d.keySteps()
	pages, fault := d.writePages(runs())
	if fault != nil {
		return nil, fault
	}
	return s.writeRoot(d.file, outputs, pages)
}

func (s *Sealer) writeRoot(file string, outputs []recipe.Output, pages []sealedPage) (*sealedFile, error) {
	root := &recipe.Root{Outputs: outputs, First: new(recipe.Page)} // the first page is encoded already
	for _, page := range pages[1:] {
		root.Pages = append(root.Pages, page.PageRef)
		s.bundle.Add(page.blob)
	}
	first, err := pages[0].bytes()
	if err != nil {
		return nil, err
	}
	data := root.AppendWithFirst(nil, first)
	if len(data) > recipe.MaxPageBytes {
		message := fmt.Sprintf("the outputs and the index of steps may take %d MiB when sealed", recipe.MaxPageBytes>>20)
		return nil, &Error{Failure: step.LimitExceeded, File: file, Message: message}
	}
	return s.addRoot(file, data, root, append(pages[0].blob.Below(), root.Below()...)), nil
}

func (s *Sealer) addRoot(file string, data []byte, root *recipe.Root, below []content.Ref) *sealedFile {
	blob := treeBlob(data, below, file)
	s.bundle.Add(blob)
	sealed := &sealedFile{file: file, node: content.Node{Ref: blob.Ref, Kind: content.KindRecipe}, outputs: root.OutputNames()}
	for i, name := range sealed.outputs {
		sealed.outputs[i] = strings.Clone(name) // or it would keep the whole source alive
	}
	return sealed
}
