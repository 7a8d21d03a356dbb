package workload

import (
	"fmt"
	"strings"
)

// Needs returns the steps that must be in the trace before one of the job's can start.
func (j Job) Needs(name string) (needs []string) {
	switch {
	case j.Shape == Tree:
		return treeNeeds()[name]
	case j.Shape == Witness:
		return Needs[name]
	case j.Shape == Observed && name == "join":
		return []string{"configure"}
	}
	r, _ := j.plan() // the other shapes generate no step
	for _, input := range r.Steps[name].Inputs {
		if maker, _, made := strings.Cut(input, "^"); made {
			needs = append(needs, maker)
		}
	}
	return needs
}

// treeNeeds follows generate.sh.
func treeNeeds() map[string][]string {
	needs, generator := map[string][]string{}, "generate"
	for depth := treeDepth; depth > 1; depth-- {
		next := fmt.Sprint("generate-", depth)
		needs[next], generator = []string{generator}, next
	}
	for i := range treeSources {
		compile := fmt.Sprint("compile-", i)
		needs[compile], needs["link"] = []string{generator}, append(needs["link"], compile)
	}
	return needs
}
