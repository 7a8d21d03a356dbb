package execute

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
)

// manySteps returns a recipe that is large enough to be a sample, and that also names a path.
func manySteps(path string) string {
	var text strings.Builder
	fmt.Fprintf(&text, `{"steps":{"first":{"inputs":{"w":%q}}`, path)
	for i := range 30_000 {
		fmt.Fprintf(&text, `,"step%d":{"inputs":{"f":"./src/f"},"run":["cp","f","o"],"outputs":{"out":"o"}}`, i)
	}
	return text.String() + "}}"
}

func TestARehearsalServesOnlyIfTheRunLeftTheSame(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs, err := r.trees.Load(t.Context(), []content.Mount{
		r.mount("src", files{"f": "first", "g": "second"}), r.mount("more", files{"h": "third", "r.json": "{}"}),
	})
	if err != nil {
		t.Fatal(err)
	}
	memory := seal.NewMemory()
	for name, c := range map[string]struct {
		path, script string
		serves       bool
	}{
		"the same":             {"./src/g", ":", true},
		"a directory":          {"./more", ":", true},
		"an unnamed file":      {"./src/g", "echo >log", true},
		"another text":         {"./src/g", "sed -i s/step29999/step2999x/ out", false},
		"a longer text":        {"./src/g", "echo x >>out", false},
		"a shorter text":       {"./src/g", "truncate -s -1 out", false},
		"a changed input":      {"./src/g", "mkdir src; echo >src/f", false},
		"a changed directory":  {"./more", "mkdir more; echo >more/new", false},
		"a written file":       {"./w", "echo >w", false},
		"a written empty file": {"./w", ": >w; chmod +x w", false},
		"an absent file":       {"./w", ":", false},
		"itself":               {"./", ":", false},
		"a link":               {"./src/g", "mkdir sub; mv out sub; ln -s sub/out out", false},
		"another recipe":       {"./more/r.json^out", ":", false},
	} {
		// Without a Memory the sealer asks for each path, and with one that knows the text, for directories.
		for _, memory := range []*seal.Memory{nil, memory} {
			upper, text := t.TempDir(), []byte(manySteps(c.path))
			script := exec.Command("sh", "-ec", c.script)
			if script.Dir = upper; os.WriteFile(upper+"/out", text, 0o644) != nil || script.Run() != nil {
				t.Fatal(name)
			}
			source := outputs.Source{
				Upper: upper, Lower: inputs.Root, Inputs: inputs, Store: r.store,
				Trees: r.trees, Blobs: r.blobs, Turns: r.turns,
			}
			declared := []step.Output{{Name: "out", Path: "out", Recipe: true}}
			want, wantErr := outputs.Collect(t.Context(), source, declared)
			file := outputs.RecipeFile{Path: "out", Text: text}
			source.Rehearsal, _ = outputs.Rehearse(t.Context(), file, inputs, memory)
			got, err := outputs.Collect(t.Context(), source, declared)
			if fmt.Sprint(err) != fmt.Sprint(wantErr) || err != nil && c.serves {
				t.Errorf("%s: got %v, want %v", name, err, wantErr)
			} else if err != nil {
				continue
			} else if got.Outputs[0] != want.Outputs[0] || got.Bundle.Len() < want.Bundle.Len() {
				t.Errorf("%s: got %v and %d blobs, want %v and %d",
					name, got.Outputs, got.Bundle.Len(), want.Outputs, want.Bundle.Len())
			} else if served := &got.LargestRecipe.Text[0] == &text[0]; served != c.serves {
				t.Errorf("%s: served is %t", name, served)
			}
		}
	}
}

func TestALongGeneratorThatRepeatsItsTextTakesItsRehearsal(t *testing.T) {
	r := newRig(t, 1<<30)
	text := []byte(manySteps("./src/f"))
	generator := shell("cp text out; head -c 1000000 /dev/zero", "out") // which lasts until its log is read
	generator.Outputs[0].Recipe = true
	mounts := []content.Mount{
		r.mount("src", files{"f": "first", "large": strings.Repeat("x", 9<<20)}),
		{Path: "text", Node: r.node(string(text))},
	}
	inputs, err := r.trees.Load(t.Context(), mounts)
	if err != nil {
		t.Fatal(err)
	}
	want, err := outputs.Rehearse(t.Context(), outputs.RecipeFile{Path: "out", Text: text}, inputs, nil)
	if err != nil {
		t.Fatal(err)
	}
	task := r.taskOf(generator, mounts)
	task.Usual, task.Sample = time.Minute, []content.Mount{{Path: "out", Node: mounts[1].Node}}
	r.samples.known.Add(mounts[1].Node.Digest, text)
	awaitRehearsal := func() {
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if _, stored := r.store.Get(want.Sealed.Digest); stored {
				return
			}
		}
	}
	attempt, err := r.Run(t.Context(), task, Hooks{Printed: &steplog.Buffer{Echo: onPrint(awaitRehearsal)}})
	if attempt.Release(); err != nil || attempt.Outputs[0].Node != want.Sealed {
		t.Fatalf("got %v and %v, want %v", attempt.Outputs, err, want.Sealed)
	}
	if kept, _ := r.samples.known.Get(mounts[1].Node.Digest); &kept[0] != &text[0] {
		t.Error("the recipe was read and sealed again")
	}
}
