package seal

import (
	"slices"
	"strings"
	"sync"
)

// Comparing a large file with its remembered sections is bound by one core's speed at reading memory. So the parser
// first hops from each section's head to where the next would be, and compares all those at once.
// Invariant: a section is used only at a place where the file has been seen to have all of its text.

// comparedAhead is what is known of the text before end.
type comparedAhead struct {
	found []foundSection // in order
	end   place
}

type foundSection struct {
	at      place
	section *section // nil if the text differs
}

// recall returns a section whose text is at the parser's origin, or nil.
func (p *parser) recall() *section {
	a := &p.ahead
	if p.memory != nil && p.shares > 1 && p.origin >= a.end {
		*a = p.memory.compareAhead(p.source, p.origin, p.shares)
	}
	for ; len(a.found) > 0 && a.found[0].at <= p.origin; a.found = a.found[1:] {
		if a.found[0].at == p.origin {
			return a.found[0].section
		}
	}
	return p.memory.recall(p.source, p.origin)
}

func (m *Memory) compareAhead(src source, at place, shares int) comparedAhead {
	var found []foundSection
	for {
		s, _ := m.sections.Get(headOf(src, at))
		if s == nil || len(s.text) > len(src.text[at:]) {
			break
		}
		found = append(found, foundSection{at, s})
		at = place(len(src.text) - len(strings.TrimLeft(src.text[at:][len(s.text):], ", \t\r\n")))
	}
	var group sync.WaitGroup
	for share := range slices.Chunk(found, 1+len(found)/shares) {
		group.Go(func() {
			for i, f := range share {
				if !strings.HasPrefix(src.text[f.at:], f.section.text) {
					share[i].section = nil
				}
			}
		})
	}
	group.Wait()
	return comparedAhead{found, at}
}
