package standin

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// withLaterGit puts a git on the PATH that knows some more settings.
func withLaterGit(t *testing.T, names string) {
	t.Helper()
	git, err := exec.LookPath("git")
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase $* in *'help --config') printf '%%s\\n' %s; esac\nexec %q \"$@\"\n", names, git)
	check(t, err, os.WriteFile(dir+"/git", []byte(script), 0o755))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
}

func withoutOwnSettings(t *testing.T) {
	t.Helper()
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
}

func TestASettingThatGitNeverReadsRefusesNothing(t *testing.T) {
	withoutOwnSettings(t)
	project := testkit.GitScript(t, start+`echo >>a.c
		for name in core.mergeoptions diff.rename log.dates status.branches; do git config $name true; done`)
	compareWithGit(t, stage(t, project), project, ".", basicQuestions+"\nstatus -s", "log -1")

	testkit.GitScriptIn(t, project, "git config status.color always") // git reads this, and does not list it
	compareWithGit(t, stage(t, project), project, ".", "describe", "status -s")
}

func TestASubmoduleThatIsIgnoredMayBeIgnoredAgain(t *testing.T) {
	withoutOwnSettings(t)
	const ignore, moved = "git config submodule.lib.ignore ", "; git -C lib commit -qm more --allow-empty"
	for script, value := range map[string]string{
		ignore + "dirty; echo >>lib/a.c": "", ignore + "dirty; echo >>lib/a.c; echo >>a.c": "=dirty",
		ignore + "untracked; put lib/new": "=untracked", ignore + "all" + moved: "=all",
	} {
		project, option := testkit.GitScript(t, ownRepository+script)+"/p", " --ignore-submodules"+value
		compareWithGit(t, stage(t, project), project, ".", "diff --quiet"+option+" HEAD\nstatus --porcelain"+option,
			walkQuestions)
	}
}

func TestADirtyCheckoutNeedsNoTemporaryDirectory(t *testing.T) {
	project, cache := testkit.GitScript(t, start+"echo >>a.c"), t.TempDir()+"/cache"
	t.Setenv("TMPDIR", cache+"-gone")
	scanner := filetree.NewScanner(new(content.Bundle), filetree.Options{HeedGit: true})
	_, err := scanner.Resolve(t.Context(), []string{project})
	check(t, err)
	inputs, err := scanner.Checkouts().Inputs(t.Context(), project, cache, nil)
	check(t, err)
	isDirty := false
	for _, input := range inputs {
		isDirty = isDirty || filepath.Base(input.Path) == string(answers.IsDirty) && input.Text == answers.Yes
	}
	if left, _ := os.ReadDir(cache); !isDirty || len(left) > 0 {
		t.Errorf("dirty: %v; left in the cache: %v", isDirty, left)
	}
}

func TestAPatchOfTwoFilesHeedsTheSettings(t *testing.T) {
	withoutOwnSettings(t)
	const patch, silent = "diff --no-index a.c side", "diff --no-index a.c a.c\ndiff --no-index --quiet a.c side"
	for setting, answered := range map[string]string{
		"diff.noprefix true": silent, "diff.mnemonicPrefix true": silent, "color.ui always": patch + " --no-color",
		"diff.x.textconv 'sed s/^/x/'; echo '* diff=x' >.gitattributes":                       silent,
		"diff.tool meld; git config color.ui auto; git config core.whitespace trailing-space": patch,
	} {
		project := testkit.GitScript(t, start+"echo more >>side; git config "+setting)
		compareWithGit(t, stage(t, project), project, ".", answered, patch)
	}
}

func TestAPatchInTheBuildDirectoryHeedsTheSettings(t *testing.T) {
	withoutOwnSettings(t)
	place := stage(t, testkit.GitScript(t, start+"git config diff.noprefix true"))
	build := place.Root + "/build"
	testkit.GitScriptIn(t, build, "echo 1 >a; echo 1 >same; echo 2 >b")
	got, err := place.Ask(build, strings.Fields("diff --no-index a b"))
	if !strings.Contains(fmt.Sprint(err), "diff.noprefix") {
		t.Errorf("for files that differ: got %+v, %v", got, err)
	}
	if got, err := place.Ask(build, strings.Fields("diff --no-index --output=patch a b")); err == nil {
		t.Errorf("for a patch in a file: got %+v", got)
	}
	for line, want := range map[string]Reply{"a same": {}, "--quiet a b": {Code: 1}} {
		if got, err := place.Ask(build, strings.Fields("diff --no-index "+line)); got != want || err != nil {
			t.Errorf("for %s: got %+v, %v", line, got, err)
		}
	}
}

func TestAVersionDoesNotDependOnSettingsForFiles(t *testing.T) {
	withoutOwnSettings(t)
	project := testkit.GitScript(t, start+":")
	plain := stage(t, project)
	testkit.GitScriptIn(t, project, "git config core.autocrlf input; git config core.quotePath false")
	place := stage(t, project)
	// A question fails if it reads an answer that is gone.
	testkit.GitScriptIn(t, place.Root, fmt.Sprintf(`for f in git/*/settings-*; do cmp -s $f %q/$f || rm $f; done`,
		plain.Root))
	compareWithGit(t, place, project, ".", "describe --dirty\nrev-parse --short HEAD", "log -1")
	if _, err := place.Ask(place.Root+"/project", strings.Fields("hash-object a.c")); err == nil {
		t.Error("git hash-object has not read the settings")
	}
}
