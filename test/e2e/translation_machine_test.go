package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestTranslationRefusesFlagsThatAskForTheBuildersProcessor(t *testing.T) {
	const compile = "build a.o: sh ../a.c\n  c = cc -c ../a.c -o a.o "
	for name, c := range map[string]translated{
		"-march":             {edges: compile + "-march=native", failure: "a.o cannot be a step of a recipe, since -march=native means"},
		"-mtune":             {edges: compile + "-mtune=native", failure: "-mtune=native means"},
		"for a nested build": {edges: chain("CFLAGS='-mcpu=native+crc -O2' true"), failure: "-mcpu=native means"},
		"in a group":         {edges: compile + "-march=native", flags: "--together a.o", failure: "-march=native means"},
		"in its response file": {
			edges: compile + "@a.rsp\n  rspfile = a.rsp\n  rspfile_content = -march=native", failure: "-march=native means",
		},
		"in a source":       {edges: compile + "@../outer", failure: "-march=native means"},
		"a named processor": {edges: compile + "-mtune=generic -DKIND=native"},
		"an unwanted edge":  {edges: chain(":") + compile + "-march=native\ndefault sx"},
	} {
		c.files = names{"p/a.c": "", "p/outer": "-O2 @../inner", "p/inner": "-march=native\n"}
		t.Run(name, c.check)
	}
}

func TestTranslationNeedsNoUserInItsImage(t *testing.T) {
	w := onShared(t)
	w.Shell(`for tool in sh cat mkdir; do
		for file in $(command -v $tool) $(ldd $(command -v $tool) | grep -o '/[^ ]*'); do install -D $file image$file; done
	done
	test -e image/bin/sh || install -D /bin/sh image/bin/sh; cp ` + harness.Program(t) + " quarry")
	w.Write("image/etc/passwd", "root:x:0:0::/:/bin/sh\n")
	w.Write("manifest", "rule r\n  command = echo made >out\nbuild out: r\n")
	w.Write("build.json", `{"image": "./image", "outputs": {"out": "configure^build^out"}, "steps": {"configure": {
		"inputs": {"build/build.ninja": "./manifest", "quarry": "./quarry"}, "recipes": {"build": "generated.json"},
		"run": ["./quarry", "ninja", "-C", "build", "--recipe", "generated.json", "out"]}}}`)
	w.Build("build.json", "-o", "result")
	equal(t, "the output", w.Shell("cat result/out"), "made\n")
}
