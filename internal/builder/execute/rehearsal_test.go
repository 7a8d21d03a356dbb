package execute

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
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

// A receiptStore gives each upload a receipt of each of its nodes, and notes the roots.
type receiptStore struct {
	content.Store
	incarnations map[string]uint64
	uploads      [][]content.Ref
}

func (s *receiptStore) Upload(
	ctx context.Context, bundle *content.Bundle, roots []content.Ref,
) (*content.Upload, error) {
	upload, err := s.Store.Upload(ctx, bundle, roots)
	for node, incarnation := range s.incarnations {
		upload.Receipts = append(upload.Receipts, content.Receipt{Node: node, Incarnation: incarnation})
	}
	s.uploads = append(s.uploads, roots)
	return upload, err
}

func TestARecipeThatItsRehearsalHasStoredIsNotUploadedAgain(t *testing.T) {
	r := newRig(t, 1<<30)
	// No store holds the directory "merged", which the recipe names.
	inputs, err := r.trees.Load(t.Context(), []content.Mount{
		r.mount("src", files{"f": "first"}), {Path: "merged/g", Node: r.node("second")},
	})
	if err != nil {
		t.Fatal(err)
	}
	text, upper, log := manySteps("./merged"), t.TempDir(), r.node("a log").Ref
	if err := os.WriteFile(upper+"/out", []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	type nodes = map[string]uint64
	for name, c := range map[string]struct {
		before, after nodes
		logs, serves  bool
		receipts      int
	}{
		"alone":               {nodes{"a": 1, "b": 1}, nodes{"c": 1}, false, true, 2},
		"with a log":          {nodes{"a": 1, "b": 1}, nodes{"b": 1, "c": 1}, true, true, 3},
		"on a lone node":      {nodes{"a": 1}, nodes{"a": 1}, true, true, 1},
		"after a restart":     {nodes{"a": 1, "b": 1}, nodes{"a": 1, "b": 2}, true, false, 0},
		"after a second node": {nodes{"a": 1}, nodes{"a": 1, "b": 1}, true, false, 0},
	} {
		store := &receiptStore{Store: r.store, incarnations: c.before}
		r.config.Store = store
		source := outputs.Source{
			Upper: upper, Lower: inputs.Root, Inputs: inputs, Store: r.store, Trees: r.trees, Blobs: r.blobs, Turns: r.turns,
		}
		sample := content.Mount{Path: "out", Node: r.node(text)}
		r.warmUp(t.Context(), sample, inputs, true, func(rehearsal *outputs.Rehearsal) { source.Rehearsal = rehearsal })
		if _, stored := r.store.Get(inputs.Root.Find("merged").Digest); !stored {
			t.Fatal("the rehearsal has left out a directory that its recipe names")
		}
		result, err := outputs.Collect(t.Context(), source, []step.Output{{Name: "out", Path: "out", Recipe: true}})
		if err != nil {
			t.Fatal(err)
		}
		roots := []content.Ref{result.Outputs[0].Ref}
		if c.logs {
			roots = append(roots, log)
		}
		store.incarnations = c.after
		for _, serves := range []bool{c.serves, false} { // the second is for receipts that the ledger has refused
			store.uploads = nil
			upload, err := r.upload(t.Context(), result, roots)
			want, receipts := roots, len(c.after)
			if serves {
				want, receipts = roots[1:], c.receipts
			}
			var last []content.Ref
			if len(store.uploads) > 0 {
				last = store.uploads[len(store.uploads)-1]
			}
			if err != nil || !slices.Equal(last, want) || len(upload.Receipts) != receipts {
				t.Errorf("%s: got %v and %v after uploading %v, want %d receipts and %v",
					name, upload, err, store.uploads, receipts, want)
			}
		}
	}
}
