package oracle

import (
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// The graph is flat, and in the order of evaluation. A slot holds the value of a file, a directory of
// files, a group or a step's output. The first slots are the repository's files, by their index.

// node is a step, or a directory (as a group of its files).
type node struct {
	*plan.Step
	nameHash uint64
	inputs   []int32 // slots
	// after is the slot that says when the recipe that holds the step exists, or -1 for configure's.
	after int32
	// slot holds the value of a group. For a step it holds only when it ends; its outputs follow.
	slot int32
}

type graph struct {
	nodes      []node
	slots      map[string]int32 // by path, or by the reference to a group
	pathHashes []uint64         // by slot
	sizes      map[int32]int    // of outputs, by slot
}

func (g *graph) addSlot(name string) int32 {
	slot := int32(len(g.pathHashes))
	g.slots[name] = slot
	g.pathHashes = append(g.pathHashes, plan.Hash(name))
	return slot
}

func newGraph(files []string, root *plan.Recipe) *graph {
	g := &graph{slots: map[string]int32{}, sizes: map[int32]int{}}
	headers := map[string][]int32{}
	for _, file := range files {
		slot := g.addSlot(file)
		if strings.HasSuffix(file, ".h") {
			headers[path.Dir(file)] = append(headers[path.Dir(file)], slot)
		}
	}
	for dir, slots := range headers {
		g.nodes = append(g.nodes, node{Step: &plan.Step{Verb: plan.Group}, inputs: slots, after: -1, slot: g.addSlot(dir)})
	}
	g.addRecipe(root, -1)
	return g
}

func (g *graph) addRecipe(recipe *plan.Recipe, after int32) {
	for i := range recipe.Steps {
		step := &recipe.Steps[i]
		n := node{Step: step, nameHash: plan.Hash(step.Name), after: after, slot: g.addSlot(step.Name + "^out")}
		for _, input := range step.Inputs {
			name := input.Path
			if name == "." {
				name = input.From
			}
			slot, known := g.slots[name]
			if !known {
				panic("oracle: " + step.Name + " comes before its input " + name)
			}
			n.inputs = append(n.inputs, slot)
		}
		for _, output := range step.Outputs {
			g.sizes[g.addSlot(output.Path)] = output.Size
		}
		g.nodes = append(g.nodes, n)
		if step.Generates != nil {
			g.addRecipe(step.Generates, n.slot)
		}
	}
}
