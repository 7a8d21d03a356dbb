package graph

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A link is a step that the build waited for, with the last to end of those that it needed.
type link struct {
	id     step.ID
	ended  int64
	before *link
}

func later(a, b *link) *link {
	if a == nil || b != nil && b.ended > a.ended {
		return b
	}
	return a
}

type pathFinder struct {
	graph      *Graph
	ended      map[step.ID]int64
	links      map[step.ID]*link
	cells      map[*cell]*link
	generators map[*instance]*link // no step of a generated recipe can start before it exists
	references map[*instance][][]knownLink
}

type knownLink struct {
	*link
	known bool
}

// PathTo returns the chain of steps that held up the step last, and ends with that. Each is the
// last to end of all that the next one needed. ended has the steps that the build waited for.
// All Recipes must be in the working set.
func (g *Graph) PathTo(last step.ID, ended map[step.ID]int64) (path []step.ID) {
	f := pathFinder{
		graph: g, ended: ended, links: map[step.ID]*link{}, cells: map[*cell]*link{},
		generators: map[*instance]*link{}, references: map[*instance][][]knownLink{},
	}
	for i := range g.requested {
		f.follow(g.opened[0], &g.requested[i])
	}
	for l := f.links[last]; l != nil; l = l.before {
		path = append(path, l.id)
	}
	slices.Reverse(path)
	return path
}

func (f *pathFinder) follow(in *instance, reference *recipe.Reference) (latest *link) {
	for at := range f.graph.stops(in, reference) {
		if _, entered := f.generators[at.in]; !entered {
			f.generators[at.in] = later(latest, f.generators[in])
		}
		latest = later(latest, f.visit(at))
	}
	return latest
}

func (f *pathFinder) visit(at stop) *link {
	latest, visited := f.cells[at.cell]
	if visited || *at.cell == (cell{}) {
		return latest
	}
	f.cells[at.cell] = nil // which ends a cycle
	if latest = f.generators[at.in]; at.output != nil {
		latest = later(latest, f.follow(at.in, at.output))
	} else {
		latest = later(latest, f.followInputs(at))
	}
	id := f.graph.identity(at.cell)
	if ended, waited := f.ended[id]; waited {
		if f.links[id] == nil {
			f.links[id] = &link{id, ended, latest}
		}
		latest = later(f.links[id], latest)
	}
	f.cells[at.cell] = latest
	return latest
}

// followInputs follows each reference of a page once, since thousands of steps may share it.
func (f *pathFinder) followInputs(at stop) (latest *link) {
	if f.references[at.in] == nil {
		f.references[at.in] = make([][]knownLink, len(at.in.pages))
	}
	pages, p := f.references[at.in], &at.in.pages[at.page]
	if pages[at.page] == nil {
		pages[at.page] = make([]knownLink, len(p.targets))
	}
	for _, dependency := range p.Uses(int(at.index)) {
		followed := &pages[at.page][dependency]
		if !followed.known {
			*followed = knownLink{f.follow(at.in, p.Dependency(dependency)), true}
		}
		latest = later(latest, followed.link)
	}
	return latest
}
