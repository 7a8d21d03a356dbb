package cluster

import "slices"

// ServingCaches returns the cache nodes that are not being drained.
func (m Members) ServingCaches() []Member {
	return slices.DeleteFunc(slices.Clone(m.Caches), func(member Member) bool { return member.State == Leaving })
}
