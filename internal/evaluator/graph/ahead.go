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
	// Changed steps are leads if they are few, or too few for a rebuild. A merge tends to be headers, which many steps
	// include. Those are judged apart, since a commit's own edits must not wait behind a rebuild that it inherits.
	fewChanges, maxChangedMerges = 512, 16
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

// A leadKind says which of a step's inputs go ahead.
type leadKind uint8

const (
	noLead     leadKind = iota
	someInputs          // those that are leads
	editedStep          // likewise, and it has changed itself
	allInputs           // unless they are over maxEarlyWants
)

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
	commands, merges, spreads := changedSteps(pages)
	var longest []string
	if spreads {
		longest = r.memo.longestOf(in, pages)
	}
	c, t := r.memo.consumers, &r.turn
	if t.leads == nil {
		t.leads = map[lead]leadKind{}
	}
	for _, name := range slices.Concat(commands, merges, longest) {
		next := 1 + c.place(in, name)
		for depth := 0; next > 0 && depth < maxLeadDepth && t.leads[lead{in, next - 1}] == noLead; depth++ {
			t.leads[lead{in, next - 1}], next = someInputs, c[next-1].Load()
		}
	}
	for _, name := range commands {
		t.leads[lead{in, c.place(in, name)}] = editedStep
	}
	// Only the last step to need a merge is known. Others most likely lie beside that one, as the compiles of a library do.
	for _, name := range merges {
		if user := c[c.place(in, name)].Load(); user > 0 {
			if library := c[user-1].Load(); library > 0 {
				t.leads[lead{in, library - 1}] = allInputs
			}
		}
	}
}

// changedSteps returns the steps that no build has seen, on the pages that no build has had: those with a command, and
// the merges, unless either are many. It also says whether many steps may have to run.
func changedSteps(pages []*Page) (commands, merges []string, spreads bool) {
	steps, changed := 0, 0
	for _, p := range pages {
		steps += p.Len()
		isOwn := p.holders.Load() == 0
		for i := 0; !p.offered.Load() && i < p.Len(); i++ {
			if p.inherited != nil && p.inherited[i] || p.visits[i].Load() != nil {
				continue
			}
			isMerge := p.Command(i) == ""
			if changed, spreads = changed+1, spreads || isMerge; isOwn && isMerge {
				merges = append(merges, p.Name(i))
			} else if isOwn {
				commands = append(commands, p.Name(i))
			}
		}
	}
	if len(commands) > max(fewChanges, steps/rebuildDivisor) {
		commands = nil
	}
	if len(merges) > maxChangedMerges {
		merges = nil
	}
	return commands, merges, spreads || changed > steps/rebuildDivisor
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

func (g *ground) leadKindOf(in *instance, name string) leadKind {
	if len(g.turn.leads) == 0 {
		return noLead
	}
	return g.turn.leads[lead{in, g.memo.consumers.place(in, name)}]
}

func (g *ground) isLead(in *instance, name string) bool { return g.leadKindOf(in, name) != noLead }

// isEdited says whether a step is thought to have changed with this commit. Those all leave before the walk goes on.
func (g *ground) isEdited(n *node) bool {
	return g.turn.early < maxEarlyWants && (g.leadKindOf(n.in, n.name) == editedStep ||
		n.parent.isStep() && g.leadKindOf(n.parent.in, n.parent.name) == allInputs)
}

// lookAhead begins the most urgent of a step's dependencies, and says whether the others should wait.
func (k *walker) lookAhead(n *node, p *pageState, uses []int32) (pause bool) {
	t := &k.turn
	if t.early >= maxEarlyWants {
		return false
	}
	// The leads may lie below another of the recipe's outputs.
	pause = len(t.leads) > 0 && !n.parent.isStep() && len(uses) > 0 && len(t.paused) < maxEarlyWants
	kind := k.leadKindOf(n.in, n.name)
	leads := kind != noLead
	if kind == allInputs && len(uses) <= maxEarlyWants && n.parent.isStep() {
		return false
	}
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
			if at, atHand := k.recipes.find(n.in, name); atHand && n.in.futureAt(at).result == nil {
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
		g.unsent() > 0 && (t.early < maxEarlyWants || t.unidentified.edited > 0)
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
