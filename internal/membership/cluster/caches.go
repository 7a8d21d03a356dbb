package cluster

import "slices"

// ServingCaches returns the cache nodes that are neither being drained nor drained.
func (m Members) ServingCaches() []Member {
	return slices.DeleteFunc(slices.Clone(m.Caches), func(member Member) bool { return member.State != Serving })
}

// HoldingCaches returns the cache nodes whose copies count: all but the drained ones.
func (m Members) HoldingCaches() []Member {
	return slices.DeleteFunc(slices.Clone(m.Caches), func(member Member) bool { return member.State == Drained })
}
