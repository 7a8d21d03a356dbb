package manifest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Targets returns the nodes that names on ninja's command line stand for. "a.c^" is
// the first output made from a.c. No names stand for the defaults, or else for every
// output that is no edge's input.
func (g *Graph) Targets(names []string) ([]*Node, error) {
	if len(names) == 0 {
		if len(g.Defaults) > 0 {
			return slices.Clone(g.Defaults), nil
		}
		return g.roots()
	}
	targets := make([]*Node, len(names))
	for i, name := range names {
		path, firstUse := strings.CutSuffix(Canonical(name), "^")
		node := g.Nodes[path]
		switch {
		case node == nil:
			return nil, fmt.Errorf("unknown target %q", path)
		case !firstUse:
			targets[i] = node
		case len(node.Consumers) == 0:
			return nil, fmt.Errorf("unknown target %q: nothing is built from %q", name, path)
		default:
			targets[i] = g.Nodes[node.Consumers[0].Name()]
		}
	}
	return targets, nil
}

func (g *Graph) roots() ([]*Node, error) {
	var roots []*Node
	for _, edge := range g.Edges {
		for _, output := range edge.AllOutputs() {
			if len(output.Consumers) == 0 {
				roots = append(roots, output)
			}
		}
	}
	if len(roots) == 0 && len(g.Edges) > 0 {
		if _, err := g.Needed(g.Edges[0].AllOutputs()); err != nil {
			return nil, err
		}
		return nil, errors.New("no default target: every output is also an input")
	}
	return roots, nil
}

// Needed returns every edge that building the targets involves, phony edges and
// validations too, each after the edges that make its inputs. A cycle is an [*Error].
func (g *Graph) Needed(targets []*Node) ([]*Edge, error) {
	s := g.newSorter()
	if err := s.visit(targets); err != nil {
		return nil, err
	}
	for checked := 0; checked < len(s.sorted); {
		if err := s.visit(s.sorted[checked].Validations); err != nil { // which may add edges
			return nil, err
		}
		checked++
	}
	return s.sorted, nil
}

// Commands returns what "ninja -t commands" prints for the targets, which leaves out validations.
func (g *Graph) Commands(targets []*Node) ([]string, error) {
	s := g.newSorter()
	if err := s.visit(targets); err != nil {
		return nil, err
	}
	var commands []string
	for _, edge := range s.sorted {
		if !edge.Phony {
			commands = append(commands, edge.Command())
		}
	}
	return commands, nil
}

// MaxChain bounds the edges of which each needs the next, since much follows them by recursion.
const MaxChain = 100_000

// sorter lists edges depth first, in the order of their inputs.
type sorter struct {
	entered, done []bool  // by Edge.ID
	chains        []int32 // likewise: the longest that ends there
	trail         []*Node // the outputs by which the unfinished edges were entered
	sorted        []*Edge
}

func (g *Graph) newSorter() *sorter {
	return &sorter{entered: make([]bool, len(g.Edges)), done: make([]bool, len(g.Edges)), chains: make([]int32, len(g.Edges))}
}

func (s *sorter) visit(nodes []*Node) error {
	for _, node := range nodes {
		edge := node.Producer
		if edge == nil || s.done[edge.ID] {
			continue
		}
		if s.entered[edge.ID] {
			return s.cycle(node)
		}
		s.entered[edge.ID] = true
		s.trail = append(s.trail, node)
		for _, inputs := range [...][]*Node{edge.Inputs, edge.Implicit, edge.OrderOnly} {
			if len(s.trail) > MaxChain {
				return tooLong(node)
			}
			if err := s.visit(inputs); err != nil {
				return err
			}
			for _, input := range inputs {
				if input.Producer != nil {
					s.chains[edge.ID] = max(s.chains[edge.ID], s.chains[input.Producer.ID])
				}
			}
		}
		if s.chains[edge.ID]++; s.chains[edge.ID] > MaxChain {
			return tooLong(node)
		}
		s.trail = s.trail[:len(s.trail)-1]
		s.done[edge.ID] = true
		s.sorted = append(s.sorted, edge)
	}
	return nil
}

func tooLong(node *Node) error {
	return node.Producer.Position.errorf("%s is in a chain of more than %d edges, of which each needs the next", node.Path, MaxChain)
}

// cycle describes the cycle that was closed by reaching node.
func (s *sorter) cycle(node *Node) error {
	start := slices.IndexFunc(s.trail, func(n *Node) bool { return n.Producer == node.Producer })
	paths := []string{node.Path}
	for _, n := range s.trail[start+1:] {
		paths = append(paths, n.Path)
	}
	return node.Producer.Position.errorf("dependency cycle: %s -> %s", strings.Join(paths, " -> "), node.Path)
}
