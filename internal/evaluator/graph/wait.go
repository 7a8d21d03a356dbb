package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// waits has one wait for each identity that has been asked about and not answered, however many steps resolve to it.
type waits struct {
	*ground
	hints *hints
	nodes *nodes

	table   step.Table[wait]
	waiting int // those that have nodes
	groups  map[*step.Group]*groupWait
	members int // that those wait for
}

// A wait is for the answer about one identity. Hundreds of cold builds have millions, so a wanted step with
// just one plain waiter gives up its node: its future holds futureWanted, and the wait can make another.
// A second waiter finds that, and begins the step again, which then waits beside the first as a twin.
type wait struct {
	resolution *resolution
	task       *step.Task // once it is wanted
	// Without a future, node is the first of the twins that resolved to the identity, or nil after a restart.
	// With one, it is the only waiter of the step that has that future.
	node   *node
	future *future
}

// Identity implements step.Identified.
func (w wait) Identity() *step.ID { return &w.resolution.id }

// awaitIdentity makes n wait for a run, and completes and lists ask unless a twin came first.
func (ws *waits) awaitIdentity(n *node, r *resolution, ask *Ask) {
	w, asked := ws.table.Get(r.id)
	if w.node == nil {
		ws.waiting++
		w.resolution = r
	}
	n.twin, n.awaited, ws.working.used = ws.twins(w), r, true
	ws.turn.budget -= WorkPerTurn / asksPerBatch
	if w.node, w.future = n, nil; !asked {
		if ask.ID, ask.node, ask.resolution, ask.route = r.id, n, r, n.in.route; r.workspace != nil {
			ws.Searches = append(ws.Searches, ask)
		} else {
			ws.Asks = append(ws.Asks, ask)
		}
	}
	// A step that another build wants most likely has no entry, so it need not keep its node even until that is known.
	task := r.task.Load()
	if task != nil && !asked && n.isBrief() && ws.runsSteps() && task.Name == n.name && task.Route == n.in.route {
		ask.node, ask.remaining = nil, ws.nodes.pathToEnd(n)
		ws.table.Put(wait{r, task, n.parent, n.future})
		ws.nodes.retire(n, futureWanted)
		return
	}
	ws.table.Put(w)
	ws.hints.approach(n)
}

// noteWanted gives the wait for n its task, and drops n if the wait can stand for it.
func (ws *waits) noteWanted(n *node, task *step.Task) {
	w, _ := ws.table.Get(task.ID)
	w.task = task
	if w.node == n && n.twin == nil && !n.replacement && n.near && len(n.waiters) == 1 && n.waiters[0].plain {
		w.node, w.future = n.waiters[0].node, n.future
		ws.nodes.unlist(n)
		ws.nodes.retire(n, futureWanted)
	}
	ws.table.Put(w)
}

// twins returns the first node of a wait, which it makes anew if that was dropped.
func (ws *waits) twins(w wait) *node {
	if w.future == nil {
		return w.node
	}
	n := ws.nodes.spareNode()
	*n = node{
		in: w.node.in, future: w.future, name: w.task.Name, parent: w.node, awaited: w.resolution,
		kind: commandNode, near: true, replacement: true,
		waiters: append(n.waiters[:0], waiter{node: w.node, plain: true}),
	}
	return n
}

// takeWait ends the wait for an identity, and returns the first of its nodes, if it has any.
func (ws *waits) takeWait(id step.ID) *node {
	w, _ := ws.table.Take(id)
	if w.node != nil {
		ws.waiting--
	}
	w.stopSharing()
	return ws.twins(w)
}

// stopSharing keeps the memo cache from holding a task that nobody wants.
func (w wait) stopSharing() {
	if w.task != nil && w.resolution.task.Load() != nil {
		w.resolution.task.Store(nil)
	}
}

// forgetNodes leaves of the waits only which identities have been wanted.
func (ws *waits) forgetNodes() {
	ws.leaveGroups()
	for _, ask := range slices.Concat(ws.Asks, ws.Searches) {
		ws.takeWait(ask.ID)
	}
	for _, w := range slices.Collect(ws.table.All()) {
		w.node, w.future = nil, nil
		ws.table.Put(w)
	}
}

// Awaited returns the workspace of a step that waits for an identity, or nil.
func (ws *waits) Awaited(id step.ID) *Workspace {
	if w, _ := ws.table.Get(id); w.node != nil {
		return w.resolution.workspace
	}
	return nil
}

// AwaitsGenerator reports whether a step waits for that identity in order that its output be opened as a recipe.
func (ws *waits) AwaitsGenerator(id step.ID) bool {
	w, _ := ws.table.Get(id)
	return w.node != nil && w.future == nil && w.node.generator
}

// Answer wakes every node that resolved to the answer's identity. After an
// answer with neither an entry nor a failure, the graph must be restarted.
func (rs *resolver) Answer(answer *step.Answer) {
	if answer.Failure != nil {
		rs.failures.noteAnswered(answer)
	}
	for n := rs.waits.takeWait(answer.ID); n != nil; {
		next := n.twin
		switch {
		case answer.Entry == nil:
			if answer.Failure != nil && next == nil {
				rs.failures.failRun(n, answer.ID)
			}
		case n.replacement && n.future.result != futureWanted: // the step has another node, or had
			rs.nodes.agenda = append(rs.nodes.agenda, n.waiters...)
		default:
			rs.completeCommand(n, n.awaited, rs.remember(n, n.awaited, answer.Entry))
		}
		n = next
	}
}

// AwaitsAnswer says whether any step of the graph waits for a builder.
func (ws *waits) AwaitsAnswer() bool { return ws.waiting+ws.members > 0 }

// Close ends the evaluation.
func (g *Graph) Close() {
	g.Waits.leaveGroups()
	for w := range g.Waits.table.All() {
		w.stopSharing()
	}
	for _, p := range g.Recipes.held {
		p.offer(g.memo)
	}
}
