// Package graph works out, for one build, which steps it needs and what they resolve to.
// A Graph is a state machine with no I/O or clock: it says what it needs, and is told.
//
// Invariants:
//   - A step or an output of an opened recipe has one future, which is untouched, pending (it has
//     a node) or done (it has a result), in that order. A wanted step may do without its node: see wait.go.
//   - A pending node is on the agenda, or paused, or in line for its identity, or stalled on a fetch, or waits on pending nodes,
//     or waits on its resolved identity. If only those that wait on nodes are left, they form a cycle.
//   - Edges are never moved. A waiter names its whole reference, and walks it
//     again from the start when it is woken.
//   - A hit and a fresh result both end in complete.
//   - Nodes and waiters point into no page, so a graph at rest holds none but the first of each recipe.
package graph

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Config says what a Graph is to evaluate.
type Config struct {
	Recipe        content.Ref
	Target        *string // nil: every output
	Check         bool
	KeepGoing     bool
	AcceptedIndex uint64
	Images        map[string]content.Digest // by platform
	Quarantine    *step.Quarantine          // as it was at AcceptedIndex
	AuditShare    float64
	RetainedFor   uint64 // a period: results that were retained for an earlier one go to Needs.Retain
	AllStamped    bool   // but only if their entries are backdated
	Policy        Policy
	Room          int64 // the memory that one build may take: see limits.go
	// Outlines lets workspace steps carry their results over: see carry.go. It is nil for a query.
	Outlines Outlines
	// WasCarried, if set, tells a query whether its build did that for the step of a key.
	WasCarried func(key step.ID) bool
	// OutputRoutes, if set, gives the route to the recipe that each output opens, since Recipe only stands in for another.
	OutputRoutes map[string]string
	// FailedFetches has the failures of fetches so far: see Config.NoteFetch.
	FailedFetches map[step.ID]content.Digest
	// MayOpen, if set, says whether the graph may now have recipes of so many steps and outputs in all. If not, the
	// next is stalled as if it had to be fetched.
	MayOpen func(steps int) bool
	// RunsSteps is false for a query, which goes on beside a failure.
	RunsSteps bool
}

// A Policy says how far a graph may rely on the trace.
type Policy interface {
	// Hot returns a step's entry, if it is in memory.
	Hot(id step.ID) *step.Entry
	// Accepts says whether the entry stands for the step of that identity, without a run.
	Accepts(id step.ID, entry *step.Entry) bool
	// AcceptsAll says whether Accepts is now true of any entry.
	AcceptsAll() bool
}

// Progress counts the steps that have a command.
type Progress struct {
	Total, Ran, Cached int
	Wanted             int // waiting for a builder, or running
}

// Needs is what a graph asks of its driver, which empties each list as it deals with it.
type Needs struct {
	Store    []*Merge
	Asks     []*Ask
	Searches []*Ask           // of workspace steps
	Groups   []step.GroupWant // to be wanted without a look-up: see groupwait.go
	Retain   []*Result
	Ahead    *Trail // of a graph that this one had better wait for: see follow.go
}

// A Graph is one evaluation of a build. It is not safe for concurrent use.
//
// It only divides the work into turns. Each other job has a part, which knows only parts that are listed before it.
type Graph struct {
	ground
	Stalls     stalls     // what waits for content to be fetched
	limits     limits     // what the build may take
	Recipes    recipes    // the opened recipes, with their pages and futures
	Hints      hints      // the steps that will soon be wanted
	nodes      nodes      // what is unfinished, and who waits for it
	Merger     merger     // steps without a command, and the trees of all steps
	Waits      waits      // steps that wait for an answer about their identities
	identifier identifier // from a step's inputs to its identity
	Resolver   resolver   // from there to its result
	walker     walker     // follows references, and begins the steps that they name

	build *instance // that of the build's own node
}

// ground is what all the parts of a Graph work on.
type ground struct {
	Needs
	Outputs  []content.Entry // not nil once the build has them all
	Reported []*step.Entry   // those that it has used, and that have reports

	config   Config
	memo     *Memo
	working  *WorkingSet
	epoch    uint64 // the Memo's, when the graph began
	charged  int64  // the memory of its instances, and of the shared things that it was the first to need
	failures failures
	progress Progress
	ran      ranSteps
	turn     turn

	following following
}

// turn is the scratch space of Advance.
type turn struct {
	budget   int   // of work
	merged   int64 // bytes
	recounts bool  // the turn ends, and the graph restarts

	stack  []*node // being visited, each within the one before
	spare  []*node
	asks   []Ask
	values []*content.Node // a stack: what the dependencies of those steps give
	mounts []content.Mount
	draft  fanDraft

	paused       []*node // in the midst of their first visits, the innermost first
	unidentified unidentified

	// See ahead.go.
	leads      map[lead]leadKind
	early      int // the steps that have gone ahead
	sendsEarly bool

	platform string // the last whose image was looked up
	image    content.Digest
}

// New returns a Graph that has done nothing yet. Close it.
func New(config Config, memo *Memo) *Graph {
	g := &Graph{ground: ground{config: config, memo: memo, working: &WorkingSet{memo: memo}}}
	g.assemble()
	return g
}

// Restart forgets all progress, but not which identities have been wanted.
func (g *Graph) Restart() {
	g.EndTrail()
	g.Waits.forgetNodes()
	g.assemble()
}

// assemble makes all the parts anew.
func (g *Graph) assemble() {
	on, build := &g.ground, new(instance)
	*g = Graph{
		ground: ground{config: g.config, memo: g.memo, working: g.working, epoch: g.memo.Epoch(), failures: g.failures},
		Stalls: stalls{ground: on},
		limits: limits{ground: on},
		Recipes: recipes{
			ground: on, stalls: &g.Stalls, limits: &g.limits,
			instances: map[content.Digest]*instance{}, pending: map[*future]*node{},
		},
		Hints: hints{ground: on, recipes: &g.Recipes},
		nodes: nodes{
			ground: on, limits: &g.limits, recipes: &g.Recipes, hints: &g.Hints,
			agenda: []waiter{{node: &node{in: build}, reference: wholeNode}},
		},
		Merger: merger{
			ground: on, stalls: &g.Stalls, limits: &g.limits, nodes: &g.nodes, merging: merging{eager: g.failures.linkByLink},
		},
		Waits:      waits{ground: on, hints: &g.Hints, nodes: &g.nodes, table: g.Waits.table},
		identifier: identifier{ground: on, nodes: &g.nodes, merger: &g.Merger},
		Resolver: resolver{
			ground: on, limits: &g.limits, nodes: &g.nodes, merger: &g.Merger, waits: &g.Waits, identifier: &g.identifier,
			sample: sample{share: g.config.AuditShare}, carrier: carrier{outlines: g.config.Outlines, working: g.working},
		},
		walker: walker{
			ground: on, stalls: &g.Stalls, limits: &g.limits, recipes: &g.Recipes, hints: &g.Hints, nodes: &g.nodes,
			merger: &g.Merger, resolver: &g.Resolver,
		},
		build: build,
	}
	g.failures.config = &g.config
}

// SetImages restarts the graph on other system images. A failure counts again only if the graph comes to it there.
func (g *Graph) SetImages(images map[string]content.Digest) {
	g.config.Images, g.failures = images, failures{answered: g.failures.answered}
	g.Restart()
}

// WorkingSet returns the content that the graph can see.
func (g *ground) WorkingSet() *WorkingSet { return g.working }

// Progress counts the steps so far.
func (g *Graph) Progress() Progress {
	progress := g.progress
	if !g.Ended() {
		progress.Wanted = g.Waits.table.Len() + g.Waits.members
	}
	return progress
}

func (g *ground) runsSteps() bool { return g.config.RunsSteps }

// Ended says whether there is nothing more to find out.
func (g *ground) Ended() bool { return g.Outputs != nil || g.failures.final }

// Busy says whether Advance has work.
func (g *Graph) Busy() bool {
	return (g.nodes.walking() || g.turn.unidentified.Len() > 0) && !g.Ended()
}

func (ns *nodes) walking() bool { return len(ns.agenda)+len(ns.turn.paused) > 0 }

// The work of one turn, which keeps a large build from holding a processor for long.
const (
	WorkPerTurn = 1 << 17
	resolveWork = 16 // for a step that the last build saw with other inputs
	mergeWork   = 48 // more, if no build has seen it with these
	// maxVisitDepth bounds the stack. Deeper steps go on the agenda.
	maxVisitDepth = 64
	maxSpareNodes = asksPerBatch
)

func (g *ground) hasBudget() bool {
	return g.turn.budget > 0 && g.turn.merged < mergedBytesPerTurn && !g.turn.recounts
}

// Advance does one turn's work.
func (g *Graph) Advance() {
	g.memo.atWork.Add(1)
	defer g.memo.atWork.Add(-1)
	if g.work(); g.turn.recounts && !g.Ended() {
		g.Restart()
	}
}

func (g *Graph) work() {
	stalled := len(g.Stalls.waiters)
	if g.turn.sendsEarly = false; len(g.Asks)+len(g.Searches) == 0 {
		g.turn.asks = g.turn.asks[:0]
	}
	for g.turn.budget, g.turn.merged = WorkPerTurn, 0; g.hasBudget() && g.Busy(); g.turn.budget-- {
		switch {
		case g.hasEarlyWants():
			g.sendEarly()
			return
		case len(g.nodes.agenda) > 0 && g.turn.unidentified.Len() < maxUnidentified:
			g.walker.wake()
		case g.nodes.walking() && g.turn.unidentified.Len() < maxUnidentified:
			g.walker.unpause()
		case !g.nodes.walking() && len(g.Stalls.waiters) > stalled:
			return // what is stalled may be more urgent
		case g.Resolver.identifyBatch():
			return // so that its wants leave now
		}
	}
}
