package testplan

// This file works with sets of edges, each a big.Int with a bit for each edge of the graph.

import (
	"math/big"
	"path"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/project"
	"github.com/quarrylabs/quarry/internal/step"
)

type graph struct {
	goal.Graph
	maker                map[string]int   // by file
	fillers              map[string][]int // by directory: the edges with a file in it, or below
	all, custom, listing *big.Int
}

func newGraph(g goal.Graph) *graph {
	indexed := &graph{g, map[string]int{}, map[string][]int{}, new(big.Int), new(big.Int), new(big.Int)}
	for i, edge := range g.Edges {
		if indexed.all.SetBit(indexed.all, i, 1); edge.Custom {
			indexed.custom.SetBit(indexed.custom, i, 1)
		}
		if edge.Lists {
			indexed.listing.SetBit(indexed.listing, i, 1)
		}
		for _, file := range edge.Files {
			indexed.maker[file] = i
			for dir := path.Dir(file); dir != "/"; dir = path.Dir(dir) {
				indexed.fillers[dir] = append(indexed.fillers[dir], i)
			}
		}
	}
	return indexed
}

// makerOf also finds the edge whose output is a directory above the file.
func (g *graph) makerOf(file string) (edge int, found bool) {
	for ; file != "/" && file != "."; file = path.Dir(file) {
		if edge, found = g.maker[file]; found {
			break
		}
	}
	return edge, found
}

func (g *graph) makers(files []string) *big.Int {
	set := new(big.Int)
	for _, file := range files {
		if edge, found := g.makerOf(file); found {
			set.SetBit(set, edge, 1)
		}
	}
	return set
}

// withNeeds returns some edges and all that they need.
func (g *graph) withNeeds(edges *big.Int) *big.Int {
	set := new(big.Int).Set(edges)
	for i := set.BitLen() - 1; i >= 0; i-- {
		if set.Bit(i) == 1 {
			for _, need := range g.Edges[i].Needs {
				set.SetBit(set, need, 1)
			}
		}
	}
	return set
}

// blocked returns the broken edges and those that need them, with or without the waits for generated headers.
func (g *graph) blocked(broken []string, withWaits bool) *big.Int {
	set := new(big.Int)
	for i, edge := range g.Edges {
		needs := edge.Needs
		if !withWaits {
			needs = needs[:len(needs)-edge.Waits]
		}
		if slices.Contains(broken, edge.Name) || slices.ContainsFunc(needs, func(need int) bool {
			return set.Bit(need) == 1
		}) {
			set.SetBit(set, i, 1)
		}
	}
	return set
}

func union(a, b *big.Int) *big.Int   { return new(big.Int).Or(a, b) }
func without(a, b *big.Int) *big.Int { return new(big.Int).AndNot(a, b) }
func meet(a, b *big.Int) bool        { return new(big.Int).And(a, b).Sign() != 0 }

// unbidden matches what CTest, the dynamic loader and Python look for in any test.
var unbidden = lazy.Regexp(`/(Testing(/Temporary(/.*)?|/TAG)?|lib[^/]*\.so(\.\d+)+|` +
	`(glibc-hwcaps|tls|haswell|xeon_phi|avx512_1|x86_64|__pycache__)(/.*)?)$`)

// A miss is what a test has looked for, and was not given.
type miss struct {
	files []string // that other edges declare
	// other is a path that a custom edge which it lacks may make without saying so, or "".
	other string
}

// missed takes the paths that the test names.
func (g *graph) missed(looks offline.Looks, names []string, given *big.Int) (m miss) {
	if looks.Unknown {
		for i, edge := range g.Edges {
			if given.Bit(i) == 0 && len(edge.Files) > 0 {
				m.files = append(m.files, edge.Files[0])
			}
		}
		return m
	}
	note := func(edge int) {
		if given.Bit(edge) == 0 {
			m.files = append(m.files, g.Edges[edge].Files[0])
		}
	}
	found := map[string]bool{} // the loader tries each directory in turn
	for _, looked := range looks.Paths {
		if edge, declared := g.makerOf(string(looked)); declared {
			note(edge)
		}
		found[path.Base(string(looked))] = found[path.Base(string(looked))] || !slices.Contains(looks.Absent, looked)
	}
	searched := map[string]bool{} // CTest looks for a program of the system in the build directory first
	for _, name := range names {
		if !step.Within(name, step.DefaultDir) {
			searched[path.Base(name)], searched[path.Base(name)+".exe"] = true, true
		}
	}
	var others []string
	for _, dir := range looks.Listed {
		for _, edge := range g.fillers[string(dir)] {
			note(edge)
		}
		if step.Within(string(dir), g.BuildDir) && !unbidden().MatchString(string(dir)) {
			others = append(others, string(dir))
		}
	}
	for _, absent := range looks.Absent {
		name := string(absent)
		if !step.Within(name, g.BuildDir) && !step.Within(name, project.Sources) || unbidden().MatchString(name) ||
			searched[path.Base(name)] || strings.HasSuffix(name, ".so") && found[path.Base(name)] {
			continue
		}
		for _, edge := range g.fillers[name] {
			note(edge)
		}
		others = append(others, name)
	}
	if len(others) > 0 && without(g.custom, given).Sign() != 0 {
		m.other = slices.Min(others)
	}
	slices.Sort(m.files)
	return m
}
