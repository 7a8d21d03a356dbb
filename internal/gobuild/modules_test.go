package gobuild

import (
	"cmp"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/dirhash"
)

func TestAModuleWithTheHashOfAnotherVersionIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("GOPROXY", "https://proxy.test")
	t.Setenv("GONOPROXY", "")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(writeFile("module/a.go", []byte("package a")))
	sum, err := dirhash.HashDir("module", "a.test/a@v1.0.0", dirhash.Hash1)
	must(err)
	for version, isRight := range map[string]bool{"v1.0.0": true, "v1.1.0": false} {
		must(writeFile("go.mod", []byte("module app\ngo 1.24\nrequire a.test/a "+version)))
		must(writeFile("go.sum", []byte("a.test/a "+version+" "+sum)))
		found, err := readModules(".", "")
		must(err)
		r := newRecipe()
		cache, err := found.addFetches(Options{}, r, nil)
		must(err)
		check, _ := cache.Inputs["cache/download/a.test/a/@v/"+version+".ziphash"].(string)
		if check == "" {
			t.Fatal("the module cache waits for no check")
		}
		var p performance
		must(readJSON(r.Steps[strings.TrimSuffix(check, "^out")].Inputs[taskInput].(string), &p.task))
		for _, c := range p.Commands {
			err = cmp.Or(err, p.do(c))
		}
		if (err == nil) != isRight || err != nil && !strings.Contains(err.Error(), "a.test/a@"+version) {
			t.Errorf("%s: got %v", version, err)
		}
	}
}
