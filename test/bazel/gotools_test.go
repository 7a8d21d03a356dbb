package bazel

import (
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
		printf '#!/bin/sh\nexec %s -B "$@"\n' $tools/compile >$own/compile; chmod +x $own/compile`), "")
	const other = "export GOROOT=$PWD/other; cd m; $GOROOT/bin/go build -v ."
	equal(t, "compiled by the other", run(other), "m\n")
	equal(t, "compiled by the other again", run(other), "")
	equal(t, "compiled by the usual one", run("cd m; go build -v ."), "m\n")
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
