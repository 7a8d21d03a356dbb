package testplan

// This file writes the steps of a round.

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/project"
)

// The names of the reports of a test's step.
const (
	JUnitReport = suite.ReportFile
	LooksReport = "looks.json"
)

// mostNamed is how many tests the step that prepares a tree is told of. Beyond that, it prepares for all.
const mostNamed = 64

type fields = project.Fields

type writer struct {
	*Plan
	listing offline.Listing
	steps   fields
}

func (p *Plan) newWriter() *writer {
	w := &writer{Plan: p, steps: fields{}}
	_ = json.Unmarshal(p.graph.Listing, &w.listing) // this program has written it
	return w
}

func (w *writer) newStep() fields {
	s := maps.Clone(w.listing.Step)
	if image := w.project.Image(); image != nil {
		s["image"] = image
	}
	return s
}

// prepare adds the step that lists the tests over some edges, and returns its name.
func (w *writer) prepare(alone offline.Alone) string {
	name, base := "|tests over "+offline.Key(alone.Given.Text(big.MaxBase))[:12], w.project.Offer(w.graph.Base)
	var layers, companions []string
	checked := fields{}
	for i, edge := range w.graph.Edges {
		if alone.Given.Bit(i) == 0 || edge.Layer == "" {
			continue
		}
		if layers = append(layers, w.project.Offer(edge.Layer)); edge.Custom {
			checked[offline.LayersDir+"/"+offline.Key(edge.Name)] = w.project.Offer(edge.Layer)
		}
		if edge.Companion != "" {
			companions = append(companions, w.project.Offer(edge.Companion))
		}
	}
	merge := func(name string, group []string) { w.steps[name] = fields{"layers": group} }
	layers = slices.Concat([]string{base}, translate.Stack(layers, merge), translate.Stack(companions, merge))
	if len(checked) > 0 { // only those can write what another edge does
		for _, part := range []string{offline.PlanFile, offline.ProgramFile} {
			checked[offline.PartsMount+"/"+part] = base + "/" + offline.PartsMount + "/" + part
		}
		check := w.newStep()
		delete(check, "workspace")
		check["inputs"], check["run"] = checked, offline.CheckArgumentsFor(alone.Given)
		w.steps[name+" checked"], layers = check, append(layers, name+" checked^out")
	}
	s, listing := w.newStep(), w.listing
	listing.Alone = &alone
	s["layers"], s["run"], s["reproducible"] = layers, listing.Arguments(), false // it runs the project's programs
	s["recipes"] = fields{"recipe": offline.PartsMount + "/" + offline.TestsRecipeFile}
	if w.steps[name] = s; alone.Pretends {
		s["inputs"] = fields{offline.GraphPath: w.project.Offer(goal.Answer)}
	}
	return name
}

func (w *writer) listRecipe(alone offline.Alone) []byte {
	list := w.prepare(alone) + "^out/" + offline.ListPath
	return w.project.Derive(w.goal, w.steps, map[string]string{AnswerOutput: list})
}

func (w *writer) testsRecipe(tests []*test) []byte {
	const all = "|passed"
	byTree, passed := map[string][]*test{}, fields{}
	for _, t := range tests {
		key := string(t.given.Bytes())
		byTree[key] = append(byTree[key], t)
	}
	for _, group := range byTree {
		alone := offline.Alone{Given: group[0].given}
		if len(group) <= mostNamed && !w.graph.AsksPrograms { // or else the listing has prepared it
			for _, t := range group {
				alone.Only = append(alone.Only, offline.Key(t.Name))
			}
		}
		tree := w.prepare(alone) + "^recipe^" + offline.PreparedOutput
		for _, t := range group {
			for _, r := range w.runsOf(t) {
				name := offline.TestStepName(r.name)
				w.steps[name], passed[offline.EntryName(r.name)] = w.testStep(t, r, tree), name+"^out/"+offline.PassedPath
			}
		}
	}
	w.steps[all] = fields{"inputs": passed}
	return w.project.Derive(w.goal, w.steps, map[string]string{offline.TestsOutput: all + "^out"})
}

// A run is one step of a test.
type run struct {
	name          string
	number, shard int // from 0
}

func (p *Plan) shardsOf(t *test) int {
	if t.Program == "" {
		return 1
	}
	return max(p.choice.Shards, 1)
}

func (p *Plan) runsOf(t *test) (runs []run) {
	for number := range max(p.choice.Runs, 1) {
		for shard := range p.shardsOf(t) {
			r := run{t.Name, number, shard}
			if p.shardsOf(t) > 1 {
				r.name += fmt.Sprintf(" (shard %d)", shard+1)
			}
			if p.choice.Runs > 1 {
				r.name += fmt.Sprintf(" (run %d)", number+1)
			}
			runs = append(runs, r)
		}
	}
	return runs
}

func (w *writer) testStep(t *test, r run, tree string) fields {
	s, part := w.newStep(), offline.Part{Test: offline.Key(t.Name)}
	if w.choice.Runs > 0 {
		part.Salt = fmt.Sprint(w.choice.Nonce, " ", r.number)
	}
	if shards := w.shardsOf(t); shards > 1 {
		part.Shard = suite.Shard{Index: r.shard, Of: shards, Program: t.Program}
	}
	s["layers"], s["run"] = []string{tree}, part.Arguments()
	s["reports"] = fields{JUnitReport: offline.JUnitPath, LooksReport: offline.LooksPath}
	s["reproducible"], s["attempts"] = false, max(w.choice.Attempts, 1) // all that it writes is its output
	return s
}
