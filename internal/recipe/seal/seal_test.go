package seal

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

const everyFeature = `{
  "steps": {
    "configure": {
      "inputs":  {"src": "./src", "gen": "./tool"},
      "run":     ["./gen", "", "\"\u00e9\ud83d\ude00\n"],
      "recipes": {"out": "build.json"}, "outputs": {"log": "logs/log"},
      "env":     {"Z": "", "PATH": "/bin"}, "platform": "arm", "timeout": "90s", "cpus": 4
    },
    "obj/app": {"inputs": {".": ["configure^out^gen^lib/a/b", "./src"], "l": "./lib/build.json^archive"}}
  },
  "outputs": {"app": "obj/app^out", "a": "./a"}
}`

// These digests are in traces and caches. If one changes, the format needs a new version.
func TestEncodingIsPinned(t *testing.T) {
	for want, files := range map[string]Files{
		"bd73a26b9082b0ab771cd9ef511f9cf09145031f61a4bcfa44c78174090df94e": beside(everyFeature),
		"e3c29c6ffa6f1efc17f30513fc8ad7a56a11bf94a29dadf8c909376a8682fd2d": anyFiles{monorepo(5000)},
	} {
		if node, _, _ := mustSeal(t, files); node.Digest.Hex() != want {
			t.Errorf("got %s, want %s", node.Digest.Hex(), want)
		}
	}
}

func TestCommand(t *testing.T) {
	_, root, _ := mustSeal(t, beside(everyFeature))
	want := step.Command{
		Platform: "arm", CPUs: 4, Timeout: 90e9, Run: []string{"./gen", "", "\"é😀\n"},
		Env:     []step.Variable{{Name: "PATH", Value: "/bin"}, {Name: "Z"}},
		Outputs: []step.Output{{Name: "log", Path: "logs/log"}, {Name: "out", Path: "build.json", Recipe: true}},
	}
	if steps := root.First.Steps; steps[0].Command != want.Encode() || steps[1].Command != "" {
		t.Errorf("got commands %q and %q", steps[0].Command, steps[1].Command)
	}
}

func TestSpellingMakesNoDifference(t *testing.T) {
	seen := map[content.Node]string{}
	for _, alike := range [][]string{
		{`{}`, "\ufeff {\r\n}\r\n", `{"outputs":{},"steps":{}}`, `{"steps":null}`},
		{`{"steps":{"a":{},"b":{}}}`, `{"steps":{"b":{},"\u0061":{}}}`},
		{oneStep(``), oneStep(`"inputs":{"a":[]},"cpus":1,"env":{},"run":null`)},
		{
			oneStep(`"run":["x"]`),
			oneStep(`"timeout":"60m","cpus":1.0,"platform":"default","inputs":{},"outputs":{},"recipes":null,"run":["x"]`),
			oneStep(`"run":["x"],"env":{"HOME":"/tmp","TMPDIR":"\/tmp","PATH":"/usr/local/bin:/usr/bin:/bin"}`),
		},
		{oneStep(`"run":["x"],"workspace":{}`), oneStep(`"layers":[],"workspace":{"dir":"/build","portable":false,"mounts":null},"run":["x"]`)},
		{oneStep(`"run":["x"],"env":{"A":"","HOME":"/"}`), oneStep(`"run":["x"],"env":{"HOME":"/","A":""}`)},
		{oneStep(`"run":["x"],"outputs":{"a":"d/e","b":"d/e"}`), oneStep(`"run":["x"],"outputs":{"b":"./d//e/","a":"d/f/../e"}`)},
		{
			oneStep(`"inputs":{"d/e":"./a"}`), oneStep(`"inputs":{"d/./e":["./lib/../a"]}`),
			oneStep(`"inputs":{"d/e":["./a","./also-a"],"./d/e":"./a"}`),
		},
		{oneStep(`"inputs":{"d":["./a","./b"],"e":"./also-a"}`), oneStep(`"inputs":{"e":"./a","d":["./b","./a"]}`)},
	} {
		want, _, _ := mustSeal(t, beside(alike[0]))
		if other, found := seen[want]; found {
			t.Errorf("%s and %s seal alike", other, alike[0])
		}
		seen[want] = alike[0]
		for _, text := range alike[1:] {
			if got, _, _ := mustSeal(t, beside(text)); got != want {
				t.Errorf("%s and %s seal differently", alike[0], text)
			}
		}
	}
}

func TestReferences(t *testing.T) {
	file := func(text string) string { return "file " + content.Sum([]byte(text)).String() }
	empty, _, _ := mustSeal(t, beside(`{}`))
	lib, _, _ := mustSeal(t, memoryFiles{"build.json": `{"outputs":{"archive":"./1","up":"./2"}}`, "1": "lib's A", "2": "B"})
	for text, want := range map[string]string{
		"a/b^out":                     `a/b^out []`,
		"a/b^out^gen/x/y^z":           `a/b^out ["^gen" "/x/y" "^z"]`,
		"a/b^out/x^^y/^^^z":           `a/b^out ["/x^^y/^^" "^z"]`,
		"./x^^y":                      file("caret") + ` []`,
		"./x^^^o":                     "recipe " + empty.Digest.String() + ` ["^o"]`,
		"./lib/build.json^not-there":  "recipe " + lib.Digest.String() + ` ["^not-there"]`,
		"./src^fails-when-it-is-used": "directory " + content.Empty.Digest.String() + ` ["^fails-when-it-is-used"]`,
	} {
		_, root, _ := mustSeal(t, beside(`{"steps":{"a/b":{}},"outputs":{"o":"`+text+`"}}`))
		r := root.Output("o")
		got := r.Step + "^" + r.Output
		if r.Step == "" {
			got = fmt.Sprint(r.Content.Kind, " ", r.Content.Digest)
		} else if r.String() != text {
			t.Errorf("%s prints as %s", text, r)
		}
		if got += fmt.Sprintf(" %q", r.Selections); got != want {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

func TestOneFileAsFileAndAsRecipe(t *testing.T) {
	_, root, _ := mustSeal(t, beside(`{"outputs":{"f":"./lib/build.json","r":"./lib/build.json^up"}}`))
	if f, r := root.Output("f").Content.Kind, root.Output("r").Content.Kind; f != content.KindFile || r != content.KindRecipe {
		t.Errorf("got a %s and a %s", f, r)
	}
}

func TestAnEditChangesFewPages(t *testing.T) {
	text := string(monorepo(5000))
	_, before, _ := mustSeal(t, anyFiles{[]byte(text)})
	text = strings.Replace(text, `"-c","src/m07919/f07.c"`, `"-g"`, 1)
	text = strings.Replace(text, `"steps":{`, `"steps":{"obj/m5":{},`, 1)
	_, after, _ := mustSeal(t, anyFiles{[]byte(text)})
	changed := slices.DeleteFunc(after.Pages, func(p recipe.PageRef) bool { return slices.Contains(before.Pages, p) })
	if len(before.Pages) < 50 || len(changed) < 2 || len(changed) > 3 {
		t.Errorf("%d of %d pages changed", len(changed), len(before.Pages))
	}
}

func TestLongChainAndWideStep(t *testing.T) {
	const steps, width = 500_000, 40_000
	var text strings.Builder
	for i := 1; i < steps; i++ {
		fmt.Fprintf(&text, `"%d":{"inputs":{"x":"%d^out"}},`, i, i+1)
	}
	text.WriteString(`"wide":{"inputs":{`)
	for i := 1; i <= width; i++ {
		fmt.Fprintf(&text, `"%d":"%[1]d^out",`, i)
	}
	chain := func(last string) string {
		return fmt.Sprintf(`{"steps":{%s"a":"./a"}},"%d":{"inputs":{"x":"%s"}}}}`, &text, steps, last)
	}
	_, root, bundle := mustSeal(t, beside(chain("./a")))
	page, err := recipe.DecodePage(blobBytes(t, bundle, root.Pages[len(root.Pages)-1].Ref))
	if err != nil || root.Steps != steps+1 || len(page.Steps) != 1 || len(page.Steps[0].Inputs) != width+1 {
		t.Errorf("got %d steps and %v; want the wide step whole, on a page of its own", root.Steps, err)
	}
	if got := refusal(t, chain("1^out")); got.Failure != step.Cycle || !strings.Contains(got.Message, "499990 more") {
		t.Errorf("got %v", got)
	}
}

func TestSealedBytesAreAdoptedAndVerified(t *testing.T) {
	var steps []string
	for i := range 1000 {
		steps = append(steps, fmt.Sprintf(`"s%d":{"inputs":{"a":"./a","d":"./src","l":"./lib/build.json^up"}}`, i))
	}
	node, root, bundle := mustSeal(t, beside(`{"steps":{`+strings.Join(steps, ",")+`}}`))
	for _, text := range []string{"A", "B", "lib's A"} {
		bundle.Add(content.BytesBlob([]byte(text)))
	}
	sealed := string(blobBytes(t, bundle, node.Ref))
	for _, text := range []string{sealed, `{"outputs":{"o":"./in^x"}}`, `{"outputs":{"o":"./in"}}`} {
		for _, lost := range []content.Digest{{}, root.Pages[0].Digest, content.Sum([]byte("lib's A"))} {
			store := new(contenttest.Store)
			if _, err := store.Upload(t.Context(), bundle, []content.Ref{node.Ref}); err != nil {
				t.Fatal(err)
			}
			store.Delete(lost)
			outer := new(content.Bundle)
			sealer := NewSealer(memoryFiles{"build.json": text, "in": sealed}, outer)
			got, _, err := sealer.Seal(t.Context(), "build.json")
			if err != nil {
				t.Fatal(err)
			}
			if text != sealed {
				got = rootOf(t, outer, got).Output("o").Content
			}
			if got != node {
				t.Errorf("got %v, want %v", got, node)
			}
			err = sealer.Verify(t.Context(), store)
			if _, refused := errors.AsType[*Error](err); refused != (lost != content.Digest{}) {
				t.Errorf("without %s, Verify gave %v", lost, err)
			}
		}
	}
}

// outcome describes all that parsing in that many shares gives.
func outcome(text string, shares int, memory *Memory) string {
	d, err := parse(newSource("f", "f", []byte(text)), shares, memory, omitted)
	if err != nil {
		return err.Error()
	}
	var all strings.Builder
	if d.outputs != nil {
		d.steps = append(d.steps, placedStep{&draftStep{inputs: d.outputs}, &d.sections[d.outputSection]})
	}
	for _, s := range d.steps {
		fmt.Fprintln(&all, s.name, s.at(), s.command, s.outputs)
		for _, input := range s.inputs {
			r := s.section.references[input.reference]
			fmt.Fprintln(&all, input.name, s.section.origin+input.offset, r.start, r.output, r.selections)
		}
	}
	return all.String()
}

func FuzzSeal(f *testing.F) {
	f.Add(everyFeature)
	f.Add(string(monorepo(12)))
	// Here the guess at where a step begins is wrong, and what follows it parses as a step.
	f.Add(`{"steps":{` + strings.Repeat(`"s":{"run":["x"],"env":{},"outputs":{"platform":"p"}},`, 20) + `"t":{}}}`)
	for marked := range invalidRecipes {
		f.Add(strings.Replace(marked, "§", "", 1))
	}
	memory := NewMemory()
	f.Fuzz(func(t *testing.T, text string) {
		want := outcome(text, 1, nil)
		for _, shares := range []int{2, 3, 7} {
			for _, m := range []*Memory{nil, memory} {
				if got := outcome(text, shares, m); got != want {
					t.Fatalf("in %d shares:\n%s\nin one:\n%s", shares, got, want)
				}
			}
		}
		bundle := new(content.Bundle)
		node, _, err := NewSealer(beside(text), bundle).Seal(t.Context(), "build.json")
		if _, refused := errors.AsType[*Error](err); refused || recipe.IsSealed([]byte(text)) {
			return
		}
		var value any
		if err := errors.Join(err, json.Unmarshal([]byte(strings.TrimPrefix(text, "\ufeff")), &value)); err != nil {
			t.Fatal(err)
		}
		for _, s := range rootOf(t, bundle, node).First.Steps {
			if command, err := s.Command.Decode(); s.Command != "" && (err != nil || recipe.CheckCommand(command) != nil) {
				t.Fatalf("sealed a bad command: %q", s.Command)
			}
		}
		// Another reader and writer of JSON reorders the keys and respells the strings.
		respelled, _ := json.MarshalIndent(value, "", "\t")
		if again, _, _ := mustSeal(t, beside(string(respelled))); again != node && !strings.Contains(text, "/build.json") {
			t.Fatalf("%s seals differently", respelled)
		}
	})
}

func TestPagesOfALargeFileAreWrittenAgainAlike(t *testing.T) {
	small := monorepo(3000)
	large := append(slices.Clone(small), strings.Repeat(" ", keptSourceBytes)...)
	var kept content.Bundle
	want, _, err := NewSealer(anyFiles{small}, &kept).Seal(t.Context(), "build.json")
	if err != nil {
		t.Fatal(err)
	}
	got, root, discarded := mustSeal(t, anyFiles{large})
	if got != want || len(root.Pages) < 10 || !slices.Equal(discarded.Get(got.Digest).Below(), root.Below()) {
		t.Fatalf("got %v, want %v", got, want)
	}
	for _, ref := range root.Pages {
		page := sealedPage{ref, discarded.Get(ref.Digest)}
		if data, err := page.bytes(); err != nil || content.RefOf(data) != ref.Ref || !slices.Equal(page.blob.Below(), kept.Get(ref.Digest).Below()) {
			t.Fatalf("the page from %q differs the second time: %v", ref.FirstName, err)
		}
	}
}
