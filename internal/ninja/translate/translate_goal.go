package translate

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
)

// A Goal is what a recipe offers beyond its targets: see package goal.
type Goal struct {
	Answer string      // the absolute path that this file will have
	Graph  *goal.Graph // if set, Standalone fills in the names of its steps and outputs
}

func (t *Translator) addGoal(r recipeJSON, b Build) {
	given := baseStep
	if r.Steps[givenStep] != nil {
		given = givenStep
	}
	// The answer comes from the generator's own tree, so it needs no step to run.
	const answerStep = "|answer"
	inTree, _ := t.Workspace.InTree(b.Goal.Answer)
	r.Steps[answerStep] = &stepJSON{Inputs: r.Steps[given].Inputs}
	r.Outputs[goal.Answer] = output(answerStep) + "/" + strings.ReplaceAll(inTree, "^", "^^")
	r.Outputs[goal.Tree] = treeStep + "^" + offline.BuildMount
	g := b.Goal.Graph
	if g == nil {
		return
	}
	for i, s := range b.Steps {
		edge := &g.Edges[i]
		if s.Text != "" {
			edge.Step, edge.Layer = s.Name(), "|layer "+strconv.Itoa(i)
			r.Outputs[edge.Layer] = s.layer()
		}
		if b.Runs[s].HasCompanion {
			edge.Companion = "|encore " + strconv.Itoa(i)
			r.Outputs[edge.Companion] = companionLayer(s)
		}
	}
	g.Listing, _ = json.Marshal(t.listing(b)) // neither has a field that can fail
	shape, _ := json.Marshal(g)
	g.Base = "|base " + offline.Key(string(shape))
	r.Outputs[g.Base] = output(baseStep)
}
