package graph

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A walk of 40,000 steps takes tens of milliseconds, and those that decide when the build ends need not wait for it: the few that
// have changed, or the longest of a rebuild. So a step first begins those of its dependencies that lead to such a step, and its generators, and
// pauses. Their wants leave, and the walk goes on while they run. A step is still begun by one that needs it, so a wrong lead runs nothing.
const (
	// More changed steps than these are no leads. A merge tends to be headers, which many steps include.
	maxChanges, maxChangedMerges = 512, 16
	rebuildDivisor               = 8              // of a recipe's steps
	longestLeads                 = 3 * firstBatch // two batches
	// Past maxEarlyWants, or after firstBatch at once, the others leave in the order of their remaining paths.
	maxEarlyWants = 256
	maxLeadDepth  = 32
	// A recipe of fewer pages is walked in no time.
	leastLeadPages = 8
)

// consumers holds, for the name of each step, that of the last to need it. Names are known only by their places in the table.
type consumers []atomic.Uint32

func (c consumers) place(in *instance, name string) uint32 {
	return uint32(in.hashOf(name) % uint64(len(c)))
}

func (c consumers) record(n *node) {
	if n.parent.isStep() {
		c[c.place(n.in, n.name)].Store(1 + c.place(n.in, n.parent.name))
	}
}

// A lead is a step that should not wait for the walk, or is thought to need one.
type lead struct {
	in    *instance
	place uint32 // in consumers
}

// findLeads takes a recipe that no build has opened before.
func (r *recipes) findLeads(in *instance) {
	if len(in.pages) < leastLeadPages || !r.runsSteps() {
		return
	}
	pages := []*Page{in.first}
	for i := 1; i < len(in.pages); i++ {
		if p := r.working.Page(in.pageBlob(uint32(i))); p != nil {
			pages = append(pages, p)
		}
	}
	names, spreads := changedSteps(pages)
	if spreads {
		names = append(names, r.memo.longestOf(in, pages)...)
	}
	c, t := r.memo.consumers, &r.turn
	if t.leads == nil {
		t.leads = map[lead]bool{}
	}
	for _, name := range names {
		for next, depth := 1+c.place(in, name), 0; next > 0 && depth < maxLeadDepth && !t.leads[lead{in, next - 1}]; depth++ {
			t.leads[lead{in, next - 1}], next = true, c[next-1].Load()
		}
	}
}

// changedSteps returns the steps of new pages that no build has seen, unless they are many. It also says whether many may have to run.
func changedSteps(pages []*Page) (names []string, spreads bool) {
	steps, changed, merges := 0, 0, 0
	for _, p := range pages {
		steps += p.Len()
		for i := 0; !p.offered.Load() && i < p.Len(); i++ {
			if p.inherited != nil && p.inherited[i] || p.visits[i].Load() != nil {
				continue
			}
			if changed++; p.Command(i) == "" {
				merges++
			}
			if changed <= maxChanges {
				names = append(names, p.Name(i))
			}
		}
	}
	if changed > maxChanges || merges > maxChangedMerges {
		names = nil
	}
	return names, merges > 0 || changed > steps/rebuildDivisor
}

// A ranking has the longest steps of some recipe, as of when the Memo had learnt so many durations.
type ranking struct {
	names  []string
	learnt int64
}

func (r *ranking) weigh() (bytes int64) {
	const nameBytes = 32
	for _, name := range r.names {
		bytes += nameBytes + int64(len(name))
	}
	return bytes + nameBytes
}

// longestOf takes those of a like recipe, unless many steps have run since. Any edit of a header asks for them, and
// finding them would hold up its first wants for half of their time.
func (m *Memo) longestOf(in *instance, pages []*Page) []string {
	refs := in.root.Pages
	like := fmt.Append(nil, in.routeHash, len(refs)/leastLeadPages, refs[0].FirstName, refs[len(refs)-1].FirstName)
	key, learnt := content.Sum(like), m.learnt.Load()
	if r, _ := m.rankings.Get(key); r != nil && learnt-r.learnt < int64(in.root.Steps) && len(r.names) == longestLeads {
		return r.names
	}
	names := m.durations.longest(in, pages)
	for i, name := range names {
		names[i] = strings.Clone(name)
	}
	m.rankings.Replace(key, &ranking{names, learnt})
	return names
}

// longest returns the steps that took longest last time.
func (d durations) longest(in *instance, pages []*Page) (names []string) {
	type timed struct {
		name string
		took time.Duration
	}
	var steps []timed
	var least time.Duration
	cut := func() {
		slices.SortStableFunc(steps, func(a, b timed) int { return cmp.Compare(b.took, a.took) })
		if len(steps) > longestLeads {
			steps, least = steps[:longestLeads], steps[longestLeads].took
		}
	}
	for _, p := range pages {
		for i := range p.Len() {
			if took := d.last(in, p.Name(i)); took > least {
				steps = append(steps, timed{p.Name(i), took})
			}
		}
		if len(steps) > 2*longestLeads {
			cut()
		}
	}
	cut()
	for _, s := range steps {
		names = append(names, s.name)
	}
	return names
}

func (g *ground) isLead(in *instance, name string) bool {
	return len(g.turn.leads) > 0 && g.turn.leads[lead{in, g.memo.consumers.place(in, name)}]
}

// lookAhead begins the most urgent of a step's dependencies, and says whether the others should wait.
func (k *walker) lookAhead(n *node, p *pageState, uses []int32) (pause bool) {
	t := &k.turn
	if t.early >= maxEarlyWants {
		return false
	}
	// The leads may lie below another of the recipe's outputs.
	pause = len(t.leads) > 0 && !n.parent.isStep() && len(uses) > 0 && len(t.paused) < maxEarlyWants
	leads := k.isLead(n.in, n.name)
	if !leads && (!p.opensSeveral || len(uses) < 2 || !k.runsSteps()) {
		return pause
	}
	found := k.unsent()
	for _, dependency := range uses {
		var name string
		var selections []recipe.Selection
		if reference := p.Selecting(dependency); reference != nil {
			name, selections = reference.Step, reference.Selections
		} else if leads {
			name, _ = p.Source(dependency)
		}
		if name == "" || p.targets[dependency] > 0 || !k.hasBudget() {
			continue
		}
		if isLead := leads && k.isLead(n.in, name); isLead || opensRecipe(selections) {
			if at, atHand := k.recipes.find(n.in, name); atHand && n.in.cellAt(at).result == nil {
				k.begin(k.newStep(n, at, selections))
				pause = pause || isLead
			}
		}
	}
	return pause || k.unsent() > found
}

// unsent counts the steps that may be about to be wanted.
func (g *ground) unsent() int { return len(g.Asks) + g.turn.unidentified.Len() }

// hasEarlyWants says whether looking ahead has found steps that should leave before the walk goes on.
func (g *Graph) hasEarlyWants() bool {
	t := &g.turn
	return len(g.nodes.agenda) == 0 && len(t.paused) > 0 && t.paused[0].next == 0 &&
		g.unsent() > 0 && t.early < maxEarlyWants
}

func (g *Graph) sendEarly() {
	t := &g.turn
	if t.early, t.sendsEarly = t.early+g.unsent(), true; g.unsent() >= firstBatch {
		t.early = maxEarlyWants
	}
	for t.unidentified.Len() > 0 && len(g.Asks) < longestLeads && g.hasBudget() {
		g.Resolver.identifyBatch()
	}
	t.unidentified.batch = 0
}
