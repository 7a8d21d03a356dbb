package graph

import (
	"iter"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Step has a command, and inputs that are all known.
type Step struct {
	Name   string
	Routes []string    // to its recipe: see Inspector.Routes
	ID     step.ID     // of its entry, or the identity that it waits for; zero if its inputs conflict
	Entry  *step.Entry // nil unless it is done

	Command step.EncodedCommand
}

// A Description is a Step with all that its identity rests on.
type Description struct {
	Step
	Image   content.Digest
	Inputs  []content.Mount
	Sources []string // for each input, the step with a command that made it, or ""
}

// Blobs returns the recipes that the graph has opened.
func (r *recipes) Blobs() []content.Node {
	blobs := make([]content.Node, len(r.opened))
	for i, in := range r.opened {
		blobs[i] = in.blob
	}
	return blobs
}

// An Inspector answers questions about what a Graph has come to. It begins no step.
type Inspector struct{ graph *Graph }

// Inspect returns g's Inspector.
func (g *Graph) Inspect() Inspector { return Inspector{g} }

// Steps yields the steps that were resolved, of those pages that are at hand. Those of one identity are yielded each.
func (x Inspector) Steps(yield func(Step) bool) {
	for _, in := range x.graph.Recipes.opened {
		for page := range uint32(len(in.pages)) {
			p := x.graph.Recipes.hold(in, page)
			for i := 0; p != nil && i < p.Len(); i++ {
				if s := x.stepAt(in, position{page, uint32(i)}); s.ID != (step.ID{}) && !yield(s) {
					return
				}
			}
		}
	}
}

// HasPagesOfDone says whether Steps will leave out none that is done.
func (x Inspector) HasPagesOfDone() bool {
	for _, in := range x.graph.Recipes.opened {
		steps := in.steps
		for page := len(in.pages) - 1; page >= 0; page-- {
			start := in.pages[page].start
			if x.graph.Recipes.hold(in, uint32(page)) == nil &&
				slices.ContainsFunc(steps[start:], func(c future) bool { return c.done() != nil }) {
				return false
			}
			steps = steps[:start]
		}
	}
	return true
}

func (x Inspector) stepAt(in *instance, at position) Step {
	c := in.futureAt(at)
	p := &in.pages[at.page]
	s := Step{Name: p.Name(int(at.index)), ID: x.identity(c), Command: p.Command(int(at.index))}
	s.Routes = x.Routes()[in.blob.Digest]
	if result := c.done(); result != nil {
		s.Entry = &result.Entry
	}
	return s
}

// identity is that of the future's entry, or the one that it waits for, or zero.
func (x Inspector) identity(c *future) step.ID {
	if result := c.done(); result != nil {
		return result.Entry.ID
	}
	if n := x.graph.Recipes.pending[c]; n != nil && n.awaited != nil {
		return n.awaited.id
	}
	return step.ID{}
}

// Describe returns the steps of one name, of which each recipe may have one. If it returns
// blobs too, the steps are incomplete: put those in the working set, and call it again.
func (x Inspector) Describe(name string) (steps []*Description, missing []content.Node) {
	others := x.graph.Stalls
	x.graph.Stalls = stalls{ground: others.ground}
	defer func() { x.graph.Stalls = others }()
	for _, in := range x.graph.Recipes.opened {
		at, found := x.locate(in, name)
		if !found || in.pages[at.page].Command(int(at.index)) == "" {
			continue
		}
		c := in.futureAt(at)
		if n := x.graph.Recipes.pending[c]; c.done() != nil || n != nil && n.visited && n.unresolved == 0 {
			steps = append(steps, x.describe(in, at))
		}
	}
	if x.graph.Stalls.malformed {
		return nil, nil
	}
	return steps, x.graph.Stalls.blobs
}

// describe takes a step whose inputs are known, so following them again can only stall.
func (x Inspector) describe(in *instance, at position) *Description {
	p, index := &in.pages[at.page], int(at.index)
	probe, uses := &node{in: in, at: at, kind: commandNode}, p.Uses(index)
	values := make([]*content.Node, len(uses))
	unfilled := p.AppendMounts(nil, index, values)
	for i, dependency := range uses {
		values[i] = x.graph.walker.followInput(waiter{node: probe, reference: dependency}, p)
	}
	d := &Description{Step: x.stepAt(in, at), Image: *x.graph.imageFor(p.Command(index)), Sources: make([]string, len(unfilled))}
	d.Name, d.Command, d.Inputs = detach(d.Name, p.Command(index), p.AppendMounts(nil, index, values))
	for i := range unfilled {
		if unfilled[i].Node.Kind == 0 {
			d.Sources[i], uses = strings.Clone(x.source(in, p.Dependency(uses[0]))), uses[1:]
		}
	}
	return d
}

// locate returns a step and holds its page. It finds none if that has to be fetched, and asks for it.
func (x Inspector) locate(in *instance, name string) (at position, found bool) {
	if at, found = x.graph.Recipes.find(in, name); in.pages[at.page].Page == nil {
		x.graph.Stalls.needFetched(in.pageBlob(at.page))
	}
	return at, found
}

// A stop is a future that a reference passes: a step, or an output of a recipe.
type stop struct {
	in     *instance
	future *future
	position
	output *recipe.Reference // nil for a step
}

// stops yields the futures that the build passed in following a reference. It begins none,
// and needs no directory, since what a path selects is never a recipe.
func (x Inspector) stops(in *instance, reference *recipe.Reference) iter.Seq[stop] {
	return func(yield func(stop) bool) {
		value := &reference.Content
		for name := reference.Step; name != ""; name = step.SealerName(name) {
			at, found := x.locate(in, name)
			if !found {
				return
			}
			c := in.futureAt(at)
			if !yield(stop{in: in, future: c, position: at}) || c.done() == nil {
				return
			}
			if value = content.Find(c.done().Entry.Outputs, reference.Output); !c.done().isText(reference.Output) {
				break
			}
		}
		for _, selection := range reference.Selections {
			if len(selection.Path) > 0 || value == nil {
				return
			}
			opened, c := x.graph.Recipes.outputFuture(value, selection.Output)
			if c == nil || !yield(stop{in: opened, future: c, output: opened.root.Output(selection.Output)}) || c.done() == nil {
				return
			}
			value = &c.done().Entry.Outputs[0].Node
		}
	}
}

// source takes a reference whose value is known, so it leads round no cycle.
func (x Inspector) source(in *instance, reference *recipe.Reference) string {
	last := stop{in: in, output: reference}
	for last.output != nil {
		stops := x.stops(last.in, last.output)
		last = stop{}
		for last = range stops { //nolint:revive // only the last counts
		}
	}
	if last.in != nil && last.in.pages[last.page].Command(int(last.index)) != "" {
		return last.in.pages[last.page].Name(int(last.index))
	}
	return ""
}
