package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

const listingRecipe = `{"steps": {"list": {"inputs": {"src": "../src"}, "outputs": {"out": "out"},
	"run": ["sh", "-c", "grep -r . src | sort >out"]}}, "outputs": {"out": "list^out"}}`

// observedGenerator runs a script, and then copies the local file "text" to its recipe.
func observedGenerator(script string) recipe {
	return recipe{
		Steps: steps{"gen": {
			Inputs: inputs{"src": "./src", "text": "./text"}, Run: []string{"sh", "-ec", script + "\ncp text made/r.json"},
			Workspace: &harness.StepWorkspace{}, Recipes: names{"r": "made/r.json"},
		}},
		Outputs: names{"out": "gen^r^out"},
	}
}

func TestWorkspaceGeneratorIsSealedAgainstThePresentInputs(t *testing.T) {
	w := onShared(t)
	w.Write("text", listingRecipe)
	w.Shell("mkdir -p src/d; echo 1 | tee src/a src/gone >src/d/old")
	w.WriteRecipe("build.json", observedGenerator("rm -r src/gone src/d; mkdir src/d; echo made >src/d/new"))
	build := func(steps, text string, flags ...string) harness.Build {
		t.Helper()
		result := w.Build(append(flags, "build.json")...)
		equal(t, "steps", history(w, result.ID), steps)
		equal(t, "files", w.Cat(result.Outputs["out"]), text)
		return result
	}
	first := build("gen:ran list:ran", "src/a:1\nsrc/d/new:made\n")
	contains(t, "timeline", w.Quarry("timeline", first.ID).Stdout, "list")
	entry := w.Steps(first.ID)[0].Outputs["r"]
	equal(t, "kind of the entry's recipe", entry.Kind, "file")
	equal(t, "its text", w.Cat(entry), listingRecipe)

	w.Shell("echo longer >src/a; echo 2 >src/b")
	build("gen:cached list:ran", "src/a:longer\nsrc/b:2\nsrc/d/new:made\n")
	w.Shell("rm src/a")
	build("gen:cached list:ran", "src/b:2\nsrc/d/new:made\n")
	build("gen:ran list:ran", "src/b:2\nsrc/d/new:made\n", "--check")
}

func TestAccessAndStatDoNotDependOnBytes(t *testing.T) {
	edits := []string{"echo 2 >src/f", "echo 22 >src/f", "chmod +x src/f", "mv src/f src/g; ln -s g src/f"}
	for script, hows := range map[string][]string{
		"test -r src/f":                     {"cached", "cached", "ran", "ran"},
		"stat src/f":                        {"cached", "ran", "ran", "ran"},
		"test -r src/f; test -s src/f":      {"cached", "ran", "ran", "ran"},
		"stat src/f; cat src/f; stat src/f": {"ran", "ran", "ran", "ran"},
		"stat src/f; ln src/f link":         {"ran", "ran", "ran", "ran"},
		"stat src/f; ln -s src/f l; cat l":  {"ran", "ran", "ran", "ran"},
	} {
		t.Run(script, func(t *testing.T) {
			w := onShared(t)
			w.Write("src/f", "1\n")
			w.WriteRecipe("build.json", only(step{
				Inputs: inputs{"src": "./src"}, Run: []string{"sh", "-ec", script}, Workspace: &harness.StepWorkspace{},
			}))
			w.Build("build.json")
			for i, edit := range edits {
				w.Shell(edit)
				equal(t, "after "+edit, history(w, w.Build("build.json").ID), "only:"+hows[i])
			}
		})
	}
}

func TestWorkspaceGeneratorsFailures(t *testing.T) {
	w := onShared(t)
	w.Write("src/a", "1")
	w.Write("text", `{"outputs": {"out": "../src/b"}}`)
	w.WriteRecipe("build.json", observedGenerator(":"))
	failed := w.BuildFails("invalid_recipe", "build.json")
	equal(t, "step", failed.Failure.Step, "gen")
	contains(t, "message", failed.Failure.Message, "made/r.json:1")
	equal(t, "steps", history(w, failed.ID), "gen:ran")

	w.Write("src/b", "2")
	mended := w.Build("build.json")
	equal(t, "steps", history(w, mended.ID), "gen:cached")
	equal(t, "output", w.Cat(mended.Outputs["out"]), "2")

	w.BuildFails("missing_output", w.WriteRecipe("none.json", observedGenerator("exit")))
	named := observedGenerator(":")
	named.Steps["gen"].Recipes["out"] = "other.json"
	equal(t, "exit code", w.Quarry("build", w.WriteRecipe("out.json", named)).Code, 2)
}

// The process never looks at this recipe, nor at the link to it.
func TestWorkspaceGeneratorWhoseRecipeIsAnInput(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir src; echo a >src/a; echo b >src/b; ln -s /home/ada/p/text src/link")
	w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"gen": {
				Inputs: inputs{"p": "./src"}, Run: []string{"true"}, Recipes: names{"r": "p/link"},
				Workspace: &harness.StepWorkspace{Mounts: names{"p": "/home/ada/p"}, Dir: "/home/ada/p"},
			},
			"head": shell("head -c 13 r >out", inputs{"r": "gen^r"}),
		},
		Outputs: names{"out": "gen^r^out", "recipe": "gen^r", "head": "head^out"},
	})
	for _, name := range []string{"a", "b"} {
		text := `{"outputs": {"out": "./` + name + `"}}`
		w.Write("src/text", text)
		build := w.Build("build.json")
		equal(t, "output", w.Cat(build.Outputs["out"]), name+"\n")
		equal(t, "kind", build.Outputs["recipe"].Kind, "recipe")
		equal(t, "as an input", w.Cat(build.Outputs["head"]), "quarry recipe")
		equal(t, "text", w.Cat(w.Steps(build.ID)[0].Outputs["r"]), text)
	}
}

// One workspace generator leads to the recipe's image, and so passes over it. Another hands it on.
func TestWorkspaceGeneratorsAndTheDefaultImage(t *testing.T) {
	w := onShared(t)
	w.WriteRecipe("system.json", only(shell(
		"mkdir out; echo $SALT >out/release; cp -L --parents /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*') out", nil)))
	w.WriteRecipe("user.json", only(shell("read r </release; echo $r >out", nil)))
	generator := func(file string) string {
		return `{"inputs": {"r": "./` + file + `"}, "run": ["sh", "-c", ":"], "recipes": {"r": "r"}, "workspace": {}}`
	}
	w.Write("build.json", `{"image": "maker^r^out", "outputs": {"out": "user^r^out"},
		"steps": {"maker": `+generator("system.json")+`, "user": `+generator("user.json")+`}}`)
	equal(t, "release", w.Cat(w.Build("build.json").Outputs["out"]), w.Salt+"\n")
}

// Or else stat would tell of their bytes.
func TestEqualInputsAreTwoFiles(t *testing.T) {
	w := onShared(t)
	w.Shell("mkdir src; echo 1 | tee src/a >src/b")
	w.Build(w.WriteRecipe("build.json", only(step{
		Inputs: inputs{".": "./src"}, Workspace: &harness.StepWorkspace{},
		Run: []string{"sh", "-ec", "test $(stat -c %i a) != $(stat -c %i b); test $(stat -c %h a) = 1"},
	})))
}
