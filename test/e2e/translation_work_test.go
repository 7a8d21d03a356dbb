package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestOfferedTargetIsAsTheLastEdgeLeavesIt(t *testing.T) {
	const object = "build a.o: sh ../a.c\n  c = cc -c ../a.c -o a.o\n"
	const link = "build app: sh a.o\n  c = cc a.o -o app"
	for name, c := range map[string]translated{
		"plain":  {output: "app", edges: object + link},
		"signed": {output: "app", edges: object + link + "\nbuild sign: stamp app\n  c = echo 1 >>app\ndefault app sign"},
		"removed": {
			output: "app", failure: `has no "app"`,
			edges: object + link + "\nbuild drop: stamp app\n  c = rm app\ndefault app drop",
		},
		"drafted first": {
			output: "app", edges: object + "build draft: stamp\n  c = touch app\nbuild drop: stamp draft\n  c = rm app\n" +
				"build app: sh a.o drop\n  c = cc a.o -o app",
		},
		"directory that a compile adds to": {
			output: "d", edges: "build d: sh\n  c = mkdir -p d; touch d/old d/kept\nbuild drop: stamp d\n  c = rm d/old\n" +
				"build d/a.o: sh d\n  c = cc -c ../a.c -o d/a.o\ndefault d d/a.o drop",
		},
		"map of a later link": {
			output: "map", edges: object + "build map: sh\n  c = touch map\n" +
				"build app: sh a.o map\n  c = cc a.o -o app -Wl,-Map=map\ndefault map app",
		},
		"map that an unordered edge changes": {
			output: "copy", failure: "both change /build/p/build/map",
			edges: object + "build app: sh a.o\n  c = cc a.o -o app -Wl,-Map=map\n" +
				"build n.a: sh\n  c = echo note >>map; touch n.a\nbuild copy: sh app n.a\n  c = cp map copy",
		},
		"as the generator left it": {
			output: "l", configure: "ln -s nowhere p/build/l", edges: "build l: sh\n  c = ln -sf nowhere l",
		},
		"unordered writer": {
			output: "app", failure: "both change /build/p/build/app",
			edges: object + link + "\nbuild other.a: stamp\n  c = echo 1 >app",
		},
		"directory, file, directory": {
			output: "sxxx", failure: "makes it one again",
			edges: chain("mkdir d; touch d/f", "rm -r d; touch d", "rm d; mkdir d"),
		},
	} {
		c.files, c.file = names{"p/a.c": "int main(void) { return 0; }\n"}, "/"+c.output
		t.Run(name, func(t *testing.T) {
			if name != "removed" {
				c.check(t)
				return
			}
			w := onShared(t)
			c.write(t, w)
			contains(t, "failure", w.BuildFails("no_such_path", "build.json^quarry").Failure.Message, c.failure)
		})
	}
}

func TestTranslationRunsOnlyWhatAnEditReaches(t *testing.T) {
	w := onShared(t)
	translated{
		files: names{
			"p/a.c": "#include <made.h>\nint a = 1;\n", "p/b.c": "int b;\n", "p/in.h": "#pragma once\n", "p/old": "",
		},
		configure: "echo '#pragma once' >p/build/config.h", output: "list",
		edges: "build made.h: sh ../in.h\n  c = cat ../in.h >made.h\n" +
			"build a.o: sh ../a.c || made.h\n  c = cc -I. -c ../a.c -o a.o\nbuild b.o: sh ../b.c\n  c = cc -c ../b.c -o b.o\n" +
			"build list: sh || a.o b.o\n  c = echo *.o >list",
	}.write(t, w)
	w.Build("build.json^observed")
	for _, turn := range [][2]string{
		{"echo new >p/README; rm p/old", "|links"},
		{"echo 'int longer;' >>p/a.c", "a.o, |offer list"},
		{"echo '/* a comment */' >>p/in.h", "a.o, made.h, |check, |offer list"},
		{"rm ../quarry; (cat '" + harness.Program(t) + "'; echo) >../quarry; chmod +x ../quarry",
			"list, made.h, observed, |check, |encore made.h, |links, |offer list"},
	} {
		w.Shell("cd work; " + turn[0])
		equal(t, "steps after "+turn[0], ranOf(w, w.Build("build.json^observed"), ""), turn[1])
	}
}
