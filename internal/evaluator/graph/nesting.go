package graph

import "github.com/quarrylabs/quarry/internal/step"

// A recipe nests as deep as the longest route to it. While the build runs, only the first route to each is known. That one
// depends on the order of the walk, but is never longer, and so serves to stop a runaway early. The rest are measured at the end.

// A route leads from a recipe to one that it refers to.
type route struct{ from, to *instance }

func (l *limits) noteRoute(from, to *instance) {
	if r := (route{from, to}); from.root != nil && !l.routes[r] {
		if l.routes == nil {
			l.routes = map[route]bool{}
		}
		l.routes[r], l.charged = true, l.charged+takenBytes
		from.leadsTo = append(from.leadsTo, to)
	}
}

// countDepth returns the failure for one more recipe that lies so far below the build's own, or nil.
func countDepth(depth int, deepRecipes *int) *step.Failure {
	if depth > MaxNesting {
		return step.Fail(step.LimitExceeded, "recipes and generators nest more than %d deep", MaxNesting)
	}
	if depth > DeepNesting {
		*deepRecipes++
	}
	if *deepRecipes > MaxDeepRecipes {
		return step.Fail(step.LimitExceeded, "the build has more than %d recipes that nest more than %d deep", MaxDeepRecipes, DeepNesting)
	}
	return nil
}

// checkNesting takes a graph that has come to all of its routes, and fails it if the longest are past a limit.
// Recipes that lead to each other count as if a route went through them all.
func (r *recipes) checkNesting() bool {
	if !r.runsSteps() || len(r.opened) <= DeepNesting {
		return true
	}
	s := circleSearch{marks: make(map[*instance]*circleMark, len(r.opened))}
	var failure *step.Failure
	if s.from(r.opened[0], 0); s.tooDeep {
		failure = countDepth(MaxNesting+1, nil)
	}
	for i, deepRecipes := len(s.circles)-1, 0; i >= 0 && failure == nil; i-- {
		c := s.circles[i]
		for _, in := range c.members {
			for _, next := range in.leadsTo {
				if below := s.marks[next].circle; below != c {
					below.depth = max(below.depth, c.depth+len(c.members))
				}
			}
			if failure == nil {
				failure = countDepth(c.depth+len(c.members)-1, &deepRecipes)
			}
		}
	}
	if failure != nil {
		r.failures.fail(nil, failure)
	}
	return failure == nil
}

// A circle is a recipe with all that it leads to and that lead back to it.
type circle struct {
	members []*instance
	depth   int // at which it is entered
}

// A circleSearch is Tarjan's, for strongly connected components.
type circleSearch struct {
	marks   map[*instance]*circleMark
	open    []*instance
	circles []*circle // each before those that lead to it
	tooDeep bool
}

type circleMark struct {
	place  int // in open
	circle *circle
}

// from returns the lowest place among the open recipes that in leads to.
func (s *circleSearch) from(in *instance, depth int) (lowest int) {
	mark := &circleMark{place: len(s.open)}
	s.marks[in], s.open, s.tooDeep = mark, append(s.open, in), depth > MaxNesting
	lowest = mark.place
	for _, next := range in.leadsTo {
		switch seen := s.marks[next]; {
		case s.tooDeep: // which also bounds the stack
		case seen == nil:
			lowest = min(lowest, s.from(next, depth+1))
		case seen.circle == nil:
			lowest = min(lowest, seen.place)
		}
	}
	if lowest == mark.place {
		c := &circle{members: append([]*instance(nil), s.open[lowest:]...)}
		for _, member := range c.members {
			s.marks[member].circle = c
		}
		s.open, s.circles = s.open[:lowest], append(s.circles, c)
	}
	return lowest
}
