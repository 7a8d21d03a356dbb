package e2e_test

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// A translated is a project that one step builds with ninja, and another translates.
type translated struct {
	// edges end the manifest in p/build. Its rule "sh" runs $c, and "stamp" then touches the output.
	edges     string
	files     names
	configure string // runs first in both steps
	env       names
	recipe    string // where the translation goes
	flags     string // of the translation
	// output is the one that is selected, and file its path in the build directory. Both default to the whole.
	output, file string
	// failure is part of the message with which the translation or its build must fail.
	failure string
}

func (c translated) write(t *testing.T, w *harness.Workspace) {
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/cc")
	if c.edges != "" {
		w.Write("work/p/build/build.ninja", "rule sh\n  command = $c\nrule stamp\n  command = ($c) && touch $out\n"+c.edges+"\n")
	}
	for name, text := range c.files {
		w.Write("work/"+name, text)
	}
	harness.Check(t, os.Symlink(harness.Program(t), w.Path("quarry")))
	given, file := inputs{".": "./work", "quarry": "./quarry"}, cmp.Or(c.recipe, "r.json")
	translate := []string{"sh", "-ec", c.configure + "\n./quarry ninja -C p/build --recipe " + file + " " + c.flags}
	selection := "^r^" + cmp.Or(c.output, "build-directory")
	w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"ninja": {
				Run:    []string{"sh", "-ec", c.configure + "\nninja -j1 -C p/build; rm -f p/build/.ninja_*"},
				Inputs: given, Env: c.env, Outputs: names{"out": "p/build" + c.file},
			},
			"configure": {Run: translate, Inputs: given, Env: c.env, Recipes: names{"r": file}},
			"observed": {
				Run: translate, Inputs: given, Env: c.env, Recipes: names{"r": file}, Workspace: &harness.StepWorkspace{},
			},
		},
		Outputs: names{"ninja": "ninja^out", "quarry": "configure" + selection, "observed": "observed" + selection},
	})
}

func (c translated) check(t *testing.T) {
	w := onShared(t)
	c.write(t, w)
	if c.failure != "" {
		contains(t, "failure", w.BuildFails("step_failed", "build.json^quarry").Failure.Message, c.failure)
	} else if outputs := w.Build("build.json", "-o", "result").Outputs; outputs["quarry"] != outputs["ninja"] {
		t.Errorf("the outputs differ from ninja's:\n%s", w.Shell("diff -ra result/ninja result/quarry || :"))
	} else if outputs["observed"] != outputs["ninja"] {
		t.Errorf("a workspace generator's differ from ninja's:\n%s", w.Shell("diff -ra result/ninja result/observed || :"))
	}
}

// chain returns edges that run commands one after another.
func chain(commands ...string) (edges string) {
	previous := ""
	for _, command := range commands {
		edges += "build s" + previous + "x: stamp"
		if previous != "" {
			edges += " s" + previous
		}
		edges, previous = edges+"\n  c = "+command+"\n", previous+"x"
	}
	return edges
}

const twoNames = "build tools-dump: sh\n  c = echo top >tools-dump\nbuild tools/dump: sh\n  c = echo below >tools/dump\n"

func TestTranslationLeavesNinjasFiles(t *testing.T) {
	header := names{"p/a.c": "#include <search.h>\n", "sdk/search.h": "int pinned;\n"}
	const compile = "build a.o: sh ../a.c\n  c = cc -c ../a.c -o a.o "
	for name, c := range map[string]translated{
		"input beside the project": {files: header, edges: compile + "-I/build/sdk"},
		"generator's /tmp":         {files: header, configure: "mv sdk /tmp", edges: compile + "-I/tmp/sdk"},
		"variables":                {env: names{"OWN": "given"}, configure: "export LATE=set", edges: chain("echo $$OWN $$LATE >seen")},
		"umask":                    {configure: "umask 027", edges: "build a: sh\n  c = touch a\nbuild b: sh a\n  c = stat -c %a a >b"},
		"depfile":                  {files: header, edges: compile + "-MD -MF a.d\n  deps = gcc\n  depfile = a.d"},
		"older depfile and response file": {
			files: header, configure: "cd p/build; mkdir o; echo old | tee o/a.d a.rsp; cd ../..",
			edges: compile + "-MD -MF o/a.d\n  deps = gcc\n  depfile = o/a.d\n" +
				"build l.a: sh a.o\n  c = ar crD l.a @a.rsp\n  rspfile = a.rsp\n  rspfile_content = a.o",
		},
		"empty depfile": {
			files: header, configure: "touch p/build/a.d", edges: compile + "\n  deps = gcc\n  depfile = a.d",
		},
		"depfile behind a link that moves": {
			files: header, configure: "cd p/build; mkdir x y; ln -s x o; echo kept >x/a.d; cd ../..",
			edges: chain("ln -sfn y o") + "build a.o: sh ../a.c | sx\n  c = cc -c ../a.c -o a.o -MD -MF o/a.d\n" +
				"  deps = gcc\n  depfile = o/a.d",
		},
		"sibling's older layer": {edges: "build info: sh\n  c = echo draft >info\nbuild finish: stamp info\n  c = echo final >info\n" +
			"build a: stamp info\n  c = :\nbuild b: stamp info\n  c = :\nbuild c: stamp info\n  c = :\nbuild tool: stamp a b c\n  c = :\n" +
			"build packed: sh finish tool\n  c = cp info packed"},
		"removals": {files: names{"p/source": ""}, edges: chain(
			"mkdir -p d/e; echo 1 | tee d/key d/back d/e/f; touch d/$$(printf '\\265')", "rm -r d ../source; mkdir d", "echo 1 >d/back", "find .. ! -name '.ninja_*' | sort >/tmp/l; mv /tmp/l list")},
		"recipe in the build directory": {recipe: "p/build/r.json", edges: chain("echo * >list")},
		"header that nothing waits for": {
			files: header, edges: chain("echo 'int made;' >search.h") + "build b: stamp\n  c = :\nbuild a.o: sh ../a.c\n  c = cc -I. -c ../a.c -o a.o\ndefault sx b a.o",
		},
		"removed header": {
			files: names{"p/a.c": "#include <search.h>\n", "p/build/search.h": "int stale;\n"},
			edges: chain("rm search.h") + "build a.o: sh ../a.c || sx\n  c = cc -I. -c ../a.c -o a.o",
		},
		"directory that becomes a link": {edges: chain("mkdir d e; touch d/f e/f", "rm -r d; ln -s e d", "ls d/ >list")},
		"modes": {configure: "touch p/own; chmod 640 p/own", edges: chain(
			"mkdir -m 700 d; touch d/a b; chmod 600 d/a", "chmod 444 b", "stat -c %a d d/a b ../own >modes")},
		"mode of a source": {files: names{"p/key": ""}, edges: chain("chmod 600 ../key", "stat -c %a ../key >mode")},
		"times": {files: names{"p/build/copy": "old"}, edges: chain(
			"echo new >new; touch -d @1200000000 dated", "cp -u new copy; stat -c %Y dated >time")},
		"hard links":          {edges: chain("echo 1 >a; ln a b", "echo 2 >>a", "cp b c")},
		"later change":        {output: "app", file: "/app", edges: "build app: sh\n  c = echo app >app\nbuild sign: stamp app\n  c = echo signed >>app\ndefault app sign"},
		"late byproduct":      {output: "lib", file: "/lib", edges: "build a lib: sh\n  c = touch a\nbuild b: stamp a\n  c = echo lib >lib\ndefault lib b"},
		"configured output":   {configure: "touch p/in; echo 1 >p/build/version", edges: "build version: sh ../in\n  c = echo 2 >>version"},
		"fresh generator":     {configure: "echo 1 >p/build/made", edges: "build made: sh\n  c = echo 2 >made\n  generator = 1"},
		"beside a clash":      {edges: twoNames},
		"clash":               {edges: twoNames, output: "tools-dump", failure: "tools-dump could mean"},
		"clash with an alias": {edges: chain(":") + "build a/b: stamp\n  c = :\nbuild a-b: phony sx", output: "a-b", failure: "a-b could mean"},
		"two writers":         {edges: "build a: stamp\n  c = echo 1 >>index\nbuild b: stamp\n  c = echo 1 >>index", failure: "both change /build/p/build/index"},
		"alias, named twice": {
			edges: "build src/app: sh\n  c = echo 1 >src/app\nbuild app: phony src/app",
			flags: "app app", output: "app", file: "/src/app",
		},
		"alias with the name that its file gets": {
			edges: "build a/b: stamp\n  c = :\nbuild a-b: phony a/b", flags: "a-b", output: "a-b", file: "/a/b",
		},
		"clash of aliases": {
			edges: chain(":", ":") + "build a/b: phony sx\nbuild a-b: phony sxx",
			flags: "a/b a-b", output: "a-b", failure: "a-b could mean",
		},
		"two writers and a reader": {
			edges: "build a: stamp\n  c = echo a >>index\nbuild b: stamp\n  c = echo b >>index\nbuild c: stamp a b\n  c = grep a index && grep b index", failure: "both change /build/p/build/index",
		},
		"writer and remover": {
			files: names{"p/f": "1"}, edges: "build a: stamp\n  c = echo 2 >../f\nbuild b: stamp\n  c = rm ../f", failure: "both change /build/p/f",
		},
		"file left in /tmp":   {edges: chain("echo 1 >/tmp/sum", "echo 2 >>$$HOME/sum; cp ~/sum .")},
		"command in Latin-1":  {edges: chain("echo \xb5 >unit"), failure: "sx cannot be a step of a recipe, since its command"},
		"variable in Latin-1": {configure: `export UNIT=$(printf '\265')`, edges: chain(":"), failure: `"UNIT" is not UTF-8`},
		"updated archive":     {edges: chain("touch a", "tar cf a.tar a", "tar uf a.tar a"), failure: "since it updates an archive"},
		"built before":        {configure: "ninja -C p/build", edges: chain(":"), failure: "sx is left from a build"},
		"stale manifest": {
			configure: "touch p/in", edges: "build build.ninja: sh ../in\n  c = touch build.ninja\n  generator = 1\n" + chain(":"), failure: "build.ninja is out of date",
		},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslationHandsOnMoreThanBytes(t *testing.T) {
	const compile = "build a.o: sh ../a.c || sx\n  c = cc -I. -c ../a.c -o a.o"
	stamped := names{"p/a.c": "char t[] = __TIMESTAMP__;\n"}
	pasted := names{"p/a.c": "#define JOIN(a, b) a##b\nchar t[] = JOIN(__TIME, STAMP__);\n"}
	twins := names{"p/a.h": "#pragma once\n1,\n", "p/a.c": "int a[] = {\n#include \"a.h\"\n#include <a.h>\n};\n"}
	adder := names{"p/add": "echo 1 >>/tmp/sum; cp /tmp/sum .\n"}
	for name, c := range map[string]translated{
		"generator's time in a compile": {files: stamped, configure: "touch -d @1200000000 p/a.c", edges: chain(":") + compile},
		"many times in a compile": {
			files: stamped, configure: "(cd p; touch -d @1200000000 a.c $(seq 200))", edges: chain(":") + compile,
		},
		"pasted macro":               {files: pasted, configure: "(cd p; touch -d @1200000000 a.c $(seq 200))", edges: chain(":") + compile},
		"pasted macro after an edge": {files: pasted, edges: chain("touch -d @1200000000 ../a.c $$(seq 200)") + compile},
		"pasted macro after a second date": {
			files: pasted, configure: "(cd p; touch -d @1200000000 a.c $(seq 200))", edges: chain("touch -d @1300000000 ../a.c") + compile,
		},
		"compiler that is a compiled wrapper": {
			files:     names{"p/a.c": "", "p/old": "", "wrapper.c": "#include <stdlib.h>\nint main(void) { return !!system(\"cc -c ../a.c && chmod 600 a.o && rm ../old\"); }\n"},
			configure: "cc wrapper.c -o p/my-gcc", edges: "build a.o: sh ../a.c\n  c = ../my-gcc -c ../a.c -o a.o\nbuild seen: sh a.o\n  c = (stat -c %a a.o; ls ..) >seen",
		},
		"date just after another":      {files: stamped, edges: chain("touch -d @1200000000 other", "touch -d @1200000001 ../a.c") + strings.Replace(compile, "sx", "sxx", 1)},
		"edge's time in a compile":     {files: stamped, edges: chain("touch -d @1200000000 ../a.c") + compile},
		"generator's copy of a header": {files: twins, configure: "cp p/a.h p/build", edges: chain(":") + compile},
		"edge's copy of a header":      {files: twins, edges: chain("cp ../*.h .") + compile},
		"edge's renamed copy of a header": {
			files: names{"p/a.h": twins["p/a.h"], "p/a.c": strings.Replace(twins["p/a.c"], "<a.h>", "<b.h>", 1)},
			edges: chain("cat ../*.h >b.h") + compile,
		},
		"mode of an unnamed source": {files: names{"p/keys/a": ""}, edges: chain("chmod 600 ../keys/*", "stat -c %a ../keys/* >mode")},
		"time of an unnamed source": {files: names{"p/a": ""}, edges: chain("touch -d @1200000000 ../?", "stat -c %Y ../? >time")},
		"recent date": {
			configure: fmt.Sprint("touch -d @", time.Now().Add(-time.Hour).Unix(), " p/f"), edges: chain("stat -c %Y ../f >time"),
		},
		"dated directory and link": {edges: chain("mkdir d; touch d/f; ln -s f d/l; touch -hd @1200000000 d/f d/l d", "stat -c %Y d d/l >time")},
		"dated directory of a compile": {
			files: names{"p/a.c": ""}, edges: "build a: stamp\n  c = mkdir -p d; chmod 750 d; touch -d @77 d\nbuild d/a.o: sh a\n  c = cc -c ../a.c -o d/a.o\n" +
				"build seen: sh d/a.o\n  c = find d -newermt 2001-01-01 -printf '%p %m\\n' >seen",
		},
		"mode of an output":       {configure: "touch p/build/a; chmod 600 p/build/a", edges: "build a: sh\n  c = touch a\nbuild b: sh a\n  c = stat -c %a a >b"},
		"link to an earlier file": {edges: chain("echo 1 >a", "ln a b", "ln b c", "rm a; echo 1 >a", "echo 2 >>c")},
		"compiler that is a script": {
			files: names{"p/a.c": "", "p/old": "", "p/my-gcc": "#!/bin/sh\ncc \"$@\" && chmod 600 a.o && rm ../old\n"}, configure: "chmod +x p/my-gcc",
			edges: "build a.o: sh ../a.c\n  c = ../my-gcc -c ../a.c -o a.o\nbuild seen: sh a.o\n  c = (stat -c %a a.o; ls ..) >seen",
		},
		"background process":    {edges: chain("(sleep .3; echo 1 >late) & :", "cp late copy")},
		"unnamed file in tmp":   {files: adder, edges: chain("sh ../add", "sh ../add")},
		"file removed from tmp": {configure: "touch /tmp/flag", files: names{"p/drop": "rm /tmp/flag\n"}, edges: chain("sh ../drop", "ls /tmp >list")},
		"input changed in tmp": {
			configure: "mv p/f /tmp", files: names{"p/f": "1", "p/edit": "printf 2 >/tmp/$(echo f)\n"}, edges: chain("sh ../edit", "cp /tmp/f ."),
		},
		"two writers in tmp":         {files: adder, edges: "build a: stamp\n  c = sh ../add; rm sum\nbuild b: stamp\n  c = sh ../add; rm sum", failure: "both change /tmp/sum"},
		"lock in tmp":                {files: names{"p/lock": "flock /tmp/lock true\n"}, edges: "build a: stamp\n  c = sh ../lock\nbuild b: stamp\n  c = sh ../lock"},
		"named lock in tmp":          {edges: "build a: stamp\n  c = flock /tmp/lock true\nbuild b: stamp\n  c = flock /tmp/lock true"},
		"unnamed dot directory":      {edges: chain("mkdir ~/$$(echo .)tool", "ls -A ~ >list")},
		"name like a scratch file's": {edges: chain("echo 1 >/tmp/tmp$$(echo _results)", "cat /tmp/tmp* >seen")},
		"state in the cache":         {edges: "build a: stamp\n  c = mkdir -p ~/.cache; date +%N >>~/.cache/n\nbuild b: stamp\n  c = mkdir -p ~/.cache; date +%N >>~/.cache/n"},
		"named dot directory":        {edges: chain("mkdir ~/.tool; echo 1 >~/.tool/sum", "cp ~/.tool/sum .")},
		"settings in the home":       {edges: chain("git config --global user.name Ada", "git config user.name >name")},
		"mode and time in tmp":       {configure: "touch -d @1000 /tmp/key; chmod 600 /tmp/key", edges: chain("stat -c '%a %Y' /tmp/key >mode")},
		"header in the home's cache": {
			files: names{"p/a.c": "#include <search.h>\n"}, configure: "mkdir -p ~/.cache/sdk; echo 'int pinned;' >~/.cache/sdk/search.h",
			edges: chain(":") + compile + " -I/tmp/.cache/sdk",
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/git", "/usr/bin/flock")
			c.check(t)
		})
	}
}

func TestTranslatedEdgesCompareTimes(t *testing.T) {
	const clamp = "tar cf a.tar --clamp-mtime --mtime="
	const epoch = "1577836800"
	for name, c := range map[string]translated{
		"with the system's": {edges: chain("touch a", "find /usr/bin/cc -newer a >newer")},
		"with a date":       {edges: chain("touch a", clamp+"2020-01-01 a")},
		"with a script's date": {
			files: names{"p/fresh": fmt.Sprintf("find a -newermt @%d >new", time.Now().Add(-time.Hour).Unix())},
			edges: chain("touch a", "sh ../fresh"),
		},
		"with the present": {edges: chain("touch a", "find a -mmin -60 >new")},
		"with the epoch":   {env: names{"SOURCE_DATE_EPOCH": epoch}, edges: chain("touch a", clamp+"@"+epoch+" a")},
		"with a dated file of an unordered edge": {
			edges: "build a: sh\n  c = echo new >a\nbuild b: sh\n  c = echo old >b; touch -d @" + epoch + " b\n" +
				"build c: stamp a b\n  c = cp -u a b",
		},
		"with a fresh date": {env: names{"SOURCE_DATE_EPOCH": fmt.Sprint(time.Now().Unix() - 1)}, edges: chain("touch a", ":", ":", clamp+"@$$SOURCE_DATE_EPOCH a")},
		"after a copy":      {edges: chain("echo old >a", "sleep .1; echo new >b", "cp -p a c", "cp -u b c; cp -u a b")},
		"after unpacking": {
			configure: "echo old >p/build/b", edges: chain("sleep 1.1; echo new >a") +
				"build a.tar: sh sx\n  c = tar cf a.tar a\nbuild use: stamp a.tar\n  c = tar xf a.tar; rm a.tar; cp -u a b",
		},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslatedFilesKeepTimesThatWereWrittenDown(t *testing.T) {
	const pause = "sleep 4" // times that followed the clock would then differ
	update := names{"p/update": "tar uf a.tar a b; tar tf a.tar >list; rm a.tar"}
	nested := names{
		"p/a.c":              "int a;\n",
		"p/build/n/in.ninja": "rule cc\n  command = cc -MD -MF a.d -c ../a.c -o a.o && echo ran >>../runs\n  deps = gcc\n  depfile = a.d\nbuild a.o: cc ../a.c\n",
	}
	const build = "ninja -C n -f in.ninja"
	for name, c := range map[string]translated{
		"by tar":           {files: update, edges: chain("touch a", "touch b; tar cf a.tar a b", pause, "sh ../update")},
		"by the generator": {files: update, configure: "(cd p/build; touch a b; tar cf a.tar a b)", edges: chain(pause, "sh ../update")},
		"before a change":  {files: update, edges: chain("touch a b", "tar cf a.tar a b", "sleep 2; echo 1 >b", "sh ../update")},
		"before a change of a new file": {
			files: update, edges: chain("touch a b; tar cf a.tar a b", "sleep 2; echo 1 >b", "touch c", "sh ../update"),
		},
		"by ninja, before a change": {
			files: nested, edges: chain("cp ../a.c .; "+build, "sleep 1; echo 'int b;' >a.c", build+"; rm n/.ninja_*"),
		},
		"as a number": {edges: chain("touch a", "stat -c %Y a >time; sleep 6", "stat -c %Y a | cmp -s - time || touch new; rm time")},
		"as a date":   {edges: chain("touch a; stat -c %y a >time", pause, "stat -c %y a | cmp -s - time || touch new; rm time")},
		"by ninja":    {files: nested, edges: chain("cp ../a.c .", build, pause, build+"; rm n/.ninja_*")},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslationHandsOnLinksAndSettings(t *testing.T) {
	const sibling = "build b: sh sx\n  c = ln a b\nbuild d: stamp b c\n  c = echo 2 >>b\nbuild c: stamp sx\n  c = "
	attribute := names{ // a file system may have none
		"p/set": "import os, sys\ntry: os.setxattr(sys.argv[1], 'user.mark', b'1')\nexcept OSError: pass\n",
		"p/get": "import os\nprint(os.listxattr('a'), os.listxattr('../get'))\n",
	}
	for name, c := range map[string]translated{
		"links of unordered edges":   {edges: chain("echo 1 >a") + sibling + "ln a e"},
		"link beside a new mode":     {edges: chain("echo 1 >a") + sibling + "chmod 600 a", failure: "both change /build/p/build/a"},
		"link beside a new time":     {edges: chain("echo 1 >a") + sibling + "touch a", failure: "both change /build/p/build/a"},
		"equal copy breaks a link":   {edges: chain("echo 1 >a; ln a b", "cp -p b t; mv t b", "echo 2 >>a")},
		"link in place of its like":  {edges: chain("echo 1 | tee a >b", "ln -f a b", "echo 2 >>a")},
		"dot directory in the home":  {files: names{"p/add": "mkdir -p ~/.tool; echo 1 >>~/.tool/sum; cp ~/.tool/sum .\n"}, edges: chain("sh ../add", "sh ../add")},
		"generator's limits":         {configure: "ulimit -s 4321; ulimit -S -f 4000000", edges: chain("(ulimit -s; ulimit -Hs; ulimit -f; ulimit -Hf) >limits")},
		"low limits":                 {configure: "ulimit -n 321; ulimit -S -u 4000 || ulimit -S -p 4000", edges: chain("grep -e files -e proc /proc/self/limits >limits")},
		"higher limit on open files": {configure: "ulimit -n 4096", edges: chain("ulimit -n >limit")},
		"both limits on open files":  {configure: "ulimit -n 2000; ulimit -S -n 1000", edges: chain("(ulimit -n; ulimit -Hn) >limits")},
		"soft limit on open files":   {configure: "ulimit -S -n 4094", edges: chain("(ulimit -n; ulimit -Hn) >limits")},
		"generator's link":           {files: names{"p/a": "old"}, configure: "ln p/a p/build/b", edges: chain("echo new >../a; cp b c")},
		"longer through a link":      {edges: chain("echo 1 >a; ln a b", "echo longer >a; cp b c; echo longer still >b; cp a d")},
		"links that tools can tell":  {edges: chain("mkdir d; echo 1 >d/a; ln d/a d/b", "test d/a -ef d/b; cp -a d e; echo 2 >e/a")},
		"extended attributes":        {files: attribute, configure: "python3 p/set p/get", edges: chain("touch a", "python3 ../set a", "python3 ../get >seen")},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/python3")
			c.check(t)
		})
	}
}

func TestTranslationMissesNoSmallChange(t *testing.T) {
	siblings := func(first, a, b string) string {
		return chain(first) + "build a: stamp sx\n  c = " + a + "\nbuild b: stamp sx\n  c = " + b +
			"\nbuild c: stamp a b\n  c = :"
	}
	const count = "n=$$(cat /tmp/n); echo $$((n+1)) >/tmp/n"
	for name, c := range map[string]translated{
		"mode 0": {edges: chain("echo 1 >a; chmod 0 a", "touch a", "stat -c %a a >mode; chmod 644 a")},
		"same size and time in tmp": {
			files: names{"p/a": "1", "p/b": "2"}, edges: chain("cp -p ../a /tmp/f", "cp -p ../b /tmp/f", "cp /tmp/f ."),
		},
		// Where a step does not own /tmp, chmod itself fails.
		"mode of tmp":         {edges: chain("chmod 711 /tmp", "stat -c %a /tmp >mode"), failure: "/tmp"},
		"unset variable":      {configure: "unset TMPDIR", edges: chain("echo $${TMPDIR-none} >seen")},
		"two counters in tmp": {edges: siblings("echo 0 >/tmp/n", count, count), failure: "both change /tmp/n"},
		"two files in tmp":    {edges: siblings("mkdir ~/d; echo 0 >~/d/f", "echo 1 >~/d/a", "echo 1 >~/d/b")},
		"closed file in tmp":  {edges: chain("echo 1 >/tmp/f; chmod 200 /tmp/f"), failure: `hand on "/tmp/f"`},
		"directory's two modes": {
			edges: siblings("mkdir d", "chmod g+w d", "chmod o+w d"), failure: "both change /build/p/build/d",
		},
		"directory's one mode": {edges: siblings("mkdir d", "chmod g+w d", "touch d/f")},
		"archive with another name": {
			files: names{"p/a.o": ""}, failure: "sx leaves /build/p/build/l.a with a mode or a link",
			edges: chain("ar rc l.a; ln l.a k.a") + "build l.a: sh ../a.o sx\n  c = ar rc l.a ../a.o",
		},
		"generator after restat": {
			configure: "touch p/build/a; echo old >p/build/b", failure: "ninja may skip it",
			edges: "build a: sh\n  c = :\n  restat = 1\nbuild b: sh a\n  c = echo new >b\n  generator = 1",
		},
	} {
		t.Run(name, c.check)
	}
}

// What steps cannot hand on is right in one step. Without that, it fails by name if it can be told.
func TestTranslationRunsEdgesTogether(t *testing.T) {
	const inCommon = "build a: stamp\n  c = echo 1 >>index\nbuild b: stamp\n  c = echo 1 >>index\n"
	const dyndep = "build a.mod: sh\n  c = echo new >a.mod\nbuild user: sh || dd\n  c = cp a.mod user\n  dyndep = dd\n" +
		"build dd: sh\n  c = printf 'ninja_dyndep_version = 1\\nbuild user: dyndep | a.mod\\n' >dd\n"
	for name, c := range map[string]translated{
		"order of one edge's times": {edges: chain("echo old >out; sleep .1; echo new >in", "cp -u in out")},
		"imported copy of a header": {
			files: names{"p/a.h": "1,\n", "p/a.c": "int a[] = {\n#import \"a.h\"\n#import <b.h>\n};\n"},
			edges: chain("cp ../a.h b.h") + "build a.o: sh ../a.c || sx\n  c = cc -I. -c ../a.c -o a.o",
		},
		"time of access": {edges: chain("touch -a -d @1200000000 a", "stat -c %X a >time")},
		"time noted in a form of its own": {
			edges: chain("touch a", "date -r a +%M.%S >time; sleep 2",
				"date -r a +%M.%S | cmp -s - time || touch new; rm time"),
		},
		"updated archive": {
			edges:   chain("touch a; tar cf a.tar a", "sleep 1.1; echo 1 >a", "tar uf a.tar a; tar tf a.tar >list; rm a.tar"),
			failure: "it updates an archive",
		},
		"holes": {
			edges: chain("truncate -s 9M image; echo 1 >>image; truncate -s 20M image", ":",
				"test $$(du -k image | cut -f1) -gt 9000 || touch sparse"),
			failure: "/build/p/build/image has holes",
		},
		"zeros beside a hole": {
			edges: chain("head -c 4M /dev/zero >image; truncate -s 20M image",
				"test $$(du -k image | cut -f1) -lt 1000 || touch written; rm image"),
			failure: "/build/p/build/image has holes",
		},
		"two writers": {edges: inCommon, failure: "both change /build/p/build/index"},
		"dyndep":      {edges: dyndep, failure: "it has a dyndep file"},
		"console":     {edges: chain("echo 1 >a") + "  pool = console", failure: "it is in the console pool"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.failure != "" {
				t.Run("apart", c.check)
			}
			c.flags, c.failure = "--together '*'", ""
			t.Run("together", c.check)
		})
	}
	logged := chain("echo 1 >>log; echo 1 >a; chmod 600 a", "echo 2 >>log; echo old >out; sleep .1; echo new >in",
		"echo 3 >>log; rm a", "echo 4 >>log; cp -u in out", "echo 5 >>log; ls >list")
	for name, c := range map[string]translated{
		"with what lies between": {edges: logged, flags: "--together sxx,sxxxx"},
		"by a target":            {edges: inCommon + "build both: phony a b", flags: "--together both"},
		"by an alias that no target needs": {
			edges: inCommon + "build both: phony a b\ndefault a b", flags: "--together both",
		},
		"in the manifest's order": {
			edges: inCommon + "build c: stamp\n  c = echo 2 >>index\ndefault c b a", flags: "--together '*'",
		},
		"by a directory": {
			edges: strings.ReplaceAll(inCommon, "build ", "build d/e/"), flags: "--together ./d/",
		},
		"odd names and a response file": {
			edges: "bar = |\nrule list\n  command = cat $out.rsp >$out\n  rspfile = $out.rsp\n  rspfile_content = $in_newline\n" +
				"build a$ b$:c$$d${bar}e: stamp\n  c = :\n" + chain(":") + "build all: list sx a$ b$:c$$d${bar}e",
			flags: "--together '*'",
		},
		"depfile": {
			files: names{"p/a.c": ""}, flags: "--together a.o",
			edges: "build a.o: sh ../a.c\n  c = cc -c ../a.c -MD -MF a.d\n  deps = gcc\n  depfile = a.d",
		},
		"failing edge": {edges: chain(":", "echo broken; false"), flags: "--together '*'", failure: "broken"},
		"dyndep file that names another edge": {
			configure: "echo old >p/build/a.mod", edges: dyndep, flags: "--together user",
			failure: "a dyndep file needs a.mod",
		},
		"pattern for nothing": {edges: logged, flags: "--together sx,typo", failure: `"typo" names no edge`},
		"bad pattern":         {edges: logged, flags: "--together 's['", failure: "syntax error in pattern"},
		"groups that overlap": {edges: logged, flags: "--together sx,sxxx --together sxx", failure: "has sxx too"},
		"groups in a cycle": {
			edges: inCommon + "build c: stamp a\n  c = :\nbuild d: stamp b\n  c = :",
			flags: "--together a,d --together b,c", failure: "wait for each other",
		},
	} {
		t.Run(name, c.check)
	}
}

func TestTranslatedCMakeProjects(t *testing.T) {
	const head, cmake = "cmake_minimum_required(VERSION 3.20)\n", "cmake -S p -B p/build -G Ninja"
	const program = "int main(void) { return 0; }\n"
	for name, c := range map[string]translated{
		"Fortran modules": {flags: "--together CMakeFiles/app.dir", output: "app", file: "/app", files: names{
			"p/CMakeLists.txt": head + "project(p Fortran)\nadd_executable(app main.f90 m.f90)\n",
			"p/main.f90":       "program p\nuse m\nprint *, n\nend program\n",
			"p/m.f90":          "module m\ninteger :: n = 1\nend module\n",
		}},
		"Clang's precompiled header": {env: names{"CC": "clang"}, output: "app", file: "/app", files: names{
			"p/CMakeLists.txt": head + "project(p C)\nadd_executable(app main.c)\ntarget_precompile_headers(app PRIVATE <stdio.h>)\n",
			"p/main.c":         program,
		}},
		"external project that builds once": {output: "build-directory/runs", file: "/runs", files: names{
			"p/CMakeLists.txt": head + "project(p NONE)\ninclude(ExternalProject)\n" +
				"ExternalProject_Add(dep SOURCE_DIR /build/dep CMAKE_ARGS -DCMAKE_INSTALL_PREFIX=/build/p/build)\n",
			"dep/CMakeLists.txt": head + "project(d C)\nadd_executable(d main.c)\ninstall(TARGETS d)\n" +
				"add_custom_command(TARGET d POST_BUILD COMMAND echo ran >>/build/p/build/runs)\n",
			"dep/main.c": "#include <stdio.h>\n" + program,
		}},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/cmake", "/usr/bin/clang", "/usr/bin/gfortran")
			c.configure = cmake
			c.check(t)
		})
	}
}

func TestTranslationNeedsAStep(t *testing.T) {
	w := harness.NewWorkspace(t)
	w.Write("p/build.ninja", "rule sh\n  command = touch a\nbuild a: sh\n")
	result := w.Quarry("ninja", "-C", "p", "--recipe", "r.json")
	equal(t, "exit code", result.Code, 2)
	contains(t, "message", result.Stderr, "only in a generator step")
	equal(t, "files", w.Shell("ls -A . p | grep -c 'r.json\\|quarry$' || :"), "0\n")
}

// Each edge finds a header beside the project in a way of its own. The system has one of that name too.
func TestTranslatedEdgesSearchBeyondTheProject(t *testing.T) {
	const compile = " -c ../a.c -o $out"
	var edges string
	for i, command := range []string{
		"cc -I../../sdk" + compile,
		"cc -isystem /build/sdk" + compile,
		"cc '-I../../my sdk'" + compile,
		"cc --include-directory ../../sdk" + compile,
		"cc -I../link" + compile,
		"cc -I../links" + compile,
		"cc -I../../way/../../sdk" + compile,
		"cc @../flags" + compile,
		"cc $$(cat ../flags)" + compile,
		"cc -I`echo ../../sdk`" + compile,
		"cc $$USERS_FLAGS" + compile,
		"cc -I$$PWD/../../sdk" + compile,
		"CPATH=../../sdk:$$CPATH cc" + compile,
		"F='-O2 -I../../sdk'; cc $$F" + compile,
		"for d in ../../sdk; do cc -I$$d" + compile + "; done",
		"(cd ../.. && cc -Isdk -c p/a.c -o p/build/$out)",
		"sh -c 'cd .. && cc -I../sdk -c a.c -o build/$out'",
		"timeout 900 cc $$(cat ../flags)" + compile,
		"xargs cc" + compile + " <../flags",
		"sh ../script $out",
		"sh ../document $out",
	} {
		edges += fmt.Sprintf("rule r%d\n  command = %s && grep -q pinned $out\nbuild %[1]d.o: r%[1]d\n", i, command)
	}
	translated{
		edges: edges, env: names{"USERS_FLAGS": "-I../../sdk"},
		configure: "ln -s ../sdk p/link; ln -s p/links way; mkdir p/links; ln -s ../../sdk/search.h p/links",
		files: names{
			"p/a.c": "#include <search.h>\n", "sdk/search.h": "int pinned;\n", "my sdk/search.h": "int pinned;\n",
			"p/flags":    "-I../../sdk\n",
			"p/script":   "SDK=../../sdk\ncc -c ../a.c -o $1 \\\n  -I\"$SDK\"\n",
			"p/document": "sh <<END\ncc -I../../sdk -c ../a.c -o $1\nEND\n",
		},
	}.check(t)
}

func TestTranslationsRepeat(t *testing.T) {
	const cmake = "cmake -S p -B p/build -G Ninja"
	project := names{
		"p/main.c":         "int main(void) { return 0; }\n",
		"p/CMakeLists.txt": "cmake_minimum_required(VERSION 3.20)\nproject(p C)\nfile(GLOB sources CONFIGURE_DEPENDS *.c)\nadd_executable(app ${sources})\n",
	}
	for name, c := range map[string]translated{
		"CMake with globs and -g": {files: project, configure: "CFLAGS=-g " + cmake, output: "app", file: "/app"},
		"scratch files in the cache": {
			configure: "rm $(mktemp); mkdir ~/.cache; export TMPDIR=~/.cache",
			edges:     chain("echo 1 | tee $$(mktemp) >$$(mktemp -t own.XXXXXX)", ":"),
		},
		"group": {flags: "--together '*'", edges: chain("echo 1 >a", "cp a b")},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "/usr/bin/cmake")
			w := onShared(t)
			c.write(t, w)
			outputs := w.Build("build.json").Outputs
			equal(t, "output", outputs["quarry"], outputs["ninja"])
			w.Build("build.json^quarry", "--check")
		})
	}
	t.Run("scratch file elsewhere", func(t *testing.T) {
		w := onShared(t)
		translated{edges: chain("mktemp >/dev/null")}.write(t, w)
		w.Build("build.json^quarry")
		equal(t, "step", w.BuildFails("nondeterministic", "build.json^quarry", "--check").Failure.Step, "sx")
	})
	t.Run("archive", func(t *testing.T) {
		w := onShared(t)
		translated{edges: chain("echo 1 >a") + "build a.tgz: sh sx\n  c = tar czf a.tgz a\nbuild sum: sh a.tgz\n  c = sha256sum a.tgz >sum"}.write(t, w)
		w.Build("build.json^quarry")
		time.Sleep(time.Second) // so that the clock's times would differ
		w.Build("build.json^quarry", "--check")
	})
	t.Run("time noted in a form of its own", func(t *testing.T) {
		w := onShared(t)
		translated{edges: chain("touch a", "date -r a +%M.%S >time")}.write(t, w)
		w.Build("build.json^quarry")
		time.Sleep(time.Second)
		equal(t, "step", w.BuildFails("nondeterministic", "build.json^quarry", "--check").Failure.Step, "sxx")
	})
	t.Run("time that it was given", func(t *testing.T) {
		w := onShared(t)
		var seconds string // whenever the steps run, one of these is the present
		for second := range int64(600) {
			seconds += fmt.Sprintln(time.Now().Unix() + second)
		}
		translated{files: names{"p/times": seconds}, configure: "cp p/times p/copy", edges: chain("touch a", "cp ../times .", ":")}.write(t, w)
		w.Build("build.json^quarry")
		w.Build("build.json^quarry", "--check")
	})
	t.Run("glob that is out of date", func(t *testing.T) {
		testkit.Need(t, "/usr/bin/cmake")
		translated{files: project, configure: cmake + "; sleep .1; touch p/late.c", failure: "build.ninja is out of date"}.check(t)
	})
}

func TestTranslatedMesonProjectRepeats(t *testing.T) {
	testkit.Need(t, "/usr/bin/meson")
	w := onShared(t)
	translated{configure: "meson setup p/build p", output: "app", files: names{
		"p/main.c": "#include \"made.h\"\nint main(void) { return 0; }\n",
		"p/meson.build": "project('p', 'c')\n" +
			"made = custom_target(output: 'made.h', command: ['sh', '-c', 'echo \"int $A$B;\"'], capture: true,\n" +
			"  env: {'A': 'a', 'B': 'b', 'C': '', 'D': '', 'E': '', 'F': '', 'G': ''})\n" +
			"test('t', executable('app', 'main.c', made))\n",
	}}.write(t, w)
	w.Build("build.json^quarry")
	w.Build("build.json^quarry", "--check")
}
