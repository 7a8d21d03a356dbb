package dashboard_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestWhyComparesAStepWithItsOwnEarlierRun(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	w := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1").Workspace(t)
	root := serve(t, w)
	compile := func(file, flag string) string {
		return w.WriteRecipe(file, harness.Only(harness.Shell("cp c out # "+flag, harness.Inputs{"c": "./main.c"})))
	}
	why := func(id string, texts ...string) {
		t.Helper()
		for _, line := range w.Steps(id) {
			if line.How == "ran" {
				b.open(root + "builds/" + id + "/step?step=" + line.ID)
			}
		}
		b.await("#why", "It ")
		for _, text := range texts {
			b.expect(fmt.Sprintf("document.querySelector('#why').textContent.includes(%q)", text))
		}
	}
	var release string
	for _, text := range []string{"one", "two"} {
		w.Write("main.c", text)
		w.Build(compile("debug.json", "-O0"))
		if release = w.Build(compile("release.json", "-O2")).ID; text == "one" {
			why(release, "another recipe file")
		}
	}
	why(release, "c changed")
	for i := range 34 {
		w.Build(w.WriteRecipe("other.json", harness.Recipe{Outputs: harness.Names{fmt.Sprint(i): "./main.c"}}))
	}
	why(w.Build(compile("new.json", "-Os")).ID, "no earlier run", "quarry why")
	why(w.Build(compile("debug.json", "-O1")).ID, "-O0", "-O1")

	libraries := harness.Recipe{Outputs: harness.Names{}}
	for _, name := range []string{"a", "b", "c"} {
		w.Write(name+"/main.c", name)
		compile(name+"/build.json", "")
		libraries.Outputs[name] = "./" + name + "/build.json^out"
	}
	file := w.WriteRecipe("libraries.json", libraries)
	w.Build(file)
	w.Write("b/main.c", "edited")
	why(w.Build(file).ID, harness.Digest("b")[:15])
	w.Write("a/main.c", "both")
	w.Write("c/main.c", "at once")
	both := w.Build(file).ID
	for _, name := range []string{"a", "c"} {
		b.open(root + "builds/" + both + "/step?step=" + name + "%5Eonly")
		b.await("#why", harness.Digest(name)[:15])
	}

	// These two have one route, and steps of one name.
	layered := harness.Step{Layers: []string{"./a/layer.json^out", "./c/layer.json^out"}}
	for _, name := range []string{"a", "c"} {
		w.WriteRecipe(name+"/layer.json", harness.Only(harness.Shell("mkdir out; touch out/$(cat c)", harness.Inputs{"c": "./main.c"})))
	}
	file = w.WriteRecipe("layered.json", harness.Recipe{Steps: harness.Steps{"all": layered}, Outputs: harness.Names{"out": "all^out"}})
	w.Build(file)
	w.Write("a/main.c", "again")
	w.Write("c/main.c", "together")
	why(w.Build(file).ID, "fit equally")
}
