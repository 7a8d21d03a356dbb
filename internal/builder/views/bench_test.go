package views

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
)

func (f *fixture) sources(directories, each, size int, salt any) *trees.Tree {
	all := files{}
	for i := range directories * each {
		all[fmt.Sprint(i/each, "/", i%each)] = fmt.Sprint(salt, " ", i, strings.Repeat(" ", size))
	}
	return f.tree(all)
}

// BenchmarkOneEditInAMillionFiles takes a view, of which the kernel knows every entry, and reads the edited file.
func BenchmarkOneEditInAMillionFiles(b *testing.B) {
	f := mount(b, nil)
	tree := f.sources(1000, 1000, 0, "")
	v, err := f.Inputs(b.Context(), tree)
	must(b, err)
	must(b, v.Await(""))
	f.shell("find " + v.Name() + " -name none")
	for i := 0; b.Loop(); i++ {
		v.Release()
		b.StopTimer()
		edited := f.sources(1, 1000, 0, i).Children[0]
		entries := slices.Clone(edited.Entries)
		copy(entries[1:], tree.Children[0].Entries[1:])
		edited, _ = trees.Assemble(content.NewDirectory(entries), nil)
		entries, subtrees := slices.Clone(tree.Entries), slices.Clone(tree.Children)
		entries[0].Node, subtrees[0] = edited.Node(), edited
		tree, _ = trees.Assemble(content.NewDirectory(entries), func(content.Ref) (next *trees.Tree, _ error) {
			next, subtrees = subtrees[0], subtrees[1:]
			return next, nil
		})
		b.StartTimer()
		v, err = f.Inputs(b.Context(), tree)
		must(b, err)
		must(b, v.Await(""))
		f.expect(v, "0/0")
	}
}

// BenchmarkReading800Of40000NewFiles has a store in memory, so it leaves out the network and SHA-256.
func BenchmarkReading800Of40000NewFiles(b *testing.B) {
	f := mount(b, nil)
	run := func(salt int) {
		b.StopTimer()
		tree := f.sources(800, 50, 2000, salt)
		b.StartTimer()
		v, err := f.Inputs(b.Context(), tree)
		must(b, err)
		must(b, v.Await(""))
		f.shell("cd " + v.Name() + " && seq -f %g/0 0 799 | xargs cat >/dev/null")
		v.Release()
	}
	run(-1)
	for i := 0; b.Loop(); i++ {
		run(i)
	}
}
