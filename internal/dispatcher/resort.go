package dispatcher

import "slices"

// A builder that would be ejected stays as a last resort while some step fits no other. It gets only such steps.

// needsOutlier reports whether t fits b, and no sound builder of the platform of p.
func (t *task) needsOutlier(b *builder, p *pool) bool {
	return b.Size().Holds(t.need) && !p.Platform.HoldsSoundly(t.need)
}

func (e workSource) Needs(b *builder, p *pool) bool {
	for a := range occupants(b) {
		if a.task != nil && a.task.needsOutlier(b, p) {
			return true
		}
	}
	return slices.ContainsFunc(p.Platform.Pools, func(p *pool) bool {
		return slices.ContainsFunc(p.Work.parked, func(t *task) bool { return t.state == parked && t.needsOutlier(b, p) })
	})
}

func hasIdleResort(p *pool) bool {
	return slices.ContainsFunc(p.LastResorts, func(b *builder) bool { return b.Free() > 0 })
}

// lastResort returns one that has room for t, if no other member is large enough; or nil.
func (t *task) lastResort() *builder {
	resorts := t.pool.LastResorts
	at := slices.IndexFunc(resorts, func(b *builder) bool { return t.fits(b) && !b.BacksOff() })
	holds := func(b *builder) bool { return b.Size().Holds(t.size()) && !slices.Contains(resorts, b) }
	if at < 0 || slices.ContainsFunc(t.pool.Members, holds) {
		return nil
	}
	return resorts[at]
}
