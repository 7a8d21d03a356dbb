package gocacheprog

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/mod/sumdb/dirhash"
)

func TestAllModulesOfAWorkspaceAreWatched(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"go.work":    {Data: []byte("use ./a\nuse ./b\nreplace c => ./c\n")},
		"a/go.mod":   {Data: []byte("module a\nreplace e => x.test/e v1.0.0\n")},
		"a/sub/s.go": {},
		"b/go.mod":   {Data: []byte("module b\nreplace d => ../d\n")},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir + "/a/sub")
	t.Setenv("GOWORK", "")
	want := []string{dir + "/a", dir + "/b", dir + "/c", dir + "/d"}
	if roots, err := moduleRoots(); err != nil || !slices.Equal(roots, want) {
		t.Errorf("got %v, %v", roots, err)
	}
}

func TestASwitchedLinkToTheCheckoutIsAnEdit(t *testing.T) {
	dir, module := t.TempDir(), &fstest.MapFile{Data: []byte("module m\n")}
	err := os.CopyFS(dir, fstest.MapFS{"a/m/go.mod": module, "b/m/go.mod": module})
	if err := errors.Join(err, os.Symlink("a", dir+"/current")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir + "/current/m")
	t.Setenv("GOWORK", "off")
	t.Setenv("GOROOT", dir+"/a")
	w := beginWatch()
	if err := errors.Join(w.check(w.since), os.Remove(dir+"/current"), os.Symlink("b", dir+"/current")); err != nil {
		t.Fatal(err)
	}
	if err := w.check(w.since); !errors.Is(err, errEdited) {
		t.Errorf("got %v", err)
	}
}

func TestEveryPlaceThatGoBuildsFromIsWatched(t *testing.T) {
	const unpack = "mkdir cache/x.test/new@v1.0.0 && : >cache/x.test/new@v1.0.0/n.go"
	sum, err := dirhash.DefaultHash([]string{"x.test/new@v1.0.0/n.go"}, func(string) (io.ReadCloser, error) {
		return os.Open(os.DevNull)
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, each := range map[string]struct {
		early, late string // before and after the first result
		want        error
	}{
		"a new program":           {":", "mkdir m/bin && touch m/m m/bin/m", nil},
		"Go's own files":          {"touch m/.cache/new", "rm m/.cache/old", nil},
		"a swapped package":       {":", "mv m/p was && mv other m/p && touch m/p/stamp", errEdited},
		"a download":              {unpack, ":", nil},
		"an edit of that":         {unpack, "echo >cache/x.test/new@v1.0.0/n.go", errEdited},
		"an edit in the cache":    {"echo >cache/x.test/!old@v1.0.0/o.go", ":", errEdited},
		"the workspace's vendor":  {"echo >vendor/v/v.go", ":", errEdited},
		"Go's own assembly":       {"echo >go/src/s/s.s", ":", errEdited},
		"a header of that":        {"echo >go/pkg/include/h.h", ":", errEdited},
		"a source that goes":      {":", "rm m/p/p.go && touch m/p/program", errEdited},
		"a package that goes":     {":", "rm -r m/p", errEdited},
		"one that comes and goes": {"touch m/p/q.go && rm m/p/q.go", ":", errEdited},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			err := os.CopyFS(dir, fstest.MapFS{
				"go.work": {Data: []byte("use ./m\n")}, "vendor/v/v.go": {}, "cache/x.test/!old@v1.0.0/o.go": {},
				"m/go.mod": {Data: []byte("module m\n")}, "m/p/p.go": {}, "other/p.go": {}, "m/.cache/old": {},
				"go/src/s/s.s": {}, "go/pkg/include/h.h": {},
				"m/go.sum": {Data: []byte("x.test/Old v1.0.0 h1:=\nx.test/new v1.0.0 " + sum + "\n")},
			})
			t.Chdir(dir)
			t.Setenv("GOWORK", "")
			t.Setenv("GOROOT", dir+"/go")
			t.Setenv("GOCACHE", dir+"/m/.cache")
			t.Setenv("GOMODCACHE", dir+"/cache")
			w := beginWatch()
			err = errors.Join(err, exec.Command("sh", "-c", each.early).Run())
			w.noteCompiled()
			if err := errors.Join(err, exec.Command("sh", "-c", each.late).Run()); err != nil {
				t.Fatal(err)
			}
			if err := w.check(w.since); !errors.Is(err, each.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestNamedFilesAndVersionsAreStray(t *testing.T) {
	for command, stray := range map[string]bool{
		"go build ./...": false, "vim main.go": false, "/usr/bin/go run ../x.go a": true, "go install x.test/x@latest": true,
		"go build -ldflags -X main.by=ci@runner -o /job@2/m": false,
	} {
		if strayArgument().MatchString(strings.ReplaceAll(command, " ", "\x00")) != stray {
			t.Errorf("%q is misjudged", command)
		}
	}
}
