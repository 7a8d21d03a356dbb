package graph

import (
	"cmp"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// follow walks w's reference as far as it can. If it returns nil, it has either
// left w waiting on what is in the way, or failed the build.
func (g *Graph) follow(w waiter) *content.Node {
	if !w.node.isStep() {
		return g.walk(w, g.referenceOf(w), nil)
	}
	if p := g.pageOf(w); p != nil {
		return g.followInput(w, p)
	}
	return nil
}

// referenceOf takes a waiter whose page, if it has one, is held.
func (g *Graph) referenceOf(w waiter) *recipe.Reference {
	switch n := w.node; n.kind {
	case buildNode:
		return &g.requested[w.reference]
	case outputNode:
		return &n.in.root.Outputs[n.at.index].Reference
	default:
		return n.in.pages[n.at.page].Dependency(w.reference)
	}
}

// followInput is follow for a step on the page p.
func (g *Graph) followInput(w waiter, p *pageState) *content.Node {
	reference := p.Selecting(w.reference)
	if reference == nil {
		name, output := p.Source(w.reference)
		return g.stepOutput(w, p, name, output, nil)
	}
	value := g.walk(w, reference, p)
	if value == nil {
		return nil
	}
	if value = p.keep(w.reference, value); p.values != nil {
		p.values[w.reference] = value
	}
	return value
}

func (g *Graph) walk(w waiter, reference *recipe.Reference, p *pageState) *content.Node {
	value := &reference.Content
	if reference.Step != "" {
		value = g.stepOutput(w, p, reference.Step, reference.Output, reference.Selections)
	}
	in := w.node.in
	for i := 0; value != nil && i < len(reference.Selections); i++ {
		if selection := &reference.Selections[i]; len(selection.Path) > 0 {
			value = g.selectPath(w, value, selection.Path)
		} else {
			value, in = g.selectOutput(w, value, selection.Output, in)
		}
	}
	return value
}

// stepOutput takes a nil p unless w is a step's.
func (g *Graph) stepOutput(w waiter, p *pageState, name, output string, selections []recipe.Selection) *content.Node {
	in, forMerge := w.node.in, takesWhole(w.node, selections)
	var c *cell
	if p != nil && p.targets[w.reference] > 0 {
		c = &in.steps[p.targets[w.reference]-1]
		g.reopen(c, forMerge)
	}
	if c == nil || c.result == nil || c.result == cellWanted {
		at, found := g.findStep(w, p, name)
		if !found {
			return nil
		}
		c = in.cellAt(at)
		if g.reopen(c, forMerge); c.result == nil || c.result == cellWanted {
			g.beginStep(w.node, at, selections)
		}
	}
	if opensRecipe(selections) && !step.IsSealerName(name) && !g.countGenerator(w.node, c) {
		return nil
	}
	w.plain = len(selections) == 0
	result := g.await(c, w)
	if result == nil || !forMerge && len(g.merging.unspent) > 0 && !g.spendTaken(w.node, c) {
		return nil
	}
	switch value := content.Find(result.Entry.Outputs, output); {
	case output == step.RemovedOutput:
		return cmp.Or(value, emptyFile)
	case value == nil:
		return g.failReference(w, step.NoSuchOutput, "step %q has no output %q", name, output)
	case result.isText(output):
		return g.stepOutput(w, nil, step.SealerName(name), output, selections)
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

// beginStep takes a step whose page is held, and what parent selects of its output.
func (g *Graph) beginStep(parent *node, at position, selections []recipe.Selection) {
	n := node{parent: parent, at: at, generator: opensRecipe(selections), forMerge: takesWhole(parent, selections)}
	n.in = n.parent.in
	p, index := &n.in.pages[n.at.page], int(n.at.index)
	if n.cell, n.name, n.kind = n.in.cellAt(n.at), p.Name(index), mergeNode; p.Command(index) != "" {
		if n.kind = commandNode; n.cell.result == nil && !step.IsSealerName(n.name) {
			g.progress.Total++
		}
	}
	if n.generator && n.in.depth > g.usage.deepestGenerator {
		n.leading, g.usage.deepestGenerator = true, n.in.depth
	}
	g.begin(&n)
}

// selectOutput takes the recipe through which w has come, and also returns the one that it opens.
func (g *Graph) selectOutput(w waiter, from *content.Node, name string, through *instance) (*content.Node, *instance) {
	if from.Kind != content.KindRecipe {
		return g.failReference(w, step.NotARecipe, "^%s is applied to a %s, not a recipe", name, from.Kind), nil
	}
	in := g.open(w, *from, through)
	if in == nil {
		return nil, nil
	}
	index, found := in.findOutput(name)
	if !found {
		return g.failReference(w, step.NoSuchOutput, "the recipe has no output %q%s", name, g.suggest(name, in.root.OutputNames)), nil
	}
	c := &in.outputs[index]
	if c.result == nil {
		g.begin(&node{in: in, cell: c, name: name, at: position{index: uint32(index)}, parent: w.node, kind: outputNode})
	}
	if result := g.await(c, w); result != nil {
		return &result.Entry.Outputs[0].Node, in
	}
	return nil, nil
}

func (g *Graph) selectPath(w waiter, value *content.Node, path []string) *content.Node {
	room := g.directoryRoom()
	for _, name := range path {
		if value.Kind != content.KindDirectory {
			return g.failReference(w, step.NoSuchPath, "%q is looked for in a %s, not a directory", name, value.Kind)
		}
		if room -= value.Size; room < 0 {
			g.fail(w.node, g.noRoom())
			return nil
		}
		directory := g.working.Directory(value.Ref)
		if directory == nil {
			if n := w.node; n.isStep() { // so that the step need not hold the directories of all its references at once
				n.in.pages[n.at.page].keepValues()
			}
			g.stallOnDirectories(w, value.Ref)
			return nil
		}
		if value = content.Find(directory.Entries, name); value == nil {
			return g.failReference(w, step.NoSuchPath, "the directory has no %q%s", name, g.suggest(name, directory.Names))
		}
	}
	return value
}
