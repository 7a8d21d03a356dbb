package graph

import (
	"math"
	"path"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A node is near if it waits for a builder, or runs nothing itself and waits only for near nodes. A generator never is, since
// what it adds is unknown. A step that waits only for near nodes is upcoming, and is announced if its known inputs are heavy.
// So is a wide step that has half of its inputs, however far off the others are: its bytes take long to move.
// So is one with several inputs that lacks a quarter: a link may wait long for an archive that is then made at once.

const (
	// A file is as costly to stage as so many bytes are.
	bytesPerFile = 32 << 10
	heavyBytes   = 8 << 20
	// A step whose inputs were lighter than this when it was last identified is not examined.
	lightBytes = heavyBytes * 7 / 8
	// A directory is taken to hold a file for so many bytes of its listing.
	listedBytesPerFile = 100
	// A step is examined again when half of what it waited for is left, and restated if so much more is known.
	examineDivisor = 2
	restateBytes   = 2 << 20
	wideInputs     = 64
	severalInputs  = 8
	lackingPart    = 4
	tellingInputs  = 16 // say what the others will weigh
	// One build's hints are bounded, since each of 40,000 compiles may wait for one header with hundreds known.
	maxHints        = 2048
	maxHintedInputs = 1 << 20
	maxHintDepth    = 4 // of steps without a command that are looked through
	// The last hints are kept for the heaviest steps, which tend to come last.
	reservedHints = 64
	reservedBytes = 8 * heavyBytes
)

// A hint is what has been announced of a step.
type hint struct {
	weight    int64
	examineAt int32 // references that it waits for
	farAt     int32 // likewise, from when on it is upcoming although they are far
	queued    bool
}

// hints finds the upcoming steps. It changes no result.
type hints struct {
	*ground
	recipes *recipes

	candidates    []*node
	steps, inputs int // announced, and looked at
}

func (h *hints) areSpent() bool { return h.steps >= maxHints || h.inputs >= maxHintedInputs }

func (h *hints) approach(n *node) {
	if !n.generator {
		h.noteNear(n)
	}
}

// noteNear is also for a node that is done, whose waiters no longer count it.
func (h *hints) noteNear(n *node) {
	if n.near {
		return
	}
	n.near = true
	for _, w := range n.waiters {
		w.node.far--
		h.considerHint(w.node)
	}
}

func (n *node) isUpcoming() bool { return n.far == 0 || n.hint != nil && n.unresolved <= n.hint.farAt }

// considerWaiting is for a step that was found to wait, with so many inputs in all. last may be nil.
func (h *hints) considerWaiting(n *node, inputs int, last *lastVisit) {
	if n.light = last != nil && last.resolution.light; n.light {
		return
	}
	if n.hint == nil && n.far > 0 && inputs >= severalInputs && n.kind == commandNode && h.runsSteps() {
		n.hint = &hint{examineAt: n.unresolved, farAt: int32(inputs / lackingPart)}
		if half := int32(inputs / examineDivisor); inputs >= wideInputs {
			n.hint.examineAt, n.hint.farAt = half, math.MaxInt32
		}
	}
	h.considerHint(n)
}

func (h *hints) considerHint(n *node) {
	if n.light || !n.isUpcoming() || n.awaited != nil || n.kind == buildNode || !h.runsSteps() || h.areSpent() {
		return
	}
	if n.hint == nil {
		n.hint = &hint{examineAt: n.unresolved}
	}
	if !n.hint.queued && n.unresolved <= n.hint.examineAt {
		n.hint.queued, h.candidates = true, append(h.candidates, n)
	}
}

// Upcoming returns what there is to announce since the last call. The graph must not be busy.
func (h *hints) Upcoming() (news []step.Upcoming) {
	for ; len(h.candidates) > 0; h.candidates = h.candidates[1:] {
		// A node that is done since may stand for another by now.
		n := h.candidates[0]
		if n.hint == nil || !n.hint.queued || h.recipes.pending[n.future] != n {
			continue
		}
		if n.hint.queued = false; !n.isUpcoming() || n.unresolved == 0 {
			continue
		}
		if n.hint.examineAt = n.unresolved / examineDivisor; n.unresolved > 1 {
			n.hint.examineAt = max(n.hint.examineAt, 1)
		}
		if n.kind != commandNode {
			h.passOn(n)
		} else if upcoming, worth := h.examine(n); worth {
			news = append(news, upcoming)
		}
	}
	h.candidates = nil
	return news
}

// passOn has the waiters of a node that runs nothing examined, since more of their inputs are known.
func (h *hints) passOn(n *node) {
	h.noteNear(n)
	for _, w := range n.waiters {
		if h.inputs++; w.node.hint != nil {
			w.node.hint.examineAt = w.node.unresolved
			h.considerHint(w.node)
		}
	}
}

func (h *hints) examine(n *node) (upcoming step.Upcoming, worth bool) {
	if h.areSpent() {
		return upcoming, false
	}
	known := h.knownInputs(n, h.turn.mounts[:0], 0)
	h.turn.mounts = known
	weight := stagingWeight(known)
	if len(known) >= int(n.unresolved) && len(known) >= tellingInputs && 2*weight < heavyBytes {
		n.hint.examineAt = 0 // the rest would have to be unlike these
	}
	if weight < heavyBytes || weight < n.hint.weight+restateBytes || h.steps >= maxHints-reservedHints && weight < reservedBytes {
		return upcoming, false
	}
	h.steps, n.hint.weight = h.steps+1, weight
	command := n.in.pages[n.at.page].Command(int(n.at.index))
	upcoming.Name, upcoming.Command, upcoming.Inputs = detach(n.name, command, known)
	upcoming.Route, upcoming.Image = n.in.route, *h.imageFor(command)
	return upcoming, true
}

// stagingWeight says how costly inputs are to bring to a builder.
func stagingWeight(inputs []content.Mount) (weight int64) {
	for i := range inputs {
		if node := &inputs[i].Node; node.Kind == content.KindDirectory {
			weight += bytesPerFile * (1 + node.Size/listedBytesPerFile)
		} else {
			weight += bytesPerFile + node.Size
		}
	}
	return weight
}

// isLight says that such inputs are worth no hint. A directory may be a merge, whose parts a hint would weigh.
func isLight(inputs []content.Mount) bool {
	isDirectory := func(input content.Mount) bool { return input.Node.Kind == content.KindDirectory }
	return stagingWeight(inputs) < lightBytes && !slices.ContainsFunc(inputs, isDirectory)
}

// knownInputs appends those of n's inputs that are at hand, and looks through the steps without a command that it waits for.
func (h *hints) knownInputs(n *node, known []content.Mount, depth int) []content.Mount {
	p := h.recipes.hold(n.in, n.at.page)
	if p == nil || h.areSpent() {
		return known
	}
	index, t := int(n.at.index), &h.turn
	t.values = t.values[:0]
	var merges []*node // for each value that is unknown; nil unless it is a merge's
	for _, dependency := range p.Uses(index) {
		value := h.recipes.peek(n.in, p, dependency)
		if t.values = append(t.values, value); value != nil {
			continue
		}
		var merge *node
		if place := p.targets[dependency]; place > 0 && depth < maxHintDepth && p.Selecting(dependency) == nil {
			merge = h.recipes.pending[&n.in.steps[place-1]]
		}
		merges = append(merges, merge)
	}
	start := len(known)
	known, t.values = p.AppendMounts(known, index, t.values), t.values[:0]
	h.inputs += len(known) - start
	for i, end := start, len(known); i < end; i++ {
		if known[i].Node.Kind != 0 {
			continue
		}
		before, merge := len(known), merges[0]
		if merges = merges[1:]; merge != nil && merge.kind == mergeNode {
			known = h.knownInputs(merge, known, depth+1)
		}
		for inner := before; inner < len(known); inner++ {
			known[inner].Path = path.Join(known[i].Path, known[inner].Path)
		}
	}
	unknown := func(mount content.Mount) bool { return mount.Node.Kind == 0 || isDeferred(&mount.Node) }
	return known[:start+len(slices.DeleteFunc(known[start:], unknown))]
}

// peek returns what a dependency gives, or nil if that takes any waiting or fetching.
func (r *recipes) peek(in *instance, p *pageState, dependency int32) *content.Node {
	reference := p.Selecting(dependency)
	var value *content.Node
	if place := p.targets[dependency]; place > 0 {
		if result := in.steps[place-1].done(); result != nil && reference != nil {
			value = content.Find(result.Entry.Outputs, reference.Output)
		} else if result != nil {
			_, output := p.Source(dependency)
			return content.Find(result.Entry.Outputs, output)
		}
	} else if reference != nil && reference.Step == "" {
		value = &reference.Content
	}
	for i := 0; value != nil && i < len(reference.Selections); i++ {
		selection := &reference.Selections[i]
		if len(selection.Path) == 0 {
			_, c := r.outputFuture(value, selection.Output)
			if value = nil; c != nil && c.done() != nil {
				value = &c.done().Entry.Outputs[0].Node
			}
		}
		value = r.peekPath(value, selection.Path)
	}
	return value
}

// peekPath returns what selectPath would, or nil if that would fetch or fail. value may be nil.
func (g *ground) peekPath(value *content.Node, path []string) *content.Node {
	room := g.directoryRoom()
	for _, name := range path {
		if value == nil || value.Kind != content.KindDirectory {
			return nil
		}
		directory := g.working.Directory(value.Ref)
		if room -= value.Size; directory == nil || room < 0 {
			return nil
		}
		value = content.Find(directory.Entries, name)
	}
	return value
}

// outputFuture returns nil unless value is a recipe that is open, and has that output.
func (r *recipes) outputFuture(value *content.Node, name string) (*instance, *future) {
	if in := r.instances[value.Digest]; in != nil && value.Kind == content.KindRecipe {
		if index, found := in.findOutput(name); found {
			return in, &in.outputs[index]
		}
	}
	return nil, nil
}
