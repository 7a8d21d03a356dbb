package graph

import (
	"fmt"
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

// limits holds what counts against those.
type limits struct {
	*ground
	steps, deepRecipes int
	generators         map[*future]bool
	routes             map[route]bool
	deepestGenerator   int
	content            int64
	recipeBytes        int64 // against Config.Room
	flattened          bool  // a merge has taken deferred ones: see recount
}

// About how much memory each takes.
const (
	futureBytes     = 8
	nodeBytes       = 280 // with its name and edges
	instanceBytes   = 400
	pageStateBytes  = 72
	resolutionBytes = 448 + slimOutputsBytes
	waitBytes       = 64
	groupWaitBytes  = 96
	mountBytes      = 80
	takenBytes      = 150
)

// Footprint estimates the memory that the graph holds. What it shares counts for the graph that made it.
func (g *Graph) Footprint() int64 {
	own := g.limits.steps*futureBytes + 4*g.Recipes.targets + len(g.Recipes.pending)*nodeBytes +
		(len(g.limits.generators)+g.Waits.table.Len())*waitBytes + len(g.Resolver.matches.taken)*takenBytes
	own += len(g.Waits.groups)*groupWaitBytes + (len(g.ran.alone)+len(g.ran.inFans))*ranBytes
	return g.charged + g.working.bytes() + g.Merger.footprint() + int64(g.failures.bytes+g.failures.observed+own)
}

// Kept estimates the memory that a graph at rest keeps alive, once nothing else holds what it shares.
func (g *Graph) Kept() int64 {
	bytes := g.Footprint() - g.charged + int64(g.Waits.table.Len()+g.Waits.members)*resolutionBytes
	for _, in := range g.Recipes.opened {
		bytes += int64(instanceBytes+len(in.pages)*pageStateBytes) + in.first.weigh()
	}
	return bytes + g.nodes.resultBytes
}

// Rest lets go of all that can be fetched again. The graph must not be busy, or have asks.
func (g *Graph) Rest() {
	for _, p := range g.Recipes.held {
		p.offer(g.memo)
		if p.Page, p.values = nil, nil; p.pending == 0 {
			g.Recipes.targets -= len(p.targets)
			p.targets = nil
		}
	}
	g.turn = turn{values: kept(g.turn.values), mounts: kept(g.turn.mounts), asks: kept(g.turn.asks)}
	g.Recipes.held, g.nodes.agenda, g.Merger.room, g.Merger.searched = kept(g.Recipes.held), kept(g.nodes.agenda), 0, 0
	g.working.Release()
	if r := &g.Recipes; len(r.pending) < r.mostPending/4 { // a map keeps the room that it once needed
		r.pending, r.mostPending = maps.Collect(maps.All(r.pending)), 0
	}
}

// kept returns scratch space that points to nothing, if it is small. An heir wakes hundreds of times.
func kept[T any](scratch []T) []T {
	const mostKept = 64
	if cap(scratch) > mostKept {
		return nil
	}
	clear(scratch[:cap(scratch)])
	return scratch[:0]
}

// admit counts a recipe that is reached from depth, after so many others. It fails the build if that is past a limit.
func (l *limits) admit(n *node, ref content.Ref, root *recipe.Root, depth, opened int) bool {
	l.steps += root.Steps + len(root.Outputs)
	switch tooDeep := countDepth(depth, &l.deepRecipes); {
	case tooDeep != nil:
		l.failures.fail(n, tooDeep)
	case opened >= MaxRecipes:
		l.failures.fail(n, step.Fail(step.LimitExceeded, "the build has more than %d recipes", MaxRecipes))
	case l.steps > MaxSteps:
		l.failures.fail(n, step.Fail(step.LimitExceeded, "the build's recipes have more than %d steps and outputs", MaxSteps))
	default:
		bytes := ref.Size
		for i := range root.Pages {
			bytes += root.Pages[i].Size
		}
		l.recipeBytes += bytes + int64(instanceBytes+roomPerStep*(root.Steps+len(root.Outputs)))
		if l.recipeBytes <= l.config.Room {
			return l.spend(n, bytes)
		}
		l.failures.fail(n, l.noRoom())
	}
	return false
}

// countGenerator fails the build once it needs too many, which is long before they have run if they branch widely.
func (l *limits) countGenerator(parent *node, c *future) bool {
	if l.generators == nil {
		l.generators = map[*future]bool{}
	}
	if l.generators[c] = true; len(l.generators) > MaxRecipes {
		l.failures.fail(parent, step.Fail(step.LimitExceeded, "the build needs more than %d generators", MaxRecipes))
		return false
	}
	return true
}

// spend counts bytes against MaxContentBytes. Past that, n stays pending, and the build fails or is counted again.
func (l *limits) spend(n *node, bytes int64) bool {
	if l.content += bytes; l.content <= MaxContentBytes {
		return true
	}
	if !l.recount() {
		l.failures.fail(n, tooMuchContent())
	}
	return false
}

// spendMerge counts a merge that has been made. If another walk might have deferred
// it, it counts against MaxContentBytes only once something other than a merge takes it.
func (mg *merger) spendMerge(n *node, made *Merge, mounts []content.Mount) bool {
	m := &mg.merging
	if !m.isDeferrable(mounts) {
		return mg.limits.spend(n, made.bytes)
	}
	if m.deferrable == nil {
		m.deferrable, m.unspent = map[content.Digest]bool{}, map[*future]int64{}
	}
	m.deferrable[made.result.value().Digest], mg.charged = true, mg.charged+takenBytes
	if !n.forMerge {
		return mg.limits.spend(n, made.bytes)
	}
	m.unspent[n.future], m.needless = made.bytes, m.needless+made.bytes
	return true
}

// spendTaken is for a future that n takes, other than whole into a merge.
func (mg *merger) spendTaken(n *node, c *future) bool {
	bytes, unspent := mg.unspent[c]
	if !unspent {
		return true
	}
	delete(mg.unspent, c)
	return mg.limits.spend(n, bytes)
}

// Fetching counts a blob that is about to be fetched and held. It fails the build only for recipes
// that admit would refuse, and for directories that one merge would be refused for: see Graph.ToFetch.
// One listing alone always fits, since a hit is stamped by opening all that a run could leave.
func (s *stalls) Fetching(size int64, isDirectory bool) error {
	held, room := &s.working.otherBytes, s.config.Room
	if isDirectory {
		held, room = &s.working.directoryBytes, s.directoryRoom()
	}
	if isDirectory && *held == 0 {
		room = max(room, content.MaxDirectoryBytes)
	}
	switch *held += min(size, MaxContentBytes+1); {
	case *held > MaxContentBytes:
		return tooMuchContent()
	case *held > room:
		return s.noRoom()
	}
	return nil
}

// directoryRoom is how many encoded bytes of directories the graph may fetch and hold.
func (g *ground) directoryRoom() int64 {
	return min(g.config.Room/parsedPerEncodedByte, MaxContentBytes)
}

// noRoomText is in the records of builds, from which RoomOf reads it back.
const noRoomText = "evaluating the build takes more than the %d MiB that the scheduler's memory_bytes allow it"

func (g *ground) noRoom() *step.Failure {
	return step.Fail(step.LimitExceeded, noRoomText, g.config.Room>>20)
}

// RoomOf returns the Config.Room, rounded down, for lack of which a failure came about.
func RoomOf(failure *step.Failure) (room int64, lacked bool) {
	_, err := fmt.Sscanf(failure.Message, noRoomText, &room)
	return room << 20, err == nil && failure.Name == step.LimitExceeded
}

func tooMuchContent() *step.Failure {
	return step.Fail(step.LimitExceeded, "the build's recipes and directory listings take more than %d MiB", MaxContentBytes>>20)
}
