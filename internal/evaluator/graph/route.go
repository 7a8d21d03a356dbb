package graph

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A sealed recipe has no file name, and each edit changes its digest. What lasts is its route: the names by which the
// build's own recipe leads to it, joined by "^". Each hop from one recipe to the next is
//   - an output that refers to the next, whether or not the build asks for that output;
//   - or else a step and the input at which it refers to the next, as in "all/lib";
//   - or a generator and its output, as in "configure^build".
//
// A recipe may have several routes. A running build uses the best that it knows when it opens the recipe. An Inspector
// knows all, and puts the best first, so its answers do not depend on the order in which the build came to them.

// maxRouteBytes bounds a route. A longer one has a hash in place of its beginning.
const maxRouteBytes = 256

// A hop leads from one recipe to another.
type hop struct {
	from         *instance
	name, output string // only a generator has both
	byStep       bool
}

// compare puts the better of two hops from one recipe first.
func (h hop) compare(other hop) int {
	if h.byStep != other.byStep {
		if h.byStep {
			return 1
		}
		return -1
	}
	return cmp.Or(strings.Compare(h.name, other.name), strings.Compare(h.output, other.output))
}

// after returns the route that ends with h.
func (h hop) after(route string) string {
	if route = step.FullName(route, h.name); h.output != "" {
		route = step.FullName(route, h.output)
	}
	if len(route) <= maxRouteBytes {
		return route
	}
	return fmt.Sprintf("%016x…%s", xxhash.Sum64String(route), strings.ToValidUTF8(route[len(route)-maxRouteBytes/2:], ""))
}

// A routeFinder notes the hops that a graph comes to.
type routeFinder struct {
	offered  map[content.Digest]hop      // the first by an output, to each recipe
	followed map[route]hop               // the best
	all      map[content.Digest][]string // see routes; nil when it is out of date
}

// hopOf takes a reference of w's that is about to open a recipe with its selection number i. through is the recipe
// that it has come through. p is the page of w's step, or nil.
func (r *recipes) hopOf(w waiter, p *pageState, reference *recipe.Reference, i int, through *instance) hop {
	switch {
	case i > 0:
		return hop{from: through, name: reference.Selections[i-1].Output}
	case reference.Step != "" && (p != nil || !r.isRenamed(through)):
		return hop{from: through, name: step.ShownName(reference.Step), output: reference.Output, byStep: true}
	case p != nil:
		return hop{from: through, name: p.referrer(w.reference), byStep: true}
	}
	return r.hopByOutput(through, w.node.name)
}

func (r *recipes) isRenamed(in *instance) bool { return r.config.OutputRoutes != nil && in.depth == 1 }

func (r *recipes) hopByOutput(from *instance, name string) hop {
	if r.isRenamed(from) {
		name = r.config.OutputRoutes[name]
	}
	return hop{from: from, name: name}
}

// referrer returns the first of the page's steps and inputs that has a dependency on a sealed recipe.
func (p *Page) referrer(dependency int32) string {
	if names := p.referrers.Load(); names != nil {
		return (*names)[dependency]
	}
	dependencies, _ := p.Dependencies()
	names := make([]string, dependencies)
	var mounts []content.Mount
	for i := range p.Len() {
		uses := p.Uses(i)
		mounts = p.AppendMounts(mounts[:0], i, make([]*content.Node, len(uses)))
		for _, mount := range mounts {
			if mount.Node.Kind != 0 {
				continue
			}
			if reference := p.Selecting(uses[0]); reference != nil && reference.Step == "" && names[uses[0]] == "" {
				names[uses[0]] = hop{name: strings.TrimSuffix(p.Name(i)+"/"+mount.Path, "/.")}.after("")
			}
			uses = uses[1:]
		}
	}
	p.referrers.Store(&names)
	return names[dependency]
}

// offers yields the sealed recipes that in's outputs refer to.
func (r *recipes) offers(in *instance, visit func(content.Digest, hop)) {
	for i := range in.root.Outputs {
		if output := &in.root.Outputs[i]; output.Reference.Content.Kind == content.KindRecipe {
			visit(output.Reference.Content.Digest, r.hopByOutput(in, output.Name))
		}
	}
}

// name gives a recipe that has just been opened its route.
func (r *recipes) name(in *instance, by hop) {
	f := &r.routeFinder
	if offer, some := f.offered[in.blob.Digest]; some && offer.from.depth <= by.from.depth {
		by = offer
	}
	if by.from.root != nil {
		in.route = strings.Clone(by.after(by.from.route))
		in.routeHash, r.charged = xxhash.Sum64String(in.route), r.charged+int64(len(in.route))
	}
	r.offers(in, func(to content.Digest, offer hop) {
		if first, some := f.offered[to]; !some || in.depth < first.from.depth {
			if f.offered == nil {
				f.offered = map[content.Digest]hop{}
			}
			f.offered[to], r.charged = offer, r.charged+takenBytes
		}
	})
	f.all = nil
}

func (r *recipes) noteHop(by hop, to *instance) {
	r.limits.noteRoute(by.from, to)
	f, pair := &r.routeFinder, route{by.from, to}
	if best, some := f.followed[pair]; by.from.root != nil && (!some || by.compare(best) < 0) {
		if f.followed == nil {
			f.followed = map[route]hop{}
		}
		by.name, by.output = strings.Clone(by.name), strings.Clone(by.output) // so that they keep no page alive
		f.followed[pair], f.all, r.charged = by, nil, r.charged+takenBytes
	}
}

// Routes returns the routes to each recipe that the graph has opened, or that an output of one refers to. The best is first.
func (x Inspector) Routes() map[content.Digest][]string {
	r := &x.graph.Recipes
	if r.routeFinder.all != nil || len(r.opened) == 0 {
		return r.routeFinder.all
	}
	all := map[content.Digest][]string{r.opened[0].blob.Digest: {""}}
	type arrival struct {
		hop
		to content.Digest
	}
	for level := []*instance{r.opened[0]}; len(level) > 0; {
		var next []*instance
		for _, from := range level {
			var arrivals []arrival
			r.offers(from, func(to content.Digest, by hop) { arrivals = append(arrivals, arrival{by, to}) })
			for _, to := range from.leadsTo {
				arrivals = append(arrivals, arrival{r.routeFinder.followed[route{from, to}], to.blob.Digest})
			}
			slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Or(a.compare(b.hop), a.to.Compare(b.to)) })
			for _, a := range slices.Compact(arrivals) {
				if in := r.instances[a.to]; in != nil && all[a.to] == nil {
					next = append(next, in)
				}
				all[a.to] = append(all[a.to], a.after(all[from.blob.Digest][0]))
			}
		}
		level = next
	}
	r.routeFinder.all = all
	return all
}
