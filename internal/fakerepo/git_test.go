package fakerepo_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestAGitCloneHasItsOwnFilesAndCommits(t *testing.T) {
	testkit.Need(t, "git")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 1}, Steps: 70})
	base, err := repo.Checkout(t.TempDir(), os.DevNull)
	must(err)
	must(base.Track())
	clone, err := base.GitClone(filepath.Join(t.TempDir(), "clone"))
	must(err)
	must(clone.Switch(repo.Branches(1)[0]))

	for args, want := range map[[2]string]string{{"status", "--porcelain"}: "", {"log", "--format=tformat:x"}: "x\nx\n"} {
		out, err := exec.Command("git", "-C", clone.Path("."), args[0], args[1]).Output()
		if must(err); string(out) != want {
			t.Errorf("git %v printed %q", args, out)
		}
	}
	ours, err := os.Stat(clone.Path(plan.WorkspacePath))
	must(err)
	theirs, err := os.Stat(base.Path(plan.WorkspacePath))
	if must(err); os.SameFile(ours, theirs) {
		t.Error("the checkouts share a file")
	}
}
