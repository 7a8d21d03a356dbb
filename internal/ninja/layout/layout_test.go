package layout

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// tree returns a directory, with no link in its path, that holds the files.
func tree(t *testing.T, files map[string]string) string {
	t.Helper()
	top, err := filepath.EvalSymlinks(t.TempDir())
	for name, text := range files {
		name = filepath.Join(top, name)
		text = os.Expand(text, func(string) string { return top })
		err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, []byte(text), 0o666))
	}
	if err != nil {
		t.Fatal(err)
	}
	return top
}

func TestTheProjectsDirectories(t *testing.T) {
	top := tree(t, map[string]string{
		"src/a.c": "", "src/out/own.c": "", "src/lib/b.c": "",
		"cmake/CMakeCache.txt":                 "\nCMAKE_HOME_DIRECTORY:INTERNAL=$TOP/alias\r\n",
		"src/meson/meson-info/meson-info.json": `{"directories": {"source": "$TOP/src"}}`,
	})
	if err := os.Symlink("src", top+"/alias"); err != nil {
		t.Fatal(err)
	}
	src := top + "/src"
	for _, c := range []struct {
		name, inputs string
		want         Layout
	}{
		{"CMake's, through a link", "", Layout{top + "/cmake", src, []string{src, top + "/cmake"}, true, "", nil, ""}},
		{"Meson's, inside", "", Layout{src + "/meson", src, []string{src}, true, "", nil, ""}},
		{"beside the sources", "../lib/b.c", Layout{src + "/out", src, []string{src}, true, "", nil, ""}},
		{"with a source of its own", "../a.c own.c", Layout{src + "/out", src, []string{src}, false, "", nil, ""}},
		{"among the sources", "a.c", Layout{src, src, []string{src}, false, "", nil, ""}},
		{"with an input of the system's", "a.c /etc/passwd", Layout{src, src, []string{src}, false, "", nil, ""}},
	} {
		graph, err := manifest.Load("build.ninja", func(string) ([]byte, error) {
			return []byte("rule run\n  command = true\nbuild a: run " + c.inputs + "\n"), nil
		})
		if err != nil {
			t.Fatal(err)
		}
		got := New(c.want.Build, graph)
		if got.Checkout, got.home = "", ""; !reflect.DeepEqual(*got, c.want) {
			t.Errorf("%s: got %+v, want %+v", c.name, *got, c.want)
		}
	}
}

func TestTheHomeDirectoryIsNoProject(t *testing.T) {
	top := tree(t, map[string]string{"app/main.c": "", "app/build/build.ninja": "", "sdk/start.c": ""})
	t.Setenv("HOME", top)
	graph, err := manifest.Load("build.ninja", func(string) ([]byte, error) {
		return []byte("rule run\n  command = true\nbuild a: run ../../sdk/start.c ../main.c\n"), nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := New(top+"/app/build", graph); got.Source != top+"/app" || !got.Separate {
		t.Errorf("got %+v", got)
	}
}
