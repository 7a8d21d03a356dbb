package seal

import (
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A draft is a recipe file that has been parsed. It is all in the order of the file.
type draft struct {
	source
	memory        *Memory // that it was parsed with; may be nil
	sections      []placedSection
	steps         []placedStep
	outputs       []use
	outputSection int // which has their references
	image         *use
	imageSection  int // likewise
	defaults      defaultImages
}

// A section is some steps that follow one another, or else the references of a
// file's outputs or of its image. It is immutable and does not know where it is, so files may share it.
type section struct {
	steps       []draftStep
	byName      []int32          // indexes into steps
	references  []draftReference // one for each distinct spelling
	recipes     []int32          // those that are a local path and then ^
	images      []use            // of its steps, or of the file
	*remembered                  // nil unless it is
}

type draftStep struct {
	name       string
	hash       uint64 // of name, for an index
	command    step.EncodedCommand
	outputs    []string // their names, sorted
	inputs     []use    // layers in their order, then others sorted by name
	offset     place    // from the start of its section, as are all offsets
	startsRun  bool
	takesImage bool // the default one
}

// A use gives a reference a name: the path of an input, or the name of a recipe's output.
type use struct {
	name      string
	reference int32 // index into its section's references
	offset    place
}

type draftReference struct {
	start      string // a step's name, or a local path
	hash       uint64 // of start, for an index
	path       string // a local path as Files takes it
	output     string // of the step; "" after a local path
	selections []recipe.Selection
	offset     place // of its first use
}

func (r *draftReference) isLocal() bool { return r.output == "" }

type placedSection struct {
	*section
	origin    place
	firstStep int32 // in the draft
	locals
	targets []int32 // beside its references, once it is linked: the steps that they name
}

// locals is what the local paths of a section stand for in one file's directory.
type locals struct {
	nodes []*content.Node // beside its references; nil for a step's output
	// Of a remembered section:
	listings []content.Digest // beside its directories; zero unless that settled all paths in it
	keys     []content.Digest // beside its steps; see draft.keySteps
}

type placedStep struct {
	*draftStep
	section *placedSection
}

func (s placedStep) at() place { return s.section.origin + s.offset }

// spread numbers the steps of all sections.
func (d *draft) spread() {
	steps := 0
	for i := range d.sections {
		d.sections[i].firstStep = int32(steps)
		steps += len(d.sections[i].steps)
	}
	d.steps = make([]placedStep, 0, steps)
	for i := range d.sections {
		s := &d.sections[i]
		for j := range s.steps {
			d.steps = append(d.steps, placedStep{&s.steps[j], s})
		}
	}
}

// arenaBytes is about how much an arena allocates at once, when it has grown.
const arenaBytes = 64 << 10

// A textArena makes many short strings with few allocations.
type textArena struct{ chunk strings.Builder }

func (a *textArena) copy(text []byte) string {
	start := a.reserve(len(text))
	a.chunk.Write(text)
	return a.chunk.String()[start:]
}

func (a *textArena) join(first, second string) string {
	start := a.reserve(len(first) + len(second))
	a.chunk.WriteString(first)
	a.chunk.WriteString(second)
	return a.chunk.String()[start:]
}

func (a *textArena) reserve(bytes int) (start int) {
	if a.chunk.Cap()-a.chunk.Len() < bytes {
		size := max(bytes, min(4*a.chunk.Cap(), arenaBytes))
		a.chunk.Reset()
		a.chunk.Grow(size)
	}
	return a.chunk.Len()
}

// A sliceArena makes many short slices with few allocations.
type sliceArena[T any] struct{ chunk []T }

func (a *sliceArena[T]) copy(members []T) []T {
	const typicalMemberBytes = 16
	if cap(a.chunk)-len(a.chunk) < len(members) {
		a.chunk = make([]T, 0, max(len(members), min(4*cap(a.chunk), arenaBytes/typicalMemberBytes)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, members...)
	return a.chunk[start:len(a.chunk):len(a.chunk)]
}
