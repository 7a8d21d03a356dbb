package filetree_test

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/filetree"
	"github.com/quarrylabs/quarry/internal/git"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// namesIn lists the files and the empty directories of a tree, but for git's own files.
func namesIn(t *testing.T, bundle *content.Bundle, node content.Node, prefix string) (names []string) {
	t.Helper()
	if node.Kind != content.KindDirectory {
		return []string{strings.TrimSuffix(prefix, "/")}
	} else if node.Ref == content.Empty {
		return []string{prefix}
	}
	reader, err := bundle.Get(node.Digest).Open()
	succeed(t, err)
	data, err := io.ReadAll(reader)
	succeed(t, err)
	directory, err := content.DecodeDirectory(data)
	succeed(t, err)
	for _, entry := range directory.Entries {
		if entry.Name != ".gitignore" && entry.Name != ".gitmodules" {
			names = append(names, namesIn(t, bundle, entry.Node, prefix+entry.Name+"/")...)
		}
	}
	return names
}

func TestWhatGitIgnoresIsLeftOut(t *testing.T) {
	const begin = `git init -q; printf '*.log\nobjects/\n' >.gitignore; `
	for _, c := range []struct{ name, script, named, want, leftOut string }{
		{"tracked, new and ignored", begin + `put s/a s/b s/kept.log s/a.log s/objects/o s/new/er/c s/new/er/c.log; git add -f s/a s/kept.log`,
			".", "s/a s/b s/kept.log s/new/er/c", "s/a.log s/new/er/c.log s/objects/"},
		{"tracked in an ignored directory", begin + `put objects/d/kept objects/d/o objects/o; git add -f objects/d/kept`,
			". objects", "objects/d/kept | d/kept", "objects/d/o objects/o"},
		{"names that sort between a directory and its files", begin +
			`put a.log/x a.log-1.log a.log.log; git add -f a.log/x a.log-1.log`,
			".", "a.log-1.log a.log/x", "a.log.log"},
		{"in the place of tracked directories", begin + `put a a.log/a d/b.log/b d/c; git add -f .; rm -r a.log d/b.log
			put a.log; ln -s c d/b.log`, ".", "a d/c", "a.log d/b.log"},
		{"nested rules", begin + `put s/a.log s/b.log s/t/x x; printf '!a.log\r\nx\r\n' >s/.gitignore`, ".", "s/a.log x",
			"s/b.log s/t/x"},
		{"rules above the named directory", begin + `put s/t/a s/t/a.log`, "s/t", "a", "s/t/a.log"},
		{"a link to the directory", begin + `put s/a s/a.log; ln -s s link`, "link", "a", "s/a.log"},
		{"the user's own rules", `git init -q; put a b c; echo a >.git/info/exclude; echo b >.git/mine; git config core.excludesFile "$PWD/.git/mine"`,
			".", "c", "a b"},
		{"names like patterns", begin + `put kept.log '*.log' ':(top)a.log' -.log '[k]ept.log' :b; git add -f kept.log`,
			".", ":b kept.log", "*.log -.log :(top)a.log [k]ept.log"},
		{"what cannot be stored", begin + `put a; mkfifo pipe.log; mkdir -m 0 objects`, ".", "a", "objects/ pipe.log"},
		{"directories of ignored files alone", begin + `put a logs/old/a.log; mkdir empty`, ".", "a empty/",
			"logs/old/a.log"},
		{"a submodule", `git init -q lib; put lib/a.log; echo x >lib/.gitignore; git -C lib add .; git -C lib commit -qm a
			mkdir app; cd app; ` + begin + `git submodule -q add ../lib; put lib/x lib/new.log x`,
			"app", "lib/a.log lib/new.log x", "app/lib/x"},
		{"a checkout inside another", begin + `git init -q in; put in/a.log in/x; echo x >in/.gitignore; git init -q objects; put objects/o`,
			".", "in/a.log", "in/x objects/"},
		{"checkouts below no checkout", `put a.log p/a p/a.log; cd p; ` + begin + `:`, ".", "a.log p/a", "p/a.log"},
		{"a checkout in a home that ignores all", `git init -q; echo '*' >.gitignore; put p/a p/a.log; cd p; ` + begin +
			`:`, "p", "a", "p/a.log"},
		{"a linked worktree", begin + `put k.log; git add -f .; git commit -qm a; git worktree add -q w; put w/a.log w/x; echo x >.git/info/exclude`,
			"w", "k.log", "w/a.log w/x"},
		{"named, and ignored", begin + `put a a.log objects/a.log objects/d/o objects/p/x; git init -q objects/p; echo x >objects/p/.gitignore`,
			". a.log objects objects/d objects/p", "a |  | a.log d/o p/x | o | ", "a.log objects/ objects/p/x"},
		{"named, and ignored from within", begin + `put venv/lib/a; echo '*' >venv/.gitignore`, "venv", "lib/a", ""},
		{"named, with a file taken back", begin + `put d/a d/secret; printf '*\n!a\n' >d/.gitignore`, "d", "a",
			"d/.gitignore d/secret"},
		{"named, with only an ignored file", begin + `put d/a.log`, "d", "", "d/a.log"},
		{"no checkout", `put a.log; echo '*.log' >.gitignore`, ".", "a.log", ""},
		{"a .git that is no repository", `put a.log .git/HEAD c/c.log c/.git; echo '*.log' >.gitignore`,
			".", "a.log c/c.log", ""},
		{"a tracked copy of a submodule", begin + `put b/a b/b.log; echo 'gitdir: ../.git/modules/b' >b/.git; git add b`,
			"b", "a", "b/b.log"},
		{"such a .git in a checkout", begin + `put b/a b/b.log; mkdir b/.git`, "b", "a", "b/b.log"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			root, bundle := testkit.GitScript(t, c.script), new(content.Bundle)
			var paths, got []string
			for name := range strings.FieldsSeq(c.named) {
				paths = append(paths, root+"/"+name)
			}
			scanner := filetree.NewScanner(bundle, filetree.Options{HeedGit: true})
			nodes, err := scanner.Resolve(t.Context(), paths)
			succeed(t, err)
			for _, node := range nodes {
				got = append(got, strings.Join(slices.Sorted(slices.Values(namesIn(t, bundle, node, ""))), " "))
			}
			if got := strings.Join(got, " | "); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
			if got := strings.ReplaceAll(strings.Join(scanner.LeftOut(), " "), root+"/", ""); got != c.leftOut {
				t.Errorf("left out %q, want %q", got, c.leftOut)
			}
		})
	}
}

func TestACheckoutThatCannotBeReadIsRefused(t *testing.T) {
	damages := map[string]string{
		"index":       `echo rubbish >.git/index`,
		"settings":    `echo '[' >.git/config`,
		"HEAD":        `: >.git/HEAD`,
		"objects":     `rm -r .git/objects`,
		"inner index": `git init -q src/inner; put src/inner/a src/inner/.git/index`,
		"worktree":    `rm -r .git; echo 'gitdir: /elsewhere/.git/worktrees/w' >.git`,
		"submodule":   `rm -r .git; echo 'gitdir: ../.git/modules/p' >.git`,
		"moved":       `git init -q --separate-git-dir ../away; rm -r ../away/*`,
		"link":        `rm -r .git; ln -s /elsewhere/p.git .git`,
		"no git":      `:`,
	}
	if os.Getuid() != 0 {
		damages["closed rules"] = `chmod 0 .gitignore`
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			root := testkit.GitScript(t, `git init -q; mkdir p; cd p; git init -q; put src/a src/.env; echo .env >.gitignore; git add .; `+damage)
			if name == "no git" {
				t.Setenv("PATH", root)
			}
			_, err := filetree.NewScanner(new(content.Bundle), filetree.Options{HeedGit: true}).Resolve(t.Context(),
				[]string{root + "/p/src"})
			if _, refused := errors.AsType[*git.UnreadableError](err); !refused {
				t.Errorf("got %v", err)
			}
		})
	}
}

// BenchmarkCheckout scans the directory that QUARRY_BENCH_CHECKOUT names, with and without git.
func BenchmarkCheckout(b *testing.B) {
	dir := os.Getenv("QUARRY_BENCH_CHECKOUT")
	if dir == "" {
		b.Skip("QUARRY_BENCH_CHECKOUT is not set")
	}
	for name, heeds := range map[string]bool{"plain": false, "git": true} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := filetree.NewScanner(new(content.Bundle), filetree.Options{HeedGit: heeds}).Resolve(b.Context(),
					[]string{dir})
				succeed(b, err)
			}
		})
	}
}
