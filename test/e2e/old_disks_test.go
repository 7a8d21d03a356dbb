package e2e_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func awaitProblem(t *testing.T, w *harness.Workspace, node *harness.Node, parts ...string) {
	t.Helper()
	harness.Await(t, fmt.Sprintf("%s to say %q", node.Name, parts), func() bool {
		problem := w.Status().Node(node.Name).Problem
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(problem, part) })
	})
}

// A bare majority accepts a build. One of the two is rolled back while the other is down.
func TestOldDiskWaitsUntilAnOperatorOverrulesIt(t *testing.T) {
	for sign, rollBack := range map[string]string{
		"is a copy": `rm -r "$dir" && cp -a image "$dir"`,
		"is older than what this machine last wrote": `rm -r "$dir/store" && cp -a image/store "$dir"`,
	} {
		t.Run(sign, func(t *testing.T) {
			c, w := onOwn(t, "--builders=1")
			holder, old, stale := c.Role("scheduler")[0], c.Role("scheduler")[1], c.Role("scheduler")[2]
			w.Quarry("cluster", "overrule").Expect(t, 2, "nothing to overrule")
			old.Kill(t)
			c.AwaitDown(t, old)
			w.Shell(fmt.Sprintf("cp -a '%s' image", old.Dir))
			old.Restart(t)
			c.AwaitSynced(t)
			stale.Kill(t)
			lost := w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
			holder.Kill(t)
			old.Kill(t)
			w.Shell(fmt.Sprintf("dir='%s'; %s", old.Dir, rollBack))
			old.Restart(t)
			awaitProblem(t, w, old, "waits for", holder.Name)
			w.Quarry("cluster", "overrule", "--force").Expect(t, 2, "no majority")
			stale.Restart(t)
			awaitProblem(t, w, old, "its disk "+sign, "waits for "+holder.Name)
			awaitProblem(t, w, stale, "which no scheduler in reach has")

			asked := w.Quarry("cluster", "overrule").Expect(t, 0, "may be lost", "Some loss is certain", holder.Name)
			contains(t, "the answer", asked.Stdout, "Nothing has changed")
			equal(t, "the leader", w.Status().Leader, "")
			harness.Await(t, "the two to be in touch", func() bool { return w.Quarry("cluster", "overrule", "--force").Code == 0 })
			w.Quarry("wait", lost.ID).Expect(t, 2)

			holder.Restart(t)
			c.AwaitSynced(t)
			awaitProblem(t, w, holder, "two histories")
			w.Shell(fmt.Sprintf("ls '%s'/fork-*/store/MANIFEST*", holder.Dir))
		})
	}
}

func TestRestoreIntoTheClusterThatMadeTheBackupIsRefused(t *testing.T) {
	c, w := onOwn(t, small()...)
	w.Quarry("cluster", "backup", "ledger.backup").Expect(t, 0)
	argv := c.Role("scheduler")[0].Argv
	w.Quarry("cluster", "restore", "ledger.backup", argv[len(argv)-1], "--data=restored").Expect(t, 2, "makes a new cluster")
}

func TestClusterThatLostEveryDiskWaitsForAnOperator(t *testing.T) {
	c, w := onOwn(t, "--builders=1")
	lost := w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
	nodes := slices.Concat(c.Role("scheduler"), c.Role("cache"))
	for _, node := range nodes {
		node.Kill(t)
		node.Wipe(t)
	}
	for _, node := range nodes {
		node.Restart(t)
	}
	for _, node := range c.Role("scheduler") {
		awaitProblem(t, w, node, "its disk was empty", "quarry cluster overrule")
	}
	equal(t, "the leader", w.Status().Leader, "")
	w.Quarry("cluster", "overrule", "--force").Expect(t, 0, "may be lost", "pins, quarantines")
	c.AwaitSynced(t)
	w.Quarry("wait", lost.ID).Expect(t, 2)
	w.Build("build.json")
}
