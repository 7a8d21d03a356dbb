package graph

import (
	"maps"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// Limits on one build, so that no recipe can exhaust a scheduler. Whether a build is within them must
// not depend on what is cached or remembered, or on the order of the walk. So none goes by Footprint.
const (
	MaxNesting      = 100             // recipes reached through one another
	MaxRecipes      = 200_000         // distinct recipes, and also the generators that it needs
	MaxSteps        = recipe.MaxSteps // and outputs, in all of its recipes
	MaxContentBytes = 1 << 30         // its sealed recipes, and merged directories: see spendMerge
	// roomPerStep is what each step and output of a recipe counts against Config.Room, beside its text.
	roomPerStep = 500
)

// Generators that branch would take minutes to reach MaxRecipes, so few recipes may lie deep.
// No full tree within MaxRecipes is affected: one that branches in two passes it one level below DeepNesting.
const (
	DeepNesting    = 16
	MaxDeepRecipes = 10_000 // nested more than DeepNesting deep
)

// usage is what counts against the limits, and the scheduler's memory.
type usage struct {
	steps, deepRecipes int
	generators         map[*cell]bool
	routes             map[route]bool
	deepestGenerator   int
	content            int64
	recipes            int64 // against Config.Room

	bytes       int64 // of its instances, and of the shared things that it was the first to need
	targets     int
	mostPending int
	held        []*pageState
}

// About how much memory each takes.
const (
	cellBytes       = 8
	nodeBytes       = 280 // with its name and edges
	instanceBytes   = 400
	pageStateBytes  = 72
	resolutionBytes = 480
	waitBytes       = 64
	mountBytes      = 80
	takenBytes      = 150
)

// Footprint estimates the memory that the graph holds. What it shares counts for the graph that made it.
func (g *Graph) Footprint() int64 {
	u := &g.usage
	return u.bytes + int64(g.failures.bytes) + g.working.bytes() + g.merging.footprint() +
		int64(u.steps*cellBytes+4*u.targets+len(u.generators)*waitBytes+len(g.pending)*nodeBytes+g.waits.Len()*waitBytes+len(g.matches.taken)*takenBytes)
}

// Rest lets go of all that can be fetched again. The graph must not be busy, or have asks.
func (g *Graph) Rest() {
	for _, p := range g.usage.held {
		p.offer(g.memo)
		if p.Page, p.values = nil, nil; p.pending == 0 {
			g.usage.targets -= len(p.targets)
			p.targets = nil
		}
	}
	g.usage.held, g.agenda, g.turn, g.merging.room, g.merging.searched = nil, nil, turn{}, 0, 0
	g.working.Release()
	if u := &g.usage; len(g.pending) < u.mostPending/4 { // a map keeps the room that it once needed
		g.pending, u.mostPending = maps.Collect(maps.All(g.pending)), 0
	}
}

// admit counts a recipe that is reached from depth, and fails the build if that is past a limit.
func (g *Graph) admit(n *node, ref content.Ref, root *recipe.Root, depth int) bool {
	u := &g.usage
	u.steps += root.Steps + len(root.Outputs)
	switch tooDeep := countDepth(depth, &u.deepRecipes); {
	case tooDeep != nil:
		g.fail(n, tooDeep)
	case len(g.opened) >= MaxRecipes:
		g.fail(n, step.Fail(step.LimitExceeded, "the build has more than %d recipes", MaxRecipes))
	case u.steps > MaxSteps:
		g.fail(n, step.Fail(step.LimitExceeded, "the build's recipes have more than %d steps and outputs", MaxSteps))
	default:
		bytes := ref.Size
		for i := range root.Pages {
			bytes += root.Pages[i].Size
		}
		if u.recipes += bytes + int64(instanceBytes+roomPerStep*(root.Steps+len(root.Outputs))); u.recipes <= g.config.Room {
			return g.spend(n, bytes)
		}
		g.fail(n, g.noRoom())
	}
	return false
}

// countGenerator fails the build once it needs too many, which is long before they have run if they branch widely.
func (g *Graph) countGenerator(parent *node, c *cell) bool {
	u := &g.usage
	if u.generators == nil {
		u.generators = map[*cell]bool{}
	}
	if u.generators[c] = true; len(u.generators) > MaxRecipes {
		g.fail(parent, step.Fail(step.LimitExceeded, "the build needs more than %d generators", MaxRecipes))
		return false
	}
	return true
}

// spend counts bytes against MaxContentBytes. Past that, n stays pending, and the build fails or is counted again.
func (g *Graph) spend(n *node, bytes int64) bool {
	if g.usage.content += bytes; g.usage.content <= MaxContentBytes {
		return true
	}
	if !g.recount() {
		g.fail(n, tooMuchContent())
	}
	return false
}

// spendMerge counts a merge that has been made. If another walk might have deferred
// it, it counts against MaxContentBytes only once something other than a merge takes it.
func (g *Graph) spendMerge(n *node, made *Merge, mounts []content.Mount) bool {
	m := &g.merging
	if !m.isDeferrable(mounts) {
		return g.spend(n, made.bytes)
	}
	if m.deferrable == nil {
		m.deferrable, m.unspent = map[content.Digest]bool{}, map[*cell]int64{}
	}
	m.deferrable[made.result.output[0].Digest], g.usage.bytes = true, g.usage.bytes+takenBytes
	if !n.forMerge {
		return g.spend(n, made.bytes)
	}
	m.unspent[n.cell], m.needless = made.bytes, m.needless+made.bytes
	return true
}

// spendTaken is for a cell that n takes, other than whole into a merge.
func (g *Graph) spendTaken(n *node, c *cell) bool {
	bytes, unspent := g.merging.unspent[c]
	if !unspent {
		return true
	}
	delete(g.merging.unspent, c)
	return g.spend(n, bytes)
}

// Fetching counts a blob that is about to be fetched and held. It fails the build only for recipes
// that admit would refuse, and for directories that one merge would be refused for: see Graph.ToFetch.
func (g *Graph) Fetching(size int64, isDirectory bool) error {
	held, room := &g.working.otherBytes, g.config.Room
	if isDirectory {
		held, room = &g.working.directoryBytes, g.directoryRoom()
	}
	switch *held += min(size, MaxContentBytes+1); {
	case *held > MaxContentBytes:
		return tooMuchContent()
	case *held > room:
		return g.noRoom()
	}
	return nil
}

// directoryRoom is how many encoded bytes of directories the graph may fetch and hold.
func (g *Graph) directoryRoom() int64 {
	return min(g.config.Room/parsedPerEncodedByte, MaxContentBytes)
}

func (g *Graph) noRoom() *step.Failure {
	return step.Fail(step.LimitExceeded, "evaluating the build takes more than the %d MiB that the scheduler's memory_bytes allow it", g.config.Room>>20)
}

func tooMuchContent() *step.Failure {
	return step.Fail(step.LimitExceeded, "the build's recipes and directory listings take more than %d MiB", MaxContentBytes>>20)
}
