package graph

import (
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// An Ask is a resolved step whose entry is not at hand, or not accepted. The driver looks it
// up, and then calls Hit or Want, all before the graph next advances or rests. It must not keep it.
type Ask struct {
	ID    step.ID
	Entry *step.Entry          // once found
	Made  []*content.Directory // those of a workspace step's tree that are stored nowhere

	node       *node         // nil if it was given up at once
	remaining  time.Duration // in that case
	route      string
	page       *Page
	index      int
	inputs     []*content.Node
	resolution *resolution
}

// newAsk takes its memory from those that have been dealt with.
func (g *ground) newAsk(page *Page, index int, inputs []*content.Node) *Ask {
	t := &g.turn
	if len(t.asks) == cap(t.asks) {
		t.asks = make([]Ask, 0, min(1+4*len(t.asks), asksPerBatch))
	}
	t.asks = append(t.asks, Ask{page: page, index: index, inputs: inputs})
	return &t.asks[len(t.asks)-1]
}

// Command returns the step's command.
func (a *Ask) Command() step.EncodedCommand { return a.page.Command(a.index) }

// Behaviour returns that of the builders which the step's identity names.
func (a *Ask) Behaviour() int { return step.BehaviourOf(a.resolution.image) }

// Workspace returns nil for an ordinary step.
func (a *Ask) Workspace() *Workspace { return a.resolution.workspace }

// LookUp gives all asks and searches the entries of their own identities.
//
// A step whose entry is in quarantine takes the successor of its identity, and so on. A build goes by the
// rules from before its acceptance. All that they cover is in the trace by then, so a look-up finds
// it, no run is answered with it, and a later query sees what the build saw.
func (rs *resolver) LookUp(lookUp func([]step.ID) ([]*step.Entry, error)) error {
	for _, list := range [...]*[]*Ask{&rs.Asks, &rs.Searches} {
		for done := 0; done < len(*list); {
			open := (*list)[done:]
			ids := make([]step.ID, len(open))
			for i, ask := range open {
				ids[i] = ask.ID
			}
			entries, err := lookUp(ids)
			if err != nil {
				return err
			}
			var held []*Ask
			*list = (*list)[:done]
			for i, ask := range open {
				if ask.Entry = entries[i]; rs.config.Quarantine.Bars(ask.Entry, ask.Behaviour()) {
					held = append(held, ask)
				} else {
					*list = append(*list, ask)
				}
			}
			done = len(*list)
			for _, ask := range held {
				rs.succeed(ask)
			}
		}
	}
	return nil
}

// AskAgain has the steps that wait for their identities resolved once more, if the trace may now have entries for them.
func (ws *waits) AskAgain(lookUp func([]step.ID) ([]*step.Entry, error)) error {
	waits := slices.Collect(ws.table.All())
	ids := make([]step.ID, len(waits))
	for i, w := range waits {
		ids[i] = w.resolution.id
	}
	entries, err := lookUp(ids)
	for i, entry := range entries {
		if entry == nil && waits[i].resolution.workspace == nil {
			continue
		}
		for n := ws.takeWait(ids[i]); n != nil; n = n.twin {
			ws.nodes.agenda = append(ws.nodes.agenda, waiter{node: n, reference: wholeNode})
		}
	}
	return err
}

func (rs *resolver) succeed(held *Ask) {
	for n := rs.waits.takeWait(held.ID); n != nil; {
		twin := n.twin
		rs.remember(n, n.awaited, held.Entry)
		ask := &Ask{Made: held.Made, page: held.page, index: held.index, inputs: held.inputs}
		rs.waits.awaitIdentity(n, n.awaited.successor(), ask)
		n = twin
	}
}

// Hit answers an ask with its entry.
func (rs *resolver) Hit(ask *Ask) {
	if rs.sample.draws(ask.Entry, &rs.config) {
		rs.audit(ask)
	}
	rs.Answer(&step.Answer{ID: ask.ID, Entry: ask.Entry})
}

// Want returns the want for an ask. If that has an entry, it is for a rerun.
func (ws *waits) Want(ask *Ask) step.Want {
	want := step.Want{Task: ask.sharedTask(), Remaining: ask.remaining}
	if ask.node != nil {
		want.Remaining = ws.nodes.pathToEnd(ask.node)
		ws.noteWanted(ask.node, want.Task)
	}
	return want
}

// sharedTask gives all builds that wait for the same first run, under the same full name, one Task.
func (a *Ask) sharedTask() *step.Task {
	if a.Entry != nil {
		return a.task()
	}
	shared := &a.resolution.task
	if shared.Load() == nil {
		shared.CompareAndSwap(nil, a.task())
	}
	if task := shared.Load(); task != nil && task.Name == a.page.Name(a.index) && task.Route == a.route {
		return task
	}
	return a.task()
}

func (a *Ask) task() *step.Task {
	r := a.resolution
	task := &step.Task{ID: r.id, Route: a.route, Generation: r.generation, Image: r.image, Rerun: a.Entry != nil}
	var few [8]content.Mount
	task.Name, task.Command, task.Inputs = detach(a.page.Name(a.index), a.Command(), a.page.AppendMounts(few[:0], a.index, a.inputs))
	if r.workspace != nil {
		task.Families = r.workspace.Families
	}
	if task.Rerun && a.Entry.ID != r.id {
		task.Against = a.Entry.ID
	}
	return task
}

// detach returns copies that keep no page alive. Their texts share one allocation, in which a list of references has its path once.
func detach(name string, command step.EncodedCommand, mounts []content.Mount) (string, step.EncodedCommand, []content.Mount) {
	repeats := func(i int) bool { return i > 0 && mounts[i].Path == mounts[i-1].Path }
	size := len(name) + len(command)
	for i := range mounts {
		if !repeats(i) {
			size += len(mounts[i].Path)
		}
	}
	var text strings.Builder
	text.Grow(size)
	clone := func(s string) string {
		text.WriteString(s)
		return text.String()[text.Len()-len(s):]
	}
	copies := make([]content.Mount, len(mounts))
	for i := range mounts {
		if copies[i].Node = mounts[i].Node; repeats(i) {
			copies[i].Path = copies[i-1].Path
		} else {
			copies[i].Path = clone(mounts[i].Path)
		}
	}
	return clone(name), step.EncodedCommand(clone(string(command))), copies
}
