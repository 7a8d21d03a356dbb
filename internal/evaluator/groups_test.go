package evaluator_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

// A company's checkouts all have one configure command. It reads the lists of the top directory and of its
// subdirectories, and looks for the sources that those name.
type company struct {
	*farm
	configure *model.Program
}

// A checkout is a branch of one of the company's projects.
type checkout struct{ project, branch int }

func newCompany(t *testing.T) *company {
	t.Helper()
	configure := &model.Program{Workspace: &step.Workspace{Dir: step.DefaultDir}, Work: func(s *model.Sighting) *model.Value {
		top := s.Look("list", observe.Node)
		seen := top
		for d := range 8 {
			dir := nameOf(top, d)
			list := s.Look(dir+"/list", observe.Node)
			seen += list + s.Look(dir+"/"+nameOf(list, 0), observe.Exists)
		}
		return model.At("out", model.File(seen))
	}}
	return &company{newFarm(t, 1, configure), configure}
}

// nameOf returns a name that a list has, given what a look at that list finds.
func nameOf(list string, place int) string { return fmt.Sprint(list[len(list)-12:], "-", place) }

// commit has an edit that configure does not see. A branch changes the list of one subdirectory, and so one source.
func (c *company) commit(of checkout, edit string) *model.Value {
	top := model.File(fmt.Sprint("project ", of.project))
	tree := model.Cover(model.At("list", top), model.At("data", model.File(edit)))
	for d := range 8 {
		list := "as on main"
		if d == of.branch%8 {
			list = fmt.Sprint("branch ", of.branch)
		}
		tree = model.Cover(tree, model.At(nameOf(top.Digest.String(), d)+"/list", model.File(list)))
	}
	inputs := []model.Input{{Path: ".", Reference: model.Reference{Local: tree}}, source("merged in memory")}
	return seal(map[string]*model.Step{"configure": {Program: c.configure, Inputs: inputs}}, from("configure"))
}

func TestProjectsAndBranchesWithOneCommandKeepTheirHits(t *testing.T) {
	const count = 600
	for name, shape := range map[string]struct {
		checkout   func(i int) checkout
		losesMoves bool
	}{
		"projects":              {checkout: func(i int) checkout { return checkout{i, 0} }},
		"branches":              {checkout: func(i int) checkout { return checkout{0, i} }},
		"mixed":                 {checkout: func(i int) checkout { return checkout{i % 7, i} }},
		"one project at a time": {checkout: func(i int) checkout { return checkout{i / 40, i} }},
		"moves are lost":        {checkout: func(i int) checkout { return checkout{i % 7, i} }, losesMoves: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCompany(t)
			c.losesMoves = shape.losesMoves
			for i := range count {
				if got := c.build(c.commit(shape.checkout(i), "")).Progress; got.Ran != 1 {
					t.Fatalf("the first build of checkout %d had %+v", i, got)
				}
			}
			for i := 0; i < count; i += 7 {
				c.forget()
				if got := c.build(c.commit(shape.checkout(i), "edited")).Progress; got.Ran != 0 {
					t.Fatalf("checkout %d was configured again", i)
				}
			}
			c.fetched = 0
			c.build(c.commit(shape.checkout(count), ""))
			if t.Logf("a miss fetched %d blobs", c.fetched); c.fetched > count/6 && !shape.losesMoves {
				t.Errorf("a miss among %d records fetched %d blobs", count, c.fetched)
			}
		})
	}
}

func TestCancelledBuildListsAMatchWhoseRecordIsInAGroup(t *testing.T) {
	c := newCompany(t)
	for i := range 100 {
		c.build(c.commit(checkout{i, 0}, ""))
	}
	cancelled := c.submit(c.commit(checkout{50, 0}, "edited"))
	c.finish()
	cancelled.ending = query.Ending{Index: c.index, Failures: []*step.Failure{step.Fail(step.Cancelled, "")}}
	if c.forget(); len(c.probes) == 0 || cancelled.sortedSteps()[0].How != query.Cached {
		t.Errorf("with %d divided lists, it has %+v", len(c.probes), cancelled.sortedSteps())
	}
}
