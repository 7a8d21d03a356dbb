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

// resolveLocals gives each of d's sections the content of its local paths.
func (s *Sealer) resolveLocals(ctx context.Context, d *draft) error {
	type slot struct{ section, reference, path int32 }
	var slots []slot
	var paths []string // distinct, as Files takes them
	var seen index
	listings := newListings(s.files, 4*len(d.sections))
	for i := range d.sections {
		section := &d.sections[i]
		for _, reference := range section.recallLocals(listings) {
			r := &section.references[reference]
			if r.isStored() && (!r.isClients() || !s.TakesStored) {
				if err := s.resolveStored(d, section, reference); err != nil {
					return err
				}
				continue
			}
			path, known := seen.insert(r.hash, func(j int32) bool { return paths[j] == r.path })
			if slots = append(slots, slot{int32(i), reference, path}); !known {
				paths = append(paths, r.path)
			}
		}
	}
	if len(paths) == 0 {
		return nil
	}
	nodes, err := s.files.Resolve(ctx, paths)
	if fault, ok := errors.AsType[*PathError](err); ok {
		first := slots[slices.IndexFunc(slots, func(s slot) bool { return int(s.path) == fault.Index })]
		return d.blame(&d.sections[first.section], first.reference, err)
	} else if err != nil {
		return err
	}
	for _, slot := range slots {
		node := &nodes[slot.path]
		// A step sees a recipe as a file, and what it generates may depend only on what it sees.
		if node.Kind == content.KindRecipe {
			node.Kind = content.KindFile
		}
		d.sections[slot.section].nodes[slot.reference] = node
	}
	return nil
}

// sealed returns one of the section's references in its sealed form.
func (s *placedSection) sealed(reference int32) recipe.Reference {
	r := &s.references[reference]
	if r.isLocal() {
		return recipe.Reference{Content: *s.nodes[reference], Selections: r.selections}
	}
	return recipe.Reference{Step: r.start, Output: r.output, Selections: r.selections}
}

// blame gives a *PathError the place of the reference that caused it, and leaves other errors as they are.
func (d *draft) blame(s *placedSection, reference int32, err error) error {
	if fault, ok := errors.AsType[*PathError](err); ok {
		r := &s.references[reference]
		return d.fault(fault.failure(), s.origin+r.offset, "local path %q: %v", r.start, fault.Err)
	}
	return err
}

// fileOf returns what messages call the local file at which r starts.
func (d *draft) fileOf(r *draftReference) string { return path.Join(path.Dir(d.file), r.start) }

// sealUsedRecipes replaces each local file that is followed by ^ with its sealed recipe.
func (s *Sealer) sealUsedRecipes(ctx context.Context, d *draft) error {
	for i := range d.sections {
		section := &d.sections[i]
		for _, reference := range section.recipes {
			if section.nodes[reference].Kind != content.KindFile {
				continue
			}
			r := &section.references[reference]
			used, err := s.sealFile(ctx, r.path, d.fileOf(r))
			if err != nil {
				return d.blame(section, reference, err)
			}
			section.nodes[reference] = &used.node
		}
	}
	return nil
}

// sealOutputs returns d's outputs. One that offers a file which is already a sealed recipe offers it as a recipe.
func (s *Sealer) sealOutputs(ctx context.Context, d *draft) ([]recipe.Output, error) {
	outputs := make([]recipe.Output, len(d.outputs))
	offered := map[content.Ref]content.Node{} // so that a file is read once, however many outputs offer it
	for i, output := range d.outputs {
		section := &d.sections[d.outputSection]
		outputs[i] = recipe.Output{Name: output.name, Reference: section.sealed(output.reference)}
		node, r := &outputs[i].Reference.Content, &section.references[output.reference]
		if node.Kind != content.KindFile || node.Executable || node.Size > recipe.MaxPageBytes || len(r.selections) > 0 {
			continue
		}
		if r.isStored() {
			continue
		}
		if known, found := offered[node.Ref]; found {
			*node = known
			continue
		}
		data, err := s.read(ctx, r.path)
		if err != nil {
			return nil, d.blame(section, output.reference, err)
		}
		if root, err := recipe.DecodeRoot(data); err == nil {
			*node = s.adopt(d.fileOf(r), data, root).node
		}
		offered[node.Ref] = *node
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
