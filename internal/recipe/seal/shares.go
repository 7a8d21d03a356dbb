package seal

import (
	"math"
	"runtime"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// A large file's steps are parsed in shares, all at once. Where a step begins
// cannot be known without reading all before it, so each share starts at a guess.
//
// Invariant: a guess never changes the result. A share is used only if the main
// parser, between two steps, stands exactly where the share began, and the
// share met no error. Otherwise the main parser reads that text itself.
const (
	minShareBytes = 512 << 10
	maxShares     = 16
	guessBytes    = 16 << 10  // how far to look for a step's start
	editBytes     = 256 << 10 // with so little that is new, a file is taken for an edit of a remembered one
)

const endless place = math.MaxInt32

// stepStart matches the end of one step and the beginning of the next, and captures that one's name.
var stepStart = lazy.Regexp(`\}\s*,\s*("[^"]+")\s*:\s*\{\s*"(?:` + strings.Join(stepFields, "|") + `)"`)

func sharesFor(bytes int) int {
	return max(1, min(bytes/minShareBytes, runtime.GOMAXPROCS(0), maxShares))
}

type share struct {
	start  place
	done   sync.WaitGroup
	parser *parser
	more   bool // steps follow it
}

// parseSteps leaves repeated names to link, which indexes the names anyway.
func (p *parser) parseSteps() {
	more := p.open('{', '}', "an object of steps by name")
	for more && p.memory != nil && p.parsedBytes < editBytes {
		more = p.nextSection(endless)
	}
	if !more {
		return
	}
	for _, s := range p.startShares() {
		more = more && p.parseStepsBefore(s.start)
		if s.done.Wait(); s.parser.err != nil && s.parser.err.Failure == step.LimitExceeded && p.err == nil {
			p.abort(s.parser.err) // it is about the whole file
			more = false
		}
		if more && p.here() == s.start && s.parser.err == nil {
			p.at = s.parser.at
			p.draft.sections = append(p.draft.sections, s.parser.draft.sections...)
			more = s.more && p.err == nil
		}
	}
	if more {
		p.parseStepsBefore(endless)
	}
}

// parseStepsBefore reads the steps that begin before end, and reports whether more follow.
// A remembered section may take it further.
func (p *parser) parseStepsBefore(end place) (more bool) {
	for p.here() < end {
		if !p.nextSection(end) {
			return false
		}
	}
	return true
}

// startShares divides the rest of the text, and starts all but the first share, which is p's own.
func (p *parser) startShares() []*share {
	var shares []*share
	count, rest := p.shares, len(p.text)-p.at
	p.shares = 1 // a file that repeats "steps" must not start them again each time
	for i := 1; i < count; i++ {
		from := p.at + i*rest/count
		match := stepStart().FindStringSubmatchIndex(p.text[from:min(from+guessBytes, p.at+(i+1)*rest/count)])
		if match != nil {
			shares = append(shares, &share{start: place(from + match[2])})
		}
	}
	for i, s := range shares {
		end := place(len(p.text))
		if i+1 < len(shares) {
			end = shares[i+1].start
		}
		s.parser = &parser{
			lexer: lexer{source: p.source, at: int(s.start), counts: p.counts}, memory: p.memory, omitted: p.omitted,
		}
		s.done.Go(func() { s.more = s.parser.parseStepsBefore(end) })
	}
	return shares
}
