package recipe

import (
	"encoding/binary"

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
// The magic holds a NUL, so no JSON file begins with it.
const (
	rootMagic = "quarry recipe\x00"
	pageMagic = "quarry page\x00"
	version   = 1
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
func (r *Root) Append(out []byte) []byte {
	out = appendNumber(append(out, rootMagic...), version)
	out = appendNumber(out, len(r.Outputs))
	for i := range r.Outputs {
		out = r.Outputs[i].Reference.Append(appendText(out, r.Outputs[i].Name))
	}
	out = appendNumber(out, len(r.Pages))
	for i := range r.Pages {
		page := &r.Pages[i]
		out = appendRef(appendNumber(appendText(out, page.FirstName), page.Steps), &page.Ref)
	}
	return r.First.appendBody(out)
}

// Append appends p's encoding.
func (p *Page) Append(out []byte) []byte {
	return p.appendBody(appendNumber(append(out, pageMagic...), version))
}

func (p *Page) appendBody(out []byte) []byte {
	out = appendNumber(out, len(p.References))
	for i := range p.References {
		out = p.References[i].Append(out)
	}
	inputs := 0
	for i := range p.Steps {
		inputs += len(p.Steps[i].Inputs)
	}
	out = appendNumber(appendNumber(out, inputs), len(p.Steps))
	for i := range p.Steps {
		s := &p.Steps[i]
		out = appendNumber(appendText(appendText(out, s.Name), string(s.Command)), len(s.Inputs))
		for _, input := range s.Inputs {
			out = appendNumber(appendText(out, input.Path), int(input.Reference))
		}
	}
	return out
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
