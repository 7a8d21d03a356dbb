package seal

import (
	"context"
	"fmt"
	"math/rand/v2"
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
	base, memory := string(monorepo(2500)), NewMemory()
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

func TestAnEditIsParsedAlone(t *testing.T) {
	text, memory := string(monorepo(5000)), NewMemory()
	before, _ := parse(newSource("f", "f", []byte(text)), 4, memory)
	text = strings.Replace(text, `"-c","src/m07919/f07.c"`, `"-g"`, 1)
	after, _ := parse(newSource("f", "f", []byte(text)), 4, memory)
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
