package evaluator

import (
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A loadedPage is shared by all recipes that hold it, and remembers what the
// last build to come through found. The next nearly always finds the same, and
// can check that by comparing pointers, with no search, hash or table.
type loadedPage struct {
	*recipe.Page
	bytes       int64
	resolutions []atomic.Pointer[resolution] // by step
	targets     []atomic.Uint64              // by reference: the position of the step that it names
}

func newLoadedPage(page *recipe.Page, bytes int64) *loadedPage {
	return &loadedPage{page, bytes, make([]atomic.Pointer[resolution], len(page.Steps)), make([]atomic.Uint64, len(page.References))}
}

// A resolution is what a step comes to with certain inputs. It is immutable.
type resolution struct {
	inputs []*content.Node // into pages, directories and entries
	image  content.Digest

	merge *merge  // of a step without a command
	id    step.ID // of any other

	entry *step.Entry // nil until it is known
	epoch uint64      // in which the entry was seen

	duration time.Duration // of the step's last known run, with whatever inputs
}

func (r *resolution) matches(inputs []*content.Node, image *content.Digest) bool {
	return r != nil && r.image == *image && slices.EqualFunc(r.inputs, inputs, func(a, b *content.Node) bool { return a == b || *a == *b })
}

func (r *resolution) withEntry(entry *step.Entry, epoch uint64) *resolution {
	return &resolution{
		inputs: r.inputs, image: r.image, id: r.id, epoch: epoch, entry: entry,
		duration: max(entry.Recorded.Sub(entry.Started), time.Microsecond),
	}
}

// A loadedRecipe is a root with all of its pages.
type loadedRecipe struct {
	root   *recipe.Root
	pages  []*loadedPage
	starts []int // the number of steps before each page
	bytes  int64
}

type position struct{ page, index uint32 }

// findStep tries the position in hint first, and leaves the right one there. hint may be nil.
func (r *loadedRecipe) findStep(name string, hint *atomic.Uint64) (position, bool) {
	if hint != nil {
		packed := hint.Load()
		at := position{uint32(packed >> 32), uint32(packed)}
		if int(at.page) < len(r.pages) {
			if steps := r.pages[at.page].Steps; int(at.index) < len(steps) && steps[at.index].Name == name {
				return at, true
			}
		}
	}
	others := r.root.Pages
	page := sort.Search(len(others), func(i int) bool { return others[i].FirstName > name })
	steps := r.pages[page].Steps
	index, found := sort.Find(len(steps), func(i int) int { return strings.Compare(name, steps[i].Name) })
	if hint != nil {
		hint.Store(uint64(page)<<32 | uint64(index))
	}
	return position{uint32(page), uint32(index)}, found
}
