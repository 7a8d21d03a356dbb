package standin

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

const (
	dirtQuestions = "describe --always --dirty\ndiff --quiet\ndiff-files --quiet"
	listQuestions = dirtQuestions + "\nstatus --porcelain\nstatus -s\ndiff --name-status\ndiff-index --quiet HEAD --"
	// moreQuestions are about changes, and may be refused.
	moreQuestions = listQuestions + `
status --porcelain -uno
status --porcelain -- sub
status --porcelain --ignore-submodules=dirty
diff --quiet HEAD
diff --name-only HEAD
diff --cached --name-only
diff HEAD --shortstat
update-index --refresh
ls-files -m
ls-files -o --exclude-standard`
)

func TestAnswersFollowTheBuildsOwnEdits(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	const crlf = `git config core.autocrlf true; rm a.c; git checkout -q a.c`
	for _, c := range []struct{ name, script, project, build, answered string }{
		{"edited", start, ".", `echo more >>a.c; rm sub/b.c`, listQuestions},
		{"written again", start, ".", `put a.c`, listQuestions},
		{"among the user's edits", start + `echo >>sub/a.c; git mv side z; put new`, ".", `echo >>a.c; echo >>sub/b.c`,
			listQuestions},
		{"edited again", start + `echo >>a.c`, ".", `echo >>a.c`, listQuestions},
		{"put back", start + `echo >>a.c; rm sub/b.c`, ".", `put a.c sub/b.c`, listQuestions},
		{"staged", start + `echo >>a.c; git add a.c`, ".", `put a.c`, dirtQuestions},
		{"to be added", start + `put new; git add -N new`, ".", `echo >>new`, "describe --dirty"},
		{"passed over", start + `git update-index --assume-unchanged a.c`, ".", `echo >>a.c`, listQuestions},
		{"new, and ignored", start, ".", `put sub/b.o`, listQuestions},
		{"new", start, ".", `put sub/new`, dirtQuestions + "\nstatus --porcelain -uno\nstatus --porcelain a.c"},
		{"new, among the user's", start + `put new/a`, ".", `put new/b`, listQuestions},
		{"untracked, and removed", start + `put new`, ".", `rm new`, dirtQuestions},
		{"other rules", start + `put new`, ".", `echo new >>.gitignore`, dirtQuestions},
		{"odd name", start + `put 'a b'; git add .; git commit -qm odd`, ".", `echo >>'a b'`, dirtQuestions},
		{"mode", start + `git config core.fileMode false`, ".", `chmod +x a.c`, "rev-parse HEAD"},
		{"converted, and as it was", start + crlf, ".", `touch a.c`, listQuestions},
		{"filtered", start + `git config filter.f.clean 'head -1'; echo 'a.c filter=f' >.gitattributes`, ".",
			`echo more >>a.c`, "rev-parse HEAD"},
		{"in a subdirectory", start, "sub", `echo >>b.c`, listQuestions},
		{"in a submodule", withSubmodule + ":", "p", `echo >>lib/a.c`, listQuestions},
		{"new in a submodule", withSubmodule + ":", "p", `put lib/new`, dirtQuestions},
		{"in a submodule that is passed over", withSubmodule + `git config submodule.lib.ignore dirty`, "p",
			`echo >>lib/a.c`, "rev-parse HEAD"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			project := filepath.Join(testkit.GitScript(t, c.script), c.project)
			place := afterBuild(t, stage(t, project), project, c.build)
			compareWithGit(t, place, project, ".", c.answered, moreQuestions)
		})
	}
}

// afterBuild runs a script both in the checkout and in the step's sources.
func afterBuild(t *testing.T, place Place, project, script string) Place {
	t.Helper()
	testkit.GitScriptIn(t, project, script)
	written := testkit.GitScriptIn(t, place.Root+"/project", `find . -exec touch -h -d @1 {} +; `+script+
		`; find "$PWD" -newermt @2 -o -perm -100`)
	place.Written = func() ([]string, error) { return strings.Split(written, "\n"), nil }
	return place
}

func TestTheUsersSettingsGiveNoFalseAnswer(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	const always = `log -1 --format=%H
log -1 --format=%cd
show -s --pretty=format:%%ad-%ad-%h HEAD
log -2 --date=short --format=%cd
rev-list -1 --format=%cd HEAD
status --porcelain`
	const others = `log -1
log -1 --oneline
log -1 --pretty=fuller
log -1 --pretty=reference
log -2 --format=%cd
log -1 --format=%cd HEAD~1
log -1 '--format=%<(40)%cd|'
log -1 --format=%Cred%h
show -s v1
-c log.date=short log -2 --format=%cd
status -s
status -s --no-branch`
	for _, setting := range []string{"log.date iso", "log.date 'format:%Y %% %H'", "log.decorate full",
		"log.abbrevCommit true", "format.pretty raw", "color.ui always", "status.branch true",
		"status.relativePaths false"} {
		t.Run(setting, func(t *testing.T) {
			t.Parallel()
			project := testkit.GitScript(t, start+"echo >>a.c; git config "+setting)
			compareWithGit(t, stage(t, project), project, "sub", always, others)
		})
	}
}
