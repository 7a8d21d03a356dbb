package shard

import (
	"iter"
	"unsafe"
)

// A want is small, since hundreds of cold builds have millions.
type want struct {
	held      *heldTask // nil for none
	remaining float32   // a time.Duration
	by        uint32    // the last evaluation to ask
}

// A wantSet has one build's wants, by the serials of their steps. Builds that inherit a rebuild want runs of
// neighbouring serials, so pages of those miss the processor's cache less than a table by identity does.
// Its zero value is empty, and it keeps no empty page.
type wantSet struct {
	pages map[uint64]*wantPage
	count int
}

const wantsPerPage = 16

type wantPage [wantsPerPage]want

// bytes returns what the pages take, however few wants are on them.
func (s *wantSet) bytes() int64 { return int64(len(s.pages)) * int64(unsafe.Sizeof(wantPage{})) }

func (s *wantSet) get(serial uint64) (w want) {
	if page := s.pages[serial/wantsPerPage]; page != nil {
		w = page[serial%wantsPerPage]
	}
	return w
}

// put replaces any want for the same step.
func (s *wantSet) put(w want) {
	serial := w.held.step.serial
	page := s.pages[serial/wantsPerPage]
	if page == nil {
		if s.pages == nil {
			s.pages = map[uint64]*wantPage{}
		}
		page = new(wantPage)
		s.pages[serial/wantsPerPage] = page
	}
	s.count += count(page[serial%wantsPerPage].held == nil)
	page[serial%wantsPerPage] = w
}

// take is get, and removes the want.
func (s *wantSet) take(serial uint64) (w want) {
	page := s.pages[serial/wantsPerPage]
	if page == nil {
		return w
	}
	w, page[serial%wantsPerPage] = page[serial%wantsPerPage], w
	if s.count -= count(w.held != nil); *page == (wantPage{}) {
		delete(s.pages, serial/wantsPerPage)
	}
	return w
}

// all yields the wants in no order.
func (s *wantSet) all() iter.Seq[want] {
	return func(yield func(want) bool) {
		for _, page := range s.pages {
			for _, w := range page {
				if w.held != nil && !yield(w) {
					return
				}
			}
		}
	}
}
