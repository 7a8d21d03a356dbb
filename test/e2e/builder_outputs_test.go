package e2e_test

import (
	"strings"
	"testing"
)

func TestLocalPathsOfAGeneratedRecipe(t *testing.T) {
	w := onShared(t)
	w.Write("src/kept", "kept ")
	w.Write("src/edited", "old ")
	w.Write("src/removed", "removed ")
	generate := func(reference string) recipe {
		w.WriteRecipe("inner.json", only(shell("find in -type f | sort | xargs cat >out", inputs{"in": reference})))
		g := shellGenerator(`printf 'new ' >src/edited; rm src/removed; mkdir src/.git; printf 'git ' >src/.git/f
			ln -s src near; ln -s /build/src absolute; ln -s /usr away; cp inner gen/build.json`,
			inputs{"src": "./src", "inner": "./inner.json"})
		g.Recipes = names{"out": "gen/build.json"}
		return recipe{Steps: steps{"g": g}, Outputs: names{"out": "g^out^out"}}
	}
	for reference, want := range map[string]string{
		"../src": "git new kept ", "../near": "git new kept ", "../absolute/kept": "kept ", "../src/edited": "new ",
	} {
		equal(t, reference, textOf(w, generate(reference)), want)
	}
	for _, reference := range []string{"../src/removed", "../away", "../../build/src", "../src/kept/below"} {
		w.BuildFails("invalid_recipe", w.WriteRecipe("build.json", generate(reference)))
	}
}

// The builder seals the same text each time, and the directory that it names is stored nowhere yet.
func TestAGeneratedRecipeNamesADirectoryThatItsInputsMerged(t *testing.T) {
	w := onShared(t)
	w.WriteRecipe("inner.json", only(shell("cat in/* >out", inputs{"in": "./src/merged"})))
	w.Write("a", t.Name())
	for _, text := range []string{"1", "2", "3"} {
		w.Write("b", text)
		g := shellGenerator("cp inner build.json", inputs{"src/merged/a": "./a", "src/merged/b": "./b", "inner": "./inner.json"})
		g.Recipes = names{"out": "build.json"}
		equal(t, text, textOf(w, recipe{Steps: steps{"g": g}, Outputs: names{"out": "g^out^out"}}), t.Name()+text)
	}
}

func TestTheLongestPathWorks(t *testing.T) {
	w := onShared(t)
	w.Write("in", "text")
	path := strings.Repeat(strings.Repeat("d", 191)+"/", 16)
	in, out := path[:3070]+"/i", path[:3070]+"/o"
	long := shell("cp "+in+" "+out, inputs{in: "./in"})
	long.Outputs = names{"out": out}
	equal(t, "text", textOf(w, only(long)), "text")
	long.Outputs = names{"out": out + "o"}
	w.Quarry("build", w.WriteRecipe("build.json", only(long))).Expect(t, 2)
}
