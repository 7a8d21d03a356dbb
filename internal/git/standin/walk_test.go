package standin

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// moves change a checkout. One that does not fit its state may fail halfway, which is one more state.
const moves = `echo more >>a.c
echo more >>sub/b.c
put a.c
rm sub/b.c
rm -r side; put side/deep
rm -r sub; put sub
ln -sf side a.c
chmod +x a.c
touch -d 2001-01-01 sub/a.c
sed -i 's/$/\r/' a.c
echo '* text=auto' >.gitattributes
put new/deep/x
put sub/new 'odd name' sub/é.c
git add -A
git add a.c; put a.c
git add -A; git commit -qm more
put sub/later; git add -N sub/later
put added; git add added; rm added
put added; git add -N added; rm added
git mv sub/a.c moved.c
git rm -q --cached sub/a.c
git update-index --assume-unchanged a.c
git update-index --skip-worktree sub/b.c
git update-index --split-index
git sparse-checkout set --sparse-index lib
git reset -q --hard
git checkout -q --detach
git commit -qam ours; git checkout -qb x v1; echo x >a.c; git commit -qam x; ` +
	`git checkout -q -; echo y >a.c; git commit -qam y; git merge x
git checkout --ours a.c
git tag v1.9; git tag v1.10; git tag v1.10-rc1
git notes add -fm note
echo 'Ada King <ada@example.test>' >.mailmap
git rev-parse HEAD >.git/info/grafts
put lib/new
echo more >>lib/a.c
git -C lib commit -qm more --allow-empty
git submodule -q deinit -f lib
git config -f .gitmodules submodule.lib.ignore all`

// buildMoves are what a build may do to its sources.
const buildMoves = `echo built >>a.c
put a.c
rm a.c
put built.o
sed -i 's/\r$//' a.c
[ ! -e lib/a.c ] || echo built >>lib/a.c`

const walkSettings = `core.quotePath false
core.autocrlf input
core.autocrlf true
core.fileMode false
core.abbrev 11
core.ignoreCase true
diff.ignoreSubmodules dirty
diff.ignoreSubmodules all
diff.ignoreSubmodules none
submodule.lib.ignore dirty
diff.relative true
diff.renames false
diff.orderFile "$PWD/.git/order"; echo "sub/*" >.git/order
status.renames false
status.showUntrackedFiles no
status.showUntrackedFiles all
status.branch true
status.showStash true
status.relativePaths false
tag.sort -version:refname
versionsort.suffix -rc
column.ui always
column.tag row
color.ui always
mailmap.blob HEAD:.mailmap
log.mailmap false
log.date iso
log.decorate short
format.pretty fuller
pretty.ful %s
i18n.logOutputEncoding utf-16`

// changeQuestions are those on which git's commands differ.
const changeQuestions = `describe --always --dirty
status --porcelain
status --porcelain -uno
diff-index --quiet HEAD --
diff-index --name-status HEAD
diff-index --cached --name-status HEAD
diff-files --quiet
diff-files --name-only
diff --quiet
diff --quiet HEAD
diff --name-status
diff --name-only HEAD
diff --shortstat
diff --cached --name-status
update-index --refresh
update-index --refresh -q
update-index -q --refresh
ls-files`

const walkQuestions = changeQuestions + `
status -s
status -s -uno
status -sz
status -s -z
status --porcelain -uno -uall
status --porcelain --ignore-submodules=none
status --porcelain -- . side
diff --quiet -- .
diff --name-only --ignore-submodules=none
diff --name-only --ignore-submodules HEAD
diff-index --name-only --ignore-submodules=dirty HEAD
diff-files --quiet --ignore-submodules=untracked
status --porcelain --ignore-submodules
status -s --ignore-submodules=dirty
status --porcelain --ignore-submodules=untracked
update-index --ignore-submodules --refresh
update-index --really-refresh
ls-files -m
ls-files -d
ls-files -o --exclude-standard
hash-object a.c
tag
tag --points-at HEAD
tag --merged HEAD
tag --merged HEAD --sort=version:refname
log -1
log -1 --oneline
log -1 --pretty=ful
log -1 '--format=%h %aN %ad'
rev-list -1 --format=%aN HEAD
rev-list --count HEAD
submodule status`

// ownRepository has the tags of one branch alone, so that a list of them is answered.
const ownRepository = withSubmodule + "git tag -d v9; "

// QUARRY_GIT_WALKS sets another number of walks.
func TestRandomWalksGetGitsAnswersOrRefusals(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	const rounds = 4
	walks, _ := strconv.Atoi(os.Getenv("QUARRY_GIT_WALKS"))
	for seed := range max(walks, 10) {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			pick := func(list string) string {
				lines := strings.Split(list, "\n")
				return lines[random.IntN(len(lines))]
			}
			top := testkit.GitScript(t, ownRepository+":") + "/p"
			for round := range rounds {
				script := fmt.Sprintf("set +e; %s\n%s\n%s\ngit config %s; :", pick(moves), pick(moves), pick(moves),
					pick(walkSettings))
				testkit.GitScriptIn(t, top, script)
				project, dir := top, "."
				if info, err := os.Stat(top + "/sub"); err == nil && info.IsDir() {
					inner, below, _ := strings.Cut(pick(" .\n .\n sub\n/sub ."), " ")
					project, dir = top+inner, below
				}
				t.Logf("%s\nin %s, from %s", script, project, dir)
				place := stage(t, project)
				if round == rounds-1 {
					edit := "set +e; " + pick(buildMoves) + "; :"
					t.Log("the build does:", edit)
					place = afterBuild(t, place, project, edit)
				}
				if compareWithGit(t, place, project, dir, "rev-parse HEAD", walkQuestions); t.Failed() {
					return
				}
			}
		})
	}
}

// ordinarySettings are those of a user who has copied the usual advice.
const ordinarySettings = `user.signingKey k, alias.st status, pull.rebase true, push.default current,
credential.helper store, diff.tool meld, difftool.meld.cmd meld, merge.conflictStyle diff3, diff.algorithm histogram,
diff.colorMoved zebra, diff.mnemonicPrefix true, diff.renames copies, diff.bin.textconv xxd, diff.submodule log,
core.editor vi, core.pager delta, core.autocrlf input, core.quotePath false, core.excludesFile /none,
core.whitespace trailing-space, core.ignoreCase true, core.untrackedCache true, color.ui auto,
color.diff.meta yellow, color.status true, column.ui auto, branch.sort refname, tag.sort version:refname,
tag.gpgSign true, format.signOff true, log.follow true, log.date iso, status.short true,
status.submoduleSummary true, rerere.enabled true, filter.lfs.clean cat, delta.navigate true, pretty.mine %s,
url.a.insteadOf b, i18n.commitEncoding UTF-8, apply.whitespace nowarn, submodule.recurse true`

func TestTheseCheckoutsGetAnswers(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	const conflict = `git checkout -qb x; echo x >a.c; git commit -qam x; git checkout -q main; echo y >a.c
		git commit -qam y; git merge x || git checkout --ours a.c`
	ordinary := "git config " + strings.NewReplacer(",\n", "; git config ", ",", "; git config").Replace(ordinarySettings)
	for name, c := range map[string]struct{ script, answered string }{
		"ordinary settings": {"echo >>a.c; put é; git add é; " + ordinary,
			basicQuestions + "\nstatus -s\nlog -1 --oneline\nhash-object a.c\ntag --sort=-v:refname\nsubmodule status"},
		"a submodule's new file": {"put lib/new", changeQuestions},
		"saved with CRLF": {`echo '* text=auto' >.gitattributes; git add .; git commit -qm text; sed -i 's/$/\r/' a.c`,
			changeQuestions},
		"unfinished merge":          {conflict, changeQuestions},
		"submodule that is ignored": {"echo >>lib/a.c; git config diff.ignoreSubmodules dirty", changeQuestions},
		"names without quotes":      {"put é; git add é; git config core.quotePath false", changeQuestions},
		"many changes":              {"put $(seq 150); git add .; echo >>7", changeQuestions},
		"sorted tags":               {"git tag v1.9; git tag v1.10; git config tag.sort version:refname", changeQuestions},
		"a note":                    {"git notes add -m note", "log -1 --oneline"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			project := testkit.GitScript(t, ownRepository+c.script) + "/p"
			compareWithGit(t, stage(t, project), project, ".", c.answered, walkQuestions)
		})
	}
}

func TestAnUnknownSettingRefusesTheCommandsThatMayReadIt(t *testing.T) {
	for name, listing := range map[string]string{
		"a later git lists it":  "core.novel log.novel diff.novel status.novel",
		"git lists no settings": "''; exit 1",
	} {
		t.Run(name, func(t *testing.T) {
			withLaterGit(t, listing)
			for setting, line := range map[string]string{"core.novel": "describe", "log.novel": "log -1 --format=%H",
				"tag.novel": "tag --merged HEAD", "diff.novel": "diff --quiet", "status.novel": "status -s"} {
				place := stage(t, testkit.GitScript(t, start+"echo >>a.c; git config "+setting+" true"))
				got, err := place.Ask(place.Root+"/project", strings.Fields(line))
				if !strings.Contains(fmt.Sprint(err), setting) {
					t.Errorf("git %s with %s: got %+v, %v", line, setting, got, err)
				}
			}
		})
	}
}

func TestASubmodulesOtherBranchesAreNotUploaded(t *testing.T) {
	const bare = "cd lib; git tag -d v5; git checkout -q --detach; git branch -D main; git remote remove origin; "
	for script, isAnswered := range map[string]bool{"git branch secret": false, "git checkout -qb topic": true,
		"git update-ref refs/remotes/secret/main HEAD": false, "git update-ref refs/secret/a HEAD": false,
		"git branch main": true, "git tag release/1": true} {
		project := testkit.GitScript(t, withSubmodule+bare+script) + "/p"
		place, answered := stage(t, project), "submodule update --init"
		if isAnswered {
			answered = "submodule status"
		}
		compareWithGit(t, place, project, ".", answered, "submodule status")
		if found := testkit.GitScriptIn(t, place.Root, "grep -r secret . || :"); found != "" {
			t.Errorf("after %s, steps get %s", script, found)
		}
	}
}
