package seal

import (
	"encoding/binary"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
	"github.com/quarrylabs/quarry/internal/step"
)

// The limits of a Memory's tables. A recipe of 40,000 steps takes about 45 MB of the first and 15 MB of the second.
const (
	sectionMemoryBytes = 256 << 20
	pageMemoryBytes    = 64 << 20
	runMemoryBytes     = 8 << 20
)

// A Memory keeps parts of the files that were sealed with it, so that the next
// commit's recipe is parsed, looked up and encoded only where it differs. It is safe for
// concurrent use, and a nil one keeps nothing.
//
// It never changes a result. A section is used only where the file has its very
// bytes, and pages only for the very steps and content that they were made from.
// The checks that span sections are made anew unless all that they read is the same.
type Memory struct {
	sections *memo.Table[*section]     // by how their text begins
	pages    *memo.Table[[]sealedPage] // by the keys of their steps
	runs     *memo.Table[[]run]        // by the shape of a file that was linked without a fault
}

// NewMemory returns an empty Memory.
func NewMemory() *Memory {
	return &Memory{
		sections: memo.New(sectionMemoryBytes, (*section).weigh), pages: memo.New(pageMemoryBytes, weighPages),
		runs: memo.New(runMemoryBytes, func(runs []run) int64 { return overheadBytes + 5*int64(cap(runs[0])) }),
	}
}

// MaxRememberedBytes is the size of the largest file that fits a Memory. A larger one's sections would only displace all others.
const MaxRememberedBytes = sectionMemoryBytes / 4

func (m *Memory) forFile(bytes int) *Memory {
	if bytes > MaxRememberedBytes {
		return nil
	}
	return m
}

const overheadBytes = 512 // of one member of a table

func (s *section) weigh() int64 {
	bytes := overheadBytes + 2*len(s.text) + len(s.references)*int(unsafe.Sizeof(draftReference{})+unsafe.Sizeof(content.Node{}))
	for i := range s.steps {
		bytes += int(unsafe.Sizeof(draftStep{})) + 2*len(content.Digest{}) + len(s.steps[i].inputs)*int(unsafe.Sizeof(use{}))
	}
	return int64(bytes)
}

func weighPages(pages []sealedPage) (bytes int64) {
	for i := range pages {
		bytes += overheadBytes + 2*pages[i].Size
	}
	return bytes
}

// remembered is what a section has only if a Memory keeps it.
type remembered struct {
	text        string
	spellings   []content.Digest // of the text of each step
	shape       content.Digest
	directories []directory
	last        atomic.Pointer[locals] // from the last file that had it; immutable
}

// headOf tells apart the first steps of sections, as a rule, and their directories always.
func headOf(src source, at place) content.Digest {
	const headBytes = 512
	var scratch [2 * headBytes]byte
	rest := src.text[at:]
	return content.Sum(append(append(append(scratch[:0], src.directory...), 0), rest[:min(len(rest), headBytes)]...))
}

// recall returns a section whose text is at that place, or nil.
func (m *Memory) recall(src source, at place) *section {
	if m == nil {
		return nil
	}
	if s, found := m.sections.Get(headOf(src, at)); found && strings.HasPrefix(src.text[at:], s.text) {
		return s
	}
	return nil
}

// remember takes a new section, made from length bytes at that place.
func (m *Memory) remember(s *section, src source, at place, length int) {
	if m == nil {
		return
	}
	s.remembered = &remembered{
		text: strings.Clone(src.text[at:][:length]), spellings: make([]content.Digest, len(s.steps)), shape: s.hashShape(), directories: s.groupLocals(),
	}
	var scratch []byte
	for i, end := len(s.steps)-1, place(length); i >= 0; i-- {
		scratch = append(scratch[:0], s.text[s.steps[i].offset:end]...)
		if step.IsSealerName(s.steps[i].name) { // it shares the text of the step before it
			s.spellings[i] = content.Sum(append(scratch, 0))
		} else {
			s.spellings[i], end = content.Sum(scratch), s.steps[i].offset
		}
	}
	m.sections.Replace(headOf(src, at), s)
}

// hashShape covers all that linking and sorting read of a section.
func (s *section) hashShape() content.Digest {
	var shape []byte
	add := func(texts ...string) {
		shape = binary.AppendUvarint(shape, uint64(len(texts)))
		for _, text := range texts {
			shape = append(binary.AppendUvarint(shape, uint64(len(text))), text...)
		}
	}
	for i := range s.references {
		if r := &s.references[i]; !r.isLocal() && len(s.steps) == 0 {
			add(r.start, r.output)
		}
	}
	for i := range s.steps {
		add(s.steps[i].name)
		add(s.steps[i].outputs...)
		for _, input := range s.steps[i].inputs {
			if r := &s.references[input.reference]; !r.isLocal() {
				add(r.start, r.output)
			}
		}
	}
	return content.Sum(binary.LittleEndian.AppendUint32(shape, uint32(len(s.steps))))
}

// recallRuns returns the shape of d, and its runs if a file of that shape has been linked.
func (m *Memory) recallRuns(d *draft) (shape content.Digest, runs []run) {
	if m == nil {
		return shape, nil
	}
	shapes := make([]byte, 0, len(d.sections)*len(shape))
	for i := range d.sections {
		if s := &d.sections[i]; s.remembered != nil {
			shape = s.shape
		} else {
			shape = s.hashShape()
		}
		shapes = append(shapes, shape[:]...)
	}
	shape = content.Sum(shapes)
	runs, _ = m.runs.Get(shape)
	return shape, runs
}

func (m *Memory) rememberRuns(shape content.Digest, runs []run) {
	if m != nil {
		m.runs.Add(shape, runs)
	}
}

// pagesOf returns a run's pages, and has w write them if they are not known.
func (m *Memory) pagesOf(r run, w *pageWriter) []sealedPage {
	if m == nil {
		return w.writeRun(r)
	}
	w.scratch = w.scratch[:0]
	for _, index := range r {
		s := w.draft.steps[index].section
		w.scratch = append(w.scratch, s.keys[index-s.firstStep][:]...)
		if image := w.draft.defaultImage(index); image != nil {
			w.scratch = append(append(w.scratch, 1), image.encoding...) // which says where it ends
		} else {
			w.scratch = append(w.scratch, 0)
		}
	}
	key := content.Sum(w.scratch)
	if pages, found := m.pages.Get(key); found {
		return pages
	}
	return m.pages.Add(key, w.writeRun(r))
}
