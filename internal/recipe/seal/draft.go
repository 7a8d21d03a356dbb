package seal

import (
	"strings"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A draft is a recipe file that has been parsed. It is all in the order of the file.
type draft struct {
	source
	steps      []draftStep
	outputs    []use
	references []draftReference // one for each distinct spelling in each section
}

type draftStep struct {
	key
	command step.EncodedCommand
	outputs []string // their names, sorted
	inputs  []use
}

// A use gives a reference a name: the path of an input, or the name of a recipe's output.
type use struct {
	name      string
	reference int32 // index into draft.references
	at        place
}

type draftReference struct {
	start      string // a step's name, or a local path
	output     string // of the step; "" after a local path
	selections []recipe.Selection
	at         place // of its first use
}

func (r *draftReference) isLocal() bool { return r.output == "" }

// arenaBytes is about how much an arena allocates at once, when it has grown.
const arenaBytes = 64 << 10

// A textArena makes many short strings with few allocations.
type textArena struct{ chunk strings.Builder }

func (a *textArena) copy(text []byte) string {
	if a.chunk.Cap()-a.chunk.Len() < len(text) {
		size := max(len(text), min(4*a.chunk.Cap(), arenaBytes))
		a.chunk.Reset()
		a.chunk.Grow(size)
	}
	start := a.chunk.Len()
	a.chunk.Write(text)
	return a.chunk.String()[start:]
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
