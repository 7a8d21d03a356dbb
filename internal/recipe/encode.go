package recipe

import (
	"encoding/binary"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

// The format. A number is a minimal uvarint, a text is a number and that many
// bytes, and a list is a number and that many members.
//
//	root      = rootMagic version list(text reference) list(text steps ref) body
//	page      = pageMagic version body
//	body      = list(reference) inputs-in-all list(step)
//	step      = text(name) text(command) list(text(path) reference-index)
//	reference = (0 text(step) text(output) | tag ref) list(selection)
//	selection = list(text), followed by text(output) if the list is empty
//	ref       = 32 bytes of digest, and a size
//
// The magic holds a NUL, so no JSON file begins with it. A blob has the lowest version that
// can say what it holds, so a recipe keeps its digest from one release to the next.
const (
	rootMagic = "quarry recipe\x00"
	pageMagic = "quarry page\x00"

	firstVersion  = 1
	secondVersion = 2 // a step may have an input at content.ImagePath, a step.Handling and step.Traits
	lastVersion   = secondVersion
)

// The tags that begin a reference.
const (
	tagStep = iota
	tagFile
	tagExecutable
	tagDirectory
	tagRecipe
)

// Append appends r's encoding.
func (r *Root) Append(out []byte) []byte { return r.AppendWithFirst(out, r.First.Append(nil)) }

// AppendWithFirst is Append with a page's encoding in place of r.First.
func (r *Root) AppendWithFirst(out, first []byte) []byte {
	version, body := first[len(pageMagic)], first[len(pageMagic)+1:]
	out = append(append(out, rootMagic...), version)
	out = appendNumber(out, len(r.Outputs))
	for i := range r.Outputs {
		out = r.Outputs[i].Reference.Append(appendText(out, r.Outputs[i].Name))
	}
	out = appendNumber(out, len(r.Pages))
	for i := range r.Pages {
		page := &r.Pages[i]
		out = appendRef(appendNumber(appendText(out, page.FirstName), page.Steps), &page.Ref)
	}
	return append(out, body...)
}

// Append appends p's encoding.
func (p *Page) Append(out []byte) []byte { return p.encoder().Append(out) }

func (p *Page) encoder() *PageEncoder {
	e := new(PageEncoder)
	for i := range p.References {
		e.AddReference(p.References[i].Append(nil))
	}
	for i := range p.Steps {
		e.AddStep(&p.Steps[i])
	}
	return e
}

// A PageEncoder writes a page piece by piece. Its zero value is an empty page.
type PageEncoder struct {
	references, steps     []byte
	ends                  []int // of each reference
	stepCount, inputCount int
	version               int
}

// Reset starts an empty page, with room for about that many bytes.
func (e *PageEncoder) Reset(bytes int) {
	*e = PageEncoder{references: slices.Grow(e.references[:0], bytes), steps: slices.Grow(e.steps[:0], bytes), ends: e.ends[:0]}
}

// AddReference takes what Reference.Append wrote, and gives it the next index.
func (e *PageEncoder) AddReference(encoding []byte) {
	e.references = append(e.references, encoding...)
	e.ends = append(e.ends, len(e.references))
}

// Reference returns the encoding that has that index.
func (e *PageEncoder) Reference(index int32) []byte {
	if index == 0 {
		return e.references[:e.ends[0]]
	}
	return e.references[e.ends[index-1]:e.ends[index]]
}

// AddStep adds the step that comes next by name.
func (e *PageEncoder) AddStep(s *Step) {
	out := appendNumber(appendText(appendText(e.steps, s.Name), string(s.Command)), len(s.Inputs))
	if !s.Command.IsPlain() {
		e.version = max(e.version, secondVersion)
	}
	for _, input := range s.Inputs {
		out = appendNumber(appendText(out, input.Path), int(input.Reference))
		if input.Path == content.ImagePath {
			e.version = max(e.version, secondVersion)
		}
	}
	e.steps, e.stepCount, e.inputCount = out, e.stepCount+1, e.inputCount+len(s.Inputs)
}

// Append appends the page's encoding.
func (e *PageEncoder) Append(out []byte) []byte {
	const numberBytes = 4 * binary.MaxVarintLen32
	out = slices.Grow(out, len(pageMagic)+numberBytes+len(e.references)+len(e.steps))
	out = appendNumber(append(out, pageMagic...), max(e.version, firstVersion))
	out = append(appendNumber(out, len(e.ends)), e.references...)
	return append(appendNumber(appendNumber(out, e.inputCount), e.stepCount), e.steps...)
}

// Append appends r's encoding. Two references are equal if their encodings
// are, and the order of the encodings is the order of references.
func (r *Reference) Append(out []byte) []byte {
	if r.Step != "" {
		out = appendText(appendText(append(out, tagStep), r.Step), r.Output)
	} else {
		out = appendRef(append(out, tagOf(&r.Content)), &r.Content.Ref)
	}
	out = appendNumber(out, len(r.Selections))
	for _, selection := range r.Selections {
		out = appendNumber(out, len(selection.Path))
		for _, name := range selection.Path {
			out = appendText(out, name)
		}
		if len(selection.Path) == 0 {
			out = appendText(out, selection.Output)
		}
	}
	return out
}

func tagOf(node *content.Node) byte {
	switch {
	case node.Kind == content.KindDirectory:
		return tagDirectory
	case node.Kind == content.KindRecipe:
		return tagRecipe
	case node.Executable:
		return tagExecutable
	}
	return tagFile
}

func appendRef(out []byte, ref *content.Ref) []byte {
	return binary.AppendUvarint(append(out, ref.Digest[:]...), uint64(ref.Size))
}

func appendText(out []byte, text string) []byte {
	return append(appendNumber(out, len(text)), text...)
}

func appendNumber(out []byte, n int) []byte { return binary.AppendUvarint(out, uint64(n)) }
