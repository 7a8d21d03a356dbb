package git_test

import (
	"maps"
	"testing"

	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestEveryCheckoutAboveAFileIsAsked(t *testing.T) {
	top := testkit.GitScript(t, `put outer loose lib/inner lib/both lib/loose; git init -q .; git add outer lib/both
		git init -q --separate-git-dir .git/lib lib; git -C lib add inner both; git init -q broken; echo rubbish >broken/.git/index`)
	t.Setenv("GIT_INDEX_FILE", top+"/elsewhere")
	var all git.Checkouts
	for name, want := range map[string]string{"outer": top, "loose": "", "lib/inner": top + "/lib", "lib/both": top,
		"lib/loose": ""} {
		if got, err := all.Tracker(t.Context(), top+"/"+name); got != want || err != nil {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	if _, err := all.Tracker(t.Context(), top+"/broken/a"); err == nil {
		t.Error("a repository that cannot be read gives no error")
	}
}

func TestWhatGitCannotJudgeIsIgnored(t *testing.T) {
	top := testkit.GitScript(t, `git init -q good; echo '*.env' >good/.gitignore; git init -q broken; echo rubbish >broken/.git/index`)
	want := map[string]git.Standing{
		top + "/good/a.h": git.Shared, top + "/good/a.env": git.Ignored, top + "/good/.git/config": git.Ignored, top +
			"/broken/a.h": git.Ignored,
	}
	paths := []string{top + "/a.env"}
	for name := range want {
		paths = append(paths, name)
	}
	if got, err := new(git.Checkouts).Standings(t.Context(), paths); err == nil || !maps.Equal(got, want) {
		t.Errorf("got %v, %v; want %v and an error", got, err, want)
	}
}
