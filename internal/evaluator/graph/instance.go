package graph

import (
	"runtime"
	"sort"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// recipes has one instance for each recipe that the build has opened, however it was reached.
type recipes struct {
	*ground
	stalls *stalls
	limits *limits

	instances   map[content.Digest]*instance
	opened      []*instance       // in order, since maps have none
	pending     map[*future]*node // but for those on the stack
	mostPending int
	held        []*pageState
	targets     int // in all pageStates
	routeFinder routeFinder
}

// An instance is a recipe as opened by one build.
type instance struct {
	blob           content.Node
	root           *recipe.Root
	first          *Page
	steps, outputs []future
	pages          []pageState
	last           position // of the step that was last searched for
	depth          int      // by the first route to it
	leadsTo        []*instance
	route          string // see route.go
	routeHash      uint64
	requested      []recipe.Reference // only in that of the build's own node, which has nothing else
}

// A pageState is what one build knows of a page.
type pageState struct {
	*Page                   // nil unless it is held
	values  []*content.Node // by dependency, once known; nil unless the page is held, and repetitive or slow to select from
	targets []int32         // by dependency, once known: 1 + the place in instance.steps of the step that it names
	start   int32           // the number of steps before the page
	pending int32           // its nodes, for whose sake targets outlasts a rest
	begun   int32           // its steps, but for those that fans have taken
	counted bool            // among the page's holders
}

type position struct{ page, index uint32 }

func (at position) pack() uint64 { return uint64(at.page)<<32 | uint64(at.index) }

func unpack(packed uint64) position { return position{uint32(packed >> 32), uint32(packed)} }

func (in *instance) futureAt(at position) *future {
	return &in.steps[in.pages[at.page].start+int32(at.index)]
}

func (in *instance) pageBlob(page uint32) content.Node {
	return content.Node{Ref: in.root.Pages[page-1].Ref, Kind: KindPage}
}

// prefetchOutputs is Page.prefetch for what some dependencies give, as far as their steps are done.
func (in *instance) prefetchOutputs(p *pageState, uses []int32) {
	sum := 0
	for _, dependency := range uses {
		if place := p.targets[dependency]; place > 0 {
			if result := in.steps[place-1].done(); result != nil && len(result.Entry.Outputs) > 0 {
				sum += len(result.Entry.Outputs[0].Name) + int(result.Entry.Observed.Size+result.bulk)
			}
		}
	}
	runtime.KeepAlive(sum)
}

// pageFor returns the page that has the step of that name, if any does.
func (in *instance) pageFor(name string) uint32 {
	others := in.root.Pages
	return uint32(sort.Search(len(others), func(i int) bool { return others[i].FirstName > name }))
}

func (in *instance) findOutput(name string) (index int, found bool) {
	outputs := in.root.Outputs
	return sort.Find(len(outputs), func(i int) int { return strings.Compare(name, outputs[i].Name) })
}

// open returns the build's one instance of a recipe that another leads to.
// If it returns nil, w is stalled or the build has failed.
func (r *recipes) open(w waiter, value content.Node, by hop) *instance {
	if in := r.instances[value.Digest]; in != nil {
		r.noteHop(by, in)
		return in
	}
	first := r.working.Page(value)
	if first == nil || !r.MayOpen(value, first.Root) {
		r.stalls.stall(w, value)
		return nil
	}
	root := first.Root
	if !r.limits.admit(w.node, value.Ref, root, by.from.depth, len(r.opened)) {
		return nil
	}
	in := &instance{
		blob: value, root: root, first: first, depth: by.from.depth + 1,
		steps: make([]future, root.Steps), outputs: make([]future, len(root.Outputs)),
		pages: make([]pageState, 1+len(root.Pages)),
	}
	for i, start := 1, first.Len(); i < len(in.pages); i++ {
		in.pages[i].start = int32(start)
		start += root.Pages[i-1].Steps
	}
	r.name(in, by)
	if r.charged += int64(instanceBytes + len(in.pages)*pageStateBytes); !first.charged.Swap(true) {
		r.charged += first.weigh()
		r.findLeads(in)
	}
	r.instances[value.Digest], r.opened = in, append(r.opened, in)
	r.noteHop(by, in)
	return in
}

// MayOpen reports whether a recipe is open, or may be opened now.
func (r *recipes) MayOpen(blob content.Node, root *recipe.Root) bool {
	may := r.config.MayOpen
	return may == nil || r.instances[blob.Digest] != nil || may(r.limits.steps+root.Steps+len(root.Outputs))
}

// hold returns a page, and keeps it at hand until the graph rests. It returns nil if the page has to be fetched.
func (r *recipes) hold(in *instance, page uint32) *pageState {
	p := &in.pages[page]
	if p.Page != nil {
		return p
	}
	found := in.first
	if page > 0 {
		if found = r.working.Page(in.pageBlob(page)); found == nil {
			return nil
		}
		if found.Len() != in.root.Pages[page-1].Steps {
			const message = "%s: its pages do not hold as many steps as it says"
			r.failures.fail(nil, step.Fail(step.InvalidRecipe, message, in.blob.Digest))
			r.stalls.malformed, r.failures.final = true, r.runsSteps()
			return nil
		}
	}
	p.Page, r.held = found, append(r.held, p)
	if !p.counted && !p.isShared() {
		p.holders.Add(1)
	}
	p.counted = true
	dependencies, uses := p.Dependencies()
	if p.targets == nil {
		p.targets = make([]int32, dependencies)
		r.targets += dependencies
	}
	if uses > 2*dependencies {
		p.keepValues()
	}
	return p
}

func (p *pageState) keepValues() {
	if p.values == nil {
		p.values = make([]*content.Node, len(p.targets))
	}
}

// pageOf holds the page of w's step. If it returns nil, w is stalled.
func (r *recipes) pageOf(w waiter) *pageState {
	n := w.node
	p := r.hold(n.in, n.at.page)
	if p == nil {
		r.stalls.stall(w, n.in.pageBlob(n.at.page))
	}
	return p
}

// findStep returns a step of w's recipe, and holds its page. from is the page of w's step, or nil.
// If it finds none, w is stalled or the build has failed.
func (r *recipes) findStep(w waiter, from *pageState, name string) (at position, found bool) {
	in := w.node.in
	if from != nil {
		at = unpack(from.positions[w.reference].Load())
		found = r.isAt(in, at, name)
	}
	if !found {
		// Dependencies tend to be in the order of their steps.
		if at = (position{in.last.page, in.last.index + 1}); !r.isAt(in, at, name) {
			if at, found = r.find(in, name); in.pages[at.page].Page == nil {
				r.stalls.stall(w, in.blob) // all that is missing of it, or each level of the graph would take a round trip
				return at, false
			}
			if !found {
				r.failures.failReference(w, step.InvalidRecipe, "the sealed recipe has no step %q", name)
				return at, false
			}
		}
		if in.last = at; from != nil {
			from.positions[w.reference].Store(at.pack())
		}
	}
	if from != nil {
		from.targets[w.reference] = 1 + in.pages[at.page].start + int32(at.index)
	}
	return at, true
}

// find returns a step and holds its page, if that is at hand. It returns the page's number in any case.
func (r *recipes) find(in *instance, name string) (at position, found bool) {
	at.page = in.pageFor(name)
	p := r.hold(in, at.page)
	if p == nil {
		return at, false
	}
	index, found := p.Find(name)
	return position{at.page, uint32(index)}, found
}

func (r *recipes) isAt(in *instance, at position, name string) bool {
	if int(at.page) >= len(in.pages) {
		return false
	}
	p := r.hold(in, at.page)
	return p != nil && int(at.index) < p.Len() && p.Name(int(at.index)) == name
}

// Entries yields the trace entries that the build has used so far.
func (r *recipes) Entries(yield func(*step.Entry) bool) {
	for _, in := range r.opened {
		for _, c := range in.steps {
			if result := c.done(); result != nil && result.Entry.ID != (step.ID{}) && !yield(&result.Entry) {
				return
			}
		}
	}
}

// Values yields all that the finished steps give, merges too.
func (r *recipes) Values(yield func(content.Node) bool) {
	for _, in := range r.opened {
		for _, c := range in.steps {
			for i := 0; c.done() != nil && i < len(c.result.Entry.Outputs); i++ {
				if value := &c.result.Entry.Outputs[i].Node; !isDeferred(value) && !yield(*value) {
					return
				}
			}
		}
	}
}
