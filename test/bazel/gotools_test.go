package bazel

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestGoSharesNothingBetweenTwoCompilersOfOneVersion(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Write("m/go.mod", "module m\n")
	w.Write("m/m.go", "package m")
	run := func(script string) string { return onNewMachine(t, w, harness.Program(t), script) }
	equal(t, "making another Go", run(`set -e; real=$(go env GOROOT) tools=$(go env GOTOOLDIR)
		own=other/pkg/tool/${tools##*/}; mkdir -p other/bin other/src $own
		cp $real/bin/go other/bin; cp $real/VERSION other; ln -s $tools/* $own; rm $own/compile
		cp $tools/compile $own; echo patched >>$own/compile`), "")
	const other = "export GOROOT=$PWD/other; cd m; $GOROOT/bin/go build -v ."
	equal(t, "compiled by the other", run(other), "m\n")
	equal(t, "compiled by the other again", run(other), "")
	equal(t, "compiled by the usual one", run("cd m; go build -v ."), "m\n")

	for _, wrap := range []string{
		`printf '#!/bin/sh\nexec %s "$@"\n' $tools/compile >$own; chmod +x $own`,
		`echo "package main; import (\"os\"; \"syscall\"); func main() { syscall.Exec(\"$tools/compile\", os.Args, os.Environ()) }" >w.go
		GOCACHEPROG= GOCACHE=$PWD/cache go build -o $own w.go`,
	} {
		const prepare = `set -e; tools=$(go env GOTOOLDIR); own=other/pkg/tool/${tools##*/}/compile; rm $own; `
		equal(t, "wrapping the compiler", run(prepare+wrap), "")
		for range 2 {
			equal(t, "compiled behind a wrapper", slices.Contains(strings.Split(run(other), "\n"), "m"), true)
		}
		contains(t, run(other), `is not Go's own "compile"`)
	}
}

func TestGoGoesOnWithoutACredential(t *testing.T) {
	t.Parallel()
	for _, config := range []string{"", "absent.json"} {
		w := harness.NewWorkspace(t).With(config)
		for _, want := range []bool{true, false} {
			compiled, said := goBuild(t, w, "a word")
			equal(t, "compiled", compiled, want)
			contains(t, said, "goes on without the shared cache")
		}
	}
}

func TestGoSharesNothingBetweenTwoSetsOfAssemblyHeaders(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	for header, included := range map[string]string{
		"pkg/include/word.h": "word.h", "src/runtime/cgo/word.h": "../runtime/cgo/word.h",
		"src/runtime/word.h": "../runtime/word.h",
	} {
		w := c.Workspace(t)
		w.Write("m/go.mod", "module m\n")
		w.Write("other/src/word/word.go", "package word")
		w.Write("other/src/word/word.s", "#include \""+included+"\"\nDATA ·w(SB)/8, $WORD\nGLOBL ·w(SB), 8, $8\n")
		run := func(script string) string { return onNewMachine(t, w, harness.Program(t), script) }
		equal(t, "making another Go", run(`set -e; real=$(go env GOROOT); mkdir other/bin other/pkg
			cp $real/bin/go other/bin; cp $real/VERSION other; ln -s $real/pkg/tool other/pkg`), "")
		build := func(word string) string {
			w.Write("other/"+header, "#define WORD \""+word+"\"\n")
			return run("export GOROOT=$PWD/other; cd m; rm -f ../w.a; $GOROOT/bin/go build -v -o ../w.a word 2>&1; " +
				"grep -ao 'word no[12]' ../w.a")
		}
		equal(t, "the first build with "+header, build("word no1"), "word\nword no1\n")
		equal(t, "another with the same "+header, build("word no1"), "word no1\n")
		equal(t, "one with another "+header, build("word no2"), "word\nword no2\n")
	}
}

func TestGoNeedsNoHomeBesideItsOwnCache(t *testing.T) {
	t.Parallel()
	w := harness.NewWorkspace(t)
	w.Write("m/go.mod", "module m\n")
	w.Write("m/m.go", "package m")
	w.Shell(`env -u HOME -u XDG_CACHE_HOME -u QUARRY_CONFIG GOPATH="$PWD/path" GOCACHE="$PWD/cache" ` +
		`GOCACHEPROG='` + harness.Program(t) + ` gocacheprog' go build -C m .`)
}
