package layout

import (
	"os/exec"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestEveryRepositoryAboveAFileIsAsked(t *testing.T) {
	testkit.Need(t, "git")
	top := tree(t, map[string]string{"outer": "", "loose": "", "lib/inner": "", "lib/both": "", "lib/loose": "", "broken/.git": "not a repository\n"})
	script := "git init -q . && git add outer lib/both && git init -q --separate-git-dir .git/lib lib && git -C lib add inner"
	setUp := exec.CommandContext(t.Context(), "sh", "-c", script)
	setUp.Dir = top
	if output, err := setUp.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Setenv("GIT_INDEX_FILE", top+"/elsewhere")
	var index Index
	for name, want := range map[string]bool{"outer": true, "loose": false, "lib/inner": true, "lib/both": true, "lib/loose": false} {
		if got, err := index.Tracker(top + "/" + name); (got != "") != want || err != nil {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	if _, err := index.Tracker(top + "/broken/a"); err == nil {
		t.Error("a repository that cannot be read gives no error")
	}
}

func TestTheHomeDirectoryIsNoProject(t *testing.T) {
	top := tree(t, map[string]string{"app/main.c": "", "app/build/build.ninja": "", "sdk/start.c": ""})
	t.Setenv("HOME", top)
	graph, err := manifest.Load("build.ninja", func(string) ([]byte, error) {
		return []byte("rule run\n  command = true\nbuild a: run ../../sdk/start.c ../main.c\n"), nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := New(top+"/app/build", graph); got.Source != top+"/app" || !got.Separate {
		t.Errorf("got %+v", got)
	}
}
