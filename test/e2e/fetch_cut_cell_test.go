package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestNoCellAsksAMirrorOnceItIsForbidden(t *testing.T) {
	takeTurn(t)
	s := newFileServer(t)
	c, network := harness.UpOnNetwork(t, "--builders=3", "--slots=2", "--caches=1", "--fetch-from", s.URL)
	w := c.Workspace(t)
	recipe := harness.Recipe{Steps: map[string]harness.Step{}, Outputs: map[string]string{}}
	for i := range 120 {
		name := fmt.Sprint("file", i)
		recipe.Steps[name], recipe.Outputs[name] = s.fetch("/held/"+name), name+"^out"
	}
	w.Quarry("cluster", "cells", "3").Expect(t, 0) // one on each scheduler
	id := w.Detach("--keep-going", w.WriteRecipe("build.json", recipe))
	harness.Await(t, "every slot to be in use", func() bool { return s.waiting.Load() == 6 })

	leader := c.Leader(t).Name
	followers := slices.DeleteFunc(c.Names("scheduler"), func(name string) bool { return name == leader })
	network.Cut(leader, followers[0])
	w.Quarry("cluster", "fetch-from").Expect(t, 0)
	begun := s.asked.Load()
	close(s.opened)
	w.WaitFails("fetch_failed", id)
	equal(t, "the requests", s.asked.Load(), begun)
}
