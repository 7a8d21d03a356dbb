package e2e_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestThreeGeneratorsEachWithAnUnresolvedInput(t *testing.T) {
	w := onShared(t)
	// level makes a generator that waits for a step, and passes on what it has seen.
	level := func(name string, previous inputs, next recipe) steps {
		return steps{
			name + "-input": shell("cat seen >out; echo "+name+" >>out", previous),
			name:            w.Generator("cp in written", inputs{"in": name + "-input^out"}, next),
		}
	}
	written := inputs{"seen": "./written"}
	leaf := recipe{Steps: steps{"leaf": shell("cat a b >out", inputs{"a": "./in", "b": "./written"})}, Outputs: names{"lib": "leaf^out"}}
	third := recipe{Steps: level("third", written, leaf), Outputs: names{"inner": "third^out"}}
	second := recipe{Steps: level("second", written, third), Outputs: names{"gen": "second^out"}}
	top := recipe{Steps: level("first", inputs{"seen": "./" + w.Write("empty", "")}, second), Outputs: names{"out": "app^out"}}
	top.Steps["app"] = shell("echo $(cat lib) >out", inputs{"lib": "first^out^gen^inner^lib"})

	build := w.Build(w.WriteRecipe("build.json", top))
	equal(t, "text", w.Cat(build.Outputs["out"]), "first second third first second third\n")
	equal(t, "steps", history(w, build.ID), "app:ran first-input:ran first:ran leaf:ran second-input:ran second:ran third-input:ran third:ran")
	again := w.Build("build.json")
	sameOutputs(t, again.Outputs, build.Outputs)
	for _, line := range w.Steps(again.ID) {
		equal(t, line.Name, line.How, "cached")
	}
}

func TestRecipeAsOutputAndAsInput(t *testing.T) {
	w := onShared(t)
	inner := recipe{
		Steps:   steps{"a": shell("echo a >out", nil), "b": shell("echo b >out", nil), "never": shell("false", nil)},
		Outputs: names{"a": "a^out", "b": "b^out", "never": "never^out"},
	}
	file := w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"g":   w.Generator("", nil, inner),
			"use": shell("cat a b r >out", inputs{"r": "g^out", "a": "g^out^a", "b": "g^out^b"}),
		},
		Outputs: names{"recipe": "g^out", "use": "use^out"},
	})
	unexpanded := w.Build(file + "^recipe")
	equal(t, "kind", unexpanded.Outputs["recipe"].Kind, "recipe")
	equal(t, "steps", history(w, unexpanded.ID), "g:ran")
	equal(t, "text", w.Cat(w.Build(file).Outputs["use"]), "a\nb\n"+w.Cat(unexpanded.Outputs["recipe"]))
}

func TestInputThatIsARecipeStaysOne(t *testing.T) {
	w := onShared(t)
	equal(t, "text", textOf(w, recipe{
		Steps: steps{
			"inner": w.Generator("", nil, only(shell("echo inner >out", nil))),
			"outer": w.Generator("", inputs{"given": "inner^out"}, recipe{Outputs: names{"passed": "./given^out"}}),
		},
		Outputs: names{"out": "outer^out^passed"},
	}), "inner\n")
}

func TestGeneratorWritesSeveralRecipeFiles(t *testing.T) {
	w := onShared(t)
	script := `mkdir sub; echo data >data; echo '{"outputs": {"x": "../data"}}' >sub/r.json`
	equal(t, "text", textOf(w, recipe{
		Steps:   steps{"g": w.Generator(script, nil, recipe{Outputs: names{"y": "./sub/r.json^x"}})},
		Outputs: names{"out": "g^out^y"},
	}), "data\n")
}

// recursion returns a recipe whose generator runs a script that sets $next, and
// then writes a recipe in which it is run again with N=$next, until $next is "end".
func recursion(w *harness.Workspace, script string) string {
	const again = `{"steps": {"g": {"run": ["sh", "gen"], "inputs": {"gen": "./gen"}, "env": {"N": "%s"}, "recipes": {"out": "out"}}},
	  "outputs": {"out": "g^out^out"}}`
	w.Write("gen", fmt.Sprintf(`# %s
%s
if [ $next = end ]; then echo $N >n; echo '{"outputs": {"out": "./n"}}'; else printf '%s' $next; fi >out`, w.Salt, script, again))
	return w.Write("build.json", fmt.Sprintf(again, "1"))
}

func TestGeneratorsNest32Deep(t *testing.T) {
	w := onShared(t)
	build := w.Build(recursion(w, "next=$((N+1)); [ $N -lt 32 ] || next=end"))
	equal(t, "depth", w.Cat(build.Outputs["out"]), "32\n")
	equal(t, "steps", len(w.Steps(build.ID)), 32)
}

func TestGeneratorsThatNeverStop(t *testing.T) {
	w := onShared(t)
	w.BuildFails("limit_exceeded", recursion(w, "next=$((N+1))"))
}

func TestGeneratorThatEmitsItself(t *testing.T) {
	w := onShared(t)
	w.BuildFails("cycle", recursion(w, "next=$N"))
}

func TestCycleByWayOfTwoGenerators(t *testing.T) {
	w := onShared(t)
	w.BuildFails("cycle", recursion(w, "next=$((3-N))"))
}

func TestGeneratedRecipeThatDoesNotSeal(t *testing.T) {
	w := onShared(t)
	for _, test := range []struct{ failure, script string }{
		{"invalid_recipe", `echo '{"steps": ' >out`},
		{"invalid_recipe", `echo '{"outputs": {"x": "nobody^out"}}' >out`},
		{"invalid_recipe", `echo '{"outputs": {"x": "./absent"}}' >out`},
		{"invalid_recipe", `echo '{"outputs": {"x": "../etc/passwd"}}' >out`},
		{"invalid_recipe", `ln -s /etc/passwd link; echo '{"outputs": {"x": "./link"}}' >out`},
		{"invalid_recipe", `mkdir out`},
		{"cycle", `echo '{"steps": {"a": {"inputs": {"x": "a^out"}}}, "outputs": {"x": "a^out"}}' >out`},
		{"cycle", `echo '{"outputs": {"x": "./out^x"}}' >out`},
	} {
		t.Log(test.script)
		build := w.BuildFails(test.failure, w.WriteRecipe("build.json", only(shellGenerator(test.script, nil))))
		equal(t, "step", build.Failure.Step, "only")
		if equal(t, "steps", history(w, build.ID), "only:failed"); !t.Failed() {
			w.JSON(1, "trace", w.Steps(build.ID)[0].ID)
		}
	}
}

func TestGeneratorsThatBranchInTwoAndMeetAgain(t *testing.T) {
	w := onShared(t)
	// Each level has two different generators that write the same recipe: 2^30 routes, 60 steps.
	w.Write("gen", "# "+w.Salt+`
g() { echo "\"$1\": {\"run\": [\"sh\", \"gen\", \"$2\", \"$1\"], \"inputs\": {\"gen\": \"./gen\"}, \"recipes\": {\"out\": \"out\"}}"; }
if [ $1 = 30 ]; then echo '{"outputs": {"out": "./gen"}}'; else
  echo "{\"steps\": {$(g a $(($1+1))), $(g b $(($1+1))),"
  echo '"both": {"inputs": {"f": ["a^out^out", "b^out^out"]}}}, "outputs": {"out": "both^out/f"}}'
fi >out`)
	w.Shell("sh gen 0; mv out build.json")
	build := w.Build("build.json")
	equal(t, "text", w.Cat(build.Outputs["out"]), w.Read("gen"))
	equal(t, "steps", len(w.Steps(build.ID)), 60)
}
