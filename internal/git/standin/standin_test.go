package standin

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kballard/go-shellquote"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// stage lays out what a generator finds of a project.
func stage(t *testing.T, project string, others ...string) Place {
	t.Helper()
	bundle, submitted := new(content.Bundle), git.Submitted{}
	scanner := filetree.NewScanner(bundle, filetree.Options{HeedGit: true})
	nodes, err := scanner.Resolve(t.Context(), append(others, project))
	check(t, err)
	check(t, submitted.Add(project, nodes[len(others)], bundle))
	inputs, err := scanner.Checkouts().Inputs(t.Context(), project, "", submitted)
	check(t, err)
	root := testkit.GitScript(t, fmt.Sprintf("mkdir build project; tar c -C %q --exclude=.git . | tar x -C project",
		project))
	for _, input := range inputs {
		name := filepath.Join(root, input.Path)
		check(t, os.MkdirAll(filepath.Dir(name), 0o777))
		switch input.Mode {
		case fs.ModeDir:
			check(t, os.MkdirAll(name, 0o777))
		case fs.ModeSymlink:
			check(t, os.Symlink(input.Text, name))
		default:
			check(t, os.WriteFile(name, []byte(input.Text), input.Mode))
		}
	}
	return Place{root, t.TempDir(), func() ([]string, error) { return nil, nil }}
}

// Each checkout must get git's own answers to these.
const basicQuestions = `rev-parse HEAD
rev-parse --verify -q HEAD^{commit}
rev-parse --short HEAD
rev-parse --short=4 HEAD
rev-parse --abbrev-ref HEAD
rev-parse --symbolic-full-name HEAD
rev-parse --is-inside-work-tree --is-shallow-repository
symbolic-ref --short -q HEAD
branch --show-current
describe
describe --tags
describe --always --dirty
describe --tags --long --dirty=+ --always --abbrev=10
describe --tags --abbrev=0
describe --always --abbrev=0
describe --broken --always
-c core.abbrev=12 describe --always --long
describe --tags --match 'light*' --always
describe --exclude v2 --long --always
describe --first-parent --tags --always --abbrev=4
describe --tags --always HEADS-COMMIT
rev-list --count --first-parent HEADS-COMMIT
describe --exact-match --tags HEAD
describe --match 'v[0-9]*' --always
-c log.showSignature=false --no-pager log -1 '--format=%H %h %an %ct %s'
log -n1 --date=iso --pretty=format:%ad
show -s --format=%cI HEAD
rev-list --count HEAD
rev-list -n 1 HEAD
tag --points-at HEAD
status --porcelain
status --porcelain -uno
status --porcelain --untracked-files=no -- .
diff --quiet
diff --quiet HEAD
diff --cached --quiet --exit-code
diff --quiet -- .
diff --name-only HEAD
diff --name-status
diff HEAD --shortstat
diff-index --quiet HEAD --
diff-files --quiet
update-index -q --refresh
update-index --refresh
ls-files
ls-files -z -- '*.c'
ls-files --error-unmatch absent`

// To these it may be refused, but must get no other answer than git's.
const otherQuestions = `status -s
status -z
-c status.showUntrackedFiles=no status --porcelain
status --porcelain -uall
status --porcelain=v2
status --porcelain --ignore-submodules=dirty
status --porcelain -b
status --porcelain -- '*.c'
status --porcelain new/deep
status
diff
diff --stat
diff HEAD~1 --quiet
diff --quiet main
diff-index --name-only HEAD
diff --quiet a.c
describe --all
describe --contains
describe main
describe HEAD~1
describe other
log --format=%s
log -1 --pretty=format:x .
log -1 --format=%D
log -1 --format=%H -- a.c
log -1 --format=%H a.c
log -1 --stat
log --all --format=%s
log -1 --format=%s other
log -1 --format=%s :/other
show HEAD:a.c
show --format=%s
show -s v1
show --no-patch main HEAD~1
cat-file -p HEAD
cat-file -e other
rev-list --count v1..HEAD
rev-list --count HEAD a.c
rev-list --count other
rev-list --count --no-merges --since=2030-01-01 main ^light
diff --quiet HEADS-COMMIT
rev-list --tags --max-count=1
rev-list --max-parents=0 HEAD
rev-parse -q --verify other
rev-parse origin/main
rev-parse --abbrev-ref @{u}
rev-parse HEAD^{tree} HEAD~1 v1
rev-parse --show-prefix
merge-base --is-ancestor v1 HEAD
merge-base --is-ancestor HEAD v1
tag
tag --merged HEAD
tag --contains HEAD
branch -a
remote -v
config remote.origin.url
config --get deploy.word
ls-files -m
ls-files -o --exclude-standard
ls-tree HEAD
submodule status
submodule status --recursive
hash-object a.c`

// start has tags on two branches, a merge, a remote and a setting.
const start = `git init -q; put a.c sub/a.c sub/b.c; echo '*.o' >.gitignore; git add .
	git commit -qm one; git tag -am first v1
	git checkout -qb other; git commit -qm other --allow-empty; git tag -am other v9; git checkout -qb side main
	put side; git add .; git commit -qm side; git tag light
	git checkout -q main; git commit -qm two --allow-empty; git merge -q --no-edit side
	git remote add origin /private; git config deploy.word private; put a.o; `

// longHistory adds more commits than steps get.
var longHistory = fmt.Sprintf(`{ from='from refs/heads/main^0'; for i in $(seq %d); do
	printf 'commit refs/heads/main\ncommitter A <a@b> %%d +0000\ndata 0\n%%s\n' $((2000000000+i)) "$from"
	from=; done; } | git fast-import --quiet; `,
	git.MaxCommits+5)

const withSubmodule = `mkdir lib p; cd lib; git init -q; put a.c; git add .; git commit -qm lib
	git tag -am lib v5; cd ../p; ` + start +
	`git submodule -q add "$PWD/../lib"; git commit -qm submodule; `

func TestAnswersAreGitsOwn(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	for _, c := range []struct{ name, script, project, dir string }{
		{"clean", start, ".", "."},
		{"at a tag", start + `git tag -am second v2`, ".", "."},
		{"edited", start + `echo more >>a.c; rm sub/b.c`, ".", "."},
		{"edited, asked from below", start + `echo more >>a.c; put new/deep/x`, ".", "sub"},
		{"staged", start + `git mv sub/b.c b.c; put c.c; git add c.c; echo more >>c.c`, ".", "."},
		{"staged and put back", start + `echo more >>a.c; git add a.c; put a.c`, ".", "."},
		{"one of two put back", start + `echo more >>a.c; git add a.c; put a.c; echo more >>sub/b.c`, ".", "."},
		{"untracked", start + `put new/deep/x 'odd name'`, ".", "."},
		{"untracked, and hidden", start + `put new; git config status.showUntrackedFiles no`, ".", "."},
		{"touched", start + `touch -d 2001-01-01 a.c`, ".", "."},
		{"detached", start + `git checkout -q v1`, ".", "."},
		{"no tag", start + `git tag -d v1 v9 light`, ".", "."},
		{"no commit", `git init -q; put a.c`, ".", "."},
		{"SHA-256", strings.Replace(start, "init", "init --object-format=sha256", 1), ".", "."},
		{"shallow", start + `git clone -q --depth 1 "file://$PWD" clone`, "clone", "."},
		{"linked worktree", start + `git worktree add -q linked side; echo more >>linked/a.c`, "linked", "."},
		{"project in a subdirectory", start + `echo more >>a.c`, "sub", "."},
		{"with a submodule", withSubmodule + `echo more >>lib/a.c`, "p", "."},
		{"in a submodule", withSubmodule + `echo more >>a.c`, "p", "lib"},
		{"in a directory that is taken whole", `git init -q; echo p >.gitignore; mkdir -p p/in; cd p/in; ` + start, "p",
			"in"},
		{"long history", start + longHistory + `echo more >>a.c`, ".", "."},
		{"long history at a tag", start + longHistory + `git tag -am second v2`, ".", "."},
		{"long history with no tag", start + longHistory + `git tag -d v1 v9 light`, ".", "."},
		{"long history with tags alike", start + `GIT_COMMITTER_DATE='2001-01-01 00:00' git tag -am a v3; git tag -am a v4
			GIT_COMMITTER_DATE='2002-01-01 00:00' git tag -am a v5; git tag a; ` + longHistory, ".", "."},
		{"long history in SHA-256", strings.Replace(start, "init", "init --object-format=sha256", 1) + longHistory, ".", "."},
		{"replaced commit", start + `git replace --graft HEAD v1`, ".", "."},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			project := filepath.Join(testkit.GitScript(t, c.script), c.project)
			place := stage(t, project)
			compareWithGit(t, place, project, c.dir, basicQuestions, otherQuestions)
		})
	}
}

// compareWithGit takes the questions that must be answered, and those that may be refused.
func compareWithGit(t *testing.T, place Place, project, dir, basic, others string) {
	t.Helper()
	commit := testkit.GitScriptIn(t, filepath.Join(project, dir), "git rev-parse -q --verify HEAD || echo HEAD")
	// It fails if a file has changed.
	_ = exec.CommandContext(t.Context(), "git", "-C", project, "update-index", "--refresh").Run()
	for line := range strings.SplitSeq(basic+"\n"+others, "\n") {
		words, err := shellquote.Split(strings.ReplaceAll(line, "HEADS-COMMIT", commit))
		check(t, err)
		real := exec.CommandContext(t.Context(), "git", words...)
		real.Dir = filepath.Join(project, dir)
		want, _ := real.Output() // its exit code is compared
		got, err := place.Ask(filepath.Join(place.Root, answers.Project, dir), words)
		if errors.Is(err, errNotOurs) || err != nil && slices.Contains(strings.Split(basic, "\n"), line) {
			t.Errorf("git %s is refused: %v", line, err)
		} else if code := real.ProcessState.ExitCode(); err == nil && (got.Output != string(want) || got.Code != code) {
			t.Errorf("git %s: got %+v, want %q and exit code %d", line, got, want, code)
		}
	}
}

func TestWhichRepositoryAQuestionIsAbout(t *testing.T) {
	project := testkit.GitScript(t, start)
	place, commit := stage(t, project), testkit.GitScriptIn(t, project, "git rev-parse HEAD")+"\n"
	testkit.GitScriptIn(t, place.Root, "git init -q build/own; git init -q --bare build/bare; git init -q "+
		"project/sub/own; mkdir dep")
	elsewhere := t.TempDir()
	for _, c := range []struct{ dir, line, want string }{
		{"build", "rev-parse HEAD", commit},
		{elsewhere, "-C " + place.Root + " -C project/sub rev-parse HEAD", commit},
		{elsewhere, "--git-dir=" + place.Root + "/project/.git rev-parse HEAD", commit},
		{"project", "rev-parse --git-dir --git-path HEAD", ".git\n.git/HEAD\n"},
		{"project/sub", "rev-parse --git-dir --show-toplevel", place.Root + "/project/.git\n" + place.Root + "/project\n"},
		{"project", "config core.hooksPath hooks", ""},
		{"project", "submodule update --init --recursive", ""},
		{elsewhere, "rev-parse HEAD", "not ours"},
		{"build/own", "remote -v", "not ours"},
		{"build/bare", "remote -v", "not ours"},
		{"project/sub/own", "remote -v", "not ours"},
		{"build", "apply a.patch", "not ours"},
		{"project/sub", "log -1 --pretty=format:x .", "x"},
		{"dep", "apply a.patch", "not ours"},
		{"project", "--version", "not ours"},
		{"project", "clone a b", "not ours"},
	} {
		got, err := place.Ask(resolve(place.Root, c.dir), strings.Fields(c.line))
		if errors.Is(err, errNotOurs) {
			got.Output, err = "not ours", nil
		}
		if err != nil || got.Output != c.want {
			t.Errorf("git %s in %s: got %+v, %v; want %q", c.line, c.dir, got, err, c.want)
		}
	}
}

func TestAnotherInputDoesNotGetTheProjectsAnswers(t *testing.T) {
	place := stage(t, testkit.GitScript(t, start), testkit.GitScript(t, "git init -q"))
	for dir, isRefused := range map[string]bool{"dep": true, "project/dep": true, "project/sub": false} {
		check(t, os.MkdirAll(place.Root+"/"+dir, 0o777))
		got, err := place.Ask(place.Root+"/"+dir, []string{"describe"})
		if (err != nil) != isRefused || errors.Is(err, errNotOurs) {
			t.Errorf("in %s: got %+v, %v", dir, got, err)
		}
	}
}

func TestABranchWithTheNameOfATagGetsNoFalseName(t *testing.T) {
	place := stage(t, testkit.GitScript(t, start+"git tag main v1"))
	got, err := place.Ask(place.Root+"/project", []string{"rev-parse", "--abbrev-ref", "HEAD"})
	if err == nil && got.Output != "heads/main\n" {
		t.Errorf("got %+v", got)
	}
}

func TestABranchWithTheNameOfATagStopsOnlyQuestionsThatNeedItsName(t *testing.T) {
	project := testkit.GitScript(t, start+"git tag main v9") // which the steps do not get
	place := stage(t, project)
	for line, needsName := range map[string]bool{
		"rev-parse --git-dir": false, "rev-list --count v1..HEAD": false, "symbolic-ref HEAD": false,
		"symbolic-ref --short HEAD": true, "rev-parse --abbrev-ref=strict HEAD": true, "rev-parse main": true,
		"rev-list --count v1..main": true,
	} {
		want := testkit.GitScriptIn(t, project, "git "+line+" 2>/dev/null") + "\n"
		got, err := place.Ask(place.Root+"/project", strings.Fields(line))
		if err != nil && !needsName || err == nil && got.Output != want {
			t.Errorf("git %s: got %+v, %v; want %q", line, got, err, want)
		}
	}
}

func TestAnUpdateOfSubmodulesPassesOnlyWithNothingToDo(t *testing.T) {
	for script, passes := range map[string]bool{":": true, "git submodule -q deinit lib": false,
		"git -C lib commit -qm more --allow-empty": false} {
		place := stage(t, testkit.GitScript(t, withSubmodule+script)+"/p")
		_, err := place.Ask(place.Root+"/project", []string{"submodule", "update", "--init", "lib"})
		if (err == nil) != passes {
			t.Errorf("after %s: got %v", script, err)
		}
	}
}
