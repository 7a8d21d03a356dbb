package seal

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// stepsPerWorker is about the least work that is worth a goroutine.
const stepsPerWorker = 2048

// A sealedPage is a page that has been encoded. It is immutable.
type sealedPage struct {
	recipe.PageRef
	blob *content.Blob
}

// The pages of a file that is larger than this are not kept, but written again if the cache lacks them.
const keptSourceBytes = 64 << 20

// writePages encodes and hashes runs in parallel. There is always a first page, perhaps of no steps.
func (d *draft) writePages(runs []run) ([]sealedPage, *Error) {
	pagesOf := make([][]sealedPage, len(runs))
	var taken atomic.Int64
	var group sync.WaitGroup
	for range min(1+len(d.steps)/stepsPerWorker, runtime.GOMAXPROCS(0), len(runs)) {
		group.Go(func() {
			w := &pageWriter{draft: d, discard: d.memory == nil && len(d.text) > keptSourceBytes}
			for i := taken.Add(1) - 1; i < int64(len(runs)); i = taken.Add(1) - 1 {
				pagesOf[i] = d.memory.pagesOf(runs[i], w)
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
	draft   *draft
	discard bool
	data    []byte // if it discards

	// The page that is being filled.
	encoder     recipe.PageEncoder
	page        recipe.PageRef
	weight      int
	below       []content.Ref
	referenceOf index // by encoding

	// The step that is being added.
	pending []encodedInput
	inputs  []recipe.Input
	scratch []byte
}

type encodedInput struct {
	path     string
	encoding []byte
	content  *content.Node // nil unless it is local
}

func (w *pageWriter) writeRun(r run) (pages []sealedPage) {
	w.encoder.Reset(min(w.draft.guessWeight(r), pageWeight)) // growing would cost several times as much
	first := 0
	for i, index := range r {
		s := w.draft.steps[index]
		weight := len(s.name) + len(s.command) + w.sortInputs(s, w.draft.defaultImage(index))
		if w.weight > 0 && w.weight+weight > pageWeight {
			pages, first = append(pages, w.flush(r[first:i])), i
		}
		if w.weight == 0 && weight > pageWeight {
			w.encoder.Reset(weight)
			w.referenceOf = newIndex(len(w.pending))
		}
		w.weight += weight
		w.addStep(s)
	}
	return append(pages, w.flush(r[first:]))
}

const typicalReferenceBytes = 64

func (d *draft) guessWeight(r run) (weight int) {
	const typicalInputBytes = 40
	for _, index := range r {
		s := d.steps[index]
		weight += len(s.name) + len(s.command) + typicalInputBytes*len(s.inputs)
	}
	return weight
}

// sortInputs puts a step's distinct inputs and its default image, if any, in pending, in canonical order.
// It returns their weight.
func (w *pageWriter) sortInputs(s placedStep, image *encodedInput) (weight int) {
	w.pending, w.scratch = slices.Grow(w.pending[:0], len(s.inputs)), slices.Grow(w.scratch[:0], typicalReferenceBytes*len(s.inputs))
	layers, sharePath := 0, false
	for i, input := range s.inputs {
		start, reference := len(w.scratch), s.section.sealed(input.reference)
		w.scratch = reference.Append(w.scratch)
		w.pending = append(w.pending, encodedInput{input.name, w.scratch[start:], s.section.nodes[input.reference]})
		if input.name == content.LayerPath {
			layers++
		} else if i > 0 && input.name == s.inputs[i-1].name {
			sharePath = true
		}
	}
	if sharePath {
		others := w.pending[layers:]
		slices.SortFunc(others, compareInputs)
		others = slices.CompactFunc(others, func(a, b encodedInput) bool { return compareInputs(a, b) == 0 })
		w.pending = w.pending[:layers+len(others)]
	}
	if image != nil {
		at := sort.Search(len(w.pending), func(i int) bool { return w.pending[i].path > image.path })
		w.pending = slices.Insert(w.pending, at, *image)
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
	w.inputs = slices.Grow(w.inputs[:0], len(w.pending))
	for _, input := range w.pending {
		same := func(i int32) bool { return bytes.Equal(w.encoder.Reference(i), input.encoding) }
		index, known := w.referenceOf.insert(hashOfBytes(input.encoding), same)
		if !known {
			if w.encoder.AddReference(input.encoding); input.content != nil {
				w.below = append(w.below, input.content.Ref)
			}
		}
		w.inputs = append(w.inputs, recipe.Input{Path: input.path, Reference: index})
	}
	w.encoder.AddStep(&recipe.Step{Name: s.name, Command: s.command, Inputs: w.inputs})
	if w.page.Steps++; w.page.Steps == 1 {
		w.page.FirstName = strings.Clone(s.name)
	}
}

// flush ends the page that holds steps.
func (w *pageWriter) flush(steps run) sealedPage {
	const origin = "a page of a recipe"
	page := sealedPage{PageRef: w.page}
	if w.discard {
		w.data = w.encoder.Append(w.data[:0])
		d := w.draft
		again := func() *content.Blob { return (&pageWriter{draft: d}).writeRun(steps)[0].blob }
		page.blob = &content.Blob{
			Ref: content.RefOf(w.data), Origin: origin,
			Open: func() (io.ReadCloser, error) { return again().Open() }, Below: func() []content.Ref { return again().Below() },
		}
	} else {
		page.blob = treeBlob(w.encoder.Append(nil), slices.Clone(w.below), origin)
	}
	page.Ref = page.blob.Ref
	w.encoder.Reset(0)
	w.referenceOf.reset()
	w.page, w.weight, w.below = recipe.PageRef{}, 0, w.below[:0]
	return page
}

func (p *sealedPage) bytes() ([]byte, error) {
	reader, err := p.blob.Open()
	if err != nil {
		return nil, err
	}
	data := make([]byte, p.Size)
	_, err = io.ReadFull(reader, data)
	return data, errors.Join(err, reader.Close())
}

func treeBlob(data []byte, below []content.Ref, origin string) *content.Blob {
	blob := content.BytesBlob(data)
	blob.Below, blob.Origin = func() []content.Ref { return slices.Clone(below) }, origin
	return blob
}
