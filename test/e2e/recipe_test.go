package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestBrokenRecipesAreRefused(t *testing.T) {
	w := onShared(t)
	w.Write("other.json", `{"outputs": {"out": "./build.json^out"}}`)
	inStep := func(fields string) string {
		return `{"steps": {"a": {` + fields + `}}, "outputs": {"out": "a^out"}}`
	}
	const runs = `"run": ["true"], "outputs": {"out": "o"}`
	for _, test := range []struct{ text, says string }{
		{"", "build.json"},
		{"{\n  \"steps\": {,\n}", "build.json:2:"},
		{"{\n\n  \"stepz\": {}}", "build.json:3:"},
		{"{\"outputs\": {},\n\"outputs\": {}}", "build.json:2:"},
		{inStep(runs + `, "imputs": {}`), "inputs"},
		{inStep(runs + `, "timeout": "soon"`), "soon"},
		{inStep(runs + `, "cpus": -1`), "cpus"},
		{inStep(runs + `, "inputs": {"x": "./absent"}`), "absent"},
		{inStep(runs + `, "inputs": {"x": "a^out"}`), "cycle"},
		{inStep(runs + `, "inputs": {"../x": "./other.json"}`), "../x"},
		{inStep(runs + `, "inputs": {"/x": "./other.json"}`), "/x"},
		{inStep(runs + `, "recipes": {"out": "r"}`), "out"},
		{inStep(`"run": [], "outputs": {"out": "o"}`), "run"},
		{inStep(`"run": ["true"], "outputs": {"out": "../o"}`), "../o"},
		{inStep(`"run": ["true"], "outputs": {"out": "o", "inner": "o/i"}`), "o/i"},
		{inStep(`"run": ["true"], "outputs": {"out": "o", "a/b": "p"}`), "a/b"},
		{inStep(`"env": {"A": "b"}`), "env"},
		{`{"steps": {"compile": {` + runs + `}}, "outputs": {"out": "compiel^out"}}`, `compile"`},
		{`{"steps": {"a": {` + runs + `}}, "outputs": {"out": "a^uot"}}`, "uot"},
		{`{"steps": {"a": {` + runs + `}}, "outputs": {"out": "a^out/../x"}}`, ".."},
		{`{"steps": {"a^b": {` + runs + `}}, "outputs": {}}`, "a^b"},
		{`{"steps": {"./a": {` + runs + `}}, "outputs": {}}`, "./a"},
		{`{"steps": {"a": {` + runs + `}, "unused": {"inputs": {"x": "nobody^out"}}}, "outputs": {"out": "a^out"}}`, "nobody"},
		{`{"outputs": {"out": "./other.json^out"}}`, "other.json"},
	} {
		result := w.Quarry("build", "--json", w.Write("build.json", test.text))
		if result.Code != 2 || !strings.Contains(result.Stderr, test.says) {
			t.Errorf("%s\nexited with %d, and should have said %q: %s", test.text, result.Code, test.says, result.Stderr)
		}
	}
	w.Quarry("build", "absent.json").Expect(t, 2, "absent.json")
}

func TestSpellingMakesNoDifference(t *testing.T) {
	w := onShared(t)
	w.Write("in", w.Salt)
	plain := `{"steps":{"a":{"run":["cp","in","o"],"inputs":{"in":"./in"},"outputs":{"out":"o"}}},"outputs":{"out":"a^out"}}`
	spelled := "\ufeff" + strings.ReplaceAll(`{
	  "outputs": {"out": "a^out"},
	  "steps": {"a": {
	    "outputs": {"out": "o"}, "recipes": {}, "inputs": {"in": ["./in"]}, "run": ["cp", "in", "\u006f"],
	    "env": {"HOME": "/tmp"}, "platform": "default", "timeout": "3600s", "cpus": 1
	  }}
	}`, "\n", "\r\n")
	first, second := w.Build(w.Write("plain.json", plain)), w.Build(w.Write("spelled.json", spelled))
	equal(t, "steps", history(w, second.ID), "a:cached")
	equal(t, "identity", w.Steps(second.ID)[0].ID, w.Steps(first.ID)[0].ID)
}

func TestIdentityIsInputsAndFieldsButNotNameOrRoute(t *testing.T) {
	w := onShared(t)
	w.Write("dir/in", "text\n")
	const script = "cat d/in >out"
	direct := shell(script, inputs{"d": "./dir"})
	first := w.Build(w.WriteRecipe("a.json", only(direct)))
	rerouted := w.Build(w.WriteRecipe("b.json", recipe{
		Steps:   steps{"make": shell("echo text >out", nil), "renamed": shell(script, inputs{"d/in": "make^out"})},
		Outputs: names{"out": "renamed^out"},
	}))
	equal(t, "steps", history(w, rerouted.ID), "make:ran renamed:cached")
	sameOutputs(t, rerouted.Outputs, first.Outputs)

	for field, change := range map[string]func(*step){
		"timeout": func(s *step) { s.Timeout = "2h" },
		"cpus":    func(s *step) { s.CPUs = 2 },
		"env":     func(s *step) { s.Env = names{"A": "b"} },
		"outputs": func(s *step) { s.Outputs = names{"out": "out", "more": "d/in"} },
		"inputs":  func(s *step) { s.Inputs = inputs{"d": "./dir", "e": "./dir"} },
	} {
		changed := direct
		change(&changed)
		equal(t, "with other "+field, history(w, w.Build(w.WriteRecipe("c.json", only(changed))).ID), "only:ran")
	}
	w.Shell("touch -d 2001-01-01 dir/in")
	equal(t, "with another time", history(w, w.Build("a.json").ID), "only:cached")
	w.Shell("chmod +x dir/in")
	equal(t, "with another mode", history(w, w.Build("a.json").ID), "only:ran")
}

func TestOnlyNeededStepsRun(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps:   steps{"a": shell("echo a >out", nil), "b": shell("echo b >out", nil), "unused": shell("false", nil)},
		Outputs: names{"first": "a^out", "second": "b^out"},
	})
	one := w.Build(file + "^first")
	sameOutputs(t, one.Outputs, map[string]harness.Output{"first": {Digest: harness.Digest("a\n"), Size: 2, Kind: "file"}})
	equal(t, "steps", history(w, one.ID), "a:ran")
	equal(t, "steps", history(w, w.Build(file).ID), "a:cached b:ran")
	w.Quarry("build", file+"^third").Expect(t, 2, "third")
}

func TestEarlyCutoff(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"compile": shell("grep -v '^#' src >out", inputs{"src": "./src"}),
			"link":    shell("cat o o >out", inputs{"o": "compile^out"}),
		},
		Outputs: names{"out": "link^out"},
	})
	for _, edit := range []struct{ source, want string }{
		{"code\n", "compile:ran link:ran"},
		{"code\n", "compile:cached link:cached"},
		{"# comment\ncode\n", "compile:ran link:cached"},
		{"edit\n", "compile:ran link:ran"},
	} {
		w.Write("src", edit.source)
		equal(t, edit.source, history(w, w.Build(file).ID), edit.want)
	}
}

func TestInputsMerge(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir -p a/d b/d; echo 1 >a/d/one; echo 2 >b/d/two; echo same | tee a/same >b/same; echo 3 >three")
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"group": {Inputs: inputs{".": []string{"./a", "./b"}, "d/deep/three": "./three"}},
			"list":  shell("files=$(find . -type f | sort); echo $files >out", inputs{".": "group^out", "same": "./a/same"}),
		},
		Outputs: names{"list": "list^out", "group": "group^out"},
	})
	build := w.Build(file, "-o", "result")
	equal(t, "files", w.Read("result/list"), "./d/deep/three ./d/one ./d/two ./same\n")
	equal(t, "kind", build.Outputs["group"].Kind, "directory")
	equal(t, "merged file", w.Read("result/group/d/deep/three"), "3\n")
	equal(t, "steps", history(w, build.ID), "list:ran")
}

func TestSelectionDependsOnThatFileAlone(t *testing.T) {
	w := onShared(t)
	w.Write("include/api/v^1.h", "one")
	w.Write("include/other.h", "before")
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"headers": shell("cp -r in out", inputs{"in": "./include"}),
			"use":     shell("cp h out", inputs{"h": "headers^out/api/v^^1.h"}),
		},
		Outputs: names{"out": "use^out", "local": "./include/api/v^^1.h"},
	})
	build := w.Build(file)
	equal(t, "text", w.Cat(build.Outputs["out"]), "one")
	equal(t, "local text", w.Cat(build.Outputs["local"]), "one")
	w.Write("include/other.h", "after")
	equal(t, "steps", history(w, w.Build(file).ID), "headers:ran use:cached")
}

func TestLocalPathsAreRelativeToTheirRecipe(t *testing.T) {
	w := onShared(t)
	w.Write("lib/source", "lib ")
	w.Write("common", "common")
	w.WriteRecipe("lib/build.json", only(shell("cat a b >out", inputs{"a": "./source", "b": "../common"})))
	equal(t, "text", textOf(w, recipe{Outputs: names{"out": "./lib/build.json^out"}}), "lib common")
}

func TestSourcesAreSealedAtSubmission(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	w.Write("source", w.Salt)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps:   steps{"first": shell(gate.Then("touch out"), nil), "copy": shell("cp in out", inputs{"in": "./source", "x": "first^out"})},
		Outputs: names{"out": "copy^out"},
	}))
	w.Shell("rm source build.json")
	gate.Open()
	elsewhere := harness.Shared(t).Workspace(t)
	elsewhere.Wait(id, "-o", "result")
	equal(t, "text", elsewhere.Read("result/out"), w.Salt)
}

func TestHugeRecipe(t *testing.T) {
	w := onShared(t)
	w.Write("leaf/file", w.Salt)
	const total, chain = 500_000, 100_000
	var text strings.Builder
	text.WriteString(`{"steps": {"0": {"inputs": {".": "./leaf"}}`)
	for i := 1; i < total; i++ {
		fmt.Fprintf(&text, `, "%d": {"inputs": {".": "%d^out"}}`, i, i-1)
	}
	fmt.Fprintf(&text, `}, "outputs": {"out": "%d^out/file"}}`, chain)
	equal(t, "the end of the chain", w.Cat(w.Build(w.Write("build.json", text.String())).Outputs["out"]), w.Salt)
}

func TestManyWaitersAndManyInputs(t *testing.T) {
	w := onShared(t)
	const width = 40_000
	all, gathered := steps{"root": shell("echo $SALT >out", nil)}, inputs{}
	for i := range width {
		name := fmt.Sprint("w", i)
		all[name] = step{Inputs: inputs{name: "root^out"}}
		gathered[name] = name + "^out/" + name
	}
	all["count"] = shell("n=$(ls | wc -l); echo $n >out", gathered)
	equal(t, "inputs", textOf(w, recipe{Steps: all, Outputs: names{"out": "count^out"}}), fmt.Sprintln(width))
}
