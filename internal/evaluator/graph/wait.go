package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// A wait is for the answer about one identity. Hundreds of cold builds have millions, so a wanted step with
// just one plain waiter gives up its node: its cell holds cellWanted, and the wait has what it takes to make another.
// A second waiter finds that, and begins the step again, which then waits beside the first as a twin.
type wait struct {
	resolution *resolution
	task       *step.Task // once it is wanted
	// Without a cell, node is the first of the twins that resolved to the identity, or nil after a restart.
	// With one, it is the only waiter of the step that has that cell.
	node *node
	cell *cell
}

// Identity implements step.Identified.
func (w wait) Identity() *step.ID { return &w.resolution.id }

// awaitIdentity makes n wait for a run, and completes and lists ask unless a twin came first.
func (g *Graph) awaitIdentity(n *node, r *resolution, ask *Ask) {
	w, asked := g.waits.Get(r.id)
	if w.node == nil {
		g.waiting++
		w.resolution = r
	}
	n.twin, n.awaited, g.working.used = g.twins(w), r, true
	g.turn.budget -= WorkPerTurn / asksPerBatch
	if w.node, w.cell = n, nil; !asked {
		if ask.ID, ask.node, ask.resolution = r.id, n, r; r.workspace != nil {
			g.Searches = append(g.Searches, ask)
		} else {
			g.Asks = append(g.Asks, ask)
		}
	}
	g.waits.Put(w)
	g.approach(n)
}

// noteWanted gives the wait for n its task, and drops n if the wait can stand for it.
func (g *Graph) noteWanted(n *node, task *step.Task) {
	w, _ := g.waits.Get(task.ID)
	if w.task = task; w.node == n && n.twin == nil && n.near && len(n.waiters) == 1 && n.waiters[0].plain {
		w.node, w.cell = n.waiters[0].node, n.cell
		g.unlist(n)
		g.retire(n, cellWanted)
	}
	g.waits.Put(w)
}

// twins returns the first node of a wait, which it makes anew if that was dropped.
func (g *Graph) twins(w wait) *node {
	if w.cell == nil {
		return w.node
	}
	n := g.spareNode()
	*n = node{
		in: w.node.in, cell: w.cell, name: w.task.Name, parent: w.node, awaited: w.resolution, kind: commandNode, near: true, standIn: true,
		waiters: append(n.waiters[:0], waiter{node: w.node, plain: true}),
	}
	return n
}

// takeWait ends the wait for an identity, and returns the first of its nodes, if it has any.
func (g *Graph) takeWait(id step.ID) *node {
	w, _ := g.waits.Take(id)
	if w.node != nil {
		g.waiting--
	}
	w.stopSharing()
	return g.twins(w)
}

// stopSharing keeps the memo cache from holding a task that nobody wants.
func (w wait) stopSharing() {
	if w.task != nil && w.resolution.task.Load() != nil {
		w.resolution.task.Store(nil)
	}
}

// forgetNodes leaves of the waits only which identities have been wanted.
func (g *Graph) forgetNodes() {
	for _, ask := range slices.Concat(g.Asks, g.Searches) {
		g.takeWait(ask.ID)
	}
	for _, w := range slices.Collect(g.waits.All()) {
		w.node, w.cell = nil, nil
		g.waits.Put(w)
	}
}

// Awaited returns the workspace of a step that waits for an identity, or nil.
func (g *Graph) Awaited(id step.ID) *Workspace {
	if w, _ := g.waits.Get(id); w.node != nil {
		return w.resolution.workspace
	}
	return nil
}

// Answer wakes every node that resolved to the answer's identity. After an
// answer with neither an entry nor a failure, the graph must be restarted.
func (g *Graph) Answer(answer *step.Answer) {
	if answer.Failure != nil {
		g.failures.noteAnswered(answer)
	}
	for n := g.takeWait(answer.ID); n != nil; {
		next := n.twin
		switch {
		case answer.Entry == nil:
			if answer.Failure != nil && next == nil {
				g.failRun(n, answer.ID)
			}
		case n.standIn && n.cell.result != cellWanted: // the step has another node, or had
			g.agenda = append(g.agenda, n.waiters...)
		default:
			g.completeCommand(n, n.awaited, g.remember(n, n.awaited, answer.Entry))
		}
		n = next
	}
}

// AwaitsAnswer says whether any step of the graph waits for a builder.
func (g *Graph) AwaitsAnswer() bool { return g.waiting > 0 }

// Close ends the evaluation.
func (g *Graph) Close() {
	for w := range g.waits.All() {
		w.stopSharing()
	}
	for _, p := range g.usage.held {
		p.offer(g.memo)
	}
}
