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
	Inspector
	ended      map[step.ID]int64
	links      map[step.ID]*link
	futures    map[*future]*link
	generators map[*instance]*link // no step of a generated recipe can start before it exists
	references map[*instance][][]knownLink
	stack      []frame // a chain may have millions of steps
}

type knownLink struct {
	*link
	known bool
}

// A frame is a future whose references are being followed.
type frame struct {
	stop
	next   int // of a step's dependencies
	latest *link
}

// PathTo returns the chain of steps that held up the step last, and ends with that. Each is the
// last to end of all that the next one needed. ended has the steps that the build waited for.
// All recipes must be in the working set.
func (x Inspector) PathTo(last step.ID, ended map[step.ID]int64) (path []step.ID) {
	f := pathFinder{
		Inspector: x, ended: ended, links: map[step.ID]*link{}, futures: map[*future]*link{},
		generators: map[*instance]*link{}, references: map[*instance][][]knownLink{},
	}
	for i := range x.graph.build.requested {
		output := stop{in: x.graph.Recipes.opened[0], future: new(future), output: &x.graph.build.requested[i]}
		f.stack = append(f.stack, frame{stop: output})
		for len(f.stack) > 0 {
			if top := &f.stack[len(f.stack)-1]; f.advance(top) {
				f.finish(top)
				f.stack = f.stack[:len(f.stack)-1]
			}
		}
	}
	for l := f.links[last]; l != nil; l = l.before {
		path = append(path, l.id)
	}
	slices.Reverse(path)
	return path
}

// follow returns false if it has put a future on the stack. Call it again once that is finished.
func (f *pathFinder) follow(in *instance, reference *recipe.Reference) (latest *link, known bool) {
	for at := range f.stops(in, reference) {
		if _, entered := f.generators[at.in]; !entered {
			f.generators[at.in] = later(latest, f.generators[in])
		}
		found, visited := f.futures[at.future]
		if !visited && *at.future != (future{}) {
			f.futures[at.future] = nil // which ends a cycle
			f.stack = append(f.stack, frame{stop: at, latest: f.generators[at.in]})
			return nil, false
		}
		latest = later(latest, found)
	}
	return latest, true
}

// advance says whether it has followed all of a frame's references. It follows each of a page's once, since thousands of steps may share it.
func (f *pathFinder) advance(at *frame) (done bool) {
	if at.output != nil {
		found, known := f.follow(at.in, at.output)
		if known {
			at.latest = later(at.latest, found)
		}
		return known
	}
	if f.references[at.in] == nil {
		f.references[at.in] = make([][]knownLink, len(at.in.pages))
	}
	pages, p := f.references[at.in], &at.in.pages[at.page]
	if pages[at.page] == nil {
		pages[at.page] = make([]knownLink, len(p.targets))
	}
	for uses := p.Uses(int(at.index)); at.next < len(uses); at.next++ {
		followed := &pages[at.page][uses[at.next]]
		if !followed.known {
			if followed.link, followed.known = f.follow(at.in, p.Dependency(uses[at.next])); !followed.known {
				return false
			}
		}
		at.latest = later(at.latest, followed.link)
	}
	return true
}

func (f *pathFinder) finish(at *frame) {
	id := f.identity(at.future)
	if ended, waited := f.ended[id]; waited {
		if f.links[id] == nil {
			f.links[id] = &link{id, ended, at.latest}
		}
		at.latest = later(f.links[id], at.latest)
	}
	f.futures[at.future] = at.latest
}
