package upgrade_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAnUpgradedClusterMendsTheBugsOfTheLastReleasesClient(t *testing.T) {
	testkit.KnownLimit(t, "last-releases-bugs", "the ignored file was uploaded")
	t.Parallel()
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0").Workspace(t)
	testkit.GitScriptIn(t, w.Path("."), `git init -q src; cd src; echo .env >.gitignore; touch a; git add .
git commit -qm a; git sparse-checkout set --no-cone /a; echo secret >.env`)
	w.Program = harness.ProgramAt(t, harness.LastRelease)
	if put := w.Quarry("put", "src"); put.Code != 0 && !strings.Contains(put.Stderr, "upgrade") { // that is right too
		t.Fatalf("the upload failed for another reason: %s", put.Stderr)
	}
	if w.Quarry("cat", harness.Digest("secret\n")).Code == 0 {
		t.Error("the ignored file was uploaded")
	}
}
