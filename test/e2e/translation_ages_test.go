package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

const oldThenNew = "echo old >old; sleep .1; echo new >new"

func TestTranslatedEdgesFindTheOrderOfEarlierFiles(t *testing.T) {
	const update = "cp -p old res; cp -u new res"
	for name, c := range map[string]translated{
		"of an edge":       {edges: chain(oldThenNew, ":", update)},
		"of the generator": {configure: "(cd p/build; " + oldThenNew + ")", edges: chain(update)},
		"in a script":      {files: names{"p/pick": update}, edges: chain(oldThenNew, "sh ../pick")},
		"under make": {
			files: names{"p/rules": "old: new; cp new old"}, edges: chain(oldThenNew, "make -f ../rules"),
		},
		"in a built script": {
			files: names{"p/pick": update}, edges: chain(oldThenNew, "cp ../pick .", "sh pick"),
		},
		"of two sources": {
			files: names{"p/build/old": "old", "p/build/new": "new"}, edges: chain(update), failure: "sources keep no times",
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			c.check(t)
		})
	}
}

// Each project has what make left before "in" was edited.
func TestTranslatedEdgesRemakeProductsAmongTheSources(t *testing.T) {
	const copied = " && cp ../v/out* res"
	for name, c := range map[string]translated{
		"object": {
			files: names{"p/v/Makefile": "$(addsuffix .o,out): in; cp in $@", "p/v/out.o": "old"},
			edges: chain("make -C ../v" + copied),
		},
		"ignored file": {
			files: names{"p/v/Makefile": "$(strip out): in; cp in $@", "p/v/out": "old", "p/.gitignore": "/v/*\n!in\n"},
			edges: chain("make -C ../v" + copied), failure: "the command would replace /build/p/v/out", // it could be an edit
		},
		"checked-in target": {
			files: names{"p/v/Makefile": "T = out\n$(T): in\n\tcp in $@", "p/v/out": "old", "p/run": "cd ../v\nmake\n"},
			edges: chain("sh ../run" + copied), failure: "the command would replace /build/p/v/out", // it could be an edit
		},
		"program": {
			files: names{"p/v/Makefile": "out: in; cp in $@", "p/v/out": "\x7fELF"}, edges: chain("make -C ../v" + copied),
		},
		"declared output": {
			files: names{"p/v/Makefile": "out: in; cp in $@", "p/v/out": "old"},
			edges: "build ../v/out: sh\n  c = ma$$(echo k)e -C ../v" + copied,
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/make")
			w := onShared(t)
			c.files["p/v/in"], c.output = "new", "build-directory/res"
			c.write(t, w)
			if c.failure != "" {
				contains(t, "failure", w.BuildFails("step_failed", "build.json^observed").Failure.Message, c.failure)
				w.Shell("rm work/p/v/out")
			}
			w.Build("build.json^observed", "-o", "result")
			equal(t, "the product", w.Shell("cat result/observed"), "new")
			w.Build("build.json^observed", "--check")
		})
	}
}

func TestTranslatedTestsThatCompareTimesFindThem(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"CTest": {cmake: `add_test(NAME a COMMAND sh -c "test app -nt ../project/a.c")`},
		"Meson": {meson: "test('a', find_program('sh'), args: files('check'))"},
	} {
		c.files, c.tests = names{"check": "find app -newer ../project/a.c | grep app"}, "a"
		t.Run(name, c.check)
	}
}
