package audit

import (
	"slices"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// heldUp counts the void runs of a step. A builder's word is taken only for the step that it names, and only if that
// builder was starved during the build, before it spoke.
func (p *episode) heldUp(b *build, name string) (count int) {
	steps := b.steps()
	for _, void := range p.voids {
		named := func(s record.Step) bool { return s.Name == name && s.ID == void.Subject }
		caused := func(fault record.Event) bool {
			return slices.Contains(fault.Args, void.Site) && fault.Start.Before(void.End) && fault.End.After(b.submitted)
		}
		if slices.ContainsFunc(steps, named) && slices.ContainsFunc(p.starving, caused) {
			count++
		}
	}
	return count
}
