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
	maker                   map[string]int   // by file
	fillers                 map[string][]int // by directory: the edges with a file in it, or below
	all, extra, aside       *big.Int         // each edge is in one of these
	custom, listing, adding *big.Int
}

func newGraph(g goal.Graph) *graph {
	indexed := &graph{
		Graph: g, maker: map[string]int{}, fillers: map[string][]int{},
		all: new(big.Int), extra: new(big.Int), aside: new(big.Int),
		custom: new(big.Int), listing: new(big.Int), adding: new(big.Int),
	}
	for i, edge := range g.Edges {
		switch {
		case edge.Aside:
			indexed.aside.SetBit(indexed.aside, i, 1)
		case edge.Extra:
			indexed.extra.SetBit(indexed.extra, i, 1)
		default:
			indexed.all.SetBit(indexed.all, i, 1)
		}
		if edge.Asks {
			indexed.adding.SetBit(indexed.adding, i, 1)
		}
		if edge.Custom {
			indexed.custom.SetBit(indexed.custom, i, 1)
		}
		if edge.Lists {
			indexed.listing.SetBit(indexed.listing, i, 1)
		}
		for j, file := range edge.Files {
			if _, isShared := indexed.maker[file]; !isShared || j == 0 { // a miss names an edge by its first
				indexed.maker[file] = i
			}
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

// withListings returns some edges outside "all", and those that follow them at once and may list their tests.
func (g *graph) withListings(edges *big.Int) *big.Int {
	set := new(big.Int).Set(edges)
	for i, edge := range g.Edges {
		follows := slices.ContainsFunc(edge.Needs, func(need int) bool { return edges.Bit(need) == 1 })
		if follows && edge.Asks && g.extra.Bit(i) == 1 {
			set.SetBit(set, i, 1)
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
func common(a, b *big.Int) *big.Int  { return new(big.Int).And(a, b) }
func meet(a, b *big.Int) bool        { return common(a, b).Sign() != 0 }

// unbidden matches what CTest, Meson, the dynamic loader and Python look for in any test. No compile, link or archive
// makes one of those paths without declaring it.
var unbidden = lazy.Regexp(`/(Testing(/Temporary(/.*)?|/TAG)?|\.ninja_deps|lib[^/]*\.so(\.\d+)+|__pycache__(/.*)?|` +
	`(glibc-hwcaps(/[^/]+)?|tls|haswell|xeon_phi|avx512_1|x86_64)(/[^/]*\.so)?)$`)

// A miss is what a test has looked for, and may have found with the edges that it lacked.
type miss struct {
	files []string // that those declare
	// unsure says that only building them would tell what is at some other path.
	unsure bool
	// other is such a path in the build, at which the test has found nothing, or "".
	other string
}

// add takes the looks of one run, and the paths that the test names.
func (m *miss) add(g *graph, looks offline.Looks, names []string, lacking *big.Int) {
	note := func(edges ...int) {
		for _, edge := range edges {
			if lacking.Bit(edge) == 1 && len(g.Edges[edge].Files) > 0 {
				m.files = append(m.files, g.Edges[edge].Files[0])
			}
		}
	}
	if m.unsure = m.unsure || looks.Unknown || looks.Partial; looks.Unknown {
		for edge := range g.Edges {
			note(edge)
		}
	}
	isAbsent, found := map[offline.Path]bool{}, map[string]bool{} // the loader tries each directory in turn
	for _, absent := range looks.Absent {
		isAbsent[absent] = true
	}
	for _, looked := range looks.Paths {
		if edge, declared := g.makerOf(string(looked)); declared {
			note(edge)
		}
		found[path.Base(string(looked))] = found[path.Base(string(looked))] || !isAbsent[looked]
	}
	searched := map[string]bool{} // CTest looks for a program of the system in the build directory first
	for _, name := range names {
		if !step.Within(name, step.DefaultDir) {
			searched[path.Base(name)], searched[path.Base(name)+".exe"] = true, true
		}
	}
	for i, looked := range slices.Concat(looks.Listed, looks.New) {
		name, isListed := string(looked), i < len(looks.Listed)
		isTools := unbidden().MatchString(name) ||
			isAbsent[looked] && (searched[path.Base(name)] || strings.HasSuffix(name, ".so") && found[path.Base(name)])
		if note(g.fillers[name]...); isTools || !step.Within(name, g.BuildDir) && !step.Within(name, project.Sources) {
			continue
		}
		if m.unsure = true; isAbsent[looked] || isListed && step.Within(name, g.BuildDir) {
			m.other = max(m.other, name)
		}
	}
}
