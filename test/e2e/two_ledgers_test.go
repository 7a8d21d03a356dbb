package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// It follows "Two histories" in docs/remedies.md.
func TestTheMinoritysLedgerIsKept(t *testing.T) {
	c, w := onOwn(t, "--builders=1")
	keeper, others := c.Role("scheduler")[0], c.Role("scheduler")[1:]
	emptyOthers := func() {
		for _, node := range others {
			node.Kill(t)
			node.Wipe(t)
		}
		for _, node := range others {
			node.Restart(t)
		}
	}
	overrule := func() {
		harness.Await(t, "the overrule", func() bool { return w.Quarry("cluster", "overrule", "--force").Code == 0 })
	}
	kept := w.Build(w.WriteRecipe("kept.json", only(shell("echo kept >out", nil))))
	c.AwaitSynced(t)
	keeper.Kill(t)
	emptyOthers()
	overrule()
	lost := w.Build(w.WriteRecipe("lost.json", only(shell("echo lost >out", nil))))
	keeper.Restart(t)
	awaitProblem(t, w, others[0], "two histories")

	emptyOthers()
	for _, node := range others {
		awaitProblem(t, w, node, "its disk was empty", "to come back, or for 'quarry cluster overrule'")
	}
	overrule()
	c.AwaitSynced(t)
	sameOutputs(t, w.Wait(kept.ID).Outputs, kept.Outputs)
	w.Quarry("wait", lost.ID).Expect(t, 2)
	equal(t, "a new build", textOf(w, only(shell("echo new >out", nil))), "new\n")
}
