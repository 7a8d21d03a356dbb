package graph

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// follow walks w's reference as far as it can. If it returns nil, it has either
// left w waiting on what is in the way, or failed the build.
func (k *walker) follow(w waiter) *content.Node {
	if !w.node.isStep() {
		return k.walk(w, w.target(), nil)
	}
	if p := k.recipes.pageOf(w); p != nil {
		return k.followInput(w, p)
	}
	return nil
}

// target takes a waiter whose page, if it has one, is held.
func (w waiter) target() *recipe.Reference {
	switch n := w.node; n.kind {
	case buildNode:
		return &n.in.requested[w.reference]
	case outputNode:
		return &n.in.root.Outputs[n.at.index].Reference
	default:
		return n.in.pages[n.at.page].Dependency(w.reference)
	}
}

// followInput is follow for a step on the page p.
func (k *walker) followInput(w waiter, p *pageState) *content.Node {
	reference := p.Selecting(w.reference)
	if reference == nil {
		name, output := p.Source(w.reference)
		return k.stepOutput(w, p, name, output, nil)
	}
	value := k.walk(w, reference, p)
	if value == nil {
		return nil
	}
	if value = p.keep(w.reference, value); p.values != nil {
		p.values[w.reference] = value
	}
	return value
}

func (k *walker) walk(w waiter, reference *recipe.Reference, p *pageState) *content.Node {
	value := &reference.Content
	if reference.Step != "" {
		value = k.stepOutput(w, p, reference.Step, reference.Output, reference.Selections)
	}
	in := w.node.in
	for i := 0; value != nil && i < len(reference.Selections); i++ {
		if selection := &reference.Selections[i]; len(selection.Path) > 0 {
			value = k.selectPath(w, value, selection.Path)
		} else {
			by := k.recipes.hopOf(w, p, reference, i, in)
			value, in = k.selectOutput(w, value, selection.Output, by, opensRecipe(reference.Selections[i+1:]))
		}
	}
	return value
}

// stepOutput takes a nil p unless w is a step's.
func (k *walker) stepOutput(w waiter, p *pageState, name, output string, selections []recipe.Selection) *content.Node {
	in, forMerge := w.node.in, takesWhole(w.node, selections)
	var c *future
	if p != nil && p.targets[w.reference] > 0 {
		c = &in.steps[p.targets[w.reference]-1]
		k.merger.reopen(c, forMerge)
	}
	if c == nil || c.result == nil || c.result == futureWanted {
		at, found := k.recipes.findStep(w, p, name)
		if !found {
			return nil
		}
		c = in.futureAt(at)
		if k.merger.reopen(c, forMerge); c.result == nil || c.result == futureWanted {
			n := k.newStep(w.node, at, selections)
			n.plain = len(selections) == 0
			k.begin(n)
		}
	}
	if opensRecipe(selections) && !step.IsSealerName(name) && !k.limits.countGenerator(w.node, c) {
		return nil
	}
	w.plain = len(selections) == 0
	result := k.nodes.await(c, w)
	if result == nil || !forMerge && len(k.merger.unspent) > 0 && !k.merger.spendTaken(w.node, c) {
		return nil
	}
	switch value := result.output(output); {
	case output == step.RemovedOutput:
		return cmp.Or(value, emptyFile)
	case value == nil:
		return k.failures.failReference(w, step.NoSuchOutput, "step %q has no output %q", name, output)
	case result.isText(output):
		return k.stepOutput(w, nil, step.SealerName(name), output, selections)
	default:
		return value
	}
}

// isText reports whether an output is only the text of a recipe, which the step's sealer gives.
func (r *Result) isText(output string) bool {
	return output != step.WorkspaceOutput && output != step.RemovedOutput && r.Entry.Observed != content.Ref{}
}

var emptyFile = new(content.File(content.Empty, false))

func opensRecipe(selections []recipe.Selection) bool {
	return len(selections) > 0 && len(selections[0].Path) == 0
}

// takesWhole says whether n is a merge that selects nothing of a dependency.
func takesWhole(n *node, selections []recipe.Selection) bool {
	return n.kind == mergeNode && !n.needsMade && len(selections) == 0
}

// newStep takes a step whose page is held, and what parent selects of its output.
func (k *walker) newStep(parent *node, at position, selections []recipe.Selection) *node {
	n := k.nodes.spareNode()
	n.in, n.parent, n.at = parent.in, parent, at
	n.generator, n.forMerge = opensRecipe(selections), takesWhole(parent, selections)
	p, index := &n.in.pages[n.at.page], int(n.at.index)
	p.noteBegun()
	if n.future, n.name, n.kind = n.in.futureAt(n.at), p.Name(index), mergeNode; p.Command(index) != "" {
		if n.kind = commandNode; n.future.result == nil && !step.IsSealerName(n.name) {
			k.progress.Total++
		}
	}
	if n.generator && n.in.depth > k.limits.deepestGenerator {
		n.leading, k.limits.deepestGenerator = true, n.in.depth
	}
	return n
}

// selectOutput takes the hop by which w comes to a recipe, and also returns that.
// generator says that w will open the output in turn.
func (k *walker) selectOutput(
	w waiter, from *content.Node, name string, by hop, generator bool,
) (*content.Node, *instance) {
	if from.Kind != content.KindRecipe {
		return k.failures.failReference(w, step.NotARecipe, "^%s is applied to a %s, not a recipe", name, from.Kind), nil
	}
	in := k.recipes.open(w, *from, by)
	if in == nil {
		return nil, nil
	}
	index, found := in.findOutput(name)
	if !found {
		hint := k.failures.suggest(name, in.root.OutputNames)
		return k.failures.failReference(w, step.NoSuchOutput, "the recipe has no output %q%s", name, hint), nil
	}
	c := &in.outputs[index]
	if c.result == nil {
		at := position{index: uint32(index)}
		k.begin(&node{in: in, future: c, name: name, at: at, parent: w.node, kind: outputNode, generator: generator})
	}
	if result := k.nodes.await(c, w); result != nil {
		return &result.Entry.Outputs[0].Node, in
	}
	return nil, nil
}

func (k *walker) selectPath(w waiter, value *content.Node, path []string) *content.Node {
	room := k.directoryRoom()
	for _, name := range path {
		if value.Kind != content.KindDirectory {
			return k.failures.failReference(w, step.NoSuchPath, "%q is looked for in a %s, not a directory", name, value.Kind)
		}
		if room -= value.Size; room < 0 {
			k.failures.fail(w.node, k.noRoom())
			return nil
		}
		directory := k.working.Directory(value.Ref)
		if directory == nil {
			if n := w.node; n.isStep() { // so that the step need not hold the directories of all its references at once
				n.in.pages[n.at.page].keepValues()
			}
			k.stalls.stallOnDirectories(w, value.Ref)
			return nil
		}
		if value = content.Find(directory.Entries, name); value == nil {
			hint := k.failures.suggest(name, directory.Names)
			return k.failures.failReference(w, step.NoSuchPath, "the directory has no %q%s", name, hint)
		}
	}
	return value
}
