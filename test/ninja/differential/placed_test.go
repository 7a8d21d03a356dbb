package differential

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// Ninja would skip both edges. The first has another result on the cluster, and the second would overwrite an edit.
func TestAKillWhileAResultIsPlacedMakesNoScriptDue(t *testing.T) {
	testkit.Need(t, "/usr/bin/ninja")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1")
	u, root := user{t, harness.TempDir(t), cluster.Config()}, harness.TempDir(t)+"/one"
	u.needViews()
	version := func(value string) *project {
		p := &project{root: root, build: "build", umask: "022", files: map[string]file{}}
		p.line("s = ../src")
		p.source("unlisted", value+"\n")
		p.line("rule cat\n  command = cat $s/unlisted >$out\nbuild early: cat")
		p.edge("late", "early", "sort early >$s/settings && touch $out")
		p.files["build/build.ninja"] = file{text: p.manifest.String(), mode: 0o644}
		return p
	}
	for n, wasKilled := 1, true; wasKilled; n++ {
		first, second := version("1"), version("2")
		checkOut(t, nil, first, inPlace)
		if built := u.quarry(first); built.code != 0 || slices.Contains(built.named(hereLine), "early") {
			t.Fatalf("the first build exits with %d\n%s", built.code, built.output)
		}
		checkOut(t, first, second, inPlace)
		write(t, filepath.Join(root, "src/settings"), file{text: "mine\n", mode: 0o644}, inPlace)
		wasKilled = u.interrupted(second, interruption{unix.SIGKILL, n}).code < 0
		if after := u.ninja(second); !strings.Contains(after.output, "no work to do") {
			t.Fatalf("after a kill at change %d, ninja has work\n%s", n, after.output)
		}
		next := u.quarry(second)
		if text := u.run(second, interruption{}, "cat", "../src/settings").output; next.code != 1 || text != "mine\n" {
			t.Fatalf("after a kill at change %d, Quarry exits with %d and leaves %q\n%s", n, next.code, text, next.output)
		}
	}
}
