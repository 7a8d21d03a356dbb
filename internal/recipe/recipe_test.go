package recipe

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

var someRef = content.Ref{Digest: content.Digest([]byte(strings.Repeat("#", 32))), Size: 300}

func sample() *Root {
	return &Root{
		Outputs: []Output{{"o", Reference{Step: "a", Output: "out", Selections: []Selection{{Output: "x"}, {Path: []string{"p", "q"}}}}}},
		First: &Page{
			Steps:      []Step{{Name: "a", Command: "cmd", Inputs: []Input{{"d/f", 0}}}},
			References: []Reference{{Content: content.File(someRef, true)}},
		},
		Pages: []PageRef{{someRef, "b", 2}},
		Steps: 3,
	}
}

func TestEncodingIsPinned(t *testing.T) {
	ref := string(someRef.Digest[:]) + "\xac\x02"
	body := "\x01\x02" + ref + "\x00" + "\x01" + "\x01\x01a\x03cmd\x01\x03d/f\x00"
	want := "quarry recipe\x00\x01" + "\x01\x01o\x00\x01a\x03out\x02\x00\x01x\x02\x01p\x01q" + "\x01\x01b\x02" + ref + body
	if got := string(sample().Append(nil)); got != want {
		t.Errorf("root:\n got %q\nwant %q", got, want)
	}
	if got := string(sample().First.Append(nil)); got != "quarry page\x00\x01"+body {
		t.Errorf("page: got %q", got)
	}
	root, err := DecodeRoot([]byte(want))
	if err != nil || !reflect.DeepEqual(root, sample()) || len(root.Below()) != 2 {
		t.Errorf("decoded %+v, %v", root, err)
	}
	for n := range len(want) {
		if _, err := DecodeRoot([]byte(want[:n])); err == nil {
			t.Errorf("accepted the first %d bytes", n)
		}
	}
}

func TestForgedRootsAreRefused(t *testing.T) {
	for name, forge := range map[string]func(*Root){
		"input outside":     func(r *Root) { r.First.Steps[0].Inputs[0].Path = "../f" },
		"no such reference": func(r *Root) { r.First.Steps[0].Inputs[0].Reference = 1 },
		"output outside":    func(r *Root) { r.Outputs[0].Name = ".." },
		"selection outside": func(r *Root) { r.Outputs[0].Reference.Selections[1].Path[0] = ".." },
		"repeated step":     func(r *Root) { r.First.Steps = append(r.First.Steps, r.First.Steps[0]) },
		"pages overlap":     func(r *Root) { r.Pages[0].FirstName = "a" },
		"too many steps":    func(r *Root) { r.Pages[0].Steps = 1000 },
		"negative size":     func(r *Root) { r.Pages[0].Size = -1 },
	} {
		root := sample()
		forge(root)
		if _, err := DecodeRoot(root.Append(nil)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample().Append(nil))
	f.Add(sample().First.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if root, err := DecodeRoot(data); err == nil && !bytes.Equal(root.Append(nil), data) {
			t.Error("a root has two encodings")
		}
		if page, err := DecodePage(data); err == nil && !bytes.Equal(page.Append(nil), data) {
			t.Error("a page has two encodings")
		}
	})
}

func TestCheckCommand(t *testing.T) {
	for name, forge := range map[string]func(*step.Command){
		"":               func(*step.Command) {},
		"no program":     func(c *step.Command) { c.Run = nil },
		"NUL":            func(c *step.Command) { c.Run[0] = "a\x00" },
		"no cpus":        func(c *step.Command) { c.CPUs = 0 },
		"no time":        func(c *step.Command) { c.Timeout = -1 },
		"bad variable":   func(c *step.Command) { c.Env = []step.Variable{{Name: "A=B"}} },
		"output outside": func(c *step.Command) { c.Outputs[0].Path = "a/../../b" },
		"nested outputs": func(c *step.Command) { c.Outputs[1].Path = "a/b" },
		"repeated name":  func(c *step.Command) { c.Outputs[1].Name = "a" },
	} {
		c := &step.Command{Platform: "p", CPUs: 1, Timeout: 1, Run: []string{"x"}, Outputs: []step.Output{{Name: "a", Path: "a"}, {Name: "b", Path: "ab"}}}
		forge(c)
		if err := CheckCommand(c); (err == nil) != (name == "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}

func TestNearest(t *testing.T) {
	names := []string{"run", "outputs", "inputs", "obj/b.o", "obj/a.o"}
	for name, want := range map[string]string{"rnu": "run", "RUN": "run", "otput": "outputs", "obj/c.o": "obj/a.o", "command": "", "": ""} {
		if got := Nearest(name, names); got != want {
			t.Errorf("Nearest(%q) = %q, want %q", name, got, want)
		}
	}
}

// A layer is the shortest input, and a forged count is told from a true one by the bytes that are left.
func TestPageOfOnlyLayersDecodes(t *testing.T) {
	layers := make([]Input, 100)
	page := &Page{Steps: []Step{{Name: "view", Inputs: layers}}, References: []Reference{{Step: "s", Output: "out"}}}
	if got, err := DecodePage(page.Append(nil)); err != nil || len(got.Steps[0].Inputs) != len(layers) {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestCompareFindsTheStepsThatDifferOnlyInTheirDependencies(t *testing.T) {
	file := func(text string) Reference {
		return Reference{Content: content.File(content.RefOf([]byte(text)), false)}
	}
	index := func(changes map[string]func(*Step, *Reference)) *Table {
		page := &Page{}
		for _, name := range []string{"command", "content", "dependency", "kind", "mode", "path", "same", "selection"} {
			s := Step{Name: name, Command: "run", Inputs: []Input{{"in", int32(len(page.References))}}}
			reference := file(name)
			if name == "dependency" {
				reference = Reference{Step: "a", Output: "out"}
			}
			if change := changes[name]; change != nil {
				change(&s, &reference)
			}
			page.Steps, page.References = append(page.Steps, s), append(page.References, reference)
		}
		table, err := IndexPage(page.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		return table
	}
	changed := index(map[string]func(*Step, *Reference){
		"command":    func(s *Step, _ *Reference) { s.Command = "other" },
		"content":    func(_ *Step, r *Reference) { *r = file("other") },
		"dependency": func(_ *Step, r *Reference) { r.Step = "b" },
		"kind":       func(_ *Step, r *Reference) { r.Content.Kind = content.KindDirectory },
		"mode":       func(_ *Step, r *Reference) { r.Content.Executable = true },
		"path":       func(s *Step, _ *Reference) { s.Inputs[0].Path = "other" },
		"selection":  func(_ *Step, r *Reference) { r.Selections = []Selection{{Output: "out"}} },
	})
	var same []string
	own := changed.Compare(index(nil), func(i, _ int) { same = append(same, changed.Name(i)) })
	if strings.Join(same, " ") != "dependency same" || len(own) != 4 || own[0] != file("other").Content {
		t.Errorf("%q are the same, and %v are new", same, own)
	}
}
