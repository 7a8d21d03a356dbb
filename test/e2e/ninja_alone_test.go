package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// Two scripts wait for a copy each, so the copies would go to the cluster as two builds.
const twoChains = `rule copy
  command = cp $in $out
rule script
  command = sort $in > $out
build a: copy in
build b: copy in
build sorted-a: script a
build sorted-b: script b
`

func TestNinjaBuildsHereWhenNoClusterAnswers(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1")
	cluster.Dismiss(t)
	for name, w := range map[string]*harness.Workspace{"down": cluster.Workspace(t), "unset": harness.NewWorkspace(t)} {
		w.Write("in", "2\n1\n")
		w.Write("build.ninja", twoChains)
		result := w.Quarry("ninja")
		if result.Expect(t, 0); !strings.Contains(result.Stderr, "no cluster") {
			t.Errorf("%s: the build does not say that it has no cluster: %s", name, result.Stderr)
		}
		equal(t, name, w.Read("sorted-a")+w.Read("sorted-b"), "1\n2\n1\n2\n")
	}
}

func TestNinjaRefusesFilesThatAnEarlierReleaseSetAside(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	w.Write("in", "1\n")
	w.Write("build.ninja", twoChains)
	w.Write(".quarry/work/7/journal-1", "\ntrue \"notes\" \"2\"\n")
	w.Write(".quarry/work/7/2", "mine")
	w.Write(".quarry/displaced/1/older", "mine too")
	result := w.Quarry("ninja")
	if result.Expect(t, 2); !strings.Contains(result.Stderr, ".quarry/work") {
		t.Errorf("the refusal does not name the directory: %s", result.Stderr)
	}
	w.Shell("mv .quarry/work/7/2 notes && rm -r .quarry/work")
	w.Quarry("ninja").Expect(t, 0)
	equal(t, "the files", w.Read("notes")+w.Read(".quarry/displaced/1/older"), "minemine too")
}
