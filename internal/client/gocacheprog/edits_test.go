package gocacheprog

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/fstest"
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
	if err := errors.Join(w.check(), os.Remove(dir+"/current"), os.Symlink("b", dir+"/current")); err != nil {
		t.Fatal(err)
	}
	if err := w.check(); !errors.Is(err, errEdited) {
		t.Errorf("got %v", err)
	}
}
