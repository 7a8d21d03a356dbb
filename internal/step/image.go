package step

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
)

const ownImageDomain = "quarry own image 1\n"

// OwnImage returns the directory that a step with these inputs sees as its root, or nil if it sees the builder's system.
func OwnImage(inputs []content.Mount) *content.Node {
	for i := range inputs {
		if inputs[i].Path == content.ImagePath {
			return &inputs[i].Node
		}
	}
	return nil
}

// Roams reports whether a step never sees its builder's system, so that any builder with its stamp can run it.
func Roams(command EncodedCommand, inputs []content.Mount) bool {
	return OwnImage(inputs) != nil || command.Fetch() != nil
}

// System returns what stands for the system in a step's identity, on builders that have an image.
// A step's own image takes the place of their files, but not of their behaviour.
func System(image content.Digest, inputs []content.Mount) content.Digest {
	own := OwnImage(inputs)
	if own == nil {
		return image
	}
	stamp := WithoutSystem(image)
	return content.Sum(slices.Concat([]byte(ownImageDomain), own.Digest[:], stamp[:]))
}
