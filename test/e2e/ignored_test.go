package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestWhatGitIgnoresIsNeitherUploadedNorForgotten(t *testing.T) {
	w := onShared(t)
	testkit.GitScriptIn(t, w.Dir, `git init -q; printf '*.local\n*.o\n' >.gitignore; put src/main.c src/named.local $(seq -f src/%g.o 100)`)
	secret := "the key of " + w.Dir
	w.Write("src/settings.local", secret)
	file := w.WriteRecipe("build.json", harness.Only(harness.Shell("cat src/s*.local >out 2>/dev/null",
		harness.Inputs{"src": "./src", "src/named.local": "./src/named.local"})))
	failed := w.Quarry("build", file).Expect(t, 1, "src/settings.local", "and 76 more", "git add -f")
	equal(t, "whether a path that the recipe names is listed", strings.Contains(failed.Stderr, "named.local"), false)
	w.Quarry("put", "src").Expect(t, 0, "src/settings.local")
	w.Quarry("cat", harness.Digest(secret)).Expect(t, 1)

	testkit.GitScriptIn(t, w.Dir, `git add -f src/settings.local; mv .git/index .git/whole; put .git/index`)
	w.Quarry("build", file).Expect(t, 2, "cannot read the git checkout")
	w.Quarry("put", "src").Expect(t, 2, "cannot read the git checkout")
	w.Quarry("cat", harness.Digest(secret)).Expect(t, 1)

	w.Shell("mv .git/whole .git/index")
	equal(t, "the tracked file", w.Cat(w.Build(file).Outputs["out"]), secret)
}
