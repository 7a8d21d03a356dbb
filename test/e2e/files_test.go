package e2e_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

const (
	makeOddTree = `mkdir -p tree/empty tree/a/b; cd tree; : >nothing; echo text >a/b/file; echo '#!/bin/sh' >tool; chmod +x tool
		ln -s nowhere dangling; ln -s a/b near; ln -s /etc/passwd far
		for name in 'a space' -dash 'car^et' ünï "$(printf 'new\nline')" "$(printf 'bad\377byte')" .hidden 'back\slash'; do echo odd >"./$name"; done`
	describeTree = `find . \( -type f -perm -100 -printf 'x %p %s\n' \) -o \( -type f -printf 'f %p %s\n' \) -o -printf '%y %p %l\n' | LC_ALL=C sort`
)

func TestOddTreeSurvivesTwoBuilders(t *testing.T) {
	cluster, w := onOwn(t, small("--builders=2")...)
	w.Shell(makeOddTree)
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"first":  shell("cp -RP in out", inputs{"in": "./tree"}),
			"second": shell("cp -RP again out", inputs{"again": "first^out"}),
			"stat1":  shell("stat -c '%Y %u %g %a' in/tool in/nothing in/a >out", inputs{"in": "./tree"}),
		},
		Outputs: names{"source": "./tree", "first": "first^out", "second": "second^out", "stat": "stat1^out"},
	})
	// Only one builder runs at a time, so each has its turn.
	builders := cluster.Role("builder")
	builders[1].Kill(t)
	w.Build(file + "^first")
	w.Build(file + "^stat")
	builders[0].Kill(t)
	builders[1].Restart(t)
	w.Build(file+"^stat", "--check")
	build := w.Build(file, "-o", "result")

	equal(t, "digest", build.Outputs["second"], build.Outputs["source"])
	equal(t, "tree", w.Shell("cd result/second; "+describeTree), w.Shell("cd tree; "+describeTree))
	w.Cat(build.Outputs["second"])
}

func TestKindsOfOutput(t *testing.T) {
	w := onShared(t)
	maker := shell("echo hi >tool; chmod +x tool; : >empty; ln -s /etc/passwd link; mkdir dir; ln -s target dir/inner", nil)
	maker.Outputs = names{"tool": "tool", "empty": "empty", "link": "link", "dir": "dir"}
	build := w.Build(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"m": maker},
		Outputs: names{"tool": "m^tool", "empty": "m^empty", "link": "m^link", "inner": "m^dir/inner"},
	}), "-o", "result")
	sameOutputs(t, build.Outputs, map[string]harness.Output{
		"tool":  {Digest: harness.Digest("hi\n"), Size: 3, Kind: "file", Executable: true},
		"empty": {Digest: harness.Digest(""), Kind: "file"},
		"link":  {Digest: harness.Digest("/etc/passwd"), Size: 11, Kind: "link"},
		"inner": {Digest: harness.Digest("target"), Size: 6, Kind: "link"},
	})
	for _, output := range build.Outputs {
		w.Cat(output)
	}
	equal(t, "written", w.Shell("cd result; test -x tool; test ! -x empty; readlink link inner"), "/etc/passwd\ntarget\n")
}

func TestLocalLinksAndGit(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir -p real/.git real/sub/.git; echo x >real/.git/HEAD; echo text >real/file; touch real/.gitignore; ln -s real dir; ln -s real/file file")
	build := w.Build(w.WriteRecipe("build.json", recipe{Outputs: names{"dir": "./dir", "file": "./file"}}), "-o", "result")
	equal(t, "kind", build.Outputs["dir"].Kind, "directory")
	equal(t, "text", w.Cat(build.Outputs["file"]), "text\n")
	equal(t, "files", w.Shell("cd result/dir; echo $(find . | LC_ALL=C sort)"), ". ./.gitignore ./file ./sub\n")
}

func TestLinksLeadNobodyOutside(t *testing.T) {
	w := onShared(t)
	w.Write("outside/secret", w.Salt)
	behindLink := shell(fmt.Sprintf("rmdir dir; ln -s '%s' dir", w.Path("outside")), nil)
	behindLink.Outputs = names{"out": "dir/secret"}
	w.BuildFails("missing_output", w.WriteRecipe("build.json", only(behindLink)))

	w.Build(w.WriteRecipe("build.json", only(shell(fmt.Sprintf("ln -s '%s' out", w.Path("outside")), nil))), "-o", "result")
	w.Build(w.WriteRecipe("build.json", only(shell("mkdir out; echo new >out/secret", nil))), "-o", "result")
	equal(t, "the output", w.Read("result/out/secret"), "new\n")
	equal(t, "the file outside", w.Read("outside/secret"), w.Salt)
}

func TestOneBlobAtMorePathsThanLinksAllow(t *testing.T) {
	w := onShared(t)
	w.Write("file", w.Salt)
	row, table := inputs{}, inputs{}
	for i := range 700 {
		row[fmt.Sprint(i)] = "./file"
	}
	for i := range 100 {
		table[fmt.Sprint("in/", i)] = "row^out"
	}
	equal(t, "files", textOf(w, recipe{
		Steps:   steps{"row": {Inputs: row}, "count": shell("find in -type f -size +0 | wc -l >out", table)},
		Outputs: names{"out": "count^out"},
	}), "70000\n")
}

func TestLargeFile(t *testing.T) {
	w := onShared(t)
	w.Shell("head -c 40000000 /dev/urandom >large")
	build := w.Build(w.WriteRecipe("build.json", only(shell("cat in in >out", inputs{"in": "./large"}))), "-o", "result")
	want := harness.Digest(w.Read("large") + w.Read("large"))
	equal(t, "digest", build.Outputs["out"].Digest, want)
	equal(t, "written", harness.Digest(w.Read("result/out")), want)
	w.Cat(build.Outputs["out"])
}

func TestSourceThatIsNoFile(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir dir; mkfifo dir/pipe; ln -s nowhere dangling")
	for _, path := range []string{"dir/pipe", "dangling"} {
		w.Quarry("build", w.WriteRecipe("build.json", recipe{Outputs: names{"out": "./" + path}})).Expect(t, 2, path)
	}
}

func TestExamples(t *testing.T) {
	w := onShared(t)
	harness.Check(t, os.CopyFS(w.Dir, os.DirFS(harness.SourcePath(t, "examples"))))
	w.Build("generator/build.json", "-o", "result")
	equal(t, "report", w.Read("result/report"), "granite.txt 8\nmarble.txt 6\nslate.txt 5\n")

	testkit.Need(t, "/usr/bin/cc")
	w.Build("hello/build.json", "-o", "result")
	equal(t, "greeting", w.Shell("result/hello"), "Hello, quarry!\n")
	w.Shell("echo '/* a comment */' >>hello/greet.c")
	equal(t, "steps", history(w, w.Build("hello/build.json").ID), "greet.o:ran hello:cached main.o:cached")
}
