package git

import (
	"crypto/sha1" //nolint:gosec // Only its size is used.
	"os"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

const someFiles = `put a b/c 'b/d e' b.c é/12345678; git add .; git commit -qm one; `

func TestTheIndexIsListedAsGitListsIt(t *testing.T) {
	const start = "git init -q; " + someFiles
	for name, c := range map[string]struct {
		script  string
		isPlain bool
	}{
		"committed":   {start + ":", true},
		"to be added": {start + "put new; git add -N new; git update-index --skip-worktree a", true},
		"conflict": {start + "git checkout -qb x; echo x >a; git commit -qam x; git checkout -q main; echo y >a; " +
			"git commit -qam y; ! git merge x", true},
		"long name": {start + `printf '100644 %s\t%05000d\n' $(git rev-parse :a) 0 | git update-index --index-info`, true},
		"version 4": {start + "git update-index --index-version 4", false},
		"split":     {start + "git update-index --split-index; put new; git add new", false},
		"sparse":    {start + "git sparse-checkout set --cone --sparse-index b", false},
		"no index":  {"git init -q", false},
		"SHA-256":   {"git init -q --object-format=sha256; " + someFiles + ":", false},
		"elsewhere": {"git init -q --separate-git-dir=elsewhere; echo elsewhere >.gitignore; " + someFiles + ":", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkout := &Checkout{Top: testkit.GitScript(t, c.script)}
			want, err := checkout.run(t.Context(), "", "ls-files", "-z")
			if err != nil {
				t.Fatal(err)
			} else if err := checkout.ReadIndex(t.Context()); err != nil || !slices.Equal(checkout.index, records(want)) {
				t.Errorf("got %q, %v; want %q", checkout.index, err, want)
			}
			data, _ := os.ReadFile(checkout.Top + "/.git/index") // some have none there
			if _, isPlain := parseIndex(data, sha1.Size); isPlain != c.isPlain {
				t.Errorf("whether it is read as a plain one of SHA-1: %v", isPlain)
			}
		})
	}
}

func TestADamagedIndexGivesNoOtherCountOfNames(t *testing.T) {
	data, err := os.ReadFile(testkit.GitScript(t, "git init -q; "+someFiles+":") + "/.git/index")
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := parseIndex(data, sha1.Size)
	for i := range data {
		changed := slices.Clone(data)
		changed[i] ^= 0xff
		for _, damaged := range [][]byte{data[:i], changed} {
			if names, isPlain := parseIndex(damaged, sha1.Size); isPlain && len(names) != len(whole) {
				t.Errorf("with damage at byte %d: got %q", i, names)
			}
		}
	}
}
