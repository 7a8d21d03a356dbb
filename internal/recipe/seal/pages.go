package seal

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Where pages are cut. Changing any of these changes the digests of recipes.
//
// The sorted steps are first cut into runs, before each name whose hash is a
// multiple of meanRunSteps. A run is one page unless it outweighs pageWeight. So
// a change to a step, or a new one, alters pages of its own run and no others.
const (
	meanRunSteps = 64
	pageWeight   = 256 << 10
	uncutSteps   = 256 // so few steps are one run, which saves their readers a round trip
)

// stepsPerWorker is about the least work that is worth a goroutine.
const stepsPerWorker = 2048

// A run lists steps by their index in the draft, sorted by name.
type run []int32

func (d *draft) cutRuns() []run {
	sorted := make(run, len(d.steps))
	for i := range sorted {
		sorted[i] = int32(i)
	}
	slices.SortFunc(sorted, func(a, b int32) int { return strings.Compare(d.steps[a].text, d.steps[b].text) })
	var runs []run
	start := 0
	for i := 1; i < len(sorted) && len(sorted) > uncutSteps; i++ {
		if xxhash.Sum64String(d.steps[sorted[i]].text)%meanRunSteps == 0 {
			runs, start = append(runs, sorted[start:i]), i
		}
	}
	return append(runs, sorted[start:])
}

// A sealedPage is a page that has been encoded.
type sealedPage struct {
	recipe.PageRef
	data  []byte
	blob  *content.Blob
	first place // of its first step
}

// writePages encodes and hashes runs in parallel. There is always a first page, perhaps of no steps.
func (d *draft) writePages(runs []run, locals *locals) ([]sealedPage, *Error) {
	workers := min(1+len(d.steps)/stepsPerWorker, runtime.GOMAXPROCS(0), len(runs))
	writers := make([]pageWriter, workers)
	var group sync.WaitGroup
	for i := range writers {
		w := &writers[i]
		*w = pageWriter{draft: d, locals: locals, indexOf: map[string]int32{}}
		group.Go(func() {
			for _, r := range runs[i*len(runs)/workers : (i+1)*len(runs)/workers] {
				w.writeRun(r)
			}
		})
	}
	group.Wait()
	var pages []sealedPage
	for i := range writers {
		pages = append(pages, writers[i].sealed...)
	}
	for i := range pages {
		if page := &pages[i]; page.Size > recipe.MaxPageBytes {
			return nil, d.fault(step.LimitExceeded, page.first, "step %q is too large: it may take %d MiB when sealed", page.FirstName, recipe.MaxPageBytes>>20)
		}
	}
	return pages, nil
}

// A pageWriter fills one page after another, in the same memory.
type pageWriter struct {
	draft  *draft
	locals *locals
	sealed []sealedPage

	page    recipe.Page
	first   place
	weight  int
	inputs  []recipe.Input   // of all the page's steps
	indexOf map[string]int32 // into page.References, by encoding
	pending []encodedInput
	texts   textArena
	scratch []byte
}

type encodedInput struct {
	path, encoding string
	reference      int32 // index into draft.references
}

func (w *pageWriter) writeRun(r run) {
	for _, index := range r {
		s := &w.draft.steps[index]
		weight := len(s.text) + len(s.command) + w.sortInputs(s)
		if w.weight > 0 && w.weight+weight > pageWeight {
			w.flush()
		}
		if w.weight == 0 {
			w.first = s.at
		}
		w.weight += weight
		w.addStep(s)
	}
	w.flush()
}

// sortInputs puts a step's distinct inputs in pending, in canonical order, and returns their weight.
func (w *pageWriter) sortInputs(s *draftStep) (weight int) {
	w.pending = w.pending[:0]
	for _, input := range s.inputs {
		reference := w.locals.sealed(w.draft, input.reference)
		w.scratch = reference.Append(w.scratch[:0])
		w.pending = append(w.pending, encodedInput{input.name, w.texts.copy(w.scratch), input.reference})
	}
	slices.SortFunc(w.pending, func(a, b encodedInput) int {
		if order := strings.Compare(a.path, b.path); order != 0 {
			return order
		}
		return strings.Compare(a.encoding, b.encoding)
	})
	w.pending = slices.CompactFunc(w.pending, func(a, b encodedInput) bool { return a.path == b.path && a.encoding == b.encoding })
	for _, input := range w.pending {
		weight += len(input.path) + len(input.encoding)
	}
	return weight
}

func (w *pageWriter) addStep(s *draftStep) {
	start := len(w.inputs)
	for _, input := range w.pending {
		index, known := w.indexOf[input.encoding]
		if !known {
			index = int32(len(w.page.References))
			w.indexOf[input.encoding] = index
			w.page.References = append(w.page.References, w.locals.sealed(w.draft, input.reference))
		}
		w.inputs = append(w.inputs, recipe.Input{Path: input.path, Reference: index})
	}
	w.page.Steps = append(w.page.Steps, recipe.Step{Name: s.text, Command: s.command, Inputs: w.inputs[start:]})
}

func (w *pageWriter) flush() {
	w.scratch = w.page.Append(w.scratch[:0])
	page := sealedPage{data: bytes.Clone(w.scratch), first: w.first}
	page.blob = treeBlob(page.data, w.page.Below(), w.draft.file)
	if page.Ref, page.Steps = page.blob.Ref, len(w.page.Steps); page.Steps > 0 {
		page.FirstName = w.page.Steps[0].Name
	}
	w.sealed = append(w.sealed, page)

	// Clearing costs as much as the map's room, which one huge step must not pass on to every later page.
	if w.weight > pageWeight {
		w.indexOf = map[string]int32{}
	}
	clear(w.indexOf)
	w.page.Steps, w.page.References, w.inputs, w.weight = w.page.Steps[:0], w.page.References[:0], w.inputs[:0], 0
}

func treeBlob(data []byte, below []content.Ref, origin string) *content.Blob {
	blob := content.BytesBlob(data)
	blob.Below, blob.Origin = func() []content.Ref { return slices.Clone(below) }, origin
	return blob
}
