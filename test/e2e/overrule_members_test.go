package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// No file has the present list, and the one ledger that is left has the cache node that now serves for drained.
func TestAnOverruleGoesOnUnderMembersThatOnlyTheCacheNodesKnow(t *testing.T) {
	c, w := onOwn(t, "--caches=4", "--builders=1")
	schedulers, caches := c.Role("scheduler"), c.Role("cache")
	kept := w.Build(w.WriteRecipe("kept.json", only(shell(random, nil))))
	equal(t, "drain", change(t, w, "drain", caches[3].Name), "drained")
	survivor := c.Leader(t)
	survivor.Kill(t)
	equal(t, "undrain", change(t, w, "undrain", caches[3].Name), "active")
	equal(t, "drain", change(t, w, "drain", caches[0].Name), "drained")
	caches[0].Kill(t)
	for _, node := range schedulers {
		if node != survivor {
			node.Kill(t)
			node.Wipe(t)
		}
	}
	for _, node := range schedulers {
		node.Restart(t)
	}
	for _, node := range schedulers {
		awaitProblem(t, w, node, "newer list", "quarry cluster overrule")
	}
	harness.Await(t, "the overrule", func() bool { return w.Quarry("cluster", "overrule", "--force").Code == 0 })
	sameOutputs(t, w.Wait(kept.ID).Outputs, kept.Outputs)

	caches[1].Kill(t) // so that every write needs the receipt of that node
	w.Write("source", w.Salt)
	w.Build(w.WriteRecipe("new.json", only(shell(random+" # new", inputs{"source": "./source"}))))
}
