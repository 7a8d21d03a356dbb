// Package graph works out, for one build, which steps it needs and what they resolve to.
// A Graph is a state machine with no I/O or clock: it says what it needs, and is told.
//
// Invariants:
//   - A step or an output of an opened recipe has one cell, which is untouched, pending (it has
//     a node) or done (it has a result), in that order. A wanted step may do without its node: see wait.go.
//   - A pending node is on the agenda, or paused, or in line for its identity, or stalled on a fetch, or waits on pending nodes,
//     or waits on its resolved identity. If only those that wait on nodes are left, they form a cycle.
//   - Edges are never moved. A waiter names its whole reference, and walks it
//     again from the start when it is woken.
//   - A hit and a fresh result both end in complete.
//   - Nodes and waiters point into no page, so a graph at rest holds none but the first of each recipe.
package graph

import (
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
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
	Season        uint64 // results that were retained in an earlier one go to Needs.Retain
	Policy        Policy
	Room          int64 // the memory that one build may take: see limits.go
	// Outlines lets workspace steps carry their results over: see carry.go. It is nil for a query.
	Outlines Outlines
	// WasCarried, if set, tells a query whether its build did that for the step of a key.
	WasCarried func(key step.ID) bool
	// RunsSteps is false for a query, which goes on beside a failure.
	RunsSteps bool
}

// A Policy says how far a graph may rely on the trace.
type Policy interface {
	// Hot returns a step's entry, if it is in memory.
	Hot(id step.ID) *step.Entry
	// Accepts says whether the entry stands for the step of that identity, without a run.
	Accepts(id step.ID, entry *step.Entry) bool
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
	Searches []*Ask // of workspace steps
	Retain   []*Result
}

// A Graph is one evaluation of a build. It is not safe for concurrent use.
type Graph struct {
	Needs
	Outputs  []content.Entry // not nil once the build has them all
	Reported []*step.Entry   // those that it has used, and that have reports

	failures failures

	config  Config
	memo    *Memo
	working *WorkingSet
	epoch   uint64 // the Memo's, when the graph began

	requested []recipe.Reference
	instances map[content.Digest]*instance
	opened    []*instance     // in order, since maps have none
	pending   map[*cell]*node // but for those on the stack
	agenda    []waiter
	waits     step.Table[wait]
	waiting   int // the waits that have nodes
	progress  Progress

	stalls  stalls
	merging merging
	hints   hints
	matches matches
	carrier carrier
	sample  sample
	usage   usage
	turn    turn
}

// turn is the scratch space of Advance.
type turn struct {
	budget int     // of work
	stack  []*node // being visited, each within the one before
	spare  []*node
	values []*content.Node // a stack: what the dependencies of those steps give
	mounts []content.Mount

	paused       []*node // in the midst of their first visits, the innermost first
	unidentified unidentified

	// See ahead.go.
	leads      map[lead]bool
	early      int // the steps that have gone ahead
	sendsEarly bool

	platform string // the last whose image was looked up
	image    content.Digest
}

// A cell holds a result, or nil if it is untouched, or one of the two sentinels.
type cell struct{ result *Result }

var cellPending, cellWanted = new(Result), new(Result)

func (c cell) done() *Result {
	if c.result == cellPending || c.result == cellWanted {
		return nil
	}
	return c.result
}

type nodeKind uint8

const (
	buildNode nodeKind = iota
	outputNode
	mergeNode
	commandNode
)

// A node is an unfinished step, an unfinished output of a recipe, or the build itself.
type node struct {
	in   *instance
	cell *cell
	name string
	at   position // of a step; an output has only an index

	waiters []waiter
	parent  *node       // the first to need it, which cannot finish before it
	twin    *node       // the next node that resolved to the same identity
	awaited *resolution // while it waits on its identity
	hint    *hint

	remaining  time.Duration // see pathToEnd; 0 until asked for
	unresolved int32         // the references that it still waits for
	next       int32         // while it is paused: the dependency to go on with
	far        int32         // those references that wait on a node that is not near

	kind      nodeKind
	generator bool
	leading   bool // see generatedPath
	large     bool // its merge needs more than the usual room
	entered   bool // its first visit has begun
	visited   bool // and ended
	listed    bool // in Graph.pending
	forMerge  bool // its parent has no command, and takes its value whole
	needsMade bool // it is a merge that cannot take deferred ones
	standIn   bool // for one that was dropped: see wait.go
	near      bool // see upcoming.go
}

func (n *node) isStep() bool { return n.kind >= mergeNode }

// A waiter is one reference of a node: a step's dependency, or one of the build's outputs.
type waiter struct {
	node      *node
	reference int32 // or wholeNode
	plain     bool  // it selects nothing, so it is known as soon as its step is done
}

const wholeNode = -1

// New returns a Graph that has done nothing yet. Close it.
func New(config Config, memo *Memo) *Graph {
	g := &Graph{config: config, memo: memo, working: &WorkingSet{memo: memo}}
	g.Restart()
	return g
}

// Restart forgets all progress, but not which identities have been wanted.
func (g *Graph) Restart() {
	g.forgetNodes()
	*g = Graph{
		config: g.config, memo: g.memo, working: g.working, epoch: g.memo.Epoch(), waits: g.waits,
		instances: map[content.Digest]*instance{},
		pending:   map[*cell]*node{},
		agenda:    []waiter{{node: &node{in: &instance{}}, reference: wholeNode}},
		sample:    sample{share: g.config.AuditShare},
		carrier:   carrier{outlines: g.config.Outlines, working: g.working},
		failures:  g.failures,
		merging:   merging{eager: g.failures.linkByLink},
	}
}

// SetImages restarts the graph on other system images. A failure counts again only if the graph comes to it there.
func (g *Graph) SetImages(images map[string]content.Digest) {
	g.config.Images, g.failures = images, failures{answered: g.failures.answered}
	g.Restart()
}

// WorkingSet returns the content that the graph can see.
func (g *Graph) WorkingSet() *WorkingSet { return g.working }

// Progress counts the steps so far.
func (g *Graph) Progress() Progress {
	progress := g.progress
	if !g.Ended() {
		progress.Wanted = g.waits.Len()
	}
	return progress
}

func (g *Graph) runsSteps() bool { return g.config.RunsSteps }

// Ended says whether there is nothing more to find out.
func (g *Graph) Ended() bool { return g.Outputs != nil || g.failures.final }

// Busy says whether Advance has work.
func (g *Graph) Busy() bool { return (g.walking() || g.turn.unidentified.Len() > 0) && !g.Ended() }

func (g *Graph) walking() bool { return len(g.agenda)+len(g.turn.paused) > 0 }

// The work of one turn, which keeps a large build from holding a processor for long.
const (
	WorkPerTurn = 1 << 17
	resolveWork = 16 // for a step that the last build saw with other inputs
	mergeWork   = 48 // more, if no build has seen it with these
	// maxVisitDepth bounds the stack. Deeper steps go on the agenda.
	maxVisitDepth = 64
	maxSpareNodes = asksPerBatch
)

func (g *Graph) hasBudget() bool {
	return g.turn.budget > 0 && g.merging.bytes < mergedBytesPerTurn && !g.merging.recounts
}

// Advance does one turn's work.
func (g *Graph) Advance() {
	if g.work(); g.merging.recounts && !g.Ended() {
		g.Restart()
	}
}

func (g *Graph) work() {
	stalled := len(g.stalls.waiters)
	g.turn.sendsEarly = false
	for g.turn.budget, g.merging.bytes = WorkPerTurn, 0; g.hasBudget() && g.Busy(); g.turn.budget-- {
		switch {
		case g.hasEarlyWants():
			g.sendEarly()
			return
		case len(g.agenda) > 0 && g.turn.unidentified.Len() < maxUnidentified:
			g.wake()
		case g.walking() && g.turn.unidentified.Len() < maxUnidentified:
			g.unpause()
		case !g.walking() && len(g.stalls.waiters) > stalled:
			return // what is stalled may be more urgent
		case g.identifyBatch():
			return // so that its wants leave now
		}
	}
}

// wake takes the last waiter on the agenda.
func (g *Graph) wake() {
	last := len(g.agenda) - 1
	w := g.agenda[last]
	g.agenda = g.agenda[:last]
	switch n := w.node; {
	case w.reference == wholeNode:
		g.visit(n)
	case w.plain || g.follow(w) != nil: // or else w waits again
		if n.unresolved--; n.unresolved == 0 {
			g.visit(n)
		} else {
			g.considerHint(n)
		}
	}
}

func (g *Graph) spareNode() (n *node) {
	t := &g.turn
	if len(t.spare) == 0 {
		return &node{}
	}
	n, t.spare = t.spare[len(t.spare)-1], t.spare[:len(t.spare)-1]
	return n
}

// begin starts on a cell that has no node and no result, whose node is as given. It may be done at once.
func (g *Graph) begin(template *node) {
	n := g.spareNode()
	template.waiters = n.waiters[:0]
	*n = *template
	n.cell.result = cellPending
	if len(g.turn.stack) < maxVisitDepth && g.hasBudget() {
		g.visit(n)
	} else {
		g.agenda = append(g.agenda, waiter{node: n, reference: wholeNode})
	}
	if template.cell.result == cellPending {
		n.listed, n.name, g.pending[n.cell] = true, strings.Clone(n.name), n
		g.usage.mostPending = max(g.usage.mostPending, len(g.pending))
		if n.isStep() {
			n.in.pages[n.at.page].pending++
		}
	}
}

// await returns the result of a cell that has been begun, or else leaves w waiting for it.
func (g *Graph) await(c *cell, w waiter) *Result {
	if c.result != cellPending {
		return c.result
	}
	n := g.pending[c]
	for i := 0; n == nil; i++ {
		if g.turn.stack[i].cell == c {
			n = g.turn.stack[i]
		}
	}
	if n.waiters = append(n.waiters, w); !n.near {
		w.node.far++
	}
	return nil
}

func (g *Graph) complete(n *node, result *Result) {
	g.working.used = true
	if n.listed || len(n.waiters) > 0 {
		g.noteNear(n)
		g.agenda = append(g.agenda, n.waiters...)
	}
	g.unlist(n)
	g.retire(n, result)
}

func (g *Graph) unlist(n *node) {
	if !n.listed {
		return
	}
	if delete(g.pending, n.cell); n.isStep() {
		n.in.pages[n.at.page].pending--
	}
}

func (g *Graph) retire(n *node, result *Result) {
	if n.cell.result = result; len(g.turn.spare) < maxSpareNodes {
		g.turn.spare = append(g.turn.spare, n)
	}
}

// Entries yields the trace entries that the build has used so far.
func (g *Graph) Entries(yield func(*step.Entry) bool) {
	for _, in := range g.opened {
		for _, c := range in.steps {
			if result := c.done(); result != nil && result.Entry.ID != (step.ID{}) && !yield(&result.Entry) {
				return
			}
		}
	}
}

// Values yields all that the finished steps give, merges too.
func (g *Graph) Values(yield func(content.Node) bool) {
	for _, in := range g.opened {
		for _, c := range in.steps {
			for i := 0; c.done() != nil && i < len(c.result.Entry.Outputs); i++ {
				if value := &c.result.Entry.Outputs[i].Node; !isDeferred(value) && !yield(*value) {
					return
				}
			}
		}
	}
}
