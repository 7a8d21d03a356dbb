package graph

import "time"

// A future is where one build keeps the result of a step or an output. It holds nil while it is untouched, and one of
// the two sentinels while it is pending.
type future struct{ result *Result }

var futurePending, futureWanted = new(Result), new(Result)

func (c future) done() *Result {
	if c.result == futurePending || c.result == futureWanted {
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
	in     *instance
	future *future
	name   string
	at     position // of a step; an output has only an index

	waiters []waiter
	parent  *node       // the first to need it, which cannot finish before it
	twin    *node       // the next node that resolved to the same identity
	awaited *resolution // while it waits on its identity
	hint    *hint

	remaining  time.Duration // see pathToEnd; 0 until asked for
	unresolved int32         // the references that it still waits for
	next       int32         // while it is paused: the dependency to go on with
	far        int32         // those references that wait on a node that is not near

	kind        nodeKind
	generator   bool
	leading     bool // see generatedPath
	large       bool // its merge needs more than the usual room
	entered     bool // its first visit has begun
	visited     bool // and ended
	listed      bool // in Graph.pending
	forMerge    bool // its parent has no command, and takes its value whole
	needsMade   bool // it is a merge that cannot take deferred ones
	plain       bool // its parent is about to be a plain waiter, unless it is listed
	replacement bool // for one that was dropped: see wait.go
	near        bool // see upcoming.go
	light       bool // likewise
}

func (n *node) isStep() bool { return n.kind >= mergeNode }

// isBrief reports whether n has just been begun by its only waiter, which is plain and not yet among its waiters.
func (n *node) isBrief() bool { return n.plain && !n.listed && len(n.waiters) == 0 }

// A waiter is one reference of a node: a step's dependency, or one of the build's outputs.
type waiter struct {
	node      *node
	reference int32 // or wholeNode
	plain     bool  // it selects nothing, so it is known as soon as its step is done
}

const wholeNode = -1

// nodes keeps the count of what each node waits for. When a node is done, all its waiters go on the agenda.
type nodes struct {
	*ground
	limits  *limits
	recipes *recipes
	hints   *hints

	agenda      []waiter
	resultBytes int64 // of those that are done
}

// spareNode returns one that is blank.
func (ns *nodes) spareNode() (n *node) {
	t := &ns.turn
	if len(t.spare) == 0 {
		return &node{}
	}
	n, t.spare = t.spare[len(t.spare)-1], t.spare[:len(t.spare)-1]
	waiters := n.waiters[:0]
	*n = node{}
	n.waiters = waiters
	return n
}

// await returns the result of a future that has been begun, or else leaves w waiting for it.
func (ns *nodes) await(c *future, w waiter) *Result {
	if c.result != futurePending {
		return c.done() // the wait of one that is wanted stands for w: see isBrief
	}
	n := ns.recipes.pending[c]
	for i := 0; n == nil; i++ {
		if ns.turn.stack[i].future == c {
			n = ns.turn.stack[i]
		}
	}
	if n.waiters = append(n.waiters, w); !n.near {
		w.node.far++
	}
	return nil
}

func (ns *nodes) complete(n *node, result *Result) {
	ns.working.used = true
	ns.resultBytes += resolutionBytes + result.bulk
	if n.listed || len(n.waiters) > 0 {
		ns.hints.noteNear(n)
		ns.agenda = append(ns.agenda, n.waiters...)
	}
	ns.unlist(n)
	ns.retire(n, result)
}

func (ns *nodes) unlist(n *node) {
	if !n.listed {
		return
	}
	if delete(ns.recipes.pending, n.future); n.isStep() {
		n.in.pages[n.at.page].pending--
	}
}

func (ns *nodes) retire(n *node, result *Result) {
	if n.future.result = result; len(ns.turn.spare) < maxSpareNodes {
		ns.turn.spare = append(ns.turn.spare, n)
	}
}
