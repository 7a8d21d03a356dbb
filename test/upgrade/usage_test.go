package upgrade_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestUsageFromTheMidstOfAnUpgradeLastsOnceThatHasEnded(t *testing.T) {
	t.Parallel()
	f := found(t, fromLastRelease(t), "--schedulers=1", "--caches=1", "--builders=1")
	f.launchAll()
	f.move(f.next, f.Role("scheduler")...)
	w := f.client(f.next)
	w.Build(w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil))), "--label", "when=midway")
	counted := func() bool { return strings.Contains(w.Quarry("usage", "--labels").Expect(t, 0).Stdout, "when=midway") }
	harness.Await(t, "the build to count", counted)
	f.move(f.next, f.Role("cache")[0], f.Role("builder")[0])
	f.awaitRise()
	w.Build("build.json", "--label", "when=after")
	harness.Await(t, "the next build to count", func() bool {
		return strings.Contains(w.Quarry("usage", "--labels").Stdout, "when=after")
	})
	if f.move(f.next, f.Role("scheduler")...); !counted() {
		t.Error("the next leader has forgotten the build")
	}
}
