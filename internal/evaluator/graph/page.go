package graph

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A Page is shared by all recipes that hold it, and remembers what the last
// build to come through found. The next nearly always finds the same, and
// can check that by comparing pointers, with no search, hash or table.
type Page struct {
	*recipe.Table
	Root *recipe.Root // if this is a recipe's first page

	// Sibling is an earlier page with most of the same steps, or zero. Added has all of this page's content that it lacks.
	Sibling content.Ref
	Added   []content.Node

	visits       []atomic.Pointer[lastVisit]    // by step
	positions    []atomic.Uint64                // by dependency: where the step that it names was
	selected     []atomic.Pointer[content.Node] // by dependency: what it selected; nil if none selects
	inherited    []bool                         // by step: its sibling has the same; nil without a sibling
	referrers    atomic.Pointer[[]string]       // by dependency: see referrer
	ref          content.Ref
	opensSeveral bool         // generators
	offered      atomic.Bool  // to later pages, as their sibling
	charged      atomic.Bool  // a build has counted it as its own
	holders      atomic.Int32 // the graphs that have held it, counted up to two
}

// ReadPage decodes a page, or the first page of a recipe. It is safe for concurrent use.
// firstName, which may be wrong or empty, is the name of the page's first step.
func (w *WorkingSet) ReadPage(blob content.Node, firstName string, data []byte) (_ *Page, err error) {
	var root *recipe.Root
	var table *recipe.Table
	if blob.Kind == content.KindRecipe {
		root, table, err = recipe.IndexRoot(data)
	} else if variant := w.memo.sibling(firstName).vary(blob.Ref, data); variant != nil {
		return variant, nil
	} else {
		table, err = recipe.IndexPage(data)
	}
	if err != nil {
		return nil, err
	}
	p := newPage(blob.Ref, table, root)
	if p.hasSiblings() {
		p.inherit(w.memo.sibling(p.Name(0)))
	}
	return p, nil
}

// vary returns nil if p is, or unless data is a variant of it.
func (p *Page) vary(ref content.Ref, data []byte) *Page {
	if p == nil {
		return nil
	}
	table := p.Vary(data)
	if table == nil {
		return nil
	}
	variant := &Page{
		Table: table, ref: ref, visits: make([]atomic.Pointer[lastVisit], p.Len()),
		positions: p.positions, selected: p.selected, opensSeveral: p.opensSeveral,
	}
	variant.inherit(p)
	return variant
}

func newPage(ref content.Ref, table *recipe.Table, root *recipe.Root) *Page {
	dependencies, _ := table.Dependencies()
	p := &Page{
		Table: table, Root: root, ref: ref,
		visits: make([]atomic.Pointer[lastVisit], table.Len()), positions: make([]atomic.Uint64, dependencies),
	}
	selects, generators := false, 0
	for dependency := range int32(dependencies) {
		if reference := table.Selecting(dependency); reference != nil {
			if selects = true; reference.Step != "" && opensRecipe(reference.Selections) {
				generators++
			}
		}
	}
	if p.opensSeveral = generators > 1; selects {
		p.selected = make([]atomic.Pointer[content.Node], dependencies)
	}
	return p
}

func (p *Page) isShared() bool { return p.holders.Load() > 1 }

// hasSiblings is false for a recipe of one page, since unrelated ones tend to begin with the same name.
func (p *Page) hasSiblings() bool { return p.Root == nil || len(p.Root.Pages) > 0 && p.Len() > 0 }

// sibling returns the last page offered that begins with that step, or nil.
func (m *Memo) sibling(firstName string) (p *Page) {
	if ref, known := m.siblings.Get(content.Sum([]byte(firstName))); known {
		p, _ = m.pages.Get(ref.Digest)
	}
	return p
}

// offer lets later pages inherit from one that a build has been through. One that
// has only been loaded may know nothing yet, and would pass that on for as long as builds overlap.
func (p *Page) offer(memo *Memo) {
	if p.hasSiblings() && !p.offered.Load() && !p.offered.Swap(true) {
		memo.pages.Replace(p.ref.Digest, p) // builds that began meanwhile may have pushed it out
		memo.siblings.Replace(content.Sum([]byte(p.Name(0))), p.ref)
	}
}

// inherit takes what another page, if any, remembers of the steps that both have. An edit changes
// one step of a page, and scattered edits change nearly every page.
func (p *Page) inherit(sibling *Page) {
	if sibling == nil {
		return
	}
	p.inherited = make([]bool, p.Len())
	sharesPositions := p.SameShape(sibling.Table)
	added := p.Compare(sibling.Table, func(i, j int) {
		p.inherited[i] = true
		if p.visits[i].Store(sibling.visits[j].Load()); sharesPositions {
			return
		}
		theirs := sibling.Uses(j)
		for k, dependency := range p.Uses(i) {
			if position := sibling.positions[theirs[k]].Load(); p.positions[dependency].Load() != position {
				p.positions[dependency].Store(position)
			}
		}
	})
	if sibling.Root == nil && len(added) <= p.Len()/2 {
		p.Sibling, p.Added = sibling.ref, added
	}
}

// weigh estimates the page's memory once builds have come through it.
func (p *Page) weigh() int64 {
	const pageBytes, pointerBytes, valueBytes, rootEntryBytes = 400, 8, 96, 200
	dependencies, uses := p.Dependencies()
	weight := pageBytes + p.Len()*resolutionBytes + dependencies*valueBytes + uses*pointerBytes
	if p.Root != nil {
		weight += (len(p.Root.Outputs) + len(p.Root.Pages)) * rootEntryBytes
	}
	return p.Bytes() + int64(weight)
}

// Once a walk has begun a few of a page's steps and a part of the rest, it seems that no fan will take the others.
// Where fans do, the libraries and their headers are still begun, and a long page has many of those.
const prefetchAfter, prefetchPart = 6, 8

func (p *pageState) noteBegun() {
	if p.begun++; int(p.begun) == prefetchAfter+p.Len()/prefetchPart {
		p.prefetch()
	}
}

// prefetch reads a word of each cache line that the page's hits will. A visit meets
// those misses one after another, and here the processor has many under way at once.
func (p *Page) prefetch() {
	sum := 0
	for i := range p.visits {
		sum += int(p.Name(i)[0])
		if visit := p.visits[i].Load(); visit != nil {
			if result := visit.resolution.result.Load(); result != nil && len(result.Entry.Outputs) > 0 {
				sum += len(result.Entry.Outputs[0].Name) + int(result.Entry.Index&1)
			}
		}
	}
	runtime.KeepAlive(sum)
}

// keep returns what a dependency selected, in a form that the page may hold. A value that points
// into a directory would keep that alive, so it gives way to a copy that all steps share.
func (p *Page) keep(dependency int32, value *content.Node) *content.Node {
	kept := p.selected[dependency].Load()
	if kept == nil || *kept != *value {
		kept = new(*value)
		p.selected[dependency].Store(kept)
	}
	return kept
}

// A lastVisit says what a step came to when its dependencies gave certain values. It is immutable.
type lastVisit struct {
	resolution *resolution
	carried    *Result // if set, it holds for these inputs, and the resolution is that of earlier ones
	inputs     []*content.Node
	few        [2]*content.Node
}

func (p *Page) noteVisit(index uint32, r *resolution, inputs []*content.Node) *lastVisit {
	return p.noteCarried(index, r, nil, inputs)
}

func (p *Page) noteCarried(index uint32, r *resolution, carried *Result, inputs []*content.Node) *lastVisit {
	visit := &lastVisit{resolution: r, carried: carried}
	visit.inputs = append(visit.few[:0], inputs...)
	p.visits[index].Store(visit)
	return visit
}

// identifies reports whether the resolution has the identity that these inputs come to.
func (v *lastVisit) identifies(inputs []*content.Node) bool {
	if !v.had(inputs) || v.carried != nil {
		return false
	}
	return v.resolution.workspace == nil || v.resolution.id != v.resolution.workspace.key
}

func (v *lastVisit) had(inputs []*content.Node) bool {
	return v != nil && slices.EqualFunc(v.inputs, inputs, func(a, b *content.Node) bool { return a == b || *a == *b })
}
