package seal

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A step that has a command and names no system of its own takes the file's image, or else the Sealer's.
// The steps that the file's image needs itself pass over it. Sections are shared between files, so a default
// is never written into one: it joins a step's inputs as its page is encoded, and is part of that page's key.

// defaultImages are those of one file. Each is nil if there is none.
type defaultImages struct {
	ofFile, ofSealer *encodedInput
	makers           map[int32]bool // the steps that ofFile needs
}

func (p *parser) parseImage() use {
	image := p.parseUse(content.ImagePath, "a reference to a directory")
	p.images = append(p.images, image)
	return image
}

func (p *parser) parseDefaultImage() {
	p.openSection()
	p.draft.image = new(p.parseImage())
	p.draft.imageSection = len(p.draft.sections)
	p.add(p.closeSection())
}

// imageIsMade reports whether one of the file's steps makes its image.
func (d *draft) imageIsMade() bool {
	return d.image != nil && !d.sections[d.imageSection].references[d.image.reference].isLocal()
}

// findImageMakers follows link.
func (d *draft) findImageMakers() {
	d.defaults.makers = map[int32]bool{}
	for open := slices.Clone(d.sections[d.imageSection].targets); len(open) > 0; open = open[1:] {
		if index := open[0]; index != noStep && !d.defaults.makers[index] {
			d.defaults.makers[index] = true
			if next := index + 1; int(next) < len(d.steps) && step.IsSealerName(d.steps[next].name) {
				d.defaults.makers[next] = true
			}
			for _, input := range d.steps[index].inputs {
				open = append(open, d.steps[index].section.targets[input.reference])
			}
		}
	}
}

// settleImages follows resolveLocals. It refuses an image that the files show to be no directory.
func (d *draft) settleImages(ofSealer *content.Node) *Error {
	if ofSealer != nil {
		encoding := (&recipe.Reference{Content: *ofSealer}).Append(nil)
		d.defaults.ofSealer = &encodedInput{content.ImagePath, encoding, ofSealer}
	}
	if d.image != nil {
		s := &d.sections[d.imageSection]
		reference := s.sealed(d.image.reference)
		d.defaults.ofFile = &encodedInput{content.ImagePath, reference.Append(nil), s.nodes[d.image.reference]}
	}
	for i := range d.sections {
		s := &d.sections[i]
		for _, image := range s.images {
			r, node := &s.references[image.reference], s.nodes[image.reference]
			if node != nil && len(r.selections) == 0 && node.Kind != content.KindDirectory {
				return d.invalid(s.origin+image.offset, "the image %q is a %s, and must be a directory", r.start, node.Kind)
			}
		}
	}
	return nil
}

// defaultImage returns the input that a step gains, or nil.
func (d *draft) defaultImage(index int32) *encodedInput {
	switch {
	case d.defaults.ofFile == nil && d.defaults.ofSealer == nil || !d.steps[index].takesImage:
		return nil
	case d.defaults.ofFile != nil && !d.defaults.makers[index]:
		return d.defaults.ofFile
	}
	return d.defaults.ofSealer
}
