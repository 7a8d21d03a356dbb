package graph

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrylabs/quarry/internal/recipe"
)

// A walk of 40,000 hits takes tens of milliseconds, and the few steps that must run need not wait for it. So a step first
// begins those of its dependencies that lead to a change, and its generators, and pauses. Their wants leave, and the walk goes on
// while they run. This changes only the order: a step is still begun by one that needs it, so a wrong lead runs nothing.
const (
	// A recipe with so many changed steps is a rebuild, whose wants leave in the order of their remaining paths.
	// A merge counts as several, since it tends to be headers.
	maxChanges, changesPerMerge = 512, 32
	maxEarlyWants               = 256
	maxLeadDepth                = 32
	// A recipe of fewer pages is walked in no time.
	leastLeadPages = 8
)

// consumers holds, for the name of each step, that of the last to need it. Names are known only by their places in the table.
type consumers []atomic.Uint32

func (c consumers) place(name string) uint32 {
	return uint32(xxhash.Sum64String(name) % uint64(len(c)))
}

func (c consumers) record(n *node) {
	if n.parent.isStep() {
		c[c.place(n.name)].Store(1 + c.place(n.parent.name))
	}
}

// A lead is a step that has changed, or is thought to need one that has.
type lead struct {
	in    *instance
	place uint32 // in consumers
}

// findLeads takes a recipe that no build has opened before.
func (g *Graph) findLeads(in *instance) {
	if len(in.pages) < leastLeadPages || !g.runsSteps() {
		return
	}
	c := g.memo.consumers
	var changed []uint32
	weight := 0
	for i := range uint32(len(in.pages)) {
		p := in.first
		if i > 0 {
			p = g.working.Page(in.pageBlob(i))
		}
		for index := 0; p != nil && !p.offered.Load() && index < p.Len(); index++ {
			if p.visits[index].Load() != nil {
				continue
			}
			if changed, weight = append(changed, c.place(p.Name(index))), weight+1; p.Command(index) == "" {
				weight += changesPerMerge - 1
			}
		}
		if weight > maxChanges {
			return
		}
	}
	t := &g.turn
	if t.leads == nil {
		t.leads = map[lead]bool{}
	}
	for _, place := range changed {
		for depth := 0; depth < maxLeadDepth && !t.leads[lead{in, place}]; depth++ {
			t.leads[lead{in, place}] = true
			if place = c[place].Load(); place == 0 {
				break
			}
			place--
		}
	}
}

func (g *Graph) isLead(in *instance, name string) bool {
	return len(g.turn.leads) > 0 && g.turn.leads[lead{in, g.memo.consumers.place(name)}]
}

// lookAhead begins the most urgent of a step's dependencies, and says whether the others should wait.
func (g *Graph) lookAhead(n *node, p *pageState, uses []int32) (pause bool) {
	t := &g.turn
	leads := g.isLead(n.in, n.name)
	if !leads && (!p.opensSeveral || len(uses) < 2 || !g.runsSteps()) || t.early >= maxEarlyWants {
		return false
	}
	found := g.unsent()
	for _, dependency := range uses {
		var name string
		var selections []recipe.Selection
		if reference := p.Selecting(dependency); reference != nil {
			name, selections = reference.Step, reference.Selections
		} else if leads {
			name, _ = p.Source(dependency)
		}
		if name == "" || p.targets[dependency] > 0 || !g.hasBudget() {
			continue
		}
		if isLead := leads && g.isLead(n.in, name); isLead || opensRecipe(selections) {
			if at, atHand := g.find(n.in, name); atHand && n.in.cellAt(at).result == nil && g.beginStep(n, at, selections) {
				pause = pause || isLead
			}
		}
	}
	return pause || g.unsent() > found
}

// unsent counts the steps that may be about to be wanted.
func (g *Graph) unsent() int { return len(g.Asks) + g.turn.unidentified.Len() }

// hasEarlyWants says whether looking ahead has found steps that should leave before the walk goes on.
func (g *Graph) hasEarlyWants() bool {
	t := &g.turn
	return len(g.agenda) == 0 && len(t.paused) > 0 && t.paused[0].next == 0 && g.unsent() > 0 && t.early+g.unsent() <= maxEarlyWants
}

func (g *Graph) sendEarly() {
	t := &g.turn
	t.early, t.sendsEarly = t.early+g.unsent(), true
	for t.unidentified.Len() > 0 {
		g.identifyBatch()
	}
	t.unidentified.batch = 0
}
