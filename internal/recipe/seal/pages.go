package seal

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// stepsPerWorker is about the least work that is worth a goroutine.
const stepsPerWorker = 4096

// A sealedPage is a page that has been encoded. It is immutable.
type sealedPage struct {
	recipe.PageRef
	data []byte
	blob *content.Blob
}

// writePages encodes and hashes runs in parallel. There is always a first page, perhaps of no steps.
func (d *draft) writePages(runs []run, locals *locals, memory *Memory) ([]sealedPage, *Error) {
	pagesOf := make([][]sealedPage, len(runs))
	var taken atomic.Int64
	var group sync.WaitGroup
	for range min(1+len(d.steps)/stepsPerWorker, runtime.GOMAXPROCS(0), len(runs)) {
		group.Go(func() {
			w := &pageWriter{draft: d, locals: locals}
			for i := taken.Add(1) - 1; i < int64(len(runs)); i = taken.Add(1) - 1 {
				pagesOf[i] = memory.pagesOf(runs[i], w)
			}
		})
	}
	group.Wait()
	pages := slices.Concat(pagesOf...)
	for i := range pages {
		if page := &pages[i]; page.Size > recipe.MaxPageBytes {
			first := d.steps[slices.Index(d.stepNames(), page.FirstName)]
			return nil, d.fault(step.LimitExceeded, first.at(), "step %q is too large: it may take %d MiB when sealed", page.FirstName, recipe.MaxPageBytes>>20)
		}
	}
	return pages, nil
}

// A pageWriter fills one page after another, in the same memory.
type pageWriter struct {
	draft  *draft
	locals *locals

	page        recipe.Page
	weight      int
	inputs      []recipe.Input // of all the page's steps
	encodings   [][]byte       // beside page.References
	referenceOf index          // by encoding
	pending     []encodedInput
	encoded     []byte // holds the encodings of one run
	scratch     []byte
}

type encodedInput struct {
	path      string
	encoding  []byte
	reference int32 // index into draft.references
}

func (w *pageWriter) writeRun(r run) (pages []sealedPage) {
	w.encoded = w.encoded[:0]
	for _, index := range r {
		s := w.draft.steps[index]
		weight := len(s.name) + len(s.command) + w.sortInputs(s)
		if w.weight > 0 && w.weight+weight > pageWeight {
			pages = append(pages, w.flush())
		}
		w.weight += weight
		w.addStep(s)
	}
	return append(pages, w.flush())
}

// sortInputs puts a step's distinct inputs in pending, in canonical order, and returns their weight.
func (w *pageWriter) sortInputs(s placedStep) (weight int) {
	w.pending = w.pending[:0]
	sharePath := false
	for i, input := range s.inputs {
		start, reference := len(w.encoded), w.locals.sealed(w.draft, s.referenceOf(input))
		w.encoded = reference.Append(w.encoded)
		w.pending = append(w.pending, encodedInput{input.name, w.encoded[start:], s.referenceOf(input)})
		sharePath = sharePath || (i > 0 && input.name == s.inputs[i-1].name)
	}
	if sharePath {
		slices.SortFunc(w.pending, compareInputs)
		w.pending = slices.CompactFunc(w.pending, func(a, b encodedInput) bool { return compareInputs(a, b) == 0 })
	}
	for i := range w.pending {
		weight += len(w.pending[i].path) + len(w.pending[i].encoding)
	}
	return weight
}

func compareInputs(a, b encodedInput) int {
	if order := strings.Compare(a.path, b.path); order != 0 {
		return order
	}
	return bytes.Compare(a.encoding, b.encoding)
}

func (w *pageWriter) addStep(s placedStep) {
	start := len(w.inputs)
	for _, input := range w.pending {
		index, known := w.referenceOf.insert(hashOfBytes(input.encoding), func(i int32) bool { return bytes.Equal(w.encodings[i], input.encoding) })
		if !known {
			w.encodings = append(w.encodings, input.encoding)
			w.page.References = append(w.page.References, w.locals.sealed(w.draft, input.reference))
		}
		w.inputs = append(w.inputs, recipe.Input{Path: input.path, Reference: index})
	}
	w.page.Steps = append(w.page.Steps, recipe.Step{Name: s.name, Command: s.command, Inputs: w.inputs[start:]})
}

func (w *pageWriter) flush() sealedPage {
	w.scratch = w.page.Append(w.scratch[:0])
	page := sealedPage{data: bytes.Clone(w.scratch)}
	page.blob = treeBlob(page.data, w.page.Below(), "a page of a recipe")
	if page.Ref, page.Steps = page.blob.Ref, len(w.page.Steps); page.Steps > 0 {
		page.FirstName = strings.Clone(w.page.Steps[0].Name)
	}
	w.referenceOf.reset()
	w.page.Steps, w.page.References, w.inputs, w.encodings, w.weight = w.page.Steps[:0], w.page.References[:0], w.inputs[:0], w.encodings[:0], 0
	return page
}

func treeBlob(data []byte, below []content.Ref, origin string) *content.Blob {
	blob := content.BytesBlob(data)
	blob.Below, blob.Origin = func() []content.Ref { return slices.Clone(below) }, origin
	return blob
}
