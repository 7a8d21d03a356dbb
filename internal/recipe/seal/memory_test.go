package seal

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func sealWith(t testing.TB, memory *Memory, files Files) (content.Node, error) {
	sealer := NewSealer(files, new(content.Bundle))
	sealer.Memory = memory
	node, _, err := sealer.Seal(t.Context(), "build.json")
	return node, err
}

// editedFiles changes one of the files that a recipe names.
type editedFiles struct {
	anyFiles
	path string
	edit func(*content.Node)
}

func (f editedFiles) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	nodes, err := f.anyFiles.Resolve(ctx, paths)
	f.edit(&nodes[slices.Index(paths, f.path)])
	return nodes, err
}

func TestMemoryChangesNoResultAndNoFault(t *testing.T) {
	checkEditsWithMemory(t, 2500)
	checkEditsWithMemory(t, 5000) // which are compared in shares
}

func checkEditsWithMemory(t *testing.T, steps int) {
	base, memory := string(monorepo(steps)), NewMemory()
	textEdits := [][2]string{
		{`"-O2"`, `"-O2"`}, {`"-O2"`, `"-O3"`}, {`,"obj/`, ",\n \"new\":{},\"obj/"}, {`,"obj/`, `,"headers":{},"obj/`},
		{`.o":{"inputs"`, `.gone":{"inputs"`}, {`"headers^out"`, `"lib/0^out"`}, {`"out":"lib.a"`, `"a":"lib.a"`},
		{`"run"`, `"walk"`}, {`}},"obj/`, `}}}},"obj/`}, {`"./tools/cc"`, `["./tools/cc","./other"]`},
	}
	nodeEdits := []func(*content.Node){
		func(n *content.Node) { n.Digest[31]++ }, func(n *content.Node) { n.Size++ },
		func(n *content.Node) { n.Executable = true }, func(n *content.Node) { n.Kind = content.KindDirectory },
	}
	var group sync.WaitGroup
	for worker, editNode := range nodeEdits {
		group.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(worker)))
			for _, edit := range textEdits {
				at, file := random.IntN(len(base)*9/10), fmt.Sprintf("./src/m07919/f%02d.c", random.IntN(49))
				text := base[:at] + strings.Replace(base[at:], edit[0], edit[1], 1)
				files := editedFiles{anyFiles{[]byte(text)}, file, editNode}
				want := fmt.Sprint(sealWith(t, nil, files))
				if got := fmt.Sprint(sealWith(t, memory, files)); got != want {
					t.Errorf("after %q at %d: got %s, want %s", edit, at, got, want)
				}
			}
		})
	}
	group.Wait()
}

// A checkout is a Lister of the sources of a monorepo. Its top directory has no listing.
type checkout struct {
	anyFiles
	listings map[string]*content.Directory
	resolved int
}

func newCheckout(recipe []byte) *checkout {
	c, entries := &checkout{anyFiles: anyFiles{recipe}, listings: map[string]*content.Directory{}}, map[string][]content.Entry{}
	d, _ := parse(newSource("build.json", "build.json", recipe), 1, nil, omitted)
	for _, r := range d.sections[0].references {
		if parent, name := path.Split(r.path); r.isLocal() && parent != "./" {
			entries[parent] = append(entries[parent], content.Entry{Name: name, Node: content.File(content.RefOf([]byte(r.path)), false)})
		}
	}
	for parent, files := range entries {
		slices.SortFunc(files, func(a, b content.Entry) int { return strings.Compare(a.Name, b.Name) })
		c.listings[parent] = content.NewDirectory(files)
	}
	return c
}

func (c *checkout) Listing(path string) *content.Directory { return c.listings[path] }

func (c *checkout) Resolve(ctx context.Context, paths []string) ([]content.Node, error) {
	nodes, err := c.anyFiles.Resolve(ctx, paths)
	for i, file := range paths {
		parent, name := path.Split(file)
		if c.resolved++; c.listings[parent] == nil {
			continue
		}
		if node := content.Find(c.listings[parent].Entries, name); node == nil {
			return nil, &PathError{Index: i, Err: fs.ErrNotExist}
		} else if node.Kind != content.KindLink {
			nodes[i] = *node
		}
	}
	return nodes, err
}

// edit changes a file of one of the first modules, and returns what undoes that.
func (c *checkout) edit(module, file int, change func(*content.Entry)) (undo func()) {
	parent := fmt.Sprintf("./src/m%05d/", module*7919%100_003)
	before := c.listings[parent]
	entries := slices.Clone(before.Entries)
	change(&entries[file])
	c.listings[parent] = content.NewDirectory(entries)
	return func() { c.listings[parent] = before }
}

func TestListingsChangeNoResultAndNoFault(t *testing.T) {
	files, memory, random := newCheckout(monorepo(1000)), NewMemory(), rand.New(rand.NewPCG(1, 2))
	changes := []func(*content.Entry){
		func(e *content.Entry) { e.Digest[0]++ }, func(e *content.Entry) { e.Executable = !e.Executable },
		func(e *content.Entry) { e.Node = content.Link("elsewhere") }, func(e *content.Entry) { e.Name += "x" },
		func(e *content.Entry) { e.Node = content.Node{Ref: content.Empty, Kind: content.KindDirectory} },
	}
	for i := range 50 {
		undo := files.edit(random.IntN(20), random.IntN(49), changes[i%len(changes)])
		node, err := sealWith(t, nil, files)
		files.resolved = 0
		if got, want := fmt.Sprint(sealWith(t, memory, files)), fmt.Sprint(node, err); got != want || files.resolved > 2 {
			t.Fatalf("edit %d: got %s after %d look-ups, want %s", i, got, files.resolved, want)
		}
		if i%len(changes) > 1 {
			undo()
		}
	}
}

func TestAnEditIsParsedAlone(t *testing.T) {
	text, memory := string(monorepo(5000)), NewMemory()
	before, _ := parse(newSource("f", "f", []byte(text)), 4, memory, omitted)
	text = strings.Replace(text, `"-c","src/m07919/f07.c"`, `"-g"`, 1)
	after, _ := parse(newSource("f", "f", []byte(text)), 4, memory, omitted)
	fresh := slices.DeleteFunc(after.sections, func(s placedSection) bool {
		return len(s.steps) == 0 || slices.ContainsFunc(before.sections, func(old placedSection) bool { return old.section == s.section })
	})
	if len(before.sections) < 50 || len(fresh) < 1 || len(fresh) > 2 {
		t.Errorf("%d of %d sections were parsed again", len(fresh), len(before.sections))
	}
}

func TestOneTextInTwoDirectories(t *testing.T) {
	text := oneStep(`"inputs":{"a":"./a"}`) + strings.Repeat(" ", 1000)
	files := beside(`{"outputs":{"1":"./r.json^o","2":"./lib/r.json^o"}}`)
	files["r.json"], files["lib/r.json"] = text, text
	want, _, _ := mustSeal(t, files)
	if got, err := sealWith(t, NewMemory(), files); got != want {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
