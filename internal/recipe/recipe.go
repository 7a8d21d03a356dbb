// Package recipe defines the sealed form of a recipe. It does no I/O.
//
// A sealed recipe is a Merkle tree: a root, whose digest is the recipe's, and
// pages of steps. Steps are sorted by name, refer to one another by name, and
// are cut into pages at places that depend on the names alone. So two recipes
// that differ in a few steps share all but a few pages. Recipes that mean the
// same have the same bytes.
//
// Bytes may be forged. Decoding never panics, takes memory in proportion to its
// input, and checks all that one blob can show, except what commands say (see
// CheckCommand). It cannot show that the steps referred to exist, that they are
// free of cycles, or that a page is what its PageRef says.
package recipe

import (
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// Limits on one recipe.
const (
	MaxSteps     = 2_000_000 // with its outputs
	MaxBytes     = 1 << 30   // of its JSON file
	MaxPageBytes = 128 << 20 // of its root or one page, and so of one step
	MaxPathBytes = 3072      // of the path of an input or an output
	MaxNameBytes = 255       // of one part of such a path, or an output's name
	MaxCPUs      = 1 << 20
)

// maxEncodedSteps belongs to the stored format, which allows more than sealing does.
const maxEncodedSteps = 4_000_000

// MergedOutput names the one output of a step that has no command.
const MergedOutput = "out"

// A Root is the blob that stands for a recipe. It is immutable.
type Root struct {
	Outputs []Output  // sorted by name
	First   *Page     // never nil; it has no steps only if the recipe has none
	Pages   []PageRef // the others, in order
	Steps   int       // in all
}

// A PageRef leads to the steps from FirstName up to the next page's FirstName.
type PageRef struct {
	content.Ref
	FirstName string
	Steps     int
}

// An Output is something that a recipe offers.
type Output struct {
	Name      string
	Reference Reference
}

// A Page is a run of steps. It is immutable, so recipes may share it.
type Page struct {
	Steps      []Step      // sorted by name
	References []Reference // distinct, in order of first use
}

// A Step is one step of a recipe.
type Step struct {
	Name    string
	Command step.EncodedCommand // "" if it only merges its inputs
	Inputs  []Input             // layers in their order; then others, sorted by path and reference, with no repeats
}

// An Input places what a reference gives in a step's working directory.
type Input struct {
	Path      string // clean; "." is the root; or content.LayerPath, or once content.ImagePath
	Reference int32  // index into Page.References
}

// A Reference starts at a step's output or at sealed content, and selects from there.
type Reference struct {
	Step, Output string       // if Step != ""
	Content      content.Node // otherwise; never a link
	Selections   []Selection
}

// A Selection is a path inside a directory if Path is not empty, and otherwise an output of a recipe.
type Selection struct {
	Output string
	Path   []string
}

// String returns s as a recipe spells it.
func (s Selection) String() string {
	if len(s.Path) == 0 {
		return "^" + s.Output
	}
	return "/" + strings.ReplaceAll(strings.Join(s.Path, "/"), "^", "^^")
}

// String returns r as a recipe spells it, with a digest in place of a local path.
func (r Reference) String() string {
	var text strings.Builder
	if r.Step != "" {
		text.WriteString(r.Step + "^" + r.Output)
	} else {
		text.WriteString(r.Content.Digest.String())
	}
	for _, selection := range r.Selections {
		text.WriteString(selection.String())
	}
	return text.String()
}

// Output returns the reference of the output with that name, or nil.
func (r *Root) Output(name string) *Reference {
	i, found := slices.BinarySearchFunc(r.Outputs, name, func(o Output, name string) int { return strings.Compare(o.Name, name) })
	if !found {
		return nil
	}
	return &r.Outputs[i].Reference
}

// OutputNames returns the names of r's outputs, sorted.
func (r *Root) OutputNames() []string {
	names := make([]string, len(r.Outputs))
	for i := range r.Outputs {
		names[i] = r.Outputs[i].Name
	}
	return names
}

// Below returns the blobs that r refers to directly.
func (r *Root) Below() []content.Ref {
	refs := r.First.Below()
	for i := range r.Pages {
		refs = append(refs, r.Pages[i].Ref)
	}
	for i := range r.Outputs {
		if reference := &r.Outputs[i].Reference; reference.Step == "" {
			refs = append(refs, reference.Content.Ref)
		}
	}
	return refs
}

// Below returns the blobs that p refers to directly.
func (p *Page) Below() []content.Ref {
	refs := make([]content.Ref, 0, len(p.References))
	for i := range p.References {
		if p.References[i].Step == "" {
			refs = append(refs, p.References[i].Content.Ref)
		}
	}
	return refs
}
