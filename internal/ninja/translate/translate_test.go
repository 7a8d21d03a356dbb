package translate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/step"
)

func TestLayersAreTheAncestorsInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var steps []*Step
		ancestors := map[string][]string{} // those with a command
		for i := range 25 {
			s := &Step{Output: fmt.Sprint(i), Text: []string{"", ":", ":", ":"}[random.IntN(4)]}
			for range min(i, random.IntN(4)) {
				need := steps[random.IntN(i)]
				s.Needs, ancestors[s.Output] = append(s.Needs, need), append(ancestors[s.Output], ancestors[need.Output]...)
				if need.Text != "" {
					ancestors[s.Output] = append(ancestors[s.Output], need.Output)
				}
			}
			slices.Sort(ancestors[s.Output])
			steps, ancestors[s.Output] = append(steps, s), slices.Compact(ancestors[s.Output])
		}
		translator := New(&step.Workspace{Dir: step.DefaultDir}, "")
		r := translator.translate(steps, nil, translator.arguments)
		var flatten func(name string) []string
		flatten = func(name string) (names []string) {
			for _, layer := range r.Steps[name].Layers {
				if layer = strings.TrimSuffix(layer, "^out"); strings.HasPrefix(layer, "|") {
					names = append(names, flatten(layer)...)
				} else {
					names = append(names, layer)
				}
			}
			return names
		}
		for _, s := range slices.DeleteFunc(steps, func(s *Step) bool { return s.Text == "" }) {
			layers := flatten(s.Output)
			if !slices.Equal(slices.Sorted(slices.Values(layers)), ancestors[s.Output]) {
				t.Fatalf("seed %d: %s has the layers %v, and the ancestors %v", seed, s.Output, layers, ancestors[s.Output])
			}
			for i, layer := range layers {
				if slices.ContainsFunc(layers[i:], func(later string) bool { return slices.Contains(ancestors[layer], later) }) {
					t.Fatalf("seed %d: among the layers %v of %s, %s lies under one that it needs", seed, layers, s.Output, layer)
				}
			}
		}
	}
}
