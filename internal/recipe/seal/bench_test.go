package seal

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// monorepo returns a recipe of compile steps, each with its own source, and an archive for every 50.
func monorepo(steps int) []byte {
	var out, members bytes.Buffer
	out.WriteString(`{"steps":{"headers":{"inputs":{"include":"./include"}}`)
	for i := range steps {
		group := i / 50 * 7919 % 100_003
		stem := fmt.Sprintf("m%05d/f%02d", group, i%50)
		if i%50 < 49 {
			fmt.Fprintf(&out, `,"obj/%s.o":{"inputs":{"src/%[1]s.c":"./src/%[1]s.c",".":"headers^out","cc":"./tools/cc"},`+
				`"run":["./cc","-O2","-Iinclude","-c","src/%[1]s.c","-o","out.o"],"outputs":{"out":"out.o"}}`, stem)
			fmt.Fprintf(&members, `"%s.o":"obj/%[1]s.o^out",`, stem)
			continue
		}
		fmt.Fprintf(&out, `,"lib/%d":{"inputs":{%s"ar":"./tools/ar"},"run":["./ar","lib.a"],"outputs":{"out":"lib.a"}}`, group, &members)
		members.Reset()
	}
	out.WriteString(`},"outputs":{"all":"lib/0^out"}}`)
	return out.Bytes()
}

func BenchmarkParse(b *testing.B) {
	data := monorepo(40_000)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := parse(newSource("build.json", "build.json", data), sharesFor(len(data)), nil, omitted); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, steps := range []int{50, 40_000, 500_000} {
		b.Run(fmt.Sprint(steps), func(b *testing.B) {
			data := monorepo(steps)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				if _, _, err := NewSealer(anyFiles{data}, new(content.Bundle)).Seal(b.Context(), "build.json"); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// Each step lists 210 of 5,000 headers, and most share the first ones.
func BenchmarkSealListedHeaders(b *testing.B) {
	random, data := rand.New(rand.NewPCG(1, 2)), []byte(`{"steps":{"first":{}`)
	for i := range 40_000 {
		headers := map[string]bool{}
		for len(headers) < 210 {
			h := int(random.Float64() * random.Float64() * random.Float64() * 5000)
			headers[fmt.Sprintf("include/h%d/%d.h", h/50, h)] = true
		}
		data = fmt.Appendf(data, `,"obj/%d":{"run":["cp","in","out"],"outputs":{"out":"out"},"inputs":{"in":"./src/%[1]d"`, i)
		for _, header := range slices.Sorted(maps.Keys(headers)) {
			data = append(data, `,"`+header+`":"./`+header+`"`...)
		}
		data = append(data, "}}"...)
	}
	data = append(data, "}}"...)
	for b.Loop() {
		if _, _, err := NewSealer(anyFiles{data}, new(content.Bundle)).Seal(b.Context(), "build.json"); err != nil {
			b.Fatal(err)
		}
	}
}

// Each commit changes five sources and five commands, and may give a step another name.
func BenchmarkSealNextCommit(b *testing.B) {
	for _, renames := range []bool{false, true} {
		b.Run(fmt.Sprint("renames=", renames), func(b *testing.B) {
			data, memory, commit := monorepo(40_000), NewMemory(), 0
			files := newCheckout(data)
			next := func() {
				for edit := range 5 {
					from := (commit*7919 + edit) * 1_000_003 % (len(data) * 9 / 10)
					data[from+bytes.Index(data[from:], []byte(`"-O`))+3] = byte('a' + commit%26)
					files.edit(from%800, edit, func(e *content.Entry) { e.Digest[0]++ })
				}
				if commit++; renames {
					copy(data[bytes.LastIndex(data, []byte(`,"lib/`))+6:], fmt.Sprintf("x%03d", commit%1000))
				}
				if _, err := sealWith(b, memory, files); err != nil {
					b.Fatal(err)
				}
			}
			for next(); b.Loop(); {
				next()
			}
		})
	}
}

func BenchmarkDecode(b *testing.B) {
	_, root, bundle := mustSeal(b, anyFiles{monorepo(40_000)})
	var pages [][]byte
	var size int64
	for _, page := range root.Pages {
		pages, size = append(pages, blobBytes(b, bundle, page.Ref)), size+page.Size
	}
	b.SetBytes(size)
	for b.Loop() {
		for _, page := range pages {
			if _, err := recipe.DecodePage(page); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// anyFiles holds one recipe, and a different file at every other path.
type anyFiles struct{ recipe []byte }

func (f anyFiles) Locate(_ context.Context, path string) (string, error) { return path, nil }
func (f anyFiles) Read(context.Context, string) ([]byte, error)          { return f.recipe, nil }

func (f anyFiles) Resolve(_ context.Context, paths []string) ([]content.Node, error) {
	nodes := make([]content.Node, len(paths))
	for i, path := range paths {
		nodes[i].Kind = content.KindFile
		copy(nodes[i].Digest[:], path)
	}
	return nodes, nil
}

func blobBytes(t testing.TB, bundle *content.Bundle, ref content.Ref) []byte {
	t.Helper()
	r, err := bundle.Get(ref.Digest).Open()
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(r)
	if err != nil {
		t.Fatal(err)
	}
	return data
}
