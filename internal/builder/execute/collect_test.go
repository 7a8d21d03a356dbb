package execute

import (
	"errors"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// One builder seals the same text each time, so its memory is in play.
func TestAGeneratedRecipeNamesAnInputAsTheStepLeftIt(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := func(text string) content.Mount {
		tree := numbered("d", 20, 5)
		tree["d0/f"] = text
		return r.mount("src", tree)
	}
	naming := func(script string) step.Command {
		command := shell(script+`; echo '{"steps":{"s":{"inputs":{"f":"./src/d0/f"}}}}' >out`, "out")
		command.Outputs[0].Recipe = true
		return command
	}
	for _, c := range []struct{ input, script, want string }{
		{"first", ":", "first"}, {"second", ":", "second"}, {"first", "touch src/d0/other", "first"},
		{"first", "printf changed >src/d0/f", "changed"}, {"first", "chmod +x src/d0/f", "*first"},
		{"first", ":", "first"}, {"first", "rm src/d0/f; printf linked >g; ln -s ../../g src/d0/f", "linked"},
		{"second", "rm -r src/d1", "second"}, {"second", "rm -r src; mkdir -p src/d0; printf new >src/d0/f", "new"},
	} {
		root, err := recipe.DecodeRoot(r.bytes(r.output(naming(c.script), inputs(c.input)).Ref))
		if err != nil || root.First.References[0].Content != r.node(c.want) {
			t.Errorf("%s: got %v, %v", c.script, root, err)
		}
	}
	for _, script := range []string{"rm src/d0/f", "rm -r src/d0; mkdir src/d0", "rm -r src/d0; touch src/d0"} {
		_, err := r.try(naming(script), inputs("first"))
		if failure, ok := errors.AsType[*step.Failure](err); !ok || failure.Name != step.InvalidRecipe {
			t.Errorf("%s: got %v", script, err)
		}
	}
}

func TestManyOutputFilesServeTheNextStepWithoutAFetch(t *testing.T) {
	r := newRig(t, 1<<30)
	made := r.output(shell(`mkdir out; for i in $(seq 1200); do echo $((i % 1100)) >out/$i; done`, "out"))
	directory, err := content.DecodeDirectory(r.bytes(made.Ref))
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range directory.Entries {
		r.store.Delete(entry.Digest)
	}
	distinct := r.output(shell("cat in/* | sort -u | wc -l >out", "out"), content.Mount{Path: "in", Node: made})
	if got := string(r.bytes(distinct.Ref)); got != "1100\n" {
		t.Errorf("got %q", got)
	}
}
