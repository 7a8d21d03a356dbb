package seal

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// locals holds what the local paths of one draft stand for.
type locals struct {
	paths      []string       // as Files takes them
	references []int32        // beside paths: the index into draft.references
	nodes      []content.Node // beside paths
	indexOf    []int32        // beside draft.references: the index into paths, if it is local
}

// sealed returns one of d's references in its sealed form.
func (l *locals) sealed(d *draft, index int32) recipe.Reference {
	r := &d.references[index]
	if r.isLocal() {
		return recipe.Reference{Content: l.nodes[l.indexOf[index]], Selections: r.selections}
	}
	return recipe.Reference{Step: r.start, Output: r.output, Selections: r.selections}
}

// resolveLocals hashes the local paths of d, the file that Files calls name.
func (s *Sealer) resolveLocals(ctx context.Context, d *draft, name string) (*locals, error) {
	l := &locals{paths: make([]string, 0, len(d.references)), indexOf: make([]int32, len(d.references))}
	directory := strings.TrimSuffix(path.Dir(name), "/") + "/"
	var texts textArena
	scratch := []byte(directory)
	for i := range d.references {
		if r := &d.references[i]; r.isLocal() {
			scratch = append(scratch[:len(directory)], strings.TrimPrefix(r.start, "./")...)
			l.indexOf[i] = int32(len(l.paths))
			l.paths, l.references = append(l.paths, texts.copy(scratch)), append(l.references, int32(i))
		}
	}
	if len(l.paths) == 0 {
		return l, nil
	}
	var err error
	l.nodes, err = s.files.Resolve(ctx, l.paths)
	if fault, ok := errors.AsType[*PathError](err); ok {
		return nil, d.badPath(&d.references[l.references[fault.Index]], fault)
	}
	return l, err
}

func (d *draft) badPath(r *draftReference, fault *PathError) *Error {
	return d.fault(fault.failure(), r.at, "local path %q: %v", r.start, fault.Err)
}

// sealUsedRecipes replaces each local file that is followed by ^ with its sealed recipe.
func (s *Sealer) sealUsedRecipes(ctx context.Context, d *draft, l *locals) error {
	for i := range l.nodes {
		node, r := &l.nodes[i], &d.references[l.references[i]]
		if node.Kind == content.KindRecipe {
			// A step sees a recipe as a file, and what it generates may depend only on what it sees.
			node.Kind = content.KindFile
		}
		if node.Kind != content.KindFile || len(r.selections) == 0 || len(r.selections[0].Path) > 0 {
			continue
		}
		used, err := s.sealFile(ctx, l.paths[i], path.Join(path.Dir(d.file), r.start))
		if fault, ok := errors.AsType[*PathError](err); ok {
			return d.badPath(r, fault)
		}
		if err != nil {
			return err
		}
		*node = used.node
	}
	return nil
}

// sealOutputs returns d's outputs. One that offers a file which is already a sealed recipe offers it as a recipe.
func (s *Sealer) sealOutputs(ctx context.Context, d *draft, l *locals) ([]recipe.Output, error) {
	outputs := make([]recipe.Output, len(d.outputs))
	for i, output := range d.outputs {
		outputs[i] = recipe.Output{Name: output.name, Reference: l.sealed(d, output.reference)}
		node, r := &outputs[i].Reference.Content, &d.references[output.reference]
		if node.Kind != content.KindFile || node.Executable || node.Size > recipe.MaxPageBytes || len(r.selections) > 0 {
			continue
		}
		data, err := s.read(ctx, l.paths[l.indexOf[output.reference]])
		if fault, ok := errors.AsType[*PathError](err); ok {
			return nil, d.badPath(r, fault)
		}
		if err != nil {
			return nil, err
		}
		if root, err := recipe.DecodeRoot(data); err == nil {
			*node = s.adopt(path.Join(path.Dir(d.file), r.start), data, root).node
		}
	}
	slices.SortFunc(outputs, func(a, b recipe.Output) int { return strings.Compare(a.Name, b.Name) })
	return outputs, nil
}

func (s *Sealer) read(ctx context.Context, path string) ([]byte, error) {
	name, err := s.files.Locate(ctx, path)
	if err != nil {
		return nil, err
	}
	return s.files.Read(ctx, name)
}
