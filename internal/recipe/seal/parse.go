package seal

import (
	"math"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

var recipeFields = []string{"outputs", "steps"}

// A parser makes a draft, and checks all that each step shows by itself.
type parser struct {
	lexer
	draft       draft
	referenceOf map[string]int32 // by spelling
	sections    int
	step        stepScratch
	commands    textArena
	inputs      sliceArena[use]
	names       sliceArena[string]
}

// newParser expects a draft of about that many bytes, read in that many sections.
func newParser(src source, bytes, sections int) *parser {
	// Growing these tables would cost as much as filling them, so guess their sizes.
	steps, references := bytes/200, bytes/100
	return &parser{
		lexer:       lexer{source: src},
		draft:       draft{source: src, steps: make([]draftStep, 0, steps), references: make([]draftReference, 0, references)},
		referenceOf: make(map[string]int32, references/sections),
		sections:    sections,
	}
}

func parse(src source, sections int) (*draft, *Error) {
	if err := src.checkEncoding(); err != nil {
		return nil, err
	}
	p := newParser(src, len(src.text), sections)
	for field := range p.members(`a recipe: an object with "steps" and "outputs"`) {
		switch {
		case field.text != "steps" && field.text != "outputs":
			p.unknownField(field, recipeFields)
		case p.acceptNull():
		case field.text == "steps":
			p.parseSteps()
			p.withinMaxSteps()
		default:
			p.parseOutputs()
		}
	}
	if int(p.here()) < len(p.text) {
		p.expected("the end of the file")
	}
	return &p.draft, p.err
}

func (p *parser) unknownField(field key, known []string) {
	p.fail(field.at, "unknown field %q%s", field.text, hint(field.text, known))
}

// check refuses the text at a place, if there is a reason.
func (p *parser) check(what string, text key, reason error) {
	if reason != nil {
		p.fail(text.at, "bad %s %q: %v", what, text.text, reason)
	}
}

// value reads a string, with its place.
func (p *parser) value(what string) key {
	at := p.here()
	return key{p.string(what), at}
}

const endless place = math.MaxInt32

// parseStepsBefore reads the steps that begin before end, and reports whether more follow.
func (p *parser) parseStepsBefore(end place) (more bool) {
	for p.here() < end {
		name := p.key()
		p.check("step name", name, recipe.CheckStepName(name.text))
		p.draft.steps = append(p.draft.steps, p.parseStep(name))
		if !p.more('}') || !p.withinMaxSteps() {
			return false
		}
	}
	return true
}

func (p *parser) withinMaxSteps() bool {
	if len(p.draft.steps) > recipe.MaxSteps {
		p.abort(p.fault(step.LimitExceeded, p.draft.steps[recipe.MaxSteps].at, "a recipe may hold at most %d steps", recipe.MaxSteps))
	}
	return p.err == nil
}

func (p *parser) parseOutputs() {
	for name := range p.members("an object of references by name") {
		p.check("output name", name, recipe.CheckOutputName(name.text))
		p.draft.outputs = append(p.draft.outputs, p.parseUse(name.text, "a reference"))
	}
}

func (p *parser) parseUse(name, what string) use {
	text := p.value(what)
	index, known := p.referenceOf[text.text]
	if !known {
		reference, err := parseReference(text.text)
		p.check("reference", text, err)
		reference.at, index = text.at, int32(len(p.draft.references))
		p.draft.references = append(p.draft.references, reference)
		p.referenceOf[text.text] = index
	}
	return use{name, index, text.at}
}
