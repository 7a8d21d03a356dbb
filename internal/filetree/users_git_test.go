package filetree_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestGitSeesACheckoutAsInTheUsersShell(t *testing.T) {
	const linked = `mkdir -p disk/work; ln -s disk/work work; git init -q work/app; put work/app/d/a work/app/d/.env
		echo .env >rules; git config -f included core.excludesFile "$PWD/rules"
		git config -f settings "includeIf.gitdir:$PWD/work/.path" "$PWD/included"`
	const apart = `git init -q --bare r.git; put w/d/a w/d/.env; echo .env >w/.gitignore`
	const inHook = `git init -q w; put w/d/a w/d/.env; echo /d/.env >w/.gitignore`
	const elsewhere = `git init -q r; put r/tracked; git -C r add .; ` + apart
	const exported = `git init -q w; put w/app/a w/app/t.gen w/app/d.gen/b w/z/t.gen; echo other >w/z/t.gen
		ln -s a w/app/l.gen; echo '*.gen' >w/app/.gitignore; git -C w add -f .
		mkdir -p x/src; git -C w archive "$(git -C w write-tree):app" | tar -xC x/src
		put x/src/secret.gen x/src/d.gen/secret`
	for _, c := range []struct{ name, script, in, variables, named, want string }{
		{"behind a link", linked, "work/app", "", ".", "d/a"},
		{"deep behind a link", linked, "work/app/d", "", ".", "a"},
		{"named through a link", linked, ".", "", "work/app", "d/a"},
		{"named by variables", apart, "w", "GIT_DIR=../r.git GIT_WORK_TREE=.", "d", "a"},
		{"named by GIT_DIR alone", `git init -q r; ` + apart, "w", "GIT_DIR=../r/.git", ".", "d/a"},
		{"named by core.worktree", `git init -q r; git -C r config core.worktree ../../w; ` + apart,
			"w/d", "GIT_DIR=../../r/.git", ".", "a"},
		{"below the named directory", `git init -q --bare r.git; put p/w/a p/w/.env; echo .env >p/w/.gitignore`,
			".", "GIT_DIR=r.git GIT_WORK_TREE=p/w", "p", "w/a"},
		{"in a hook that has changed its directory", inHook, "w/d", "GIT_DIR=../.git", ".", "a"},
		{"named by GIT_DIR alone, with tracked files", `git init -q r; put r/d/a; git -C r add .; ` + apart,
			"w", "GIT_DIR=../r/.git", ".", "d/a"},
		{"named by GIT_DIR alone, from a subdirectory", `git init -q r; put r/d/a; git -C r add .; ` + apart +
			`; echo .env >w/d/.gitignore`, "w/d", "GIT_DIR=../../r/.git", ".", "a"},
		{"in a hook that has exported the files", inHook + `; cd w; git add -f .; git checkout-index -a --prefix=../x/src/`,
			"x", "GIT_DIR=../w/.git", "src", "d/.env d/a"},
		{"in a hook that has exported an ignored directory", `git init -q w; put w/d/e/a; echo e >w/d/.gitignore; cd w
			git add -f .; git checkout-index -a --prefix=../x/src/; put ../x/src/d/e/secret`,
			"x", "GIT_DIR=../w/.git", "src", "d/e/a"},
		{"in a hook that has exported a subdirectory", exported, "x", "GIT_DIR=../w/.git", "src", "a d.gen/b l.gen t.gen"},
		{"likewise, and edited it", exported + `; echo more >>x/src/t.gen`, "x", "GIT_DIR=../w/.git", "src", "refused"},
		{"named by GIT_DIR alone, with no tracked file", elsewhere, "w", "GIT_DIR=../r/.git", ".", "d/a"},
		{"likewise, by the repository's own rule", elsewhere + `; echo a >r/.git/info/exclude; put w/b`,
			"w", "GIT_DIR=../r/.git", ".", "b"},
		{"likewise, with a clone that has a tracked directory's name", elsewhere + `; put r/e/a; git -C r add .
			git init -q w/d/e; put w/d/e/secret; echo e >>w/.gitignore`, "w", "GIT_DIR=../r/.git", ".", "d/a"},
		{"likewise, with a tracked file's name", elsewhere + `; echo other >r/.env; git -C r add .`,
			"w", "GIT_DIR=../r/.git", ".", "refused"},
		{"in the hook of a bare repository", apart, "w", "GIT_DIR=.", "d", ".env a"},
		{"named, and out of reach", apart, "w", "GIT_DIR=../away GIT_WORK_TREE=.", "d", "refused"},
	} {
		t.Run(c.name, func(t *testing.T) {
			root := testkit.GitScript(t, c.script)
			t.Chdir(strings.TrimSuffix(root+"/"+c.in, "/."))
			t.Setenv("GIT_CONFIG_GLOBAL", root+"/settings")
			t.Setenv("XDG_CONFIG_HOME", os.DevNull)
			for variable := range strings.FieldsSeq(c.variables) {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, value)
			}
			bundle, got := new(content.Bundle), "refused"
			nodes, err := filetree.NewScanner(bundle, filetree.Options{HeedGit: true}).Resolve(t.Context(), []string{c.named})
			if _, refused := errors.AsType[*git.UnreadableError](err); !refused {
				succeed(t, err)
				got = strings.Join(slices.Sorted(slices.Values(namesIn(t, bundle, nodes[0], ""))), " ")
			}
			if got != c.want {
				t.Errorf("got %q (%v), want %q", got, err, c.want)
			}
		})
	}
}
