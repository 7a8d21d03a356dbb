package seal

import (
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// MaxStepStrings bounds the keys and strings in one step: twice the entries that its inputs may have.
const MaxStepStrings = 8_000_000

// beginMember counts a step or an output. A file with too many has more than this many in some share.
func (l *lexer) beginMember() {
	if l.memberCount, l.stringCount = l.memberCount+1, 0; l.memberCount == recipe.MaxSteps/maxShares+1 {
		l.checkLimits()
	}
}

func (l *lexer) checkLimits() {
	if fault := l.counts(); fault != nil {
		l.abort(fault)
	}
}

// checkCounts refuses a file with too many steps, or too many strings in one, before a draft takes
// more memory than that of a file at the limits. It reads the whole file, so only a parser that has met many
// asks. Its counts are exact as far as the text is JSON, and the parser goes no further than that.
func (s source) checkCounts() *Error {
	const memberDepth = 2 // inside "steps" or "outputs"
	var depth, members, stepStrings int
	var name place
	for at := 0; at < len(s.text); at++ {
		switch s.text[at] {
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		case ':':
			if depth != memberDepth {
				break
			}
			if members++; members > recipe.MaxSteps {
				return s.fault(step.LimitExceeded, name, "a recipe may hold at most %d steps and outputs", recipe.MaxSteps)
			}
		case '"':
			if depth <= memberDepth {
				name, stepStrings = place(at), 0
			} else if stepStrings++; stepStrings > MaxStepStrings {
				return s.fault(step.LimitExceeded, name, "a step may hold at most %d keys and strings", MaxStepStrings)
			}
			at = closingQuote(s.text, at)
		}
	}
	return nil
}

// closingQuote returns where the string that opens at a quote ends, or a place past the text.
func closingQuote(text string, at int) int {
	for at++; at < len(text) && text[at] != '"'; at++ {
		if text[at] == '\\' {
			at++
		}
	}
	return at
}
