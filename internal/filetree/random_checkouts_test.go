package filetree_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// checkoutKinds are scripts that make a checkout of the repository in ./origin, and go to its top.
var checkoutKinds = map[string]string{
	"clone":                   `git clone -q origin c; cd c`,
	"shallow":                 `git clone -q --depth 1 "file://$PWD/origin" c; cd c`,
	"separate repository":     `git clone -q --separate-git-dir r origin c; cd c`,
	"linked repository":       `git clone -q origin c; cd c; mv .git ../r; ln -s ../r .git`,
	"split index":             `git clone -q origin c; cd c; git update-index --split-index`,
	"index of version 4":      `git clone -q origin c; cd c; git update-index --index-version 4`,
	"cones":                   `git clone -q origin c; cd c; git sparse-checkout set --cone a/b`,
	"sparse index":            `git clone -q origin c; cd c; git sparse-checkout set --cone --sparse-index a/b`,
	"sparse":                  `git clone -q origin c; cd c; git sparse-checkout set --no-cone /a/`,
	"sparse, without rules":   `git clone -q origin c; cd c; git sparse-checkout set --no-cone '/*' '!.gitignore'`,
	"sparse, split":           `git clone -q -c core.splitIndex=true origin c; cd c; git sparse-checkout set --no-cone b/`,
	"skipped by hand":         `git clone -q origin c; cd c; git update-index --skip-worktree .gitignore; rm .gitignore`,
	"rules deleted":           `git clone -q origin c; cd c; rm .gitignore`,
	"worktree":                `git -C origin worktree add -q ../w; cd w`,
	"worktree inside":         `cd origin; git worktree add -q w; cd w`,
	"worktree below .git":     `cd origin; git worktree add -q .git/wt/w; cd .git/wt/w`,
	"worktree of a bare .git": `git clone -q --bare origin p/.git; git -C p/.git worktree add -q w; cd p/.git/w`,
	"sparse worktree":         `cd origin; git worktree add -q .git/w; cd .git/w; git sparse-checkout set --no-cone /a/`,
	"worktree with a link":    `git -C origin worktree add -q ../w; cd w; r=$(git rev-parse --git-dir); ln -sf "$r" .git`,
	"with files for directories": `git clone -q origin c; cd c; rm -f b/.env b/x.log a/m.o a/é
		put b/.env/a b/x.log/a a/m.o/a a/é/a; git add -f .; rm -r b/.env b/x.log a/m.o a/é
		put b/.env b/x.log a/m.o a/é`,
	"clone below .git": `git clone -q origin origin/.git/c; cd origin/.git/c`,
	"submodule":        `git init -q s; cd s; git submodule -q add ../origin m; cd m`,
	"sparse submodule": `git init -q s; cd s; git submodule -q add ../origin m; cd m
		git sparse-checkout set --no-cone /a/`,
	"inside another": `git init -q; echo '*' >.gitignore; git clone -q origin c; cd c`,
}

var (
	someDirectories = []string{"", "a/", "a/b/", "a/b/c d/", "a/out/", "b/", "b/[id]/", "out/", "a.log/"}
	someFiles       = []string{".env", "x.log", "keep.log", "m.c", "m.o", "*.c", "é", ":x", "-n", "[m].o"}
	someRules       = []string{".env", "*.log", "!keep.log", "out/", "/out", "/m.c", "*.o", "!m.o", "b/*", "!b/",
		"**/c d/", "é", `\*.c`, "a/**/m.c", "!.env", `\[id]`}
)

func pickFrom(random *rand.Rand, among []string) string { return among[random.IntN(len(among))] }

func randomFiles(random *rand.Rand) (script string) {
	for range 20 {
		name := pickFrom(random, someDirectories)
		script += fmt.Sprintf("mkdir -p './%s'; echo >'./%[1]s%s'\n", name, pickFrom(random, someFiles))
	}
	return script
}

// randomRules takes a file's name as the shell reads it.
func randomRules(random *rand.Rand, file string) string {
	script := `printf '%s\n'`
	for range 1 + random.IntN(5) {
		script += " '" + pickFrom(random, someRules) + "'"
	}
	return script + " >" + file + "\n"
}

// gitsOwnList returns the files on the disk that git tracks or offers to, also in the checkouts inside.
func gitsOwnList(t *testing.T, dir string) (names []string) {
	t.Helper()
	listing := testkit.GitScriptIn(t, dir, `git ls-files -z --cached --others --exclude-standard`)
	for name := range strings.SplitSeq(listing, "\x00") {
		switch info, err := os.Lstat(dir + "/" + name); {
		case err != nil || name == "" || path.Base(name) == ".gitignore":
		case info.IsDir():
			for _, inner := range gitsOwnList(t, dir+"/"+name) {
				names = append(names, path.Join(name, inner))
			}
		default:
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestSourcesAreGitsOwnListInRandomCheckouts(t *testing.T) {
	t.Setenv("GIT_CONFIG_NOSYSTEM", "1")
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	for i, kind := range slices.Sorted(maps.Keys(checkoutKinds)) {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(kind, " ", seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, uint64(i)))
				script := "git init -q origin; cd origin; put a/tracked a/b/tracked b/tracked\n" + randomFiles(random)
				for _, dir := range []string{"", "a/", "a/b/", "b/"} {
					script += randomRules(random, dir+".gitignore")
				}
				script += "git add .; git add -f .gitignore a/.gitignore a/tracked; git commit -qm one; cd ..\n" +
					checkoutKinds[kind] + "\n" + randomFiles(random) +
					randomRules(random, `"$(git rev-parse --git-path info/exclude)"`)
				if seed%2 == 1 {
					script += "git init -q a/inner; (cd a/inner\n" + randomFiles(random) + randomRules(random, ".gitignore") + ")\n"
				}
				top := testkit.GitScriptIn(t, t.TempDir(), script+"pwd -P")
				listed := gitsOwnList(t, top) // from a subdirectory, ls-files itself overlooks rules that only the index has
				for _, named := range []string{top, top + "/a"} {
					var want []string
					for _, name := range listed {
						if below, isBelow := strings.CutPrefix(top+"/"+name, named+"/"); isBelow {
							want = append(want, below)
						}
					}
					if _, err := os.Stat(named); err != nil {
						continue
					}
					bundle := new(content.Bundle)
					nodes, err := filetree.NewScanner(bundle, filetree.Options{HeedGit: true}).Resolve(t.Context(), []string{named})
					succeed(t, err)
					got := slices.DeleteFunc(namesIn(t, bundle, nodes[0], ""), func(name string) bool {
						return name == "" || strings.HasSuffix(name, "/") // git lists no empty directory
					})
					if slices.Sort(got); !slices.Equal(got, want) {
						t.Errorf("in %s, got\n%q, but git lists\n%q, after\n%s", named, got, want, script)
					}
				}
			})
		}
	}
}

func TestANameThatGitWouldTakeForAbsentRulesIsRefused(t *testing.T) {
	root := testkit.GitScript(t, `git init -q; echo '?' >.gitignore; put kept; git add .; git commit -qm a
		git sparse-checkout set --no-cone /kept; put '*'`)
	scanner := filetree.NewScanner(new(content.Bundle), filetree.Options{HeedGit: true})
	_, err := scanner.Resolve(t.Context(), []string{root})
	if _, refused := errors.AsType[*git.UnreadableError](err); !refused || !strings.Contains(err.Error(), `"./*"`) {
		t.Errorf("got %v", err)
	}
}
