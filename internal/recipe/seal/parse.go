package seal

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

var recipeFields = []string{"image", "outputs", "steps"}

// A parser makes a draft, and checks all that each step shows by itself.
type parser struct {
	lexer
	memory      *Memory // may be nil
	omitted     []step.Variable
	draft       draft
	parsedBytes int // of sections that memory lacked
	shares      int
	ahead       comparedAhead

	// The section that is being read.
	origin      place
	steps       []draftStep
	references  []draftReference
	images      []use
	spellings   []string // beside references
	referenceOf index    // by spelling

	step   stepScratch
	texts  textArena
	inputs sliceArena[use]
	names  sliceArena[string]
}

func parse(src source, shares int, memory *Memory, omitted []step.Variable) (*draft, *Error) {
	p := &parser{
		lexer: lexer{source: src, counts: sync.OnceValue(src.checkCounts)}, memory: memory, omitted: omitted,
		draft: draft{source: src, memory: memory}, shares: shares,
	}
	for field := range p.members(`a recipe: an object with "steps" and "outputs"`) {
		switch {
		case !slices.Contains(recipeFields, field.text):
			p.unknownField(field, recipeFields)
		case p.acceptNull():
		case field.text == "steps":
			p.parseSteps()
		case field.text == "image":
			p.parseDefaultImage()
		default:
			p.parseOutputs()
		}
	}
	if int(p.here()) < len(p.text) {
		p.expected("the end of the file")
	}
	if p.err != nil {
		return nil, cmp.Or(src.checkEncoding(), p.err)
	}
	p.draft.spread()
	return &p.draft, nil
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

// keep returns text in a form that a section may hold. One that is remembered must not keep the file alive.
func (p *parser) keep(text string) string {
	if p.memory == nil {
		return text
	}
	return p.texts.join(text, "")
}

// Sections that are remembered end after a step that starts a run, so that an edit does not move the later ones,
// or else past this size. Others fill a whole share, so that a reference which many steps repeat is kept once.
const sectionBytes = 64 << 10

// nextSection reads steps that begin before end, at least one, and reports whether more follow.
func (p *parser) nextSection(end place) (more bool) {
	p.openSection()
	s := p.recall()
	if s != nil {
		p.at += len(s.text)
		more = p.more('}')
	} else {
		s, more = p.parseSection(end)
	}
	p.add(s)
	return more && p.err == nil
}

func (p *parser) parseSection(end place) (s *section, more bool) {
	var text string
	for open := true; open; {
		parsed := p.parseStep()
		p.steps, text = append(p.steps, parsed), p.text[p.origin:p.at]
		p.addSealer(parsed)
		more = p.more('}')
		open = more && p.here() < end && (p.memory == nil || !parsed.startsRun && len(text) < sectionBytes)
	}
	p.parsedBytes += len(text)
	if s = p.closeSection(); p.err == nil {
		p.memory.remember(s, p.source, p.origin, len(text))
	}
	return s, more
}

func (p *parser) openSection() {
	p.origin, p.steps, p.references, p.spellings = p.here(), p.steps[:0], p.references[:0], p.spellings[:0]
	p.images = nil
	p.referenceOf.reset()
}

// closeSection checks the encoding of new text. That of a remembered section was checked then, and between sections JSON allows only ASCII.
func (p *parser) closeSection() *section {
	if !utf8.ValidString(p.text[p.origin:p.at]) {
		p.fail(p.origin, "the text is not UTF-8")
	}
	s := &section{steps: slices.Clone(p.steps), references: slices.Clone(p.references), byName: make([]int32, len(p.steps))}
	s.images = p.images
	for i := range s.byName {
		s.byName[i] = int32(i)
	}
	slices.SortFunc(s.byName, func(a, b int32) int { return strings.Compare(s.steps[a].name, s.steps[b].name) })
	for i := range s.references {
		if r := &s.references[i]; r.isLocal() && len(r.selections) > 0 && len(r.selections[0].Path) == 0 {
			s.recipes = append(s.recipes, int32(i))
		}
	}
	return s
}

func (p *parser) add(s *section) {
	p.draft.sections = append(p.draft.sections, placedSection{section: s, origin: p.origin})
}

func (p *parser) parseOutputs() {
	p.openSection()
	for name := range p.members("an object of references by name") {
		p.beginMember()
		p.check("output name", name, recipe.CheckOutputName(name.text))
		p.draft.outputs = append(p.draft.outputs, p.parseUse(name.text, "a reference"))
	}
	p.draft.outputSection = len(p.draft.sections)
	p.add(p.closeSection())
}

func (p *parser) parseUse(name, what string) use {
	text := p.value(what)
	number, known := p.referenceOf.insert(hashOf(text.text), func(i int32) bool { return p.spellings[i] == text.text })
	if !known {
		reference, err := parseReference(p.keep(text.text))
		p.check("reference", text, err)
		if reference.offset, reference.hash = text.at-p.origin, hashOf(reference.start); reference.isLocal() {
			reference.path = p.texts.join(p.directory, strings.TrimPrefix(reference.start, "./"))
		}
		if asksGit(text.text) {
			dir := strings.TrimPrefix(reference.start, recipe.GitReference)
			reference.path = recipe.GitReference + p.texts.join(p.directory, strings.TrimPrefix(dir, "./"))
		} else if text.text == recipe.ProgramReference {
			reference.path, err = ownProgram()
			p.check("reference", text, err)
		}
		p.references, p.spellings = append(p.references, reference), append(p.spellings, text.text)
	}
	return use{name, number, text.at - p.origin}
}
