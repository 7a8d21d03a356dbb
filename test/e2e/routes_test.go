package e2e_test

import (
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAStepIsNotTakenForItsNamesakeInAnotherPackage(t *testing.T) {
	_, w := onOwn(t, small()...)
	for _, name := range []string{"a", "b"} {
		w.Write(name+"/main.go", name)
		w.WriteRecipe(name+"/build.json", only(shell("cp main.go out", inputs{"main.go": "./main.go"})))
	}
	packages := names{"a": "./a/build.json^out", "b": "./b/build.json^out"}
	w.WriteRecipe("build.json", recipe{Outputs: packages})
	why := func(id, name string) string { return w.Quarry("why", id, name).Expect(t, 0).Stdout }

	w.Build("build.json^a")
	equal(t, "the first build of b", whyAgain(t, w, w.Build("build.json^b").ID, "only"), "first")
	w.Write("a/main.go", "a, edited")
	w.Build("build.json^a")
	w.Write("b/main.go", "b, edited")
	contains(t, "what b had before", why(w.Build("build.json^b").ID, "only"), harness.Digest("b")[:15])

	w.Write("a/main.go", "a, again")
	w.Write("b/main.go", "b, again")
	both := w.Build("build.json").ID
	w.Quarry("why", both, "only").Expect(t, 2, "b^only")
	for _, name := range []string{"a", "b"} {
		answer := why(both, name+"^only")
		contains(t, "what "+name+" had before", answer, harness.Digest(name + ", edited")[:15])
		equal(t, "doubt", strings.Contains(answer, "may be"), false)
		contains(t, "steps", w.Quarry("steps", both).Stdout, name+"^only")
		contains(t, "steps as JSON", w.Quarry("steps", both, "--json").Stdout, `"route":"`+name+`"`)
	}
	contains(t, "the timeline", w.Quarry("timeline", both).Stdout, "^only")

	w.Write("b/main.go", "b, under another name")
	w.WriteRecipe("build.json", recipe{Outputs: names{"a": packages["a"], "renamed": packages["b"]}})
	answer := why(w.Build("build.json^renamed").ID, "only")
	contains(t, "after a renaming", answer, "may be another step")
	contains(t, "after a renaming", answer, harness.Digest("b, again")[:15])
}
