package seal

import (
	"regexp"
	"runtime"
	"strings"
	"sync"
)

// A large file's steps are parsed in sections, all at once. Where a step begins
// cannot be known without reading all before it, so each section starts at a guess.
//
// Invariant: a guess never changes the result. A section is used only if the main
// parser, between two steps, stands exactly where the section began, and the
// section met no error. Otherwise the main parser reads that text itself.
const (
	minSectionBytes = 512 << 10
	maxSections     = 16
	guessBytes      = 16 << 10 // how far to look for a step's start
)

// stepStart matches the end of one step and the beginning of the next, and captures that one's name.
var stepStart = regexp.MustCompile(`\}\s*,\s*("[^"]+")\s*:\s*\{\s*"(?:` + strings.Join(stepFields, "|") + `)"`)

func sectionsFor(bytes int) int {
	return max(1, min(bytes/minSectionBytes, runtime.GOMAXPROCS(0), maxSections))
}

type section struct {
	start  place
	done   sync.WaitGroup
	parser *parser
	more   bool // steps follow it
}

// parseSteps leaves repeated names to link, which indexes the names anyway.
func (p *parser) parseSteps() {
	more := p.open('{', '}', "an object of steps by name")
	for _, s := range p.startSections() {
		more = more && p.parseStepsBefore(s.start)
		if s.done.Wait(); more && p.here() == s.start && s.parser.err == nil {
			p.draft.absorb(&s.parser.draft)
			p.at, more = s.parser.at, s.more
		}
	}
	if more {
		p.parseStepsBefore(endless)
	}
}

// startSections starts all but the first section, which is p's own.
func (p *parser) startSections() []*section {
	var sections []*section
	count := p.sections
	p.sections = 1 // a file that repeats "steps" must not start them again each time
	for i := 1; i < count; i++ {
		from := i * len(p.text) / count
		match := stepStart.FindStringSubmatchIndex(p.text[from:min(from+guessBytes, (i+1)*len(p.text)/count)])
		if match != nil {
			sections = append(sections, &section{start: place(from + match[2])})
		}
	}
	for i, s := range sections {
		end := place(len(p.text))
		if i+1 < len(sections) {
			end = sections[i+1].start
		}
		s.done.Go(func() {
			s.parser = newParser(p.source, int(end-s.start), 1)
			s.parser.at = int(s.start)
			s.more = s.parser.parseStepsBefore(end)
		})
	}
	return sections
}

// absorb appends the steps that follow d's own.
func (d *draft) absorb(next *draft) {
	offset := int32(len(d.references))
	for i := range next.steps {
		for j := range next.steps[i].inputs {
			next.steps[i].inputs[j].reference += offset
		}
	}
	d.steps, d.references = append(d.steps, next.steps...), append(d.references, next.references...)
}
